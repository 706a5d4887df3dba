# Rules that replicas enforce between members

Grants let an insurer write `payment/…` and `status/…`. So it could mark a claim paid and move no money, and the hospital was shown "paid", with a valid
receipt. It could also cut a fee after the bill, and pay an account that no one owned. A test of the same cheats against the same tables, with their rules
taken out, still shows them working (`with_grants_alone_the_same_cheats_work`).

## Where a rule gets its facts

| option | |
|---|---|
| The replica reads its store while it checks | Honest replicas that are behind would deny what others allow. A late vote could be impossible |
| It reads the store once rule 3 has passed | Sound. But the author's own check could not run the same code, and another shard's record is out of reach |
| **The part quotes what rules consult, beside the version** | Chosen. A rule is a pure function of the part, and rule 3 compares one more thing |

With quotes the replica gained about ten lines for rules, transfers, indexes and copies together. The author runs the same function on its draft to learn
what it must still read, so the shell, HTTP and Python needed no new call: a blind `put` just works.

Fields are a line of text, and not a binary encoding. Anyone can write one with `ledgerline put`, and a receipt shows `amount=80000` without knowing Harbor.
The body comes after it, unseen, and could be encrypted.

## Facts that cross shards

The nets were already in every part, under one salted hash in the header. Transfers, quotes from other shards and copies joined them. Each is checked by the one
shard that can, and trusted by the others because a commit needs that shard's votes.

A transfer names two accounts and the records' shard, and no record. Amounts are summed for each pair, which is why a batch of payments needs nothing
special, and why one transfer cannot back two records. An account must move by *exactly* its sum. "At least" would have let a transaction mix in other payments,
at the price of a longer argument.

A bill is priced by a contract in another region. Sending the procedure code to the contract's shard would take a fact about a patient out of the region, so the
whole fee list travels the other way. The operators of any shard can therefore come to see most contracts, and a list is limited to 16 KiB, about 1,200 fees.

## Unknown is broken

What is `old.offered != offered` when there is no old record? If it is false, `if … then author = {payer}` lets anyone create the record. If it is true,
`status.stage != 'submitted'` holds when there is no status. Each two-valued answer fails open somewhere. Three-valued logic, with unknown counted as broken, fails closed
on both sides of an `if`.

## Indexes

The plan was for replicas to write index rows as they apply an epoch. That would have needed new cases in applying, history, catch-up, spilling and scans
of unsealed data. Instead the author includes the rows and every replica derives them again, so they are ordinary records and none of that changed. The price is four more
items in each adjudication and payment, and two in each submission. A row's date is its writer's `ts`, and the old row's is in the version that was read, so no record holds a date that
could be wrong, and no transaction can be caught out by midnight.

## What it costs

Nine alternating pairs of `bench --shards 4 --rate 2500 --seconds 10`, before the rules (d970704) and with them, both indexes and credit limits (bbf0fa7).
The machine was busy with other work, so the ranges overlap and this is a hint, not a result.

| µs of CPU for each transaction | before | after | |
|---|---|---|---|
| replicas and clients | 1,729 (1,504 to 1,929) | 1,901 (1,657 to 2,462) | +10% |
| replicas alone | 826 (712 to 965) | 999 (853 to 1,361) | +21% |

The aim was under 10% of the whole, and this does not show that it is met. In a profile the rules' own functions came to about 3%, so most of the rest is probably
the index rows, which are locked, logged and stored like any record. Deriving them only when an epoch is applied is the next thing to try.

## Two parties

No clause says "two parties". Offers are write-once, and one record holds the number of the latest and of the agreed. Three ordinary rules say who may move which number.
A first design let the hospital accept any offer, and so an old generous one for ever. A claim names its offer, so adjudicating reads that in place of the contract: the same
shard and the same count of reads, and it no longer conflicts with a change of contract.

An insurer may still deny a claim, or shift all of it to the patient. The rules make that visible, and cannot make it fair.

## An independent attempt to cheat

Someone who had written none of this read the rules, their enforcement and the interfaces, looking for raw transactions that break a promise. It was mostly reading, and no
search. It found no way to take money, pay twice, pass a limit or falsify an index. It found two other things, and each now has a test that failed first.

- **A made-up quote could stall a shard.** Rule 1 runs the rules on quotes before rule 3 compares them with the records, and only real records were held to 16 KiB of fields. 300 rulings on claims that do not
  exist, under an offer quoted with 300,000 fees, made a part of 3 MB that passed rule 1 in 7.2 s on a busy machine. Its author was charged for that, but the work was done all the same. A quote now has the limit of the line
  that it stands for. With 1,000 fees, the same part took 49 ms.
- **A hospital's FHIR resource could name another claim as the one paid.** It had only to carry that claim's key as its first identifier, or another member's name as its provider. The ClaimResponse repeated
  them beside the payment. Keys in a resource are now dropped, and a resource that misuses the ledger's name for a party is not served.

It also corrected one line into 400 at a fee that had been cut, and linked a voided claim. [Both are now denied](a-claims-life.md#two-that-we-closed-later).
These remain, and the first was seen on a cluster:

- Until a first offer is accepted, either party can write any `fees` into the contract. They price nothing, but fees too large to decode make the other's `Offer` fail, between those two only.
- An 835 or a ClaimResponse repeats the codes, the parties' outside names and the currency that the hospital's document gave. Only amounts and units are compared with the claim.
