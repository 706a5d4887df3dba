# 61. A key's writer could keep it from being read, and left no trace

**How it showed.** A member checked a key, and then sent a write stamped before its own mark. That was turned away, which reserved the key for a second. In 30 s none of 40 readers was saved.

**Cause.** A reservation could be renewed without limit, whether or not a write ever came of it.

**Fix.** A member whose reservations have lapsed unused for two seconds has none in the first 1.2 s of every 4 s, and is forgiven a second every two minutes.

**Test.** The two in `voting_attacks::reserving`.

**Cost.** An honest member whose writes have lately been kept out for seconds can wait 1.2 s longer for a key that hostile readers hold.

**What failed.** A pause that counts from each key's first reservation is at a time that the writer chooses, at each replica. It could keep two of them reserved at any moment, which is enough to stop every check.

**Tried by an independent check.** Six writers that took turns, and one that also left writes prepared at two or three replicas, kept
readers out for no longer than one did alone. A writer that commits to the key every second wastes no reservation, and can keep
readers out for as long as it does so, as it could by changing the key without pause. That leaves its signed writes as a trace.
