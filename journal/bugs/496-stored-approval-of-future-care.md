# 496. An earlier release's approval of future care was still paid

**How it showed.** Release a272ed92 approved a visit in 2072, and this release paid it.

**Fix.** A payment opens the claim if its ruling is older than the table `service` or than a reload, and is refused
until each approved day has begun. Any other payment reads nothing more.

**The rest.** That left a ruling which an older program made after the amendment. A payment now also checks any ruling
from before level 3, which shuts that program out.

**Test.** `an_earlier_releases_approval_of_future_care_is_not_paid_and_gets_its_key`.
