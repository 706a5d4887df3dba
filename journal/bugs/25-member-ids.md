# 25. Two insurers' members are taken for one patient

**How it showed.** `W1001` was listed as Ada. At another insurer `W1001` was Bob, whose claim was saved as hers.

**Cause.** An entry in the directory named no insurer, though a member id is its insurer's own.

**Fix.** A key may begin with an insurer's name, in X12 and in FHIR. A subscriber's entry without one is accepted only while the
directory lists a single insurer. A dependant's key has a name and a birthday, and a FHIR reference is the hospital's own, so
those still mean one person anywhere.

**Test.** `x12_the_same_member_id_at_another_insurer_is_not_taken_for_the_same_patient` and
`fhir_a_patient_may_have_another_id_at_each_insurer`.

**Cost.** A directory with several insurers must be edited. Each rejection gives the key to add.

**What failed.** The test first expected Ada's claim to go in under the bare key, and only Bob's to be refused. Nothing tells the
two apart but their order, and binding the key to whichever came first would have billed Bob as Ada whenever that was his. So both
are refused until the entry names its insurer.

**Found by an independent check.** The first test cannot pass safely. In it both insurers have enrolled both ids, so the two
claims differ only in their order and in names that neither the directory nor the ledger has.
