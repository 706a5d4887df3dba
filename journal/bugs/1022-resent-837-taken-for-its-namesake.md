# 1022. After a reload, a lost 837 was called saved because a namesake had taken its number

**How it showed.** An independent check of reloading resent a stay and its physicians' claim in the other order. 8 of 14
stays were never billed.

**Cause.** Claims with one `CLM01` are numbered in their order. A surviving note was believed if any claim had its
number.

**Fix.** A note counts only if its claim has this entry's mark or document. A lost claim whose note survives also takes
its old number again, because 835s and corrections have that.

**Cost.** No more reads, and one decryption for each repeat. If the later claim's note is lost too, or a new namesake
comes first, numbers can still change hands. A resent correction or void that gives the old number then names the wrong
claim.

**Test.** `lost_namesakes_are_all_billed_again_in_either_order`.
