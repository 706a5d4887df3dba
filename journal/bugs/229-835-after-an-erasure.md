# 229. An 835 that was written after an erasure could give other reasons

**Fixed.** It was found while [bug 223](223-erasure-changed-what-is-owed.md) was
fixed.

**How it showed.** What is paid and what the patient owes stayed the same. But only a claim's document said how much of
a write-off is `CO-96`, so after its erasure that was given as `CO-45` or `PI-45`. If an erased ruling had a document and
divided a shared amount, the 835 of its period was refused.

**The first fix.** A ruling that rests on such figures has them among its fields, which are never erased: `left`, `covered` and
`not_covered`. They are optional, and no rule reads them. An operator sees them, as it does the ruling's other amounts.

That left a ruling that is older than those fields, is by other software, or has too many lines to fit them in 16 KiB. We
had thought that it could not be mended, since rulings never change. But the erasure itself can still read the body.

**Fix.** As `keys forget` tries the new keyring on each claim, it works out the ruling's reductions with the keys from before
and with those from after. If they differ, or would be unknown, it first stores the three figures in the member's own `filed`
table, in the patient's region. If it cannot, it erases nothing. A reader looks there only for a ruling that has no such
fields and whose claim or body has been erased, so no other claim pays for it. The record is in the clear and its key is a
plain digest, as a newer ruling shows an operator the same figures, and so it outlasts the loss of any key. The first release
put its adjustment down to other plans, so for its rulings that amount is taken out of `left`.

| option | why not |
|---|---|
| Keep the figures in the keyring | They would go with a lost keyring, and the file would grow with each ruling |
| One record for both parties | It needs a new table, and each would have to trust the other's figures |
| Store them for every ruling without those fields | Most have nothing that an erasure changes |

**The limit.** A ruling that was erased before this fix keeps its amounts, and may have lost a reason. An 835 must balance, and
has no code for unknown. To refuse every 835 with an erased claim would let one void of an old claim stop a period's remittance.

**Tests.** `an_835_gives_the_same_reasons_after_an_erasure`, `nor_does_an_erasure_change_the_reasons_of_an_older_ruling`,
`what_a_patient_owes_by_an_older_ruling_stays_the_same_after_an_erasure` and
`an_erasure_is_refused_if_the_figures_of_an_older_ruling_cannot_be_stored`.
