# Members who leave

**The problem.** In a trial, an expulsion froze $3.8 million with no warning. Payments, refunds and voids with that member then failed, and
the runbook for a lost shard could not be followed.

## Running off

| option | why not |
|---|---|
| Another role, such as `insurer-leaving` | Every grant and every `is insurer` would need both |
| A record that the member writes | One more read in each submit, from another shard |
| A rule that names the member, added by a tool | The next outline's tables would drop it |
| **A list in the charter, which rules can test** | Chosen. [It changes no stored byte](optional-fields.md#a-new-list-in-the-terms), and costs no read |

The database gives the list no meaning. Harbor's rules refuse new claims and links, and allow corrections, which are part of settling.

**The warning has no amount.** Only its owner may read a balance, and `diff` has no key. Letting signers read it would tell 339 rivals.

## A frozen balance

No new mechanism: an amendment takes the member back, running off, under a new key. We thought of a receiver's role with a grant on all
accounts, but it could take from anyone, and could not rule on the open claims.

## Loading without the expelled

`found` wanted every member's signature, and now wants those in good standing. Debts were harder, since only its owner could debit an account
that has a limit. Stand-in keys would have needed no code, but give their holder a vote and a member's reads. Instead a credit table may also be
granted to a role, which the rounds never depended on, and the loader loads every account. Limits are lifted meanwhile, for a debt may be older
than a cut in its limit.

**A wrong guess:** that `look_up` would let the loader read a counter. It does so only in a snapshot, which the runbook's test showed. It has `read`.

## Times after a load

Records are loaded in the order of their keys, so `payment` came before `response`. Keeping the original times needs a row for each record, a
table that the hospital may read, and a read more in every story, and does nothing for a consortium that is loaded already. But the chain of
charters says when the loader could write. So a record from then shows no time, at no cost. The mirror's columns cannot be null, and take the time
of the founding. The times that decide money are still kept, in `origin`.
