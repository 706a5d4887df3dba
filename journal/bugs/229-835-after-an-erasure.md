# 229. An 835 that was written after an erasure could give other reasons

**Open** for rulings from before the amendment. It was found while [bug 223](223-erasure-changed-what-is-owed.md) was
fixed.

**How it showed.** What is paid and what the patient owes stayed the same. But only a claim's document said how much of
a write-off is `CO-96`, so after its erasure that was given as `CO-45` or `PI-45`. If an erased ruling had a document and
divided a shared amount, the 835 of its period was refused.

**Fix.** A ruling that rests on such figures has them among its fields, which are never erased: `left`, `covered` and
`not_covered`. They are optional, and no rule reads them. An operator sees them, as it does the ruling's other amounts.

**What is left** cannot be mended, since rulings never change and an erasure is meant to destroy the only other copy. It
is a ruling that is older than those fields, is by other software, or has too many lines to fit them in 16 KiB. An 835
must balance, and has no code for unknown. To refuse every 835 with an erased claim would let one void of an old claim
stop a period's remittance.

**Test.** `an_835_gives_the_same_reasons_after_an_erasure` and
`what_a_patient_owes_of_a_shared_amount_is_remitted_after_an_erasure`.
`nor_does_an_erasure_change_the_reasons_of_an_older_ruling` is expected to fail.
