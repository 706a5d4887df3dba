# 323. A mirror that ran during a reload missed voids for good

**Found by** an independent reading of the mirror. The runbook starts mirrors afterwards, but one that a service
restarts may not wait.

**Cause.** A mirror follows only statuses, since Harbor's rules let no other record of a claim be written alone. A
loader is bound by no rules.

**Fix.** A mirror now [refuses to run then](307-credit-while-loading.md). One that an earlier build ran loads everything
again, once, as it does when its member's rights change.

**Test.** `a_mirror_that_has_run_during_the_loading_misses_nothing`.
