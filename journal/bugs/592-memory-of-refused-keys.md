# 592. A request for priority kept the memory of the keys that it was refused

**How it showed.** [An independent check](../checking-priority.md) found it by reading. A request may name 1,000 keys. Those
without a right or an unsealed write were dropped from the list, and only the rest counted toward the member's 2,048. But the
list kept its room, about 100 KB. A member's budget for reading lets it have some 1,000 such requests at once, so each hostile
member could hold 100 MB at a replica.

**Fix.** The list is shrunk to the keys that are counted.

**Test.** `a_call_keeps_no_room_for_the_keys_that_it_was_refused`.
