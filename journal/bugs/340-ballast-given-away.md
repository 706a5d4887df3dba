# 340. A running replica gave its ballast to the program that was filling the disk

**How it showed.** An independent check of [334](334-no-start-on-a-full-disk.md)'s fix filled six volumes 2 MiB at a time
while the replicas ran. None could start again.

**Cause.** A store that was spent deleted all of its ballast. Our test had filled the volumes of stopped replicas.

**Fix.** It keeps 12 MiB until the next start. To make that enough, a log that is short of room rewrites its segment and
takes no third file, and a rewrite keeps the file that it replaces.

**Test.** `a_shard_starts_and_reads_on_volumes_without_a_free_byte_and_writes_once_there_is_room`.

**That fix broke** `old_documents_are_rewritten_only_as_fast_as_there_is_room`. A store that was opened again kept the
rest of its ballast, and so had too little room to merge. Opening a store now frees it. A running one with under 12 MiB
beside its ballast still merges nothing until it is restarted or has room.
