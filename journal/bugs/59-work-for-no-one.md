# 59. Work that was charged to no one

**How it showed.** A member showed 400 true aborts again and again, and bought 47,808 verifications in 20 ms. A liar that talked about every transaction had each peer log, sign
and broadcast an ack for each, which took the p99 from 90 ms to over 900. And each outcome that a liar made up had its receiver send 30 questions.

**Cause.** Evidence was verified before it was decided whether to keep it, and only failures and batches were charged. The other two verify nothing, and so met no bucket.

**Fix.** Whatever would have evidence dropped is asked first, for `Decide` and for `Log`, so a good signature is verified only if the replica then learns from it. Acks for what is
already decided, and fetches on one peer's word, come from a bucket of 100 a second for each party. They are throttled and not removed, since a lone witness needs them.

Prices have now been found too low three times, so there is also a backstop that needs none. The server lends the replica a stopwatch, a tick gives 50 ms each to messages, votes and
checks, and once one of those runs long, whoever has had the least time goes next: [the stopwatch](../../docs/protocol/stalls.md#the-stopwatch).

**Test.** The four in `recovery::hearsay`. For the backstop, `work_that_takes_longer_than_its_price_is_put_off_and_others_go_before_it` and those of `policy::rota`.

**Cost.** One reading of the clock for each message, vote and check. In a tick that runs long, parts of different members are voted on out of order, which aborts more of those that conflict.
