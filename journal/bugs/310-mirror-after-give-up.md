# 310. A mirror never read again a claim whose key was given up and then recovered

An independent check of keyrings found it. The mirror called itself complete, and lacked the claim's reference.

**Cause.** It read again only what was listed as lost, and a key that is given up counts as erased.

**Fix.** A keyring notes its last recovery, and a mirror reads again whatever did not open before that.

**Cost.** After a recovery, a mirror that lists erased claims loads everything once more.

**Test.** `what_is_lost_is_neither_remitted_nor_denied_and_a_mirror_reads_it_again_once_it_is_back`.
