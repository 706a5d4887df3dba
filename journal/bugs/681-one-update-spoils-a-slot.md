# 681. One slow update cost the readers of twenty records their slot

**How it showed.** On a loaded machine at a round trip of 30 ms, calls that read 2 to 20 busy records were saved 54 to 69% of the time.

**Causes.** A trace of each lost attempt showed the first. We found the others by reading.

1. An update that had been held up for 400 ms got priority, and that ended readers' priority at its record. A slot holds updates up for
   just that long. In 18 of 30 slots some record was open for this reason, and a reader needs all of its records closed.
2. A reader may go on until 90% of its timeout, but waited for a slot only until 60%. It met later ones by chance.
3. A reserved record gave turns to updates whose writes were then refused, while its readers waited for a write to commit.

**Fix.** Only a call that is 800 ms old goes before readers, and they have the record back when it has written. A reader waits for
any slot that it can use. Anyone may update a reserved record.

**What is left.** Where the machine is so slow that the records have no time to spare, this is [bug 590](590-readers-of-a-full-record.md).
[The figures](../bounding-priority.md#on-real-processes) do not show the 99.9% that is aimed at.

**Tests.** `readers_have_the_rest_of_that_slot_and_yield_to_no_update_for_its_priority_alone`,
`a_reader_waits_for_a_slot_for_as_long_as_it_may_read`, and `anyone_may_update_a_record_that_is_reserved`.
