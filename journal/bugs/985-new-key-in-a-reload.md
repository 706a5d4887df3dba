# 985. A member that got its new key in a reload had a repeated payment saved twice

**Found by** an independent check of the operator's tools.

**How it showed.** A frozen member with no keyring was given a new key in the reload's outline, as the runbook says. It
repeated a payment of 700 under the same idempotency key, and the payee had 1,400.

**Cause.** An export recorded key files only for members whose key had changed in the old charter. A key that changed
between the two charters left no trace, so the new file passed for the first, and digested idempotency keys under
another secret.

**Fix.** Where names come from key files, an export records every member's files, including the last. The member must
then give its first file, or give it up, as after any replacement.

**Cost.** One more row for each member in an export.

**Test.** `a_key_that_the_reload_itself_replaces_does_not_pass_for_the_first`.
