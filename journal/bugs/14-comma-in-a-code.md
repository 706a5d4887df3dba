# 14. A code with a comma got another code's price

**How it showed.** `tariff.per_tonne[{lane}]` priced the unlisted lane `oslo-bodo:240,oslo-bergen` at 90.

**Cause.** The search for a code ran across the entries of the list, and a segment of a key may hold a comma.

**Fix.** Only a word can have a price, and a word holds no comma.

**Test.** `a_code_that_is_not_listed_has_no_price`, in `protocol::loopholes`.
