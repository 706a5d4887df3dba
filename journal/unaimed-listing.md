# A listing that cannot be aimed

## The problem

[A listing](whole-tables.md) searched from where its member said to where its page was full, past others' rows. No page showed
those rows, but the time and the charge did ([537](bugs/537-cost-of-a-listing.md)). Two rounds of mending had blurred the charge and
taken away some ways to aim. We then believed that only an index on every write could end it, which the main job cannot afford.

**The invariant: when a page comes, and what it costs, depend on others' records only through the size of their table.** Give
others' records any other keys, and a member hears the same things at the same times.

## The options

All but the last were argued, and not built. The member to beat is one that may write records of its own on both sides of
the key that it is curious about, and pad them to any size.

| option | verdict |
|---|---|
| Start only at the table's first row or at a cursor, in strides of a fixed price | The first plan, and it leaks. The stride in which a page comes shows how far into the table its last record lies. The member pads until a stride ends between two of its records, and reads off the gap |
| The same, with strides of a secret length or start | Two records fall in different strides with a chance that grows with the gap, so it averages out, as the blur did |
| Count only others' rows towards a stride, with a least size | A stride then ends at another's row. That it ends between two of the member's records proves that one is there |
| Cells of a public grid | A fixed cell may hold one record, and one that splits as it fills can be filled |
| Refuse any listing among others' records | It is safe, but a member could list none of Harbor's claims |
| A whole pass for each page | It is safe, and takes 100 passes for a million records |
| An index of each reader's rows | It is safe and quick, but adds a row to every write, and must be rebuilt when grants change |
| **One whole pass that notes the member's keys, and pages that are looked up from those** | Chosen |

What the first four share is that something reaches the member while the search is part of the way through. So nothing may.

## The design

A range in which the member may read every key is read directly, as before. For any other listing:

1. A pass goes over the whole table in that shard. The prefix and `after` only filter the keys that it notes.
2. It has a turn every 50 ms, which costs 4 MiB whatever was read. The reading runs beside that clock, and the pass ends at the
   first turn when all is read and paid for. That is the member's whole share, so a pass is as quick as a long search was.
3. Pages look each key up by itself. Stepping from one to the next would pass the rows between them.

A list holds 16 MiB of keys. More need another whole pass, since one that began or ended early could be aimed. A member has four
lists at a replica, which last as long as their seal. The blur and the leaps are gone. Nothing changed on the wire or the disk.

## Attacks on it

| attack | result |
|---|---|
| Narrow prefixes, and `after` on either side of a record, raced against the member's other searches and reads | In the simulator every reply is the same, in the same millisecond, for four placings of others' records |
| Time the listings of 16 groups, of which 8 hold another's 900 KB, 15 times each, on real processes | Ranking by the median got 14 of 16 right before, and 8 now, which is chance. That is one run each |
| Make a part of the table slow to read, with tiny or deleted rows, and watch for the turn that is late | This is why turns go by the clock, and do not wait for the reading |
| The same, but watch for a read that waits for the pass's thread | It would have worked on the first version, which shared the threads of feeds and pages. Passes now have their own |
| Fill a list, to see where the pass stops | It does not stop |

**What a member can still learn** is the size of a table in a shard at each seal, replaced and deleted rows included. That is to
4 MiB at once, and to the byte if it pads the table with records of its own. In a quiet table it so sees that some record of a
certain size was written, as a feed's cost shows for a whole epoch. It learns nothing of the key, but for its shard.

The hardware is not hidden. A pass that falls behind its clock takes as long as the disk does, and passes share cores with all else.
To look up a record of one's own, here or by any read, loads a block that has its neighbours too. We have not measured those.

## What it costs

Two shards, with all 12 replicas and the Rust client on four shared cores of a machine whose load was 60 to 120. Keys have 15 bytes
and values 100. Each range is of nine listings, on three clusters, and leaves out the wait for a seal. The old and new replicas were run
in turn, though not strictly so. Two thirds of the old figures had some of the client's changes, which are described below.

| listing | before | after |
|---|---|---|
| 500,000 records of a table that the member may read whole | 207,000 to 386,000 a second | 194,000 to 449,000 |
| Its 900,000 among 1,000,000 | 167,000 to 361,000 a second | 72,000 to 162,000, and over 100,000 in seven of the nine |
| Its 100,000 among them | 1.8 to 6.1 s | 2.5 to 4.8 s |
| Its 10 among them | 1.7 to 3.8 s | 1.8 to 2.5 s |
| Its 900 in one group of them | 4 to 13 ms | 1.8 s |

A lookup takes about 3.7 µs of CPU with its share of the page, and a pass about 1 µs for each row. With neither change to the client, and
lookups in four jobs for each page, the second row was 87,000 to 109,000. The noise was too great to say what each of those gains.

- **A narrow prefix costs a whole pass.** An insurer that lists one patient's claims waits 13 s for each GiB of the table in that
  shard. An index finds them at once.
- **A member with very many keys needs several passes.** A list holds about 760,000 keys of 18 bytes, or 200,000 of 80. By
  arithmetic, an insurer with 5 million claims in a shard needs 25 passes. Within a seal's 4 hours that allows a table of about
  45 GiB there, where one search allowed 1,100. Beyond that the listing expires. Lists on the disk would mend it.
- **Memory** for one member at a replica is at most 64 MiB of lists, beside its 16 MiB of pages. At first nothing bounded the
  sum. Now all lists [share one room](bugs/780-lists-of-keys-unbounded.md), and a crowd makes each shorter.
- A member's fifth listing at once is refused as unavailable if four passes outlast its timeout. Before, a narrow one was over too
  soon for that.
- Lookups go through the block cache, as other reads do. The old search did not.

## What we got wrong

- The client shuffled replicas for each page, so all six made the pass, and a page could wait for one that had only just begun.
  It also took the three that had made a long pass for slow, and turned to the others. It now keeps one order for each seal. If
  one of those three fails midway, the listing waits for another's pass.
- The first page asked one shard alone for a second, so the other shards' passes began late. Now they all begin at once.
