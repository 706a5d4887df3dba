# 262. A time's offset was ignored

**Found by** an independent check of the clients.

**How it showed.** `watch --from 2027-01-09T08:23:24.550+02:00` began two hours late, and showed 0 of 5 changes.
`/harbor/claims` and `list` compared such a bound as text.

**Cause.** `humantime` drops what follows a fraction.

**Fix.** Typed times go through one function, which uses `jiff`.

**Test.** `an_offset_counts_however_the_time_is_written`.
