# 1080. The same nights were paid twice under two room codes

**How it showed.** An independent check of billing billed three nights as 0200 and again as 0120: to a second primary, beside a denial that
a secondary had paid, and to a secondary that omitted the primary. Each was paid with no doubt.

**Cause.** Two lines collided only if they had a code in common, and the count of nights sees one insurer's standing lines alone.

**Fix.** Two rooms of one kind collide if their days coincide. A newborn's bed is another kind. With no code in common the verdict is at
most a doubt, so a lawful change of level within one period, billed to two insurers, is held and never refused.

**Test.** `a_night_is_one_service_at_any_level_of_care`.
