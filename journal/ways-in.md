# The ways in: runs, pacing, import and export

An insurer could rule on or pay its claims only one by one, and a `gather` of 20,000 payments saved 3,804. A call's timeout runs
from when it is made, so whatever could not be served in 2 s was shed. An 837 was filed on one thread, 8 transactions at a time.

## One window

The client's limit on requests keeps the replicas' queues short, but knows nothing of a job. `Window` limits whole calls: it grows while they
take under 750 ms, and shrinks beyond that, between a floor and 8 times that. `Pace` gives turns by it, before a call's clock starts.
The floor is there so that calls which a rival holds up cannot close it.

| job | unit | floor |
|---|---|---|
| an 837, a FHIR file, a run | claims | 512 |
| Python | calls | 256 |
| `import` | bytes of one batch | 256 KiB |

**Wrong guess: take the turn inside each spawned task.** Tasks start in any order, so the first of a file could be nearly the last served.
Of 10,000 rulings, over 9,000 were told in the last 10 ms of 5.5 s. Turns are now taken before the task is spawned.

**Turns alone were not enough for Python.** One `gather` in six lost 179 of 8,750 calls. That run did not keep its errors, and the others did
not show them again. The likely cause is a stall, after which the limit on requests sheds what has already had its turn. So a call that is shed,
and was never sent, now waits for another turn if others were served meanwhile.

**Waiting must end.** A line fails once no call has been answered for 5 s. A call with its own timeout does not wait at all.

## A run

- **It has no marks.** The index of stages is its list, and a payment's key is written once. A mark would only be a second thing to get wrong.
- **The credit limit is planned for, by arithmetic:** the amounts are read first, at one more read for each claim. Leaving it to the replicas' refusals would pay
  whichever groups came first, and not the oldest claims. Those refusals are still handled, for a second spender.
- **A claim in doubt is skipped,** since only the hospital can undo a ruling.
- **The control total is read back** by the index of payments or rulings, and split by the stamps of the run's own transactions. The account's
  change would have been cheaper, but a refund moves that too. It costs a wait for a seal and a read for each claim: about 4 s for 10,000.
- **HTTP does not stream.** The access log lists the transactions of a handler, and a stream outlives its handler. So a request takes up to 50,000 claims.

## Import: still one transaction in flight

Several in flight cannot keep the promise that nothing after a wrong line is saved. A later batch could commit while an earlier one finds a key taken,
and no transaction can depend on one that is undecided. So that was not built. The one transaction now has up to 999 keys in *each* shard, where it had
500 lines in all, and a thread parses the next lines meanwhile.

## Export

Its 3.2 s were the wait for a seal that covers all that was saved before the command. A snapshot needs that. But up to 16 ranges of one page fit a
transaction that only reads, which is as fresh and of one moment. The two now race.
