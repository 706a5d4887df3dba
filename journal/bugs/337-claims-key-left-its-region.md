# 337. A note took a claim's key out of its region

**Found by** reading the fix of [bug 198](198-two-primaries.md), which caused it. No release had it.

**How it showed.** The note had the claim's stored key, encrypted for the hospital, in a table with no region. No
operator could read it, but its size gave the length of the patient's id. The promise has no exception for what is
encrypted.

**Fix.** That note has only the insurer, the region and a digest. The key is in a second note, in the table `filed`,
which is in the patient's region.

**Cost.** One more read and write for each 837 claim. Until an older consortium's amendment adds that table, another
plan's claim is found only if both plans have one id for the patient. [The pass over stored
claims](293-older-claims-have-no-notes.md) then runs again.

**What else was considered.** Working the other id out from the directory needs no note, but an 837 has only its own
plan's member id.

**Test.** `no_note_outside_a_patients_region_has_the_key_of_a_claim`.
