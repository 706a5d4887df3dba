# Which charter a backup is read by

**The problem.** An export needs the charter for much that its rows do not say: which tables are derived or Harbor's,
which text is older than its fields, members' former keys and roles, and which half of a split has a key. It went by the
operator's file, which is usually the one that the replica was first started with, and which was optional. Bugs 212,
234, 312 and 359 were each fixed for the newest file, and each came back with an older one
([820](bugs/820-old-charter-file-in-a-reload.md), [821](bugs/821-later-regions-half.md)).

| option | why not, or why |
|---|---|
| Refuse a file that is older than the backup's record of changes | If no shard survives, nothing can bring the file up to date |
| Use only the records in the data | They lack the founding terms, and so each member's first key, and in a later region all before its birth |
| Extend the given file by the records | Chosen. It serves the backups that exist already |
| Copy the replica's chain into each backup | Chosen too. An export with no file is then right, and so is one of a later region with the founding file |

**The rule.** The given file is the root of trust. The backup's chain must extend it or be extended by it, and its links
have their proofs. Each record must equal its version in that chain, and each later one is verified as a link is, but
for its proof, which no store keeps. If anything disagrees, the command refuses. Fields, keys and roles come from the
newest version, and placement from the one whose shards had begun. With no file, the backup's own chain is the root, and
is trusted as its values are.

**What a record cannot prove.** A member could put into its own backup a proposal that the voters signed and that never
committed. While its epoch is in the history, `check` finds that no seal covers it. After that it is like any older
value, which `--against` another member's backup is there to catch.

**What no rule can give.** A backup knows nothing of later amendments. So a newer file than the backup still adds to its
export, and the runbook still asks for the newest.

**Cost.** A replica now keeps the founding terms in its folder before any amendment, which 0.4.0 accepts. A backup has
one more copy of the chain.
