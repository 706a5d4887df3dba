# 295. A recovery can reopen an erasure of which the ledger has no usable note

**Open.** An independent check of the fix of [bug 219](219-recovery-undid-an-erasure.md) found it. It takes a peer that
has not erased, or an older copy that should have been destroyed. Repeating the erasure mends it.

| erasure | why it is not repeated |
|---|---|
| By the last release | Its keyring does not tell an erased key from a lost one, and to refuse both would forfeit recoveries |
| Since a backup that is restored under a new member key | It may be a thief's. A proof by a secret of the keyring's would not help, since that lies beside the stolen key |
| Under a digest key that is missing | Its note cannot be read until that key is back |
| Of a period, for a claim that is open again by a void or a correction | A repeat spares whatever is open, since that may have been sent after the erasure |
| In a role that the member no longer has | It cannot list those claims, and warns |
| Of a period, with over 20,000 claims spared | It is repeated, but spares the claims that have changed since |

**Test,** expected to fail: `a_recovery_reopens_nothing_that_an_earlier_release_has_erased`.
