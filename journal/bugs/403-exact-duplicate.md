# 403. An exact duplicate was paid twice

**Found by** an independent check.

**How it showed.** One scan was typed under two numbers, with the same reference, day, modifier and charge. The insurer's
runs paid $2,400 for $1,200, with no doubt.

**Cause.** The manual left duplicates to the insurer, whose own rulings never looked for them.

**Fix.** A ruling is in doubt if a line repeats an approved one that stands. [The design](../duplicates.md) has the options.

**Cost.** One key for each approved service. A true repeat needs a modifier, or a person's consent.

**Test.** `billing/duplicates.rs`.
