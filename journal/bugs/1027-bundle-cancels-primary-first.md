# 1027. A Bundle that cancelled a primary and then its secondary was denied

**How it showed.** An independent check of billing withdrew both in one `transaction`, and got the name of a table's
rule.

**Cause.** The first void reopens the secondary as a copy, and no status may begin as `voided`.

**Fix.** A `transaction` voids claims to later plans first, and answers in its own order. A program's own transaction
cannot be reordered, so it is refused with the order to use.

**Cost.** Such a Bundle finds its cancellations' claims one after another, before it starts.

**Test.** `one_bundle_cancels_a_primary_and_then_its_secondary`.
