# 433. A long `scan` or `export` showed a state that never was

**How it showed.** An independent check scanned 5,001 records while transactions moved one between the first key and the last.
Of 30 scans, 13 lacked it or had it twice, with exit code 0. The manual admitted it.

**Cause.** Each page was a transaction of its own. The same held for `/v1/scan` and `/harbor/claims`. An export that was
resumed, or that outlasted its snapshot, went on in a newer one and only said so.

**Fix.**

| answer | now |
|---|---|
| `scan` | One page is still a transaction. If it takes a second, all come from a snapshot, which costs about 3 s |
| `scan`, or `export` to a pipe, after its snapshot's minute | It goes on in a newer one if the feed shows that nothing it has passed has changed, and otherwise fails |
| `export --out` | It notes the epoch at which it began. The feed names the passed keys that have changed, and they are corrected before the file appears |
| `/v1/scan` | A page that does not hold all that was asked for comes from a snapshot, and names its `epoch` |
| `/harbor/claims` | `next` names the snapshot |

`list`, `/v1/list` and FHIR searches already kept to one snapshot. Python scans only within a transaction or a snapshot.

| considered | why not |
|---|---|
| Keep a snapshot for as long as someone reads it | Any member could then pin a replica's old files |
| Fail every export that outlasts its snapshot | No large one could ever finish |
| Over HTTP, use a snapshot whenever `more` is true | A caller that takes the first of a queue and commits on it would wait 3 s, and then conflict |
| Over HTTP, refuse `after` without an `epoch` | A commit that lists several pages under `scans` is right without one |

That left an HTTP caller that sent no `epoch`, until [465](465-small-pages-of-several-moments.md).

**Tests.** `a_scan_of_several_pages_is_of_one_moment` and `an_export_resumes_after_its_last_whole_line_and_imports_back`.
Two slow tests wait out a snapshot's minute.
