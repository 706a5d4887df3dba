# 453. The console took a refused token for a silent gateway

**How it showed.** An independent check restarted the gateway with another token. The page said "not answering", and the new
token's link did nothing until a reload.

**Cause.** Only the first request looked for a 401. A link that differs only in its fragment loads nothing, and the page
read the fragment only as it loaded.

**Fix.** A 401 to any request ends the polling, hides the data, and brings back the form with the gateway's reason. A new
token, from the form or a link, reloads the page, since it may be for another member.

**Test.** `an_expired_token_brings_back_the_form_and_a_new_ones_link_signs_in`. A token that really ran out during the test would
make it a timed one, so the browser swaps in one that the issuer made already expired.
