# Python over the one client

**The problem.** A transaction is a function that the client may run several times, and the rule
about when is the client's most delicate: never while an earlier attempt might commit, and an error
only once the reads behind it are confirmed. A retry loop in Python would be a second copy of that
rule. But the function is Python's, and may block or be a coroutine.

**What was weighed.** Neither of the first two was built.

1. Have the Rust closure call the Python function. It would run on a runtime thread, where Ctrl-C
   and thread-locals do not reach, and would block the thread that serves the connections.
2. Spawn each call and complete an asyncio future from Rust, as `pyo3-async-runtimes` does. Rust
   threads then take the interpreter's lock, also while it shuts down. And a feed's task could take a
   change and move the cursor just as its waiter is cancelled, which loses the change.
3. Let Python poll. A `Call` is a Rust stream that moves only when a Python thread asks. A blocking
   caller polls without the lock, and looks at signals every 50 ms. An event loop polls when a
   socket, one for the whole loop, says so. `transact_with` runs unchanged inside a `Call`: its
   closure yields the attempt to Python, and waits to hear whether the function returned.

The third was chosen. Cancelling is dropping a future, so it is exactly as safe as in Rust, and the
blocking and asyncio classes differ only in how they wait. A test cancels a wait on the feed every
millisecond and still gets each of 100 changes once.

**What it costs.** One run, on one shard with a forging replica, on a busy machine (load 40 on 32
cores): a blocking one-key write took 2.4 ms at the median of 300. One process with 50 asyncio tasks
saved 10,000 such writes at 6,960 a second, for 124 µs of its own processor time each, verification
included.

**What Python needed that Rust did not.**

- An interpreter exits without dropping the runtime, and the client holds outcomes back briefly to
  share a packet. Replicas would have had to finish every script's last transaction. So the client
  gained `flush`, which runs when a Python client is collected or the process exits.
- An `async def` given to the blocking client returns without having run, and with an idempotency
  key, would have been saved as done. It is a `TypeError`. So that a write cannot vanish, using a
  transaction after its function has ended is an error too.
- A forked child has the client but not its thread, and would wait for ever. The runtime remembers
  its process, so the old client raises and a new one works.

**The crate is in the workspace**, so that there is one lock file and clippy sees it. It has no Rust
tests, because it links only inside an interpreter.
