# 1100. While seals are held up, replicas that have missed different commits fail scans and balances

**Found by** an independent check of the core.

**How it showed.** One shard was down, which held up another's seals. There, three replicas were cut off for 8 s each,
in turn, while a client inserted into one range and paid one account. With all six serving again, every scan of that
range and read of that balance ended as `Conflict`, until the other shard was back.

**Cause.** A replica learns of a commit that it has missed from a seal, a hand-over, or a part that cites it. A range or
a counter cites no writer, and the mend of bug 143 acts only if exactly one peer objects.

**What is left.** It is open, and has had no attempt and no test yet. Replicas should learn such commits from a proof,
or from two matching outcomes.
