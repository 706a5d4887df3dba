# 158. If one of only four working replicas restarts, the shard waits for a fifth

**A limit,** which [the guarantees](../../docs/concepts/guarantees.md#what-is-promised) state. After a crash no safe rule can mend it, while an
old disk is tolerated beside a liar.

**How it showed.** The manual gave it as a limit, and an independent reading of the promises pointed out that it breaks
the fourth. A split's child with four replicas waits in the same way, and so does a shard that loses a disk beside a
silent liar while a key is replaced.

**Cause.** A start takes hand-overs from four peers, because a replica cannot tell whether its disk is old. Only three
are there.

**Why no rule can.** Take any protocol that saves a write with four replicas, and these two runs.

| | first run | second run |
|---|---|---|
| before | A and B are cut off for a while. Nothing is written | A and B are cut off as long. R, L, C and D save a write |
| R | restarts on its own disk | restarts on a copy of its disk from before the write |
| L | is honest | is the liar, and says what it says in the first run |
| C and D | are a silent liar, and dead | are honest, and cut off |

R, A and B have the same disks and get the same messages in both. To mend this bug, they and L must go on in the first.
So they do in the second, where they answer reads without the saved write, and seal its epoch as empty. The second run
has one liar and one old disk, which is allowed.

| way round | why not |
|---|---|
| Trust a log whose position no peer contradicts | Tried, as the planted bug "a replica that seems sound starts beside three peers". The second run then loses the write |
| Trust a mark that a clean stop leaves | A backup of the stopped folder has the mark too |
| Have more peers witness each vote | With four working, only L, C and D can |
| A counter that cannot be rolled back, as in a TPM | It tells the runs apart, but is a new assumption about every member's hardware |
| Seven replicas, of which five vote and four hand over | It would do, but a shard has six |

**An independent check** upheld the argument, and tried two more ways round.

- *R tells A and B that it will vote only with them, while the four are alone.* To be released, R needs either one of them, so that R, L, C
  and D could not go on without A and B, or only L, C and D, which gives the second run again.
- *R takes leave of its peers.* This one seems to work, so the argument covers only a crash. A replica that is told to stop signs its last
  position, and names three peers, which keep that. It may start on those three if its log ends there, and none knows of a later start. Any other
  start takes four of five peers, so two of the three, of which one is honest and sound. It is only argued. It would be a second way to
  start, with a fence from four clocks, for a stop that an operator can put off. So it is not built.

**Tests.** `one_of_four_that_restarts_waits_for_a_fifth` is the first run, and
`one_of_four_that_restarts_may_have_forgotten_a_saved_write` is the second.
