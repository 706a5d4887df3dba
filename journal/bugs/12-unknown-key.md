# 12. `not exists` was true of a record whose key is unknown

**How it showed.** With `consults = { hold = "hold/{case}" }` and `delete = "not exists hold"`, a file that was under a
hold could not be changed, but could be deleted.

**Cause.** A deletion has no fields, so the key was unknown, nothing was looked up, and that passed for "no record".

**Fix.** Whether such a record exists is unknown, which breaks the rule. A charter is also refused if a `delete` uses a
field of the new record, even through a key, since `otherwise` could still have made that always true.

**Test.** `a_condition_on_a_record_whose_key_is_unknown_is_not_met` and
`a_condition_on_deleting_cannot_rest_on_fields_that_a_deletion_lacks`, in `protocol::loopholes`.

**Cost.** It changes rule 1. Harbor's tables are not affected.
