# This release on one machine

This compares a18ef16d (*new*) with the last release, a272ed92 (*old*). They ran by turns on one VM of 32 cores, as `make build` makes them, with
`bench --seconds 20 --hostile-percent 6`, on 16 shards beside `mixed` liars unless a row says otherwise. The old build has the easier test: its liar is mostly absent, and its hostile members lack one attack.
Every audit was clean. Times are in ms, *worst s* is the worst second's p99, and *never* means that over 1% were not saved.

**One shard holds 12,000 a second, where the old build saved 83 to 87%.** Sixteen shards hold the same 7,000 as before, with a p99 that is 40 ms lower in two runs and 110 higher in a third, and take no less processor time or disk.
With 96 replicas on 32 cores, each has one thread, and [the cost is in messages](the-wires-account.md).

**One shard at 16,000 is worse than [we last measured](two-shards-with-the-core.md#on-one-machine),** at 95% saved where it was 99.99%. Since then the liar has begun to
[stay in service](beside-a-serving-liar.md), and catching up, priority and the client's pace have changed. We have not traced which of them is the cause.

## On a quiet host

|row|build|seed|saved|p50|p99|worst s|seal s|holds|cpu us|voter us|reads|KB|batched|
|-|-|-|-|-|-|-|-|-|-|-|-|-|-|
|7,000|old|102|.99996|85|212|255|4.1|yes|3789|-|-|39.5|.0001|
|7,000|old|103|.99993|89|221|241|4.0|yes|3945|-|-|38.6|.0001|
|7,000|new|102|.99998|78|174|243|4.0|yes|3982|136|2.31|38.1|.0008|
|7,000|new|103|.99996|76|179|230|4.0|yes|3947|134|2.32|38.2|.0007|
|6,000|new|102|.99999|62|148|191|4.0|yes|4347|153|2.19|40.0|.0005|
|6,000|new|103|1|64|147|184|4.0|yes|4327|152|2.18|40.5|.0005|
|9,000|new|102|.99993|167|591|874|4.1|no|3426|116|2.42|37.9|.0029|
|9,000|new|103|.99996|118|296|364|4.0|no|3323|111|2.37|37.4|.0019|
|1 shard 12,000|old|102|.83489|443|never|never|4.3|no|1920|-|-|35.8|.0006|
|1 shard 12,000|old|103|.87186|416|never|never|4.2|no|1801|-|-|36.9|.0008|
|1 shard 12,000|new|102|.99998|59|145|248|4.0|yes|1921|32|2.51|34.2|.0012|
|1 shard 12,000|new|103|1|56|117|189|4.0|yes|1854|30|2.45|35.6|.0008|
|1 shard 16,000 (234 unknown)|new|102|.95011|142|never|never|6.4|no|1797|38|3.44|37.7|.0048|
|1 shard 16,000 (111 unknown)|new|103|.94285|145|never|never|7.0|no|1799|34|3.62|42.1|.0042|
|silent, lose-each 5,500|new|102|.99981|49|279|595|4.0|no|4281|164|2.21|39.2|.0002|
|silent, lose-each 5,500|new|103|.99984|48|211|352|4.0|yes|4225|164|2.19|39.3|.0001|
|10/70 ms 5,500|new|102|.99991|237|450|483|4.0|yes|4714|173|2.23|39.7|.0027|
|10/70 ms 5,500|new|103|.99989|233|431|487|4.1|yes|4495|165|2.22|38.6|.0023|
|7,000 idempotency keys|new|102|.99997|93|234|332|4.0|yes|4129|131|2.34|41.9|.0010|
|7,000 idempotency keys|new|103|.99989|90|209|257|4.1|yes|4098|129|2.35|40.8|.0010|
|7,000 no batches|new|102|.99915|81|233|274|4.0|yes|4039|139|2.31|39.1|0|
|7,000 no batches|new|103|.99958|76|200|262|4.0|yes|3972|135|2.32|39.4|0|

## On a starved host

In the first turn, the old build waited 20% of its time for the VM's host, and the new one 11%. No rate held in either.

|row|build|saved|p50|p99|worst s|seal s|unknown|cpu us|voter us|reads|KB|batched|
|-|-|-|-|-|-|-|-|-|-|-|-|-|
|7,000|old|.72580|135|never|never|8.7|513|5402|-|-|46.7|.0001|
|1 shard 12,000|old|.28339|never|never|never|4.9|0|4656|-|-|49.1|.0002|
|7,000|new|.66038|1661|never|never|5.2|0|5728|200|3.71|40.7|.0038|
|1 shard 12,000|new|.86590|479|never|never|7.2|0|2539|58|3.37|36.4|.0073|
|6,000|new|.73004|1483|never|never|6.0|40|6346|227|3.34|41.4|.0032|
|silent, lose-each 5,500|new|.59610|3637|never|never|8.3|667|7540|293|4.74|39.6|.0042|
|10/70 ms 5,500|new|.91005|281|never|never|5.1|28|5688|211|2.61|41.1|.0024|
|7,000 no batches|new|.54674|3104|never|never|5.1|3|7514|261|4.76|40.7|0|
|7,000 idempotency keys|new|.71203|1368|never|never|5.1|2|5883|198|3.94|41.8|.0042|
|1 shard 16,000|new|.74629|668|never|never|5.0|2|2315|56|4.03|37.1|.0095|
|9,000|new|.99991|163|832|1668|4.1|0|3241|111|2.43|37.2|.0034|

Three rows were then run once more with that seed, on another VM and with the new build only. The wait is in seconds, for a turn of about 105 s.

|row|vcpu_wait_s|saved|p50|p99|worst s|seal s|holds|cpu us|voter us|reads|KB|batched|
|-|-|-|-|-|-|-|-|-|-|-|-|-|
|silent, lose-each 5,500|12.6|.99966|59|353|895|4.0|no|4499|172|2.21|38.5|.0004|
|7,000|10.6|.99988|121|329|477|4.1|no|4188|146|2.36|37.4|.0018|
|1 shard 12,000|2.7|.99999|66|144|180|4.1|yes|2031|36|2.53|35.4|.0014|

## Rivals

These are `scripts/rivals.py steps 30 --rate 20 --seconds 40` and `pairs 30 --rate 36 --seconds 40`, side by side on 16 cores each, before and after [the bounds on
priority](bounding-priority.md). A cell has the calls saved, and then the p50 and p99. All were saved, so the earlier losses needed a starved machine.

|build|seed|vcpu_wait_s|steps: reads|steps: writes|pairs|
|-|-|-|-|-|-|
|499a211d|1|1.3|871/871; 611, 1379|3988/3988; 99, 665|1445/1445; 230, 1154|
|499a211d|2|0.1|801/801; 651, 1335|3949/3949; 98, 628|1422/1422; 199, 1033|
|499a211d|3|0.2|786/786; 618, 1507|4022/4022; 98, 643|1463/1463; 226, 1324|
|a18ef16d|1|12.6|871/871; 627, 1383|3988/3988; 103, 678|1445/1445; 205, 1322|
|a18ef16d|2|10.6|801/801; 620, 1374|3949/3949; 102, 642|1422/1422; 214, 1126|
|a18ef16d|3|2.7|786/786; 629, 1412|4022/4022; 105, 678|1463/1463; 231, 1351|
