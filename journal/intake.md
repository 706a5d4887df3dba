# Intake on several threads

## The problem

One network thread took [74 to 85 µs for each part](tapes.md), so it would stop a shard near 14,000 parts a second
however cheap the vote became. The stages also [fell back to one thread](two-shards.md#with-8-cores) when other programs
filled the machine. And while this was being built, 96 VMs collapsed at 30,000 a second with a core idle on each. Their
kernels spent more on packets than our code spent in all, so packets and wake-ups became the second goal.

## What was built

The endpoint that listens is the *front*. It makes all handshakes, and keeps replicas and couriers. It hands a member's
connection to one of up to four *lanes*, by the member's number. Each has a thread, which also cuts the paths and makes
the MACs of its own acks. A replica has a lane for every two processors, and none on fewer than three.

| question | chosen | rejected |
|---|---|---|
| How to divide the work | By member. Its account, its share of a poll and its 64 places stay in one endpoint, with no lock | By connection, with `SO_REUSEPORT`: the kernel chooses before we know the key, and a member would have a share in each thread. By stage: every byte would change cores once more |
| Bounds on all parties together | Each lane shows its figure, and gives way only if the sum is beyond the bound and it is beyond its equal part | A fixed part for each: 51 MiB is less than one honest member may hold. The whole for each: five times the memory |
| The intercept | One, behind a lock that is taken once for a batch. What it gives one lane for another is passed on | One for each lane: a liar would have five minds |
| A change of charter | The threads are joined, and one thread governs every lane, as before | Governing each lane as it runs, which needs a version on every message |
| One thread for all lanes | The lanes' epoll sets are nested in the front's, so one wait covers them | Moving connections at each change |

The sum of one poll's reading can now reach about twice `POLL_BYTES`, since a lane may always use its equal part. And
when memory is short, the party that loses a connection is the fullest of its lane, which need not be the fullest of all.

## One design for all loads: tried, and lost

We hoped to run the threads always, and to delete the loop that runs on one. These ran in pairs on the two halves of a
32-core machine, each with 8 shards on 16 cores, offered 4,500 a second under attack. **That machine's cores waited for
their host for 14 to 77% as long as they ran,** so no rate held, and only the two sides of a pair compare.

| pair | saved a second | replicas' µs a part |
|---|---|---|
| one endpoint; five endpoints on one thread | 2,891; 2,701 | 206; 202 |
| the same, the five with [late acknowledgements](#packets) | 3,753; 3,707 | 170; 168 |
| one thread; threads always, with ticks spaced by [the cadence](cadence.md) | 3,871; **1,901** | 164; **405** |

So lanes cost a crowded replica nothing that we can see, and threads cost it far too much. Those threads still read up to
once a millisecond, which the next section mended. We did not repeat the pair, and an idle lane would still need a way to
wait on its sockets.

What went is the part of the switch that looked at other programs. A replica now has threads while it takes over 8,000
messages a second and itself uses over 0.4 of a processor. Of 96 replicas on 32 cores few can, and a merge or a
neighbour only ever argues for threads. Our first version had a second, lower threshold for joining. Rereading showed
that a stalled disk looks idle, and would send a replica back to one thread just before its backlog. So there is one
threshold, which lingers for 3 s.

## Wake-ups

One shard on the same 32 cores, one run each, with lanes that rested for half of the time left until the next tick:

| | saved a second | the front, % of a core | each of four lanes | voter |
|---|---|---|---|---|
| one endpoint, offered 16,000; 24,000 | 7,961; 8,656 | 63; 63 | | 81; 87 |
| four lanes, offered 16,000; 24,000 | 8,154; 8,402 | 14; 12 | 16 to 20 | 82; 88 |
| the same at 16,000, while the host took most | 2,855 | 9 | 8 to 12 | 41 |
| four lanes, offered 4,500 on 16 cores | 4,131 | 14 | 11 to 12 | 37 |

The second row also has the changes under [packets](#packets). **No more was saved,** since the voter was the limit, at
about 100 µs a part on that machine. The busiest intake thread fell from 63% to 20%, so by arithmetic intake would now
stop a shard at three times the rate. We have not seen it do so.

But the threads' sum rose from 63% to 85%. A line through the second and the last row gives a lane 64 µs a part, as one
thread took, and 4.5% of a core for nothing. We take that for its wake-ups. Now a lane wakes twice in a tick: to read,
just in time for the voter, by how long its reads have been taking; and to write. Two pairs of runs, side by side on four
busy cores, with one shard at 600 a second, 100 members, and ticks forced 8 ms apart:

| | before | after |
|---|---|---|
| times on a processor each second: the front; a lane | 808, 822; 568 to 583 | 273, 271; 236 to 262 |
| two lanes, % of a core | 6.9, 6.5 | 5.4, 5.3 |
| packets a transaction: with data + without | 21.7 + 11.5, 21.8 + 11.1 | 18.9 + 6.9, 19.6 + 6.9 |
| p50, ms | 79, 61 | 78, 68 |

*After* has all of the next section too, and changes to the voter. A lane that is later than it expected misses its tick,
and its messages wait for the next. We have not measured what that costs on VMs.

## Packets

| change | packets a transaction, with data + without | measured |
|---|---|---|
| Answers to reads leave with the tick's acks, after the sync | 11.8 + 6.5 to 9.9 + 5.7 | one pair of overloaded shards, on 16 cores each |
| Late acknowledgements | 17.5 + 9.7 to 17.4 + 6.7 | one shard at 1,000 a second, one run each |
| the same | 34.9 + 26.0 to 34.5 + 20.5; 33.2 + 26.5 to 32.6 + 23.1 | two of the pairs of 8 shards |
| Both, and ticks of 8 ms from 8,000 messages a second, not 24,000 | 13.0 + 5.7 to 12.7 + 4.5 | one pair at 4,500 a second. The median rose from 97 ms to 120. We chose 12,000, which was not run |
| A replica probes a member every 10 minutes, not every 2 s | half of the probes, by arithmetic | |

A read now waits for its tick's sync, as it always did on one thread.

**Late acknowledgements.** The kernel holds an acknowledgement back while it expects an answer. No answer follows an
outcome, so after 40 ms it gives up, and acknowledges the next request in a packet of its own. We now turn
`TCP_QUICKACK` off once, after that timer. [An earlier attempt](packets.md) turned it off before each read, and gained
nothing: the packet can leave as the request arrives, and on two shards few connections are idle for so long. On
loopback the processor time did not fall: one pair was 2% better, and one 5% worse. With an MTU of 1,500, a part of two
segments is acknowledged at once whatever we ask, so expect less there.

By the kernel's stacks, half of the bare acknowledgements that remain are sent from within `recv`, probably because a
second small segment has come. Only leaving a byte unread until the answer is written would avoid that, which we did not try.

**Probes.** We meant to slow those of both ends. But [bug 112](bugs/112-silent-connections.md) rests on the client's. A
replica's only free a member's places, so it probes quickly once the member uses more than half of them. After a long
silence one lost probe ends a connection, which is why it is 10 minutes and not one.

## The roofline

One shard under attack at 1,800 a second, with ticks stretched sixfold, on four busy cores. A part took 1.07 calls of
`send`, 1.25 of `recv`, 0.22 of `epoll_wait` and 0.4 of `futex`, and the members' lanes took about 76 µs. The shares are
of sampled stacks, from a second run. The floor has warm caches and no attackers, and is from [earlier measurements](screening.md).

| µs a part | measured | floor |
|---|---|---|
| decoding and hashing | 24 | 3.1 |
| rule 1 | 17 | 4.2 |
| sockets, waiting and waking, in the kernel | 14 | 8.7 |
| TLS, frames, paths, MACs and the rest | 21 | about 3 |
| **all** | **76** | **about 19** |

So four lanes could carry about 200,000 parts a second at the floor, and carry about 50,000 at most as they are. We had
expected the kernel to lead. It is decoding, of which two thirds is the list of items. On [a tape](tapes.md) of the same
attack a part had 35 keys, where an honest one has 6, so most of that is probably the hostile members' long parts. The
largest copy, at 6%, puts items into their list, in memory that is cold. Copies of messages between the stages are under
2%, and were left. What would close the gap is outside the transport: a smaller `Item`, refusing a long part before it
is decoded, and compiled rules.
