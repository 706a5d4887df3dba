# 469. The bound `9999-12-31` was refused

**How it showed.** An independent check used it for "no end" in a listing, and was told that it is not a day. It had worked until
[420](420-bounds-as-text.md).

**Cause.** The library's timestamps end on the day before, so that each has a date in every time zone.

**Fix.** That day is read as two days earlier, which is still after every record.

**Test.** `a_bound_is_read_by_the_type_of_its_column`.
