# 308. A second recovery destroyed a held claim that no erasure had named

An independent check of keyrings had a running client send a claim under a key that had just been erased. One recovery
opened it. It was paid and held, and the next recovery destroyed its key.

**Cause.** The repeat of an erasure spared a later claim only while that was open.

**Fix.** It goes by when the claim was sent. And a keyring that has been through an erasure loses no key by its repeat.

After a reload a hospital cannot read a claim's time, so a recovery also notes the later claims that it finds. We first
took any open claim for a later one, and an independent check reopened one that the reload had set back.

**Test.** `a_recovery_mends_a_claim_that_was_still_sent_under_an_erased_key`.
