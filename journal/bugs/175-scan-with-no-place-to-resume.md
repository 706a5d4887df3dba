# 175. A scan that must pass over many rows fails, however often it is tried

**Open** for a transaction that passes over 25,000 unsealed deletes.

**How it showed.** Independent checks met it in four ways. Each is refused, mostly as over the member's budget, and none
gives a wrong answer.

| the scan passes | seen with |
|---|---|
| every spilled version of a key, while seals are held up | 1,000 records, each written 100 times |
| newly deleted keys, while seals are held up | 10,000 keys |
| keys that are newer than a snapshot from before a restart | 12,000 keys |
| the other half's index rows, from a split until the sweep | 210,000 rows |

**Cause.** A scan that reaches `RANGE_WORK_BYTES` is cut short with no place to resume from.

**Fix.** A replica that cannot finish a range names a key as far as which it could. The client asks for that
much, and then for the rest, and joins the pieces into the page that it was asked for. The advice needs no quorum, since
rows are vouched for as before. Of three advised ends it takes the middle one, which lies between two honest ones.
Three costs were also out of proportion, and those fixes need no level.

| a scan paid | now |
|---|---|
| for up to 128 versions of a key | 16, and then it seeks the next key |
| for two seeks at each key that is newer than an inherited snapshot | none, unless that key has a kept row |
| in each page of a listing, again for all that lies before each shard's next row | once, since a snapshot keeps what its last page read ahead |

**Not chosen.** A partial page as the answer: replicas' costs differ, so their pages would not match. Resuming a scan in
the next tick: a vote must see its range at one moment.

**A wrong guess.** We took the advice to be enough. The listing after the split then gave 42,000 of its 210,020 rows, and
its snapshot expired, since each page passed the other half's rows anew.

**Cost and limits.** A piece is read twice, once for the advice. Each is one of a transaction's 16 ranges, so a transaction
still cannot pass more than about 90,000 unsealed deletes. A snapshot has no such limit, but lasts a minute. On real processes an
independent check found the limit lower: at 40,000 the page was read, but 8 of 8 calls failed to have it confirmed. Next to try:
have the cursor tell that a key's newest spilled write is a delete, which would save a seek for each.

**Test.** `long_scans.rs`, in which two are expected to fail: at 100,000 keys, and in confirming 40,000. Also
`pieces_make_up_the_page_that_one_answer_would_give_and_leave_no_gap`, and
`pages_miss_nothing_and_tell_no_shard_of_another_regions_group`.
