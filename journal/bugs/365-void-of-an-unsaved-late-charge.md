# 365. The void or replacement of a rejected late charge took back the stay

**Found by** an independent check of billing. 445b97c2 has it too.

**How it showed.** A stay is paid $3,000, and its late scan is rejected. The billing system voids that scan by its
`CLM01`, and the stay was voided for good.

**Cause.** An entry's lines were compared with its claim's only if the account had a saved part.

**Fix.** An 837I replacement or void must give its claim's number in `REF*F8`, as payers require. A late charge that was
never saved has none. An 837P may still go by its `CLM01`, unless the account has another bill of about its days.

**Cost.** The hospital copies the number from the 835, or from the key that `x12 submit` prints.

**Wrong at first.** An 837I that gave only a `CLM01` was compared with the account's bills, by rooms, codes and period
(`is_unlike` and `fits_alone`, in a272ed92). But where the main bill has no rooms, an entry with one of its codes is just what
an ordinary correction looks like, and it took back the main bill. Both guesses are gone.

**Test.** `an_entry_for_a_late_charge_that_was_never_saved_leaves_the_main_bill`.
