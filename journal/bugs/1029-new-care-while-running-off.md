# 1029. A correction got new care paid by an insurer that was running off

**How it showed.** An independent check of the clients corrected a denied claim into another code, account and day. Runs
paid $1,850.

**Cause.** The rule refuses only claims that replace none, and the replicas cannot read a line's day.

**Fix.** A correction is compared with the last version from before the run-off. If it adds a day of the run-off, or
keeps neither the account nor any procedure, the hospital refuses to send it and the insurer doubts it.

**Cost.** None for other members.

**Test.** `no_correction_brings_new_care_to_an_insurer_that_is_running_off`.
