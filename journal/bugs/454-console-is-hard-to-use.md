# 454. The console showed raw errors, hid a lost quorum on a phone, and dropped the focus

An independent check found these in a browser.

| how it showed | cause | fix |
|---|---|---|
| A proof that lacked a character gave the JSON parser's error, and `atob` and `fetch` showed their own | Each error's message went straight to the page | "This is not a whole proof", or "The gateway is not answering" |
| A liar that was restarted as honest stayed red, with no word | That is right, since the evidence is against its key | The page says so, and that an amendment of the charter clears it |
| "No quorum" was off a phone's screen | It was the last column of a table 520 pixels wide | On a narrow screen a shard takes two lines, with its state on the first |
| The keyboard's focus was lost after each control | A control was `disabled` while its request ran | It is `aria-disabled`, and ignores a second press |

**Tests.** `a_proof_that_is_cut_short_is_said_not_to_be_whole`, `stopped_seals_and_a_lost_quorum_are_in_view_on_a_phone`,
and the test of the demo's console, which now gives its orders by keyboard and restarts the liar.
