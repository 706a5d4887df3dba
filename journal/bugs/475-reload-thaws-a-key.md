# 475. A frozen key came back to life in a consortium that was founded again

**How it showed.** An independent check froze a key, and founded a consortium for loading with the same members and
keys, as the runbook for a lost shard says to. The frozen key could read there. One sentence of the runbook asked for
a new key, and no command noticed if that was missed.

**Cause.** A revocation is a private row of each replica, and an export had only the sealed rows.

**Fix.** `backup export` and `backup salvage` begin with a line for each revocation. `salvage` also reads the log, since
the store takes nothing new once the seals have stopped, which they have when a shard is lost. `import` delivers those
revocations before it loads a row, and stops unless every shard confirms. It skips a key that the new charter has
replaced. A revocation names no consortium, so no new signature is needed.

**Rejected.** `import` could refuse until the member has a new key. That would have everyone found the consortium a
second time, in the middle of an outage, for one member's sake. `charter propose` cannot refuse, since it sees no data.

**What is left.** A backup that is older than the freeze cannot know of it. The other shards do, so the runbook loads
one of those first. If no shard survives, the freeze is lost with the other late writes, and must be repeated.

**A second attempt.** With no disk left, the operators have only backups and charter files, and those are byte for byte
the same whether or not the key was frozen afterwards. So no command of theirs can tell. We looked for another place to
keep a freeze. A note beside the key, which `charter sign` would refuse, misses the documented way, where the revocation
is used from a safe on another machine. A note beside the freezer's charter file misses every other operator. A freeze
cannot wait for a backup, since replicas take none. What remains is the member itself: it knows of the freeze, and the
new founding terms need its signature. The attempt did find that an export dropped the revocations of retired keys,
which is part of [bug 823](823-reload-forgets-an-expelled-key.md).

**Tests.** `backup::reloading::a_frozen_key_stays_frozen_in_the_consortium_that_is_loaded`, and, expected to fail,
`a_freeze_outlasts_the_loss_of_every_disk_that_knew_of_it`.
