# 437. A proposal could be swapped between reading and signing

**How it showed.** The manual warned of it. Whoever could write the file between `diff` and `sign` had any terms signed.

**Cause.** `--fingerprint` was optional, and most of the manual's own examples left it out.

**Fix.** `sign` requires it.

**Test.** `a_member_signs_only_the_terms_that_it_has_read`.
