# 311. A lost shard took holds and erasures from the ledger's memory

An independent check of keyrings made both after a shard's last backup, reloaded, and later lost the keyring. Erased
patients opened again, and held ones could be destroyed.

**Cause.** The ledger backed the keyring up, but nothing backed up the ledger's records of it.

**Fix.** A keyring has a copy of those records. In a loaded consortium, `keys publish` and every change put back any that
are missing. If both are lost, the gap makes `recover` ask, as in [bug 295](295-erasures-not-remembered.md), and
nothing is left of a hold. A lost last record leaves no gap, which is [bug 374](374-last-erasure-reopened.md).

At first that also ran during the loading, and an independent check stopped the loader with it.

**Cost.** A keyring grows with each change.

**Test.** `a_note_of_any_length_is_kept_and_outlasts_the_loss_of_its_shard`.
