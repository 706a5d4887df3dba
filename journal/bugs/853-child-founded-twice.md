# 853. The survivor of a split's child that was founded twice overwrote its history

**How it showed.** An independent check of file handling had four operators found a child again from their seeds, while
the fifth replica was paused. It woke, and copied the second history over the only copy of the first.

**Cause.** [Bug 2](02-empty-folders.md) tells two foundings apart by the epoch of their first commit, and a child
inherited that from its parent.

**Fix.** At any level, a child leaves a note in its parent's folder before it takes a seed, and `--found` refuses a seat
that has one. That note can be lost too, so from level 4 a child's first commit replaces the epoch that it inherited. An
older child does so at its first commit at level 4.

**Cost.** Seals of children differ at level 4. At level 3 the survivor is still overwritten if four parents' folders
have lost the note and regained a seed, as after a restore from before the split.

**Test.** `a_seat_of_a_child_that_has_run_cannot_be_founded_again` and
`the_survivor_of_a_child_that_was_founded_again_stops_and_keeps_its_data`.
