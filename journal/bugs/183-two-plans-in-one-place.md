# 183. A plan was paid as primary beside another primary, or as its own secondary

**Found by** an independent check of billing.

**How it showed.** An 837 with two `SBR*P` was paid $1,200. An insurer paid $240 after its own ruling on the same member
id and group.

**Cause.** Another plan's place was checked only if it had ruled. An earlier plan with the same insurer was taken for a
second policy, whatever its ids.

**Fix.** No two plans may have one place. No earlier plan may have the billed one's insurer, member id and group, or in
FHIR its Coverage.

**Cost.** Two policies that differ in none of those cannot be billed in turn.

**Test.** `another_plan_names_its_own_parties_and_has_its_own_place`,
`an_837_has_one_payee_one_patient_and_no_plan_twice_by_its_directory` and
`a_plan_is_not_its_own_secondary_and_a_visit_is_the_patients_own`.
