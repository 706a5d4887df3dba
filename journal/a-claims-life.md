# Lines, denials, corrections and voids

**The problem.** A claim was one numbered procedure and one amount, and could only go forward. Real claims have many lines, and are denied, corrected and voided. The replicas
must enforce all of that, since either party may run any code, and the benchmark's four operations must keep their reads and writes.

## Where the lines go

| | for | against |
|---|---|---|
| A claim for each line, as [FHIR had](fhir.md) | no change to the rules | No rule ties the lines together, so a hospital could void only the line that was denied. Settling touches 4 keys a line, and correcting 8, of a part's 1,000 |
| Lines in the body, totals in the fields | the smallest records | Rules cannot price the bill, so an insurer could rule below the contract unseen |
| Lists in the fields | one record of each kind, and every line enforced | the rules need a loop |

We chose lists. The loop is `sum(…)` and `each(…)`, which go through lists side by side and do not nest. The plain way, to evaluate the body once for each place, would find and split
each field again for every line, which is quadratic in a size that an attacker picks. So each operator is applied to whole columns, and a list of prices becomes a map once. Lists of
different lengths make the result unknown, which is how a ruling is held to one entry for each line.

Modifiers, dates and the hospital's own number are in the body, because no rule needs them.

**What it costs** a claim of one line, as the benchmark's are. We expected nothing that could be seen, and were wrong. All figures are from a busy machine, with 2 shards and 40 members.

| | before (f10992e) | with lists (8634713) | with cheaper rules (c80180c) |
|---|---|---|---|
| processor time for each transaction, in six alternating runs at 1,500/s | 1,462 µs (1,389 to 1,543) | 1,530 µs (1,394 to 1,979) | not run |
| share of a profile in rules, Harbor and searching text, at 3,000/s | 2.7% | 5.7% | 3.5% |

The runs differ by less than their noise, but the profile shows three points. Rules name more fields, and each was looked for from the start of a longer line. Making
that search and the evaluator cheaper, which was done for all rules, won most of it back.

## When the money goes back

Only an account's owner can debit it, so an insurer cannot take a payment back.

- **Net it off:** the hospital keeps the payment, and the correction pays or owes the difference. But a hospital that corrects downward need never pay, and each rule must then sum over a chain of versions.
- **Return it at once:** a correction is a void and a new claim, and the void carries the transfer. Every version is then an ordinary claim, and "paid once" needs no new argument: a claim has one
  `void` key, so one successor, and only the last version holds money.

We chose the second. It is also what an 835 says: a reversal, and then a new payment. The price is that the hospital is without the money until the insurer has ruled again.

**The deductible** is a record that the hospital may not even read, so a void cannot restore it. A record of amounts to restore would add a read to every adjudication. Instead `voided` is a stage that
the insurer's index lists, and the insurer moves it to `reversed` as it restores, so that happens once. Adjudicating a correction does so for the versions before it. At most 20 corrections bound that walk.

## Holes that we closed while writing the rules

- A ruling had to come with any status but `submitted`. With the new stages, an insurer could have ruled on a voided claim.
- A void returns the payment less the refunds, but a refund could still have followed it, and been counted twice. It is now refused.
- A correction priced by the contract in force would reprice an old bill after fees had risen. It keeps the first version's.
- A claim's id could be any word. A hospital could then name `07` as a correction, and leave the insurer a story that it could not read.
- A hospital could file more lines than a ruling has room for, so that the claim could not even be denied.

`crates/cli/tests/harbor/billing` tries each of these, with the client's checks off and a liar in every shard.

## Two that we closed later

An independent attempt found both. Each became a test that failed, and then a rule.

**New lines at old fees.** A correction keeps its first version's contract, and could change every line. One line became 400, at a fee that had since been cut a hundredfold.

| | |
|---|---|
| Price every correction by the contract in force | A hospital that mends a modifier loses what it had earned, or gains what it had not |
| Demand the same procedures, line by line | Lists are compared side by side, so no line could be dropped or moved, and those are the usual corrections |
| Compare the units of each procedure | It needs a new operator, or a field of totals in every claim |
| **Bound the gain** | Chosen. It needs only `sum` |

A claim's gain is what its own contract allows above the one in force, summed over the lines where that is positive. A correction's gain may not exceed that of the claim that it replaces.
It can still swap one service for another, but the old fees never yield a cent more than was billed while they were in force. A line whose fee has risen counts as 0, or it could hide one whose fee was cut.
A correction now reads the contract too. A first submission makes one more comparison of a word, and reads and writes what it did.

**A link to a voided claim.** A link now needs there to be no void. It reads the void's key and not the status, so that it does not conflict with the claim's payment. That is one read more, of an absent key in a
shard that it touches anyway. A link made before the void still stands: a rule cannot scan for a claim's links, so a void cannot be made to tell their insurers.
