# 339. A mirror had a payment twice once its insurer's true key of pseudonyms was back

An independent check of the fix of [bug 294](294-two-keys-of-pseudonyms.md) found it.

**Cause.** Rows go by a claim's name, and reading it again under a new one left those under its stored key.

**Fix.** Wherever a claim may have gained a name, the mirror first deletes those rows.

**Test.** `an_insurer_that_was_billed_under_two_keys_of_pseudonyms_holds_and_names_all_its_claims`.
