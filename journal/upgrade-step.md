# One upgrade step, in place of older data's costs in every claim

## The problem

Each fix that needed a new note had its own way to cope with claims that lacked one. A ruling scanned its patient's voids
if the notes did not account for the deductible. A new FHIR Claim scanned its patient's claims. A repeated enrolment
made a scan for each member of the charter. The shell surveyed a hospital's claims before its files, but a gateway and
Python did not ([bug 291](bugs/291-old-claims-share-an-account.md)).

The first of these was meant for old data, and hit nearly everyone: a plain enrolment recorded no whole deductible, so it
could not be told from an old one. A profile of a272ed92 found the scan in every ruling of the benchmark, on all six
replicas, at about a third of the voting thread. Replays put that thread at 61 µs for a part with the scan and 43 without.
Each ruling also read an `origin` row, which only a reload writes. No test noticed either.

## What we chose

- **One step, `claim upgrade`, with a list of passes.** Each walks the member's claims by their stage in a snapshot, and
  stores how far it has come. Code that relies on a pass refuses until that has run.
- **The charter says whether a pass is due,** by the levels that it has had and by whether it was loaded. So a new
  consortium reads nothing for the check. Any other reads one record, once for each process.
- **Every enrolment records its whole deductible, and every ruling is noted.** A ruling asks for the step only if its
  plan's record does not add up, so an insurer's new patients never wait for it.
- **Nothing is written at level 1.** That is one check in the client, and it replaces the branches that wrote what a
  build of level 1 could read. Reading and amending go on, so a converted or restored consortium can raise itself.
- **A test counts each operation's round trips, reads, scans, keys and parts** (`billing/costs.rs`). The client's meter holds
  each answer back until the rest of its round have come, so the count needs no clock.

## What we did not choose

None of these was built.

| option | why not |
|---|---|
| Repair a plan in its first ruling | An insurer can scan a patient's rulings only one hospital at a time, so that is 300 scans for each patient. Walking its claims costs one read for each |
| Let the shell run the step by itself, as it did the survey | A gateway cannot wait for it, and the findings would go unread |
| Refuse every typed claim until the step has run | A plain one uses no note, and would need a second shard only for the check |
| Have the step set each older plan's whole deductible | It needs a second walk. The whole matters only when an enrolment is given again, and is then a sum of the notes |
| Delete the three clauses of rule 1 that depend on level 1 | They say what a stored transaction of that level meant, and a replica checks those again |

## What a ruling still pays

A patient whose deductible is held by earlier rulings costs a second round trip, and one key for each of those, to see
whether its claim has been voided. A hospital may void with its own software and cannot write the plan, so nothing else
can tell the insurer.
