# 1020. A listed child in the subscriber's loop was billed as her parent

**How it showed.** An independent check of X12 billing sent one visit as a dependant's, and again with the child in
`NM1*IL`. It was paid twice.

**Cause.** A subscriber was looked up by the member id alone, and so was an earlier plan's.

**Fix.** One function looks up the person whom the claim describes, in either loop. If that finds no one, but someone
under the same member id has the same birthday or first name, the claim is rejected with the key to add.

**Cost.** A parent who shares a first name with a listed child needs an entry. A child who has no entry at all still
passes for the subscriber, since the directory says nothing of who that is.

**Test.** `no_one_is_taken_for_a_listed_relative_and_each_is_found_in_either_loop` and
`a_subscriber_who_may_be_a_listed_child_needs_an_entry`.
