# 495. A copy of a claim that an older program had approved after the amendment was paid

**How it showed.** An independent check followed the guide, which amends the charter before the programs are replaced.
Four days later, by a shifted clock, release a272ed92 approved a claim. After the upgrade step, this release paid a copy.
It also paid a copy of care that the old release had approved before its day.

**Cause.** A ruling searches only for days before the amendment, and an older program leaves no key.

**Fix.** The insurer's step has a pass that writes the keys of approved claims with a later day, and lists any that
repeats another. Its second run takes in what older programs did meanwhile.

**Test.** `an_earlier_releases_approval_of_future_care_is_not_paid_and_gets_its_key`. The suite cannot shift its clock,
so it checks the key. The hold itself was checked by hand, as above.
