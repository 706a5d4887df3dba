# 280. A FHIR search found nothing, or another patient's claim

**Found by** an independent check of the gateway.

**How it showed.** `identifier=A\,17` found the claim `17`. A bare id of an organization, and a status with its system,
found none.

**Cause.** Values were split at every comma, and compared whole.

**Fix.** It reads those three forms, and refuses any other escape.

**Test.** `a_value_may_have_escapes_and_a_code_its_system`.
