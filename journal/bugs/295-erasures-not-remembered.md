# 295. A recovery reopened an erasure of which the ledger had no usable note

An independent check of the fix of [bug 219](219-recovery-undid-an-erasure.md) found it, in six forms.

**Fix.** An erasure is repeated exactly, or the command changes nothing and asks.

| erasure | now |
|---|---|
| Of a period, for a claim that a void or a correction has opened again | Repeated. A note has its time, so a repeat spares just what the erasure did, and what was sent since |
| Of a period, with over 20,000 claims spared | Repeated. A note takes as many records as it needs |
| Since a backup that is restored under a new member key | It asks whose that was: see [bug 309](309-thiefs-erasure.md) |
| By the last release | `recover` is refused without `--may-reopen`, unless the member repeats the erasure first and nothing is left to regain |
| Under a digest key that is missing | The same, until that key is back |
| In a role that the member no longer has | The same |

The last release's keyring does not tell an erased key from a lost one. But each of its changes raised the edition, and
only a rotation adds a secret. So if the editions with no record outnumber the new secrets, one may have been an erasure.
A member that only rotated, with or without `--lost`, is not asked, unless a reload has hidden its former key files.

**What else was considered.** Giving back only the open claims would need no question, but would pass the closed ones
off as erased in 835s. At first a rotation was not refused for the last release's erasures, which was
[bug 381](381-old-copy-undid-an-erasure.md).

**Cost.** A member that placed a hold or recovered under the last release is asked too, at each recovery of those keys.
An erasure makes one more read for each claim, and an operator can see which keys it touched.

**Tests.** `a_recovery_reopens_nothing_that_an_earlier_release_has_erased`,
`a_recovery_reopens_no_erased_claim_for_having_been_refunded_voided_or_corrected_since`,
`a_note_of_any_length_is_kept_and_outlasts_the_loss_of_its_shard`.
