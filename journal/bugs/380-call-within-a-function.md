# 380. A large gather failed wholly if its function made a call of the client

**Found by** an independent check of the clients. 445b97c2 does the same.

**How it showed.** Each of 2,000 gathered Python transactions looked a setting up with `client.get`. All failed after 5 s,
on an idle shard. 200 were saved.

**Cause.** The functions that were running held every turn, and their own calls queued behind the rest.

**Fix.** A context variable counts the functions within which a call is made, and each depth has a line of its own. A thread
that inherits no context still queues with the outermost calls.

**Other ways.** With no line at all, a function that gathers thousands of reads would have most of them shed.

**Test.** `test_a_call_within_a_function_waits_for_no_turn_of_those_around_it`.
