# 248. `import` saved lines that it denies alone

**How it showed.** An independent check of the clients imported a line that added -100 and then 1 to another's account,
beside a payment to it. It also imported two unbalanced lines with a charter file older than their table. All were
saved.

**Cause.** Lines share a transaction only if neither can hide the other's fault, and that was judged by a key's last
add, under whatever charter the client had so far.

**Fix.** It is judged by each line's net writes, anew for each attempt, under the governing charter and any that is
pending.

**Test.** `a_line_that_is_wrong_by_itself_is_not_saved_beside_one_that_makes_up_for_it` and
`an_import_judges_each_line_by_the_charter_in_force`, in `crates/cli/tests/members/shell`.
