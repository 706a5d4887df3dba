# 302. A mirror silently lacked the receipts of earlier refunds that an older client made

**Fixed** for each refund from the amendment on. Earlier ones stay `unknown`. It was what was left of [bug
261](261-unlisted-receipts.md).

**How it showed.** In an independent check of that fix, a hospital on 445b97c2 made three refunds. Both parties' new
mirrors were complete, and listed one.

**Cause.** No rule required a refund's row in `refunded`.

**First fix.** If a claim has a refund with no such row, `ledgerline receipts` has one more line for it, which says
`unknown`. A rule that requires the row was turned down then, since it denies every refund by a program that follows the
manual of 445b97c2. That was the wrong trade: such a program can be upgraded, and a lost receipt cannot be had again.

**Fix.** A charter that has the table `refunded` gives `refund` the rule that the row for its new total exists. That
alone would let a hospital write the row ahead, in another transaction, so the row's own rule now says that the refund has
reached its total. A total only rises, so the two must share a transaction. That rule first asked for the same total,
which denied two refunds in one transaction. A consortium that is being loaded has no rules, so
refunds without rows still load.

**Why the past stays unknown.** A receipt is asked for by its transaction's stamp. A record keeps only its last writer's,
and so does a slice of history. A feed gives none for a record that can change, and names it once in each epoch. So three
bare refunds of a cent in one epoch leave just what one of three cents does, and no one can even count them.

**Tests.** `a_hospital_can_refund_what_it_was_paid_and_no_more`, and for the past
`it_says_that_refunds_which_leave_no_trace_are_unknown`.
