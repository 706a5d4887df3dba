# 971. Paging through an index sent a patient's key and fields to other regions

**Found by** an independent check of rights and rules.

**How it showed.** With a table grouped by region, all six southern replicas held a northern patient's id beside her
diagnosis. This is bug 276 by another way.

**Cause.** A bound was cut at the first column of the group. All before that went to every shard, and if the group was
the region, nothing was cut.

**Fix.** The rule is turned round: of a bound that names another region, only its leading times leave. Values that the
caller gives without a region are its own question, and go to every region that could answer it.

**Cost.** A region that gets no useful bound is read from the start. What a page has left over is now kept by the client
and not by one `Snapshot`, so paging through one snapshot still reads each row once, over HTTP too. A page of another
snapshot, or in a transaction, passes the earlier rows again, a thousand at a time. Harbor's listings all begin with a
time, and pay nothing. We thought of a place that holds a position for each shard, but stored places would then stop
working.

**Test.** `no_page_tells_a_shard_a_segment_or_a_field_of_another_regions_record`, over random groups and orders.
