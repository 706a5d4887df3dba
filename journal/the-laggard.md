# A replica that falls behind under load

**The problem.** [On two shards](two-shards-with-the-core.md), the replica that lost most to its host ended over a minute
behind, and had fetched 196,000 parts. We stopped one honest replica for 5 to 12 s on one machine, and wrote down its
counts in each second, and each page that it asked for. It never got back while the load lasted.

## The causes

| | what we saw | the change |
|---|---|---|
| 1 | History came one page in each round trip, since only a page says where the next begins. That was 2 to 5 pages a second, of about 1,700 transactions each | [Up to 8 pages are asked for ahead](../crates/replica/src/sync/history_ahead.rs), by guess. Seals vouch for each in its turn |
| 2 | Every record was asked of two peers, even if the replica held the part that wrote it. Index rows went through the store twice, and each cost a look for its old row | A value with the sealed digest is taken from its own parts. Those and empty rows are stored with their history |
| 3 | Peers' votes overtake the members' parts that wait in its sockets, so it fetched up to 6,500 parts a second that it was about to read | While it lags and lacks over 32 parts, it leaves them to the copy |
| 4 | A liar held up a round for 0.7 s by withholding a page. Its penalty fades with each page, so within about a round | A peer that was waited for in vain is asked last for 30 s |
| 5 | It went on listening for as long as it ended each round, although the rounds grew and it could vote on nothing | It listens until it has copied what it missed. If it needs a copy after that, it stops |
| 6 | It asked for 512 keys where 100 documents fill a page, and waited 300 ms between rounds for what could not come | It asks for what the last page held, and goes straight on |
| 7 | A fifth of its processor screened requests, which it mostly refused | The screen passes over them while it is behind |

Nothing changes on the wire or on disk. We did not price the changes apart.

## The figures

One shard, 60 members, `--hostile-percent 6`, for 36 s. Old and new ran by turns, three times each. The two settings ran
side by side, on 16 cores each of one machine, with one disk. Every audit was clean. **Neither rate held with either
build:** 66 to 87% was saved, and we did not trace that. So these are figures of an overload.

| | before | after |
|---|---|---|
| **8,000 a second, `--liars mixed`, one replica stopped from 3 to 11 s** | | |
| epochs behind at the end | 29, 23, 23, and growing | 1, 5, 6 |
| the most that it was behind | the same | 17, 20, 18 |
| parts fetched | 17,494; 19,528; 18,033 | 1,537; 2,800; 183 |
| a peer's cores | 1.4, 1.2, 1.3 | 1.4, 1.2, 1.1 |
| saved, % | 84, 86, 87 | 87, 87, **75** |
| **4,500 a second, 10 KB documents, at a distance, `--liars silent --faults lose-each`** | | |
| serving after its return, s (the load ends after 18) | 27, 30, 30 | 10, 13, **24** |
| saved, % | 81, 83, 83 | 79, 82, **66** |

The first run of the old build and the last of the new waited most for their host. In single runs on 8 shared cores, a
replica that was stopped for 8 s at 3,500 a second was level again after 3 s, with changes 1 to 3. At 2,200 a second with
documents, one that returned served after 5 s.

## What is missed

- **It does not gain on half of the processor that a peer uses.** Held to 0.25 cores beside peers that used 0.5, it fell 17
  epochs behind in 30 s. It was level 3 s after it was let go. It still decrypts and decodes every part that members send it,
  and its peers' batches. Members would have to stop sending to it.
- **Its first rounds are slow in an overload,** at 10 to 18 s. We suspect the peers' threads that cut pages, which have a
  merge's priority, and the shared disk. We showed neither.
- **Pages are checked and stored on the voting thread.** Peers could send an epoch's parts whole, to be applied by the sealer as
  usual. That needs new messages, and memory at each peer for epochs that it has applied. We did not build it.
- A replica that is 1 to 4 epochs behind still fetches parts that are in its own backlog.

**A wrong turn.** At first a replica that lagged fetched no part at all. Over a slow link it could then never have completed an
epoch by itself, so it now fetches a few. And skipping the wait after every round began a copy before a start had ended, which
a script of the simulator caught.

## A backlog of held-up seals

We stopped all of one shard of two for 40 s, at 1,500 calls a second on 8 cores, three times. The other applied its 40 epochs
within about 9 s of the return. **That gave no p99.** Over 1% of the calls failed in every second to the end of the run, long after the
backlog had gone. Probably they act on claims whose submission failed in the outage. A measurement needs a workload without
such chains.
