# 276. A listing sent a claim's key to other regions

**Found by** an independent check of the connectors.

**How it showed.** After a run, replicas of another region held the patient's pseudonym, or without pseudonyms the id.

**Cause.** A place ends in its record's key, and every shard was sent the same `after`.

**Fix.** Other regions get bounds that stop short of the group, and the client drops the rows that this lets in.

**Cost.** Rows that tie on the columns before the group are read again for each page. That is one second's in Harbor,
and all earlier rows for an index that is ordered by the group itself.

**Test.** `pages_miss_nothing_and_tell_no_shard_of_another_regions_group`.
