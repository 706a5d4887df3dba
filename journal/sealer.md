# The sealer, and jobs

## The problem

[A profile by stage](tapes.md) put the work on epochs at 14 to 16 µs of the voting thread's 57 to 68 for a part. It was the
largest item that could leave that thread whole. No client waits for it, but it came in bursts, at the same moment on
every replica. [An earlier entry](off-the-voting-thread.md#writes) had left it there, since sorting and encoding then
looked like 1% of the samples.

## Jobs

The state machine has no threads, so long work is a value that the driver runs, and its result is an input
([`io/jobs.rs`](../crates/replica/src/io/jobs.rs)).

| question | chosen | rejected |
|---|---|---|
| How a result finds its owner | A typed ticket, kept beside the state that the job rests on. To drop it abandons the job | One enum of results with serial numbers, as background reads had. Every handler would have to remember to ask whether its result was still wanted |
| When it appears | Only between two steps | Through a channel at any moment, as before. A step could then see a result half-way, which no simulation would |
| How the voter learns of it | The job's end wakes the poll. A busy voter finds it at its next beat | The poll every 2 ms that background reads had |
| On one core | Still a thread. The kernel slices it, so no tick is long | Running it in the tick, which would need the slicing that we meant to delete |

The simulator gives each job a seeded delay, of up to 300 ms for the sealer's, and does its work at either end of that.

## What the sealer does

```text
 voter:   list the commits ---> report ... seal ---> stride ------------> for each slice: queue it, drop its commits
 sealer:          \-> slices, tree of ids -/            \-> batches -/                          \-> free them
```

**Cutting** needs only the epoch's commits. The table hands out the same list until something else commits in that
epoch, and slices are given out only for the present list. So a late commit voids a job, whether or not it has ended.
This replaced cutting one slice in each tick before the epoch closed. The report now comes later by the time of the job,
which is about 3 µs for a commit. While an epoch is applied the next is already cut, so held-up seals lose no tick to it.

**Batches** need the seal, and the old rows of counters and of replaced records. They are made in strides of up to 64
slices or 32 MiB, which bounds their memory. The voter still checks each counter against its last sealed add, since
only it has those. A slice's batch no longer carries the metadata, unless that has changed.

**The release.** With the batch comes each item's hash in the key table, and the slice's last writes in one buffer. A slot
is found by its hash and the place of its lock, so the voter reads no key. The sealer also copies the new rows into the
cache's rings, where nothing points to them until the voter stores the slice.

## Figures

One tape of two shards under attack, with 7,500 parts in an epoch, on four cores of a machine whose load was 50 to 80.
The yardstick's lookup took 1.6 to 2.3 µs, so the table is in lookups for a part. Each figure is one replay.

| | voter: applying | voter: reporting | sealer | sum |
|---|---|---|---|---|
| before (1cb37133) | 5.2 | 1.9 | | 7.1 |
| slices, batches and freeing as jobs | 3.4; 4.1 | 0.2; 0.2 | 5.5; 5.8 | 9.1; 10.0 |
| old rows from the cache, staging and the release | 2.1; 2.2 | 0.1 | 5.0 | 7.3 |

The last row also has [the readers' new cache](readers.md), and its three changes were not timed apart.

Pinned to one core, with all stages on one thread, the two builds were played twice in turn:

| µs for a part | before | after |
|---|---|---|
| the voter's work on epochs | 16.0; 15.0 | 4.6; 4.5 |
| the sealer | | 9.8; 9.8 |
| all threads, in lookups | 69.4; 68.7 | 68.2; 67.4 |

**Wrong guess:** that moving the work would move all of its cost. The first version took under half off the voter, and
added a third in all. We think that is because the voter and the sealer each fetched the same parts from memory, and
because the sealer had no cache of rows.

## What is left

The voter's 2 lookups are flat. About a third is keys that several parts share, whose lists of writes are changed one by
one. A quarter is slots, and the rest is entries, the cache's index and the store's filter. That is still 30 ms for an
epoch of this size, so **slices are still applied at a pace**, which we had hoped to delete.

| not built | why |
|---|---|
| Slots that outlive their commits, so that applying touches no key | It needs another key table, and that is a later step |
| The sealer writes to the store itself | It would spare the voter about a tenth of what is left. But a job would have effects, and a snapshot would no longer be a prefix of the voter's own writes |
| Batches made before the seal | They would have to be voided by a copy from peers too, and nothing waits for them |

## Tests and tools

A replay's time is not real, so its jobs took many ticks, and its peers' seals came before its own reports. The player
now waits for all jobs between two ticks.

Each job's result is one more tick in the simulator, which shifts every later roll of the dice. That showed which tests
rest on one draw. `so_does_an_overload_by_many_members` took 280 ms against its limit of 250. Of eight other draws of its
calls, seven took 62 to 171 ms, and one took 286. We left the test as it is.
