# 186. An item was priced by its first code, or by a department's

**Found by** an independent check of billing.

**How it showed.** An item with two CPT codes was paid $1,200 or $40, by their order. A scan whose `revenue` was 0120 in
the hospital's own system was paid as a room.

**Cause.** The search took the first match, and in `revenue` it took any system.

**Fix.** `fhir/procedure.rs` gathers the codes into sets, each of which must have one member. A `revenue` code of
another system than the NUBC's must be listed.

**Cost.** An item with both a CPT and a HCPCS code needs the directory to list them as one.

**Other ways.** As errors of mapping, these would stop the rest of a Bundle, and a stored Claim could no longer
be sent again or cancelled.

**Test.** `an_items_codes_give_one_procedure_in_any_order`.
