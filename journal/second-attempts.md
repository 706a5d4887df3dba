# Which calls run twice, and which are never saved

**The problem.** On separate machines with 70 ms between regions, at 10,400 calls a second, the p99 was 530 to 590 ms before any
fault. On one machine at full rate, 2% of calls took a second attempt and 200 in 416,000 ended in a conflict. We suspected
[the two new guesses](needless-work.md#two-reads-became-guesses), since a wrong one costs an attempt.

## What was counted

A build printed each setback, with the tables that the attempt wrote and the reads that had changed by the next. The machine was
busy, so the rates are low and only counts are given. The benchmark's own second payments are left out.

| `bench --shards 2 --rate 300` | calls | first attempts lost | conflicts |
|---|---|---|---|
| 60 members, 6% hostile, mixed liars | 8,940 | 6 submits to one hostile insurer, 4 of them for its rewritten contract; 1 ruling behind another | 0 |
| 14 members, 100 patients, 50 ms | 5,979 | 1,047 rulings behind another of the same patient | 186 |

**Neither guess was seen to be wrong.** The second row gives its hottest patient about 10 rulings a second, where the full workload's has 17
at 10,400 calls a second. Its conflicts were rulings that ran out of time in their client's queue for the deductible, or in their turn.
Such a ruling counts as a second attempt though its first was never sent, and its wait counts under "earlier attempts".

## A patient's rulings take a commit for each hospital

[Batches](batches.md) were to lift the limit of one update for each commit. But since [bug 254](bugs/254-parts-show-other-hospitals.md) a batch
has only one hospital's rulings, and the workload draws each claim's hospital from all 300. So on the distant machines 0.04% of calls
were batched. A commit took 190 ms there, which serves 5 rulings a second.

We modelled one queue for each patient, with the workload's skew, a fixed time for a commit, and 2.9 s of patience.

| calls a second | a commit | calls that wait | lost, batching by hospital | lost, batching freely |
|---|---|---|---|---|
| 10,400 for 60 s | 190 ms | 1.2% | 801 | 0 |
| 20,800 for 20 s | 30 ms | 0.5% | 0 | 0 |
| 20,800 for 20 s | 60 ms | 0.9% | 80 | 0 |

So this alone can explain conflicts of the order that was seen, and at that distance it takes up the whole of the slowest 1%. That is an inference: no run
at full rate was traced. Batching freely would save every call, but 1.1% would still wait.

## A ruling read other claims one by one

Codes of up to four characters share a day's key in `service`, and the benchmark's codes are that short. So a ruling is compared with up to 24
earlier claims of its patient and hospital. It read each in a round trip of its own, since the absence of a void is not cached. It
now reads 16 at once.

| the second row above, with a normal build | conflicts |
|---|---|
| one by one | 185, 170 |
| 16 at once | 115 |
| 16 at once, with two runs sharing four cores | 189, 215 |

The gain is not established by so few runs. The round trips are counted by `a_ruling_reads_its_patients_other_claims_together`.

## What is left

- **Batches across hospitals** need parts that can be shown without the other rulings in them. They now have [excerpts](excerpts.md).
- **Not writing the deductible** once it is met would end the queue. But that write is what keeps two rulings from passing each other,
  which the check for duplicates relies on, so each would first need another guard.
- **Codes of five characters,** as CPT's are, would give each service its own key. That changes the workload, so we left it.
