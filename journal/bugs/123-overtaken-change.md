# 123. A dozen members and a liar could keep a change to the charter from committing

**Open** where the threshold has also signed a rival change. Nothing is lost or wrong.

**How it showed.** In the simulator, twelve members had the signed proposal that was to expel them, as the liar does after any first attempt. They took
turns to submit copies to two replicas, and aborted each by the liar's vote, 7 ms later. The true change was overtaken at those two, often in all of 30
attempts, if it left a few milliseconds late. One member alone ran out of its budget, and held it up for two attempts at most.

**Cause.** Copies conflict on the new version's record, and a prepared one turns away whatever is stamped earlier. Other transactions aim further ahead each
time that they are overtaken. A change always aimed at its arrival, and left late, since its client checked every signature after choosing the timestamp.

**First fix.** A change is stamped as far ahead as any retry would be, 125 ms. So it arrives early, and no later copy can be prepared before it. That
was not enough, since earlier copies could still keep it waiting. Beside 30 members and 330 copies a second, it once failed all of eight attempts.

**Fix.** Copies no longer conflict. A replica passes over a prepared change that has the very same terms, since one charter follows whichever of them
commit. So all that a copy can do is to enact the change. Different terms conflict as before. Several copies may now commit, and parties may hold
the proofs of different ones. The simulator's auditor allows that for identical terms alone, and leaves such a repeat out of its serial order.

**Test.** In `testkit/sim/tests/charter.rs`. In `a_crowd_cannot_keep_a_change_out_with_copies_of_it`, 100 members cost the change five attempts without the fix,
and none with it. `copies_that_commit_together_make_one_charter_and_keep_a_rival_out` has two commit, in different epochs.
`a_crowd_that_has_a_signed_rival_cannot_overtake_a_change_that_is_stamped_far_ahead` has the first attack with either timestamp, and now needs a rival for it.
`a_change_is_stamped_far_enough_ahead_to_arrive_early`, in `crates/cli/tests/operators/amending.rs`, shows which the client uses. The attacks were not run on real processes.

**An independent check** found no harm in several commits. `copies_of_a_change_that_commit_together_leave_one_chain_and_the_same_data`, in the same file, has eight commit
on real processes, and then a wipe, a second change and an audit. In the simulator, 100 members that flooded copies had 800 commit, which is one window each, and no later ones.
Checking their signatures is nearly all that they cost, and it cost as much when they conflicted.

A later copy replaces the first one's row, which is kept for [snapshots](../../docs/internals/sealed-data.md#snapshots-across-a-restart) like any other, although no member may read it:
`the_row_that_a_copy_of_a_change_to_the_charter_replaces_is_kept_like_any_other`.

**Cost.** A change takes 125 ms longer, which comes out of the time that is left to submit it.

**What is left.** If the threshold has also signed a rival, and its time for submission has not run out, a crowd can contend with copies of both, as
[for any key that it may write](65-stallers-on-skewed-keys.md). `nor_with_copies_of_a_rival_that_the_threshold_has_signed_too` is expected to fail. It once cost the
change one attempt there, and now costs all eight. That was not traced: peers fetch a part that two have voted for, so the rival may have committed.

**What failed.** Three limits were thought through, and not built. A crowd can add its own signatures, so it is no use to let only signers submit. To bar those
that the terms expel does nothing for a liar's replacement. And a quota for each member is multiplied by the crowd, and by the replicas that it can choose among.

A change was also let wait 1.6 s for its key, and not 400 ms. It still lost all eight attempts, so that was not kept.
