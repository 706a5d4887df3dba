# Timing every way in

A shell command took 130 ms, where Python took 2 ms to read and 11 ms to write. No one had timed feeds, listings or
mirrors from outside. `scripts/ways` now does, and checks each result.

## A command's start

We had guessed at the charter, and at the handshakes. A profile of `get` showed that 60% of its processor time was aws-lc
timing the processor's jitter, to seed its random numbers before the first handshake. It is now built to seed from the
kernel and the processor.

## The cursor of `watch`

It was synced after each change, which allowed 100 to 200 changes a second. A page now shares its syncs.
