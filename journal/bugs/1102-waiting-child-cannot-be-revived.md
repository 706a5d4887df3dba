# 1102. A split's waiting child cannot be revived

**Found by** an independent check of the operator's tools.

**How it showed.** Three disks were lost during a split's notice, in a consortium older than its retention period. The
parent was revived. The child was refused for a seal from two days before its first epoch.

**Cause.** `sealed_by` says that the asker has sealed every epoch which the answering shard has pruned.

**What is left.** It is open, and has had no attempt and no test yet.
