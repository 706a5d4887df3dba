# Abusing the budgets

A replica blames a member whose transactions keep others waiting for much longer than is usual. Writing attacks 27 and 28 as
scripts (`testkit/sim/tests/voting_attacks/budgets.rs`) showed that the first version stopped the plain attack and not four
variations of it. In the scripts for 28, two honest members keep writing a hot key, and we count for how much of the last 5
simulated seconds their writes were more than 50 ms old.

| attack | before | change | after |
|---|---|---|---|
| hold the key, finishing just inside the grace | 0.14 s | none | 0.14 s |
| the same, with many slow decoys on other keys, so that slow is usual | 3.6 s | "usual" is a median over members, not transactions | 0.14 s |
| queue 300 stalls on a key, each finished too soon to be blamed | honest writes aborted when their epoch closed | none queues behind more than 2 of its author's | 0 s |
| hold an honest member up in one shard, and wait behind it in another | the honest member was throttled | 2 replicas' word that it is waiting for another member excuses it | 200 of 200 commit |
| six members take turns to stall | an honest write aborted when its epoch closed | only an author's own announcement counts towards "usual" | 200 of 200 commit |

The last was a feedback loop. Replicas finish a stall after twice the usual time, so every stall looked slower than usual and raised
it, which made the next stall longer.

**A wrong guess.** The scripts first demanded that no honest write at all be slow in the last 5 s. The plain attack failed that with one
hold of 185 ms, 9.7 s in. That is the design: a debt decays by 1% of the time that passes, so a persistent attacker keeps about that share
of a key's time. The scripts now bound the share, and each still fails with its defence removed (`planted/voting.toml`).

A share of a tenth would have let one write take 550 ms, against a promise of 250. A second reader tightened the scripts to a twentieth,
and no write over 250 ms. [Overload and desertion](overload.md) has what came next.

**What is left open**, by reasoning and not by test. None of it touches safety.

- If most of the members active in a shard within one second are hostile, they decide what is usual, up to 250 ms.
- Many accomplices can each put 3 short stalls in one queue, unblamed.
- A member in debt is no excuse, or two accomplices could excuse each other for ever. So a debtor can still get an honest member blamed,
  once for each key of that member's that it can guess.
