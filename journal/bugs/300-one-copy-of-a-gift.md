# 300. At level 1, a hospital that loses its key file cannot bill until its insurer gives keys back

**Open.** The fix of [bug 213](213-pseudonyms-under-a-lost-key.md) caused it, and an independent check found it. At
level 1 a gift is one body, so it outlasts the loss of the keyring or of the key file, but not of either. The manual
promises the first. `give-back` ends the stop, where the earlier bug could end billing for good. Gifts that are made
from level 2 have both copies.

**Test,** expected to fail: `at_level_1_a_hospital_that_loses_only_its_key_file_keeps_its_pseudonyms`.
