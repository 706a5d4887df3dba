# 229. An 835 that is written after an erasure can give other reasons

**Open.** It was found while [bug 223](223-erasure-changed-what-is-owed.md) was fixed. What is paid and what the patient
owes stay the same. But only a claim's document says how much of a write-off is `CO-96`, so after its erasure that is
given as `CO-45` or `PI-45`. If an erased ruling had a document and divided a shared amount, the 835 of its period is
refused.

Other readers leave such figures out. An 835 must balance, and has no code for unknown. To refuse every 835 with an
erased claim would let one void of an old claim stop a period's remittance. The cure is to put each reduction among a
ruling's fields, which needs an amendment and helps only later rulings.

**Test,** expected to fail: `an_835_gives_the_same_reasons_after_an_erasure`.
