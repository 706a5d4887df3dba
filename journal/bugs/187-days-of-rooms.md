# 187. Rooms were paid outside the plan or the stay, and a nursery got a stay denied

**Found by** an independent check of billing.

**How it showed.**

| claim | paid | right |
|---|---|---|
| Ten days under a code that the directory maps to 0120, or in a period with only an end, on a plan of two days | $15,000 | $0 |
| Two typed rooms of two days, with one date, on that plan | $6,000 | $0 |
| Two nights and a nursery, on a plan that ends before the discharge | $0 | $4,000 |
| Two nights, with a test three days before the admission and the plan | $0 | $3,000 |
| Three or five days for a stay of two nights | $4,500 or $7,500 | at most $3,000 |

**Cause.** Checking and pricing each worked the days out, and differed on nurseries. Neither saw mapped codes, the
admission or the discharge.

**Fix.** `crates/x12/src/stay.rs` gives each line its days, once codes are mapped, for 837s, Claims and typed lines. The
checks go by its answer.

An independent check found that rooms dated at the end of a longer statement then had all its days, and were denied for
the first ones. They now reach back only as far as they count.

**Cost.** A final bill that counts the day of discharge is refused. A stored claim whose rooms now reach beyond the days
that it states is held, since another offer may have those.

**Other ways.** Dating the room's line by the admission would have renamed stored interim bills, which go by
their first date. Counting a nursery only apart would miss the discharge of a newborn who moves from it to a ward.

**Test.** `crates/x12/tests/stays.rs`, the last two in `fhir/tests/facts.rs`, and
`typed_rooms_with_one_date_last_for_their_sum`.
