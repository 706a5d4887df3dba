# 947. A batch hid a write from a rule that came into force while it was open

**How it showed.** An independent check of files and charters ran batched calls across an amendment that added a rule.
Calls that broke it were saved, up to 66 ms after it began.

**Cause.** Each call was checked when it joined, the batch was stamped later, and voters see only each key's last write.

**Fix.** A batch keeps the version under which its calls were checked. It takes no call that was checked under another,
and is not sent with a timestamp under another. Its calls then run again.

**Cost.** The batches that are open at an amendment run again.

**Test.** `a_batch_that_is_open_when_a_rule_comes_into_force_hides_no_write_from_it`.
