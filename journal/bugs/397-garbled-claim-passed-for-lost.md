# 397. After a reload and a lost keyring, a new claim that was garbled passed for lost

**Found by.** An independent check of the operator's tools. The insurer could not deny it without `keys give-up`.

**Cause.** A reload can take a key off its member's list, so a body under an unknown key counted as lost while its author had
given nothing back. That had no end.

**Fix.** A write-once record that is newer than the loading is under a listed key, or else is garbled.

**Cost.** One more read, for such a body only.

**Test.** `a_claim_under_a_lost_key_that_no_list_has_is_given_back`.
