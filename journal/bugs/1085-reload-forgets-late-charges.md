# 1085. After a reload, a late charge could be paid again in a replacement

**How it showed.** An independent check of operations lost the shard that had an account's notes. After `claim upgrade`, a replacement whose
sum had taken in the late charge was paid beside it.

**Cause.** Only a bill wrote the note that an account has interim bills or late charges.

**Fix.** The upgrade writes it too, which costs one key for each such claim.

**Test.** `the_upgrade_finds_an_accounts_late_charges_after_a_reload`.
