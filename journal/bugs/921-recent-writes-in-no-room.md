# 921. Recent writes were counted in no room

**How it showed.** An independent check of the core read that memory holds 64 bytes and the key for each write of the last 10 to 17 s, whatever `--memory-mib`
says. It could not make the 200,000 writes a second that would pass the bound. A store with an old watermark also loaded all its history when it was opened.

**Cause.** Only time moved writes out of memory.

**Fix.** They take at most an eighth of the machine's memory, or 384 MiB. Beyond that the oldest epochs go to the scratch rows that held-up seals already use.

**Cost.** Past that limit each vote seeks its keys in the store, and the rows stay there until the watermark has passed them. The brief's peak takes under half of the limit, by calculation.

**Test.** `recent_writes_keep_to_their_room_and_each_is_still_held_against_the_store`.
