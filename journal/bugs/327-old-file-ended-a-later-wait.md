# 327. A file from an earlier `give-back` had later losses count as erased

An independent check of keyrings suspected it by reading. Claims whose keys were only lost could then be denied, or
remitted without their references.

**Cause.** `recover` stopped awaiting all of that peer's keys, whatever the file had.

**Fix.** It goes on awaiting those that were published after the key to which the file is encrypted.

**Test.** `a_file_from_an_earlier_recovery_passes_no_later_loss_off_as_an_erasure`.
