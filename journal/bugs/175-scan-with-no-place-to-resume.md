# 175. A scan that must pass over many rows fails, however often it is tried

**Open.** No fix has been tried yet.

**How it showed.** Independent checks met it in four ways. Each is refused, mostly as over the member's budget, and none
gives a wrong answer.

| the scan passes | seen with |
|---|---|
| every spilled version of a key, while seals are held up | 1,000 records, each written 100 times |
| newly deleted keys, while seals are held up | 10,000 keys |
| keys that are newer than a snapshot from before a restart | 12,000 keys |
| the other half's index rows, from a split until the sweep | 210,000 rows |

**Cause.** A scan that reaches `RANGE_WORK_BYTES` is cut short with no place to resume from.

**Test.** The three in `long_scans.rs` are expected to fail. The split has none of its own.
