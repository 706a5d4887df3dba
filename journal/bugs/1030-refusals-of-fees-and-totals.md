# 1030. Three refusals did not name their cause

**How it showed.** An independent check of billing and of imports offered 1,400 fees, gave fees with Windows line ends,
and imported a total above 10^15. Each was called malformed.

**Cause.** An offer's size was left to the replicas, a fee was not trimmed, and the limit of one add shared another
error's words.

**Fix.** An offer is measured as the contract that it would become, and the refusal says how many fees fit. Fees are
trimmed. The import names its limit.

**Cost.** A contract still holds only about 1,350 fees.

**Test.** `an_offer_that_is_too_long_is_told_how_many_fees_fit_and_so_many_can_be_accepted`,
`a_list_of_fees_may_come_from_windows` and `an_export_has_just_what_its_member_may_read_and_imports_elsewhere`.
