# 301. A gift that went with a lost shard stopped all of a hospital's listings and its mirror

The fix of [bug 222](222-lost-passed-for-absent.md) caused it, and an independent check found it. The hospital refuses to
name that insurer's claims until its next offer gives the key again, and a listing or a mirror passed that refusal on.

**Fix.** A listing shows such a claim by its stored key, which every operation takes. A mirror has it under that key, lists it
as unreadable, and renames it within 30 s of the gift's return. A hospital whose own copy of the gift survives needs none
of this. An 835 and a FHIR search are still refused, since what is posted under a
pseudonym would be posted again under its name.

At first a mirror left such a claim's amounts out, and an independent check showed that the runbook then squared the
account wrongly.

**Test.** `a_claim_without_its_gift_does_not_stop_its_hospitals_listing`.
