# 566. Beside hostile members' uneven parts, a call can still be shed two seconds after a surge

**Open.** Nothing is lost or wrong, and no outcome is unknown.

**How it showed.** A new test first demanded that no call fail from two seconds after a surge on. When one did, it was changed to allow 15 of
about 150. An independent check put the first demand back.

**Cause.** Three members desert transactions that are large in one shard and small in the other. The test's author found that the second shard
admits them all, and that its finishers then take half of its time. What is left is about as much as honest members offer.

**Test.** `and_then_none_is_shed_once_the_surge_is_over` is expected to fail. About one run in five does, by one call. The test before it
allows five, so that the bug cannot grow unseen.
