# 309. A member's own recovery carried out a thief's erasure

An independent check of keyrings used a stolen key file to release a hold and erase a period. The member then ran `keys
rotate --lost`, either before its key was replaced or with no keyring, and lost the held claims.

**Cause.** Changes were set aside only for an older copy under a new key. There they were always set aside, which undid
the member's own erasures ([bug 295](295-erasures-not-remembered.md)).

**Fix.** The ledger cannot tell the two apart, so the member must. If something was erased since its copy, and its key is
new or that change's author lacked one of the copy's secrets, the rotation is refused without `--own-erasures` or
`--may-reopen`. Holds always stay.

Until the key is replaced, a thief looks like the member's other machine if it has the keyring too, or if the member has
none. To ask then would put the question to everyone who recovers, so there the member gives `--may-reopen` unasked.

**Test.** `an_erasure_that_may_be_a_thiefs_is_neither_repeated_nor_undone_unasked`.
