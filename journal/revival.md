# Reviving a shard from three disks

**The problem.** Three lost disks stopped a shard for good, since a start takes four hand-overs. The only way back was to
stop every member and reload the consortium, which loses saved transactions. Yet every quorum has one of the three sound
seats. A prototype of 17 lines started on those three, and had all six serving in 3 s. It also showed the danger: with two
witnesses 8 s behind and the third secretly rolled back, it lost 727 saved transactions, and the audit passed.

The rule is in `safety/revival.rs`. This page has the choices around it.

## Where the checks run

| option | | |
|---|---|---|
| In the command, on log tails that operators exchange | Tails hold patients' data, and would cross regions. What was checked need not be what is handed over later. The simulator cannot run it | not built |
| In the command, over the network | Witnesses are stopped while they are marked, so there is no one to ask | not built |
| **In the start, on what was really handed over** | Pure, so the simulator draws it. A refusal is in the log and a file, and not at the prompt | built |

Other shards could not be asked for their commits, so there is one new request. It belongs to level 3, but a shard that
is down cannot raise the level. So it is sent at any level, and only to replicas whose `Health` says that they speak 3.

A commit counts as missing if two replicas of another shard list it, and we lack its part **or a yes certificate**. A part
alone would be given up and aborted. One list is not enough, since headers are not signed, and a liar could block every
revival. Three lists suffice after 2 s, because two shards that are lost together have no more to give each other.

## What "current" means

The first idea was to compare where the logs end. Every such measure that a replica has turned out to be copied from its
peers as soon as it starts: its seal, its closed epoch, and its peers' positions. Two laggards that had merely restarted
looked current. A witness's own position is no better, since it goes on while it is cut off.

So a start now keeps its peers' positions only when its gathering ends, and a witness is judged by the positions that it
logged of the lost seats. It lags by the least over those three: both can have missed a commit only if all three voted.
The most would refuse a witness that was cut off when some replica died weeks ago.

## Witnesses start first

The prototype let a stale replica count witnesses that were still starting. But a rolled-back witness learns that it is
stale from the others' hand-overs, and may have given its own by then. Now only witnesses count each other so. The price is
that a witness which restarts during a long copy must be marked again.

## Used once

Removing a file is not enough, since a disk image can bring it back. So a mark has a time, and is void once the log, or a
peer's signed position, shows a later finished start. Removal only tidies up.

## A key's replacement is no bar

The design refused a mark during a replacement, and while a witness has a lease. The first would have made three lost disks
final for as long as a change is pending, and the invariant does not need it: a successor's `Hello` already puts the old key
out of step. A successor that has never started is no witness. The second cannot work, since replicas that wait on empty disks
give the witnesses a lease. A marked start instead waits a second for a fourth hand-over, and prefers it. That was
[too little](bugs/527-mark-beside-sound-replicas.md).

## What the tests found

| found by | mistake |
|---|---|
| The script with two laggards that stay up | A lost seat left its own positions out of the comparison. The least lag was then always 0, and it started |
| The script of a witness's replacement | Other shards turn an old key away, so it waited for their lists for ever. It now leaves that check to the lost seats |
| Seeds 486, 1190 and 1438 | Only witnesses could copy from one source fewer, since "the rest start after they have caught up". Not if they stay up, or start on four hand-overs and lose the mark before their copy |
| Seed 902 | A clock that was once an hour ahead had dated a start number in the future, so every mark counted as used |
| Seed 3000000000113 | A child that waited for its parent's seed refused to list its commits, and the parent waited for that list |

Those seeds are of a build that drew the loss in 8% of runs, and the last of one that drew it in all. Reading the code found
one more: the check ended 2 s after any three lists, and those that lack the most end first.

The model searches rivals and seals with all three seats revived beside their old processes, in about 4 million states. With two
rounds it revives only one seat. With two, a first version ran out of its 8 GB.

## What is left

- A false witness beside two laggards can hide what touched only its shard, if no later seal survives. It can also hide a
  commit whose outcome its author has shown to no other shard. The model has that run.
- The checks bind honest operators only. One that forces, or a lost seat that lies, starts, and is then a fourth hand-over.
- A forced revival that tears a transaction mends nothing, and the other shard keeps its half.
- Not measured: [the other shards' lists](bugs/531-check-reads-the-spill.md) after hours of outage.

[An independent check](revival-check.md) found five more mistakes.
