# 220. After one failed read, a running client kept its old keyring

An independent check of keyrings and erasure ran a client out of file descriptors for one call. It still opened an
erased claim 15 s later.

**Cause.** The file was noted as seen before the read had succeeded.

**Fix.** The read is tried again at each check. Meanwhile the client drops the keyring's secrets, since any may have
been erased, and says that it cannot read the file. It keeps the keys that name records, so payments go on.

**Test.** `a_keyring_that_cannot_be_read_opens_nothing_is_tried_again_and_is_not_given_up`.
