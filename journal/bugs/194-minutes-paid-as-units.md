# 194. Minutes were paid as units, and a charge above its own details raised no doubt

**Found by** an independent check of billing, which saw each once.

**How it showed.** A quantity of 30 `{minutes}` or `mg/mL` was paid 30 fees. An item was paid on its `net` although its
`factor` was 0, or its only `detail` was $5.

**Cause.** Anything in braces passed for a count, and a measure was recognized only as the whole unit. `detail` was
listed as inert, and `factor` was read only beside a `unitPrice`.

**Fix.** A measure in braces or in a ratio is an objection. A charge above what its parts allow is a doubt.

**Test.** `an_items_count_and_charge_must_agree_with_what_else_it_says`.
