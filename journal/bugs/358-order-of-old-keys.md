# 358. In a loaded consortium, the order of `--old-key` decided which key file was the first

An independent check of the operator's tools replaced a member's key twice after a reload, and named the second file
first. An invoice was paid twice, and the insurer could not find its claims.

**Cause.** With no record of a first key, [the fix of bug 212](212-first-key-after-a-reload.md) took the member's word, although the chain of
charters showed both replacements.

**Fix.** A key that the chain shows to have replaced another is never the first.

**Test.** `the_order_of_old_keys_does_not_decide_which_was_the_first`.
