# 316. A key that was not in UTF-8 was read as absent

**Found by** an independent check of the connectors, with `/v1/get?key=rec/r0/g/M%FCller`.

**Cause.** The query's parser puts U+FFFD in the place of such bytes, so another key was read.

**Fix.** Every query, a FHIR search too, is refused unless it is UTF-8.

**Test.** `a_key_that_is_not_utf_8_is_refused`.
