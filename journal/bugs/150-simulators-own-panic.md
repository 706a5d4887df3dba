# 150. The simulator attacked a region that had yet to open, and panicked

**How it showed.** An independent check of the core ran seed 2000917003662, which panicked in the attacker's script. The
replicas had done nothing wrong.

**Cause.** A secret commit draws its shard from the newest charter, but is built under the one that governs.

**Fix.** The attack is left out if its region is not open yet. It draws the same random numbers, so every other seed
runs as before.

**Test.** `an_attack_on_a_region_that_has_yet_to_open_is_left_out`.
