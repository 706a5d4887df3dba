# 335. Founding that met a full disk could not be run again

**How it showed.** An independent check of the operator's tools ran `--found` on a full disk, and again with room. It
said that the folder was in use already. `keygen` likewise refused to replace its own empty file.

**Cause.** Each made its name before its contents, and refuses a name that exists.

**Fix.** Founding writes the charter first, and the log under another name, which it renames last. `keygen` removes
what it has begun.

**Test.** `founding_and_making_a_key_can_be_run_again_after_a_full_disk`.
