# 169. A member on a narrow link could not save a large value, or many at once

**Open** at level 1, and for `submit` of a stamped draft. A client's small calls also fail while they queue behind its large one.

**How it showed.** An independent check of the core put 1 MB over 20 Mbit/s. It sent 45 MiB in 20 s and failed, although
six copies take 2.4 s. Of 1,000 gathered puts of 10 KB, 8 to 37 were saved.

**Cause.** A part was stamped before it was sent. The first replica's vote started its peers' timers, and they gave up a
part that was still arriving. The gathered puts had three more causes:

- Each overdue part was sent again to every replica that had been silent for 100 ms, into the link that held it up.
- A part that reaches replicas far apart often aborts with no reason that two give, and that did not lower the limit.
- The last 256 calls no longer counted as a crowd, so the 175 of them that were shed did not queue again.

**Fix.** From level 2, the parts of a transaction of over 64 KiB go ahead, and it is stamped once four replicas of each
shard have them. Only the transport knows: a part is the *tail* of a frame whose *head* comes later, and counts towards
the bounds on unfinished frames. A part is sent again only to a replica that says that it lacks it. A slow abort without
a reason lowers the limit, and a call that was one of a crowd stays so.

**Not chosen.** A timestamp that allows for the link's rate. The rate is known only after an attempt has failed, which
leaves no time for another within 5 s. And a copy may be at most 500 ms early and 200 ms late, however long it takes.

**Cost.** One more round trip and one more hashing for a large transaction. A part that was lost with its connection
takes one more round trip to replace. A charter at level 1 sends nothing ahead. Nor does `submit`, whose draft is stamped.

**Test.** `links::a_megabyte_is_saved_in_ten_times_as_long_as_its_copies_take_to_send` and its neighbours, on real
processes. The expected failure of that name is in the simulator, which stamps a part first, as level 1 does.
