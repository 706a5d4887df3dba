# What a liar's false starts cost its peers

**The problem.** Beside the benchmark's mixed liar, an honest replica spent 9 to 10 µs for each part on cutting pages,
and none without it. On our tape it was 3 to 4 µs, and hand-overs took 1.3 µs of the voting thread.

## The cause

*A wrong guess:* that the liar's false digests made the scrub ask all five peers, again and again. We counted the
messages on a tape of 56,000 parts.

| asked of one honest replica | by the liar | by the four others |
|---|---|---|
| pages | 179, most of them lists of keys | 22, all for the scrub |
| entries of hand-overs | 104 questions, most for 256 entries | none |

The liar's pages came in bursts, each just after it had asked for a hand-over. One of its tactics announces a start that
it has not made. Its peers show that later `Hello` to the honest replica inside it, which takes it for a running copy of
itself, and starts again after a back-off that doubles up to 64 s. Meanwhile it misses what commits. Then it **really is
behind,** and catches up as an honest replica would: two peers look up every key that it has missed.

So the mixed liar is also out of service for much of a long run. On this tape it sent 3 reports, and each honest peer 16
or 17.

## Pages: not changed

We found no limit that tells this liar from an honest replica that has been away.

| idea | why not |
|---|---|
| A smaller budget for a peer's pages | The liar copies at most what the shard writes. An honest replica must copy faster than that, or it never catches up |
| A smaller budget after several starts | That only puts the same copying off. It slows an honest replica that keeps crashing, and a liar can ask for pages without starting |
| No pages for a seat that has contradicted itself | Its operator could not bring it back after cleaning it. And the benchmark's liar would drop out for good, which is no gain |
| Hiding the false `Hello` from the liar's own core | It would lower the figure by changing the attack. It would also keep the liar at work, so it may be worth doing for that reason |

The cost is on a thread of its own, and a peer's reading is limited to 160 MiB a second. The profile of that thread is
flat: searches of the batches that wait for RocksDB, RocksDB's lookups, rows' MACs and the page's hash.

## Hand-overs: spaced out

These are cut on the voting thread, and a liar could ask for 160 answers a second, of 256 verdicts each, without even
starting. Spacing out *starts* would therefore bound nothing. We count the entries that a seat is handed instead: twice
our table at once, and once more in every 30 epochs. An honest start needs each entry once, and spreads its questions
over five peers. It needs no entry whose epoch has been sealed, so one that was handed nothing at all served after 4.6 s.

The limit holds only while we are ready, seals keep up, and the other four peers are present. So it does not delay a
replica that the shard is known to need.

In the simulator, a liar that asks 100 times a second for two seconds gets about 33 answers, where it got all 200. **The
benchmark gains nothing:** the liar on our tape asked for less than the limit.
