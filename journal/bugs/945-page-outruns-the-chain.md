# 945. Feeds and mirrors judged a page by an older charter than the one that cut it

**How it showed.** An independent check of clients paused a consumer while several amendments passed, of which the last
ended its right to read. The feed took an empty page for true and moved on, and a table mirror said `complete` without
those records.

**Cause.** Replicas cut a page by the grants of the moment. The client was still fetching the links, one round trip for
each, when it judged the page.

**Fix.** A replica announces the length of its chain on a connection before it answers by it. The session now takes no
page from a replica whose announced version it lacks. If the versions that can have cut the page give different rights,
the client also asks for the time after it. [The design](../the-present.md) has the options.

**Cost.** None while a member's rights are settled. While a change to them is pending or recent, one round trip for each
page.

**Test.** `a_page_is_taken_only_once_the_session_has_its_senders_chains`,
`a_version_that_is_never_proved_costs_only_its_announcers_answer`,
`a_client_takes_no_page_of_a_feed_until_it_has_the_charter_that_cut_it`.
