# A plan for the compact core

[The voter's account](voter.md) says what this would replace. [Keys](compact-keys.md), [requests](compact-requests.md) and
[the table](compact-table.md) say which steps were then built, what each gained, and why the others were not.

Paths are under crates/replica/src. Nothing here changes what is stored or sent, so no level is involved.

## What the code says that the prototype did not
1. **The key table is no longer where most time is.** Keys are about 10 of the 27 us that the core replaces (an estimate), and entries, agreement, outcomes and log records the rest. So the entries are rebuilt beside the keys, and not after them. Small entries alone (T1) gained nothing on one tape: expect the gain from R2, D4, T3 and K3, which remove work. D1-D3, T1 and K2 only prepare.
2. **"Applying touches no key" is not free.** Unsealed values are found through slots (`OnKey::writes`, `Unsealed`), and scans through `written.rs` and `last_writes.rs`. A slot that outlives its commit must tell by a comparison of epochs, not by removal, that its value is now in the store. Today commits leave slice by slice, in the step that gives the store their rows. So the new boundary is one stamp, `stored_through`, which moves with each slice (slices are in serial order). Counters depend on it: an add must be counted exactly once.
3. **A tag cannot be made from a version alone, for counters** (`Version::Adds` is a chain), and debits read several counters. So adds need a fast path of their own (`Debits`, `Part::covers`), or every payment takes the exact one.
4. **`work_bytes` feeds quotas.** The fast path must charge what the exact one does (`KEY_WORK_BYTES` for each claim), or sim tests move.
5. **About 40 planted bugs name text in vote/, table/, words.rs and hearing.rs.** Each belongs to the owner of its file. `every_planted_bug_still_applies` goes before each landing.

## The types
```rust
// safety/descriptor.rs. Made by Screen::check, or by the tick for a part that was not screened; Arc'd beside the Part.
struct KeyDigest(u64);  struct Tag(u64);          // SipHash under one secret for each process (the seed, in the simulator)
struct Use { key: KeyDigest, access: Access, read: Option<Tag>, written: Option<Tag>, item: u16 }  // Tag = (version, quote)
struct Descriptor { stamp, author, shards: u8, weight: u32, validity: Validity,
    uses: SmallVec<[Use; 8]>, families: SmallVec<[(KeyDigest, Access); 4]>,
    debits: SmallVec<[(KeyDigest, i64); 1]>, covers: Vec<Cover>,
    is_plain: bool }                               // no scan, no change of charter, at most 64 items
// state/slots.rs: 64 bytes, in a table that grows piece by piece as today's does.
struct Slot { key: KeyDigest, written: Tag, committed: [Timestamp; 3], undecided: LockLink, last_commit: CommitRef }
struct CommitRef { epoch: u16, place: u32, item: u16 }        // into an EpochTable; void once that has gone
enum Quick { Yes, AskExactly }                                // the fast path can say nothing else
// table/epochs.rs
struct Table { epochs: VecDeque<EpochTable>, .. }
struct EpochTable { index: HashTable<u32>, entries: Vec<Entry>, committed: Vec<Commit>, unsettled: u32, charges: ByMember<Charge> }
struct Handle { epoch: u32, place: u32 }                      // no serial: places are not used again
struct Entry { stamp, state: TxnState, lock, flags, votes: Words, acks: Words, author: Option<Address>,
    times: [u32; 3], body: Option<Arc<Body>> /* header, part, descriptor */, trouble: Option<Box<Trouble>> }  // <= 256 bytes
struct Words { seats: u8, cites: [(BatchNumber, u16); 6] }    // round 0, under the epoch's usual viewpoint; else in Trouble
```
`Trouble` is the rest of today's `Talk` and `Pending`. `Proof::InBatch`'s `Arc` becomes a number in a ring of batches that each epoch owns. `safety/{rounds,txn_state,vote_rules}.rs` do not change: `Lookup` is the seam, and the fast path is a second `impl Lookup` that hands over to `vote/lookup.rs` on any doubt.

## What goes
state/{holders,last_writes,release}.rs; most of state/{key_table,conflicts,written}.rs; table/{warming,commits}.rs but for one loop over slots; `Table::{order,by_stamp,slab,evict,drop_through}`; the pacing in epoch/apply.rs; `Screened::validities`; `Finishers::fresh` and `Alarms::sweep` (both become a cursor in an epoch's vector). state/{unsealed,subtotals,older_adds,recent,families}.rs stay as the exact path.

## Steps that land one by one
Each is measured on one tape, and passes the replica's tests and 1,000 seeds with `--fingerprints` unchanged. Only K1, K4, T3 and R3 should need to change those.

| step | what | after |
|---|---|---|
| 0 | Before the others: make `Entry`'s, `Talk`'s and `Pending`'s fields private behind accessors; add `Descriptor` with only today's hashes and validity; split epoch/apply.rs's call of `drop_commits` out. This is the only step that edits every strand's files. | |
| D1 | The descriptor rides with its message (the inbox holds `(Address, Message, Option<Arc<Descriptor>>)`), so `Screened::validities` and `shown` go. | 0 |
| D2 | It has debits, covers, weight and `is_plain`. `Debits`, `Reservations`, `Pauses` and `Lines` are asked by digest first. The voter then reads no item of an uncontended part. | D1 |
| D3 | Tags and family digests. | D2 |
| D4 | One log record for each tick's facts: a vector of `(stamp, fact, cites)`, which the log's thread turns into today's records. Acks are listed, and their replies made on the lanes. | R2 |
| K1 | Index rows take only their family's slot. First show that two parts which write one index row always conflict on its record too (that is unchecked), then compare votes with the old table. | D3 |
| K2 | The new slots run **beside** the old table, behind a feature that the simulator has on. Wherever `Quick::Yes`, assert that the exact rules say yes. Also with digests of 8 bits. 50,000 seeds. | D3 |
| K3 | `Quick::Yes` is believed. The exact path finds real keys through `LockLink` and `CommitRef`, so holders.rs goes. | K2, T2 |
| K4 | Slots outlive their commits (`stored_through`), and a sweep expires them; `forgotten_through` follows the sweep. release.rs, last_writes.rs and the pacing go. A start fills slots from the history (recent.rs). **This is the risk:** the watermark, the spill and catch-up all meet here. Have it read against docs/internals/safety.md. | K3, T3 |
| T1 | `Trouble` is boxed. The spill's encoding is scratch, so it may change. *Box what an entry needs only until its outcome* is a first draft (under 410 bytes; three more allocations, so it needs a pool to pass `allocations`). | 0 |
| T2 | One table for each epoch. `order` goes: `range` sorts an epoch on demand, which only starts, hand-overs and the spill need, and the sealer sorts the commits. | T1 |
| T3 | An applied epoch's table goes to the sealer whole, and quotas are given back from `charges`. The spill takes whole tables' bodies. | T2 |
| R1 | Intake finds each statement's epoch and hash, and whether the batch speaks for it (`counts` in hearing.rs). | 0 |
| R2 | `Words`: a quorum is a count of bits, and an entry is woken only when one is reached or its first alarm is to be set. | T1 |
| R3 | Alarms and idle timers of round 0 are a cursor. | R2, T2 |

## Four strands that share no file
| strand | steps | owns |
|---|---|---|
| D, descriptors | 0, D1-D4 | safety/descriptor.rs, context/screen.rs, node/, io/{effects,wal_record}.rs, admit/, read/line.rs, state/debits.rs, crates/server |
| K, keys | K1-K4 | the rest of state/, vote/, context/{readers,watermark}.rs, epoch/batches.rs |
| T, table | T1-T3 | table/{mod,entry,pending,facts,commits,warming,askers}.rs, table/spill*, epoch/{apply,cutting}.rs, lifecycle/ |
| R, rounds | R1-R3 | agree/, resolve/, table/{talk,rounds,proofs}.rs, context/signatures.rs |

The longest chain is 0, D1-D3, K2-K4, so D3 should come before D2 if K is waiting. They meet at three calls, which step 0 should fix: `Table::set_lock` -> `KeyTable::change(&Descriptor, ..)` (T, K); `Table::record_with` -> `Effects` (T, D); `Entry::words()` (T, R).

Every step needs a tape at the full rate, from a machine of its own. For 15 µs, the 7 µs of trouble must leave the voter too.
