# 740. After going back to the last release, a service was paid twice

**How it showed.** An independent check ran `claim upgrade` at level 2, and then had release a272ed92 approve and pay a
claim. This release approved a copy with no doubt. That happens at once in a consortium that was founded with `level = 2`,
and by the code, in an upgraded one for care from two days after the amendment.

**Cause.** A ruling searched the patient's claims only for days before the table `service` came. For later days it trusted
that table's keys, which an older program does not write. [Bug 495](495-older-rulings-left-no-key.md) left those to a
second run of the step, which nothing enforces, while the manual lets a member go back at any time.

**Fix.** Only level 3 stops an older program, so a ruling now searches for every day until the raise. That costs a scan in
each ruling below level 3, as a272ed92 had. A consortium that was founded at level 3 pays nothing.

**The rest.** That left an older program's approval of care that lies after the raise. A ruling now searches for every day
until the step has run at level 3 or above, and the step gives every approval its keys.

**Test.** `an_older_programs_rulings_count_until_the_level_stops_it`. The old program's own ruling is now found too.
