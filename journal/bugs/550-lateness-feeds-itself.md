# 550. Late messages caused more messages, until nothing was saved

**How it showed.** On 96 shared machines whose round trips sometimes took 150 ms, half of the peak rate ended with the
seals stopped in every shard. In the simulator, a few seconds of stalls left a fleet that never saved another call.

**Cause.** Timers went by round trips that had ended, so a stall set them all off. Every replica of every touched shard
then asked all the others about each late transaction, four times a second. The answers filled the links that the votes
needed.

**Fix.** Timers stretch while a round trip is overdue, inquiries have a window for each replica, and finishers wait as long
as verdicts take. [The journal](../late-messages.md) has what each gained.

**Test.** `calls::late_messages`.
