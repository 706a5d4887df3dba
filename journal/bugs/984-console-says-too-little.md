# 984. The console left claims out, and did not say what its verdicts were about

**Found by** an independent check of the console.

**How it showed.** A new page listed no claims. A history and a "Valid" stayed beside another claim's key. "Change one
bit" undid itself. An order's error stayed for good. Without a quorum there was no next step, and replicas that were
only cut off were "recovering" and blamed. A file that `--keep` wrote was called incomplete. On a phone, the verdict and
the warning were off the screen, and a tap froze the list.

**Cause.** The list came only from the feed, and nothing tied an answer to its question. A touch screen keeps `:hover`
on what was tapped.

**Fix.** The list begins with the claims that last changed their stage. A history and a verdict name their key, and go
when the field changes. Each press changes another bit. A lost quorum names the replicas to bring back. A warning stays
in view.

**Test.** `console_faults.py`, `console_claims.py` and `console.py`, in Chromium. No test has a touch screen.
