# Independent checks of the fixes of the known wrong answers

Each section is by a checker who wrote none of the code that it checked.

## The database, keys and the suite

The check used the shell, Python and HTTP on real replicas. It found five faults, which are all mended.

| bug | what it was |
|---|---|
| [465](bugs/465-small-pages-of-several-moments.md) | Small pages of `/v1/scan` still mixed moments. That had been called a limit |
| [466](bugs/466-export-without-an-inventory.md) | `backup export` checked nothing if the inventory was damaged too |
| [467](bugs/467-former-hospital-seated.md) | A hospital could be seated by giving it another role |
| [468](bugs/468-read-through-a-joined-function.md) | Code that read through a joined function could still undo another's update |
| [469](bugs/469-last-day-refused.md) | The bound `9999-12-31` was refused |

These held: paging 1,030 claims while they changed, an export that was killed and resumed after changes, and late or
unfingerprinted signatures. So did the proposals for a reload, a split and a new key that kept a hospital's seat, a
purse of several keys and a long name. The fixes for stale cached records, filled disks, keyrings, saved charters, the
mirror's settings and the console were only read.

**Changed tests.** All are as strict as before, with two exceptions that it agrees to. The test of 228 now admits that a
hospital can test an id for cover, and the wheel is built without pip's isolation. Two tests had relied on 466 and 468,
and were replaced. The benchmark's enrolments have lost their `details`, so those records are smaller than in earlier runs.

**Limits.** It agrees to all but the one that became 465. Claims that are made between a key's replacement and the next
rotation are a limit too, though not one of stored data, and now have their own row.

## Freezing a key

The check began from the manual alone, on real processes. The thief was an ordinary Python client with the key, whose
threads wrote, read, scanned, followed a feed and read an open snapshot. Each call's start, end and result were recorded.

| beside the freeze | what the thief got from calls begun after `freeze` returned |
|---|---|
| A pending amendment, one paused replica and one stopped | No write or read. An open `watch`, a mirror and a gateway were denied |
| Then all replicas killed, two disks wiped and one restored | None, of over 20,000 writes and 4,000 reads |
| Each of the 11 kinds of liar | None |
| A whole shard stopped, or paused | None. On waking, the paused shard answered snapshot reads that had waited there since about when `freeze` began. `freeze` had named it as not confirmed |
| A split, and a new region, with keys frozen before and during each | None |
| Level 2 | `freeze` refused clearly, and worked once level 3 was in force |

A frozen key can still learn the newest seal, which has no key or value. After its replacement, the member had the
payment that it had been sent meanwhile, opened its old claim with its keyring, and made a refund. The old revocation
then did nothing. A revocation file worked in each form that editors save text in, and wrong files were named as wrong.

It found three bugs, all outside one running consortium's ordinary path:
[475](bugs/475-reload-thaws-a-key.md), [476](bugs/476-freezes-leave-the-charter-stuck.md) and
[477](bugs/477-courier-without-end.md). The first two had been written down as limits. The check made those fixes
itself, so no one independent has tried them. It did not try a network cut, a replaced seat, or a crowd of couriers.
