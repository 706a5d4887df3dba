# 201. The time of loading passed for that of a claim

**Found by.** An independent check of recovery.

**How it showed.** After a lost shard, a correction was priced by the offer of the day of loading ($200 for $1,200), a
line added before a plan's end was denied, and a resent correction lost to an older one by hand.

**Cause.** Several places read a record's timestamp. Only some looked for an `origin`, and corrections had none.

**Fix.** An export has an `origin` for every version, and `restore_times` is the insurer's one reader. Without one, the
time is a range, and the ruling is in doubt if its ends differ. A hospital cannot read origins. So it states a day of
its claim's own offer, which the insurer checks against the true day, and a correction by hand has its time in its body.

**Cost.** A correction by hand always has a body, and so needs a key. One that an earlier release stored still counts
from its loading, which can refuse an entry and lets none in.

**What else was considered.** Letting hospitals read `origin` would show them each other's claims, since the hospital is
no segment of its key.

**Test.** `loaded_claims_keep_their_offer_their_cover_and_their_order`.
