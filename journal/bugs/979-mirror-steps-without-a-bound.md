# 979. A mirror's step could be too long ever to finish

**Found by** an independent check of the connectors.

**How it showed.** If emptying a table took over a minute, the mirror began the same reload for ever. On a link of 100
Mbit/s, it never got past a burst of 150 records of 1 MB.

**Cause.** A step had to delete all rows, or read all of an epoch's keys, within one snapshot's life, and any failure
undid it. It read 256 records at once, whatever their size.

**Fix.** Every step does at least one small piece of work, begins no more after 5 s, and commits what it has done. Rows
are deleted 500 at a time. Keys that are still to be read are kept with the table's place, and the table is not
`complete` while there are any. The number of reads at once grows by what the link has carried, and shrinks when reads
fail or are large and slow.

**Cost.** A place that holds such keys has format 2, which 0.4.0 refuses. Any other still has format 1.

**What is left.** Harbor's mirror, `export` and `get_many` still read a fixed number of records at once. That is the
kind of [bug 170](170-narrow-downlink.md).

**Test.** `a_table_that_is_slow_to_empty_is_emptied_in_several_steps`, and `it_settles_at_what_any_link_carries`.
