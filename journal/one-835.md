# What an 835 may rest on

Thirteen faults in 0.4.0's remittances ([bugs 990](bugs/990-835-gap.md) to 998) came down to three rules.

| rule | what went |
|---|---|
| For each other member, periods cover all time once. A file is the periods that one transaction marked | Runs that both repeat a file and begin a period, and a series with oneself |
| What had been refunded at a moment is the greatest total that the ledger had stamped by then | Reading the history that the hospital writes |
| An advice follows from its claim's records, and not from what else its period has | Renumbering the claims that clash in one 835 |

None changes what is stored, so they need no new level, and hold for the periods that 0.4.0 saved.

## What else was considered

- A period could list the others of its file. A job that fails every minute would then store a list that grows each
  time, and 0.4.0's files would have none. The marks' timestamps were there already.
- The rule of `refunded` could demand the record's exact total. That needs an amendment, denies two refunds in one
  transaction, and does nothing for stored rows.
- An 835 could net all of a claim's refunds in its period. That would change files that have been written, so it does so
  only from the 16th.
- After a reload, a posted 835's insurer could be guessed from its claims' numbers. Two insurers can have the same ones,
  and the claims may be lost, so the command asks for the directory instead.
