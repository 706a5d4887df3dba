# 163. A damaged store on a volume of its own is never repaired

**How it showed.** An independent check of the core mounted a volume as the store, and cut a table short. The replica
exited at each of 5 starts.

**Cause.** `RocksStore::destroy` renames the folder first, and a mount point cannot be renamed.

**Fix.** The files of a mount point, or of a folder behind a link, are [set aside](162-unreadable-file.md) inside it,
one by one. A start finishes that if a crash has cut it short. Of a link, only the link used to be removed. A child
whose store is a volume cannot take a seed, and now says so and copies from its peers.

**Not chosen.** Moving the files one by one everywhere would be one way for both. But a file whose inode is damaged
cannot be renamed, while its folder can.

**Tests.** `a_store_on_a_volume_of_its_own_can_be_destroyed` and
`a_store_behind_a_link_is_set_aside_where_it_is_even_across_a_crash`.
