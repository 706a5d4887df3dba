# 381. An older keyring or a former key file undid the last release's erasure in silence

**Found by.** An independent check of the operator's tools.

**How it showed.** A hospital erased a patient under 445b97c2, and upgraded. It then ran `keys rotate --lost` on an older copy,
or `keys rotate --old-key`. Either exited with 0, and the keyring that it was to give to all its clients opened the claim.

**Cause.** The fix of [bug 295](295-erasures-not-remembered.md) asked only about keys that other members give back. We had
reasoned that a backup or a key file opens those records by itself. But the member destroys those, and keeps the result.

**Fix.** A change is also refused without `--may-reopen` if it takes in such a secret from a key file, or if its copy is older
than a change that may have been such an erasure, and has anything under those keys. With an older copy the message names
`--own-erasures` too, since `--may-reopen` alone sets aside the erasures that the ledger can repeat.

**Cost.** A member is asked although the last release's change was only a hold or a recovery.

**Test.** `nor_does_an_older_copy_or_a_former_key_file`.
