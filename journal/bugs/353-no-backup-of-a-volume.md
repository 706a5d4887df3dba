# 353. A store on a volume of its own could not be backed up

**How it showed.** An independent check of the operator's tools got "Invalid cross-device link" from `backup take`.

**Cause.** The store's files were linked into the data folder, which was another file system.

**Fix.** They are linked into a folder inside the store's own. An independent check found that a restored store's inventory
then took that folder for an alteration, so it is left out there.

**Test.** `a_store_on_a_volume_of_its_own_is_backed_up`, and `a_backup_that_was_killed_does_not_spoil_a_restored_store`.
