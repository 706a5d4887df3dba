# 182. An 837 with a level missing was paid for the wrong patient, or to the wrong hospital

**Found by** an independent check of billing.

**How it showed.** With one `HL` left out, a child's scan was paid on the parent's plan, a stranger's on the
subscriber's before, and another hospital's to this one: $1,200 each. So was a claim whose `SBR02` said "child", and one
whose `NM1*87` named another hospital. Twins with one placeholder name went to one patient, although each had a member
id.

**Cause.** Only the `HL`s and the first name in each level were read. Any other `NM1` or `PAT` was listed as inert.

**Fix.** `hierarchy.rs` knows the level of each segment that names a party. One that is out of place rejects the claim
that it follows, and each claim after it until an `HL` begins that level again. `SBR02`, `HL04`, the ids in `NM1*87` and
a dependant's own id must agree with the parties that are billed.

**Cost.** A sound claim before the missing `HL` is rejected too. A pay-to NPI, and a dependant's id that is not the
enrolled one, must be in the directory.

**Other ways.** To cut the stray segments off and bill the claim before them is a guess: they may be its own
patient, or its first plan's payment, in the wrong place. To refuse every dependant under `SBR02` 18 would refuse an
ordinary family's file. A stored claim has lost its `HL`s, so it is held only if the stray segment is in its own text.

**Test.** `crates/x12/tests/parties.rs`, and `an_837_has_one_payee_one_patient_and_no_plan_twice_by_its_directory`.
