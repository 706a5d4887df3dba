# 828. A member with the name of a role got that role's credit

**How it showed.** An independent check of rights admitted a shop called `bank`. It overdrew by 900,000, and `charter
diff` said nothing of credit.

**Cause.** `credit` has one list for members and roles, and a name could equal a role.

**Fix.** `propose`, `diff` and `sign` refuse terms in which a word in `credit` is one member's name and another's role,
or was a role until then. A charter that has such a word already keeps its meaning, and can be amended and reloaded.

**Rejected.** To look at the role first would change votes, and take a limit from a member that was meant to have it.

**Cost.** None.

**Test.** `a_limit_for_a_word_that_is_both_a_member_and_a_role_is_refused_unless_the_charter_had_it`.
