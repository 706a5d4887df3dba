# Credit limits on an account that is never locked

An insurer overdrew its account by ten trillion dollars. A limit is a sum over all debits, and quorums only guarantee things about pairs. The largest insurer makes
2,400 debits a second, so they cannot take turns.

Each rule below was searched in `testkit/model`, with 3 debits, 5 honest replicas and a liar that votes for everything.

| design | result |
|---|---|
| Each replica votes for up to 2/5 of the headroom *as it now knows it* | **Overspends**: 10 + 10 + 6 of 25. Two replicas that have heard of no commit vote first, and one that knows better votes late |
| Late votes check the budget too | **Stalls**: three debits of 5, and the first stays at 3–2 for ever |
| Rounds, with a budget of 3/5 | **Overspends**: 15 + 15 of 25 |
| Rounds, which a debit names but does not read | A late vote lets it pass the debit that ended its round, which is then never decided |
| **Rounds that every debit reads, 2/5, first votes only** | Holds, in six searches of 5,420 to 433,028 states |

The first row was the obvious reading of "refill from decided transactions", and it is wrong: whatever refills a budget must be something that *every* first voter has seen.
So a round is a record, and rule 3 makes even a late voter hold the current one.

Two more were dropped on paper. Refilling from the sealed balance some epochs back overspends unless the windows are aligned, and stops payments when seals stop. Splitting the
account into lanes that are each updated in turn needs no replica logic, but about a thousand lanes, and clients that share them out.

## Beginning a round without stopping credits

The first design had the debit that begins a round read the account. A large insurer takes 480 credits a second, so that read would nearly never have stayed current.
It now reads a second counter, of debits alone. Credits can only help, so for them a lower bound will do: the voter checks the stated balance against the committed adds
that it has from before the debit's stamp. The cost is one more add and one more read in each payment, both in the account's own shard.

A replica counts its budget from the store and from a small map of unsealed debits by time. The map may count too much and never too little, which is what lets it ignore
spilling. Nothing new is on disk, and a wiped replica gets its count back with its hand-over.

## Close to the limit

`bench --shards 3 --rate 1500 --seconds 8 --credit-limit 400000` takes the largest insurer to its limit. These are single runs on a busy machine.

| | payments that ended in a conflict | denied at the limit |
|---|---|---|
| Debits summed by epoch | 151 | 0: it never got there |
| Summed by slices of 4 ms | 2 | 122 |

A new round was being charged for the old round's debits in the same second, which near the limit was its whole budget. Both runs had one client's transactions take turns at
beginning a round, so that those who wait can join the new one.
