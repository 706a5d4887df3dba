# 560. An insurer's first offers timed out at a distance

**How it showed.** With 70 ms between regions, the benchmark could not load: "its function left too little of the timeout".

**Cause.** A member's first offer also publishes its keyring. Offers that run side by side in one transaction then all write that
record, so the attempt is run again with them in turn. That is meant to ask nothing more, since the first attempt's reads are kept. But each
offer looked up its hospital's key outside the transaction, in three round trips, and did so again. The first attempt took 0.4 s,
and the second ran into the deadline.

We had suspected the loader's enrolments, which had just begun to read. They share their round trips, and a batch has only 125.

**Fix.** The hospital's list of keys is read aside, which is once for the call, and from all replicas. As before, the gift is
encrypted to the hospital's key file too, so a list that is a moment old does no harm.

**Tests.** `an_insurers_first_offers_share_their_round_trips` and `harbor_loads_and_runs_at_a_distance`.
