# 948. A client that was cut off denied a write that an amendment had allowed

**How it showed.** An independent check of files and charters cut a running client off while an amendment gave it a
right. The client denied the write by itself.

**Cause.** It trusted its chain for five minutes after a quorum had confirmed it.

**Fix.** A denial that an amendment could end stands only once four replicas have confirmed the chain and the time after
it. Otherwise the call runs again, or is unavailable. A refusal that an application's own function makes from
`Client::role` is not seen, and so not confirmed.

**Cost.** One round trip for each such denial. One client's are at least 5 ms apart, and those in between share one.

**Test.** `a_client_that_is_cut_off_denies_only_what_no_amendment_could_allow`.
