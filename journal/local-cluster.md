# A local cluster that leaves nothing behind

**The problem.** `ledgerline dev`, the benchmark and the tests start up to 96 processes, pause some of them, and may
themselves be killed with `kill -9`. Several such clusters run on one machine at once.

**Children.** Having each child exit when a pipe from its parent closes is portable, but a paused child reads no pipes. Linux's
parent-death signal kills a paused child too, with one catch: it fires when the parent *thread* ends, and tests and async
runtimes start children from threads that soon do. So one thread that never ends starts them all. The child asks for the signal
itself (`--die-with PID`), and then checks that its parent is still there. Asking between `fork` and `exec` would need unsafe
code, and a real fork of a load generator in the middle of a measurement.

**Ports.** Binding port 0 and letting go gives a port that any outgoing connection may take while its replica is down, and a
full cluster makes 30,000 of those. So ports come from below the kernel's range. Each is reserved against other clusters by
holding the UDP port of the same number, which needs no lock file and ends with its process.

**State in the folder.** A pid file holds the id and the start time, so a reused id is never signalled. It is removed before a
deliberate kill, which is how any process that opens the folder can tell a crash from an injected fault.
