# 256. Text from before an amendment passed for fields, or froze its record

**Found by** an independent check of rules and credit limits.

**How it showed.** A member stored `approved=yes` before an amendment added that field with the rule that only a bank
sets it, and then drew on the approval. Old values that began with a new field's name, and were not short text, could be
neither replaced nor deleted.

**Cause.** A stored value was judged by today's fields. The author and the replicas also derived its quote in two ways.

**Fix.** From level 2, a value that was all body under the charter of its own time stays so. Rule 3 has checked that
time. The author now derives the quote as replicas do, at any level.

**Other ways.** Checking that the old line is well-formed does not help: it can be planted in any form.

**Cost.** It changes votes, so it binds only once the level is raised.

**Test.** `text_that_was_stored_as_a_body_does_not_become_a_field` and
`a_body_that_begins_like_a_later_field_can_be_replaced_and_deleted`.
