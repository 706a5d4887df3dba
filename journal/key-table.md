# One table of keys, and warming

The replica's state machine mostly waited for memory. So one hash table now finds a key's locks, its last sealed write and its cached row, and each stage
first reads a word from all that its batch will use. In `testkit/sim/tests/allocations`, a step fell from 34.2 µs a part to 27.8 with the first, and 24.9 with both.
