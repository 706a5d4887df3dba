# 985. A member that got its new key in a reload had a repeated payment saved twice

**Found by** an independent check of the operator's tools.

**How it showed.** A frozen member with no keyring was given a new key in the reload's outline, as the runbook says. It
repeated a payment of 700 under the same idempotency key, and the payee had 1,400.

**Cause.** An export recorded key files only for members whose key had changed in the old charter. A key that changed
between the two charters left no trace, so the new file passed for the first, and digested idempotency keys under
another secret.

**Fix.** An export also records the key file of each frozen member. That member must then give its first file, or give it
up, as after any replacement.

**What is left. Open** for a member that was not frozen, has no keyring, and is given a new key by the outline all the
same. Commit 75fa2a65 recorded every member's file, which mends that too. But seven tests hold an export to exactly the
stored rows, and there was no time to have their replacements checked. That is the fix to finish.

**Tests.** `a_frozen_key_that_the_reload_replaces_is_still_known_as_the_first`. `so_is_one_that_was_not_frozen` is expected
to fail.
