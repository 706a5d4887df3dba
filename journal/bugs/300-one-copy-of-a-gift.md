# 300. At level 1, a hospital that lost its key file could not bill until its insurer gave keys back

The fix of [bug 213](213-pseudonyms-under-a-lost-key.md) caused it, and an independent check found it. At level 1 a gift
must be one body, and that fix put it under the key file.

**Fix.** At level 1 it goes to the hospital's newest secret again, as in the last release. When the hospital accepts an
offer, rotates or recovers, it stores a copy under its digest key, which both its first key file and its keyring have.
That covers gifts that are stored already, too.

Copying the gift into the keyring was rejected, since accepting an offer would then change that file on every machine.

**Cost.** One more record for each contract. A rotation looks for a gift from each member.

**Test.** `at_level_1_a_hospital_that_loses_its_key_file_or_its_keyring_keeps_its_pseudonyms`.
