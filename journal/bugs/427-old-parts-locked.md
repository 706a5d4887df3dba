# 427. Replacing a member's key locked the parts that its gateway had encrypted

**Fixed.** The manual admitted it, and told members to keep the old key file. But erasing what is under that file means
destroying it, so a member had to choose between its evidence and its erasures. A gateway could not use the old file at all.

**Cause.** The key for parts is derived from the key file alone.

**Fix.** Each `keys rotate` keeps that derived key in the keyring, for the present key file and for each `--old-key`.
`/v1/verify` and `verify --decrypt-with` try those after the key file's own. It signs nothing and opens no document, since
parts hold bodies only as they are stored, so no erasure takes it away.

**Test.** The end of `a_token_that_may_not_read_is_shown_no_record_that_it_did_not_name`.
