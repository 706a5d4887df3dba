# 13. A transfer between regional accounts named the patient in other regions

**How it showed.** With accounts such as `wallet/{region}/{patient}/{holder}`, an honest client put
`wallet/r0/ada-lovelace/m0` in the part for region `r1`.

**Cause.** The check of a charter let a transfer use any table that lies beside its record. That is right for a consult,
but transfers are always among the facts that every part carries.

**Fix.** A charter is refused if the accounts of a transfer have a region.

**Test.** `a_transfer_does_not_take_a_patients_name_out_of_its_region`, in `protocol::loopholes`.

**Cost.** Regional accounts can still be added to, but no record can demand a transfer between them. Harbor has none.
