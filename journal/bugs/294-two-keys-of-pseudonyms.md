# 294. An insurer that was billed under a made-up pseudonym key, and under its true one, can use only one

**Open.** It is what [bug 211](211-made-up-keys.md) has left in stored data, and cannot arise anew. An independent check
of that fix found it. Hospitals with the other key see none of the insurer's later enrolments or endings, so a lapsed
patient's claim can be approved. The insurer can name their claims only by pseudonym.

The first fix always went back to the true key, which also voided holds. Now the key with more claims stays in use, the
command warns, and holds and erasures go by both keys. To move a hospital to the other key was rejected: its earlier
claims would seem lost, and a resent file would bill them again. The cure is to write each enrolment under both keys,
with one deductible between them.

A second check found that each rotation counted anew, and that a lost keyring took the other key with it. Both are mended.

**Test,** expected to fail: `an_insurer_that_was_billed_under_two_keys_of_pseudonyms_holds_and_names_all_its_claims`.
