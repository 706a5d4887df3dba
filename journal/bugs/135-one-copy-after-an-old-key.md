# 135. An old key could leave with one of the last two copies of its time

Nothing was lost or wrong, but the shard did not serve again. That broke D28.

**How it showed.** In making the argument for [bug 134](134-gap-in-an-old-keys-time.md) again. No one lies. Two replicas are still copying a write when the other four,
the old key among them, seal that key's time. It is turned away, and two of the other three lose their disks.

**Cause.** A page of history took 2 peers' word. Any two disks leave 2 of a seal's 4 signers, but not once one of the 4 has retired.

**Fix.** At the last epoch of an old key's time, one peer's pages will do if no second peer has it. The seals already vouch for every row. The second source is there for three things,
and [none applies](../../docs/protocol/sealed-data.md#catching-up): retired keys cannot forge a seal if only one has retired since the copier's own, a liar cannot lure it past a gap since
that time has none, and a liar wastes its time only while there is no one else to ask.

**Not done.** The old key could stay until 4 others have its time. That changes which key may clear a disk.

**Test.** `a_shard_survives_the_loss_of_two_of_the_three_disks_that_an_old_key_leaves_its_data_with`, in `rotating.rs`, and
`a_lone_source_is_heard_only_at_the_end_of_one_keys_time_and_passes_no_altered_record`, in `two_sources.rs`. Three planted bugs go with them.

**Limit.** A replica that has applied no epoch at all, or is further behind than its peers' history goes, counts as a third lost disk here. One that has missed two of its shard's changes of keys still takes 2 sources.
