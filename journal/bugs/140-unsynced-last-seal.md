# 140. An old key was let go on a seal that was not yet synced

Nothing was lost or wrong, but the shard did not serve again. That broke D28.

**How it showed.** Seed 6007056 at cb4de88, one of 50,000. No one lies. An old key's time is sealed, its peers turn it away, and it is replaced. Within 30 ms the shard loses power, and two disks.

**Cause.** A seal is logged, but the log was synced only when a message depended on it. Turning a key away is no message. The three that kept their disks came back without the seal, so they
waited for the old key, and would not hear its successor.

**Fix.** A tick that changes whose keys are let in syncs the log. The server already followed such a change only after that tick's records were written, and now the simulator does too.

**Test.** `an_old_key_is_let_go_only_on_a_seal_that_outlasts_a_power_cut`, in `rotating.rs`, and a planted bug. The seed passes.

**Cost.** At most one more sync for each change to the charter.

**What that left.** An independent check found that a replica which is starting turns the old key away on a seal that a peer has only *shown* it. It may not write to its log yet, so the sync keeps nothing.
One replica alone has the last seal, and shows it to two that are starting. The old key leaves. Those two restart again before they have started, and the first loses its disk, as does one more.
No one lies, and the shard stops for good: `an_old_key_is_not_let_go_on_a_seal_that_was_only_shown`.

**Second fix.** Under [shard verdicts](../verdicts-starting.md) a replica that is starting logs seals like any other, so the sync keeps this one too. The test passes.
