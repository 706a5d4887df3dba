# 19. A file that is sent again voids a paid claim, or undoes a newer correction

**How it showed.** A file voided a claim that was not there and billed it anew. Sent again, it voided the new claim. A correction
that was mended replaced the one after it. An old correction was applied again once the directory had gained a code.

**Cause.** Nothing ordered a claim's entries, and a correction's name included what the directory had made of it. FHIR had both
faults too.

**Fix.** An entry is known by what was sent, and by nothing else. Each that is saved leaves a mark on its claim, and one that is
still missing is refused if a later one has left a mark: made later, or later in the file, or later to arrive
(`harbor/src/accounts/delivery.rs`). A file's arrival is noted before any of it is saved. It is all in `Bill`, so the shell, the gateway
and Python share it.

**Test.** The three `resent_` tests and their neighbours in `billing/resending.rs`. `billing/drawn.rs` draws random files in both
formats, spoils, interrupts, mends and resends them while the directory changes, and compares every result and every claim with a
plain model.

**Cost.** One more transaction for each file or FHIR request, and another for each 128 sets or Claims. An original leaves three
notes in the `request` table where it left one, and a FHIR Claim one or two more for its arrival. The notes have a new format. A
void that arrives before its original must be exported again.

**What failed.** The random files found a fault in the first fix: a correction that was mended to say what a later one did took
that one's place in the file, and so let in what lay between. A mark now also records its entry's rank.

Looking only at the later entries of the same file leaves the commonest case: a file is interrupted, the next one
is sent, and the first is resumed. Noting rejections does not help there either. One case has no fix. A FHIR correction that keeps
its claim's identifier and has no time or `id` of its own, and is edited in its charges and sent without what followed it, is byte for byte what a new correction
would be. To refuse it would refuse those too.

**Found by an independent check.** Two sets of one minute were taken in their order of arrival, since `BHT05` lost its seconds. A
correction by hand hid the times of those before it, so an older one that arrived late was applied. Both now count. Python has
`fhir.receive`, which notes the arrival of a text before it is mapped.

Of two FHIR corrections that were `created` on one day, the first was rejected, and was mended and sent alone after the second had been
paid. It undid that one, though its `id` showed that it had come before. An `id` that no saved version has had now keeps its arrival,
at the cost of one more note.

A `related` that was written as an array was read as a correction but had arrived as an original, and saving it panicked. It is now rejected.

**Found by a second check.** An old FHIR correction undid a paid one in three more ways. Each has a test in `resending.rs`.

- It came twice in one file, as when exports that overlap are joined, and the second counted as new. A Claim's arrival is now that of its content.
  And a copy of the latest version with another `meta` was a correction, which returned the money. So was one whose Bundle had a new `urn:` for
  a resource with no other name, which also had an original refused as changed.
- Its `created` was a day, and the newer one's a time, so the two were not compared. Their days now are.
- It had no time or name of its own, and was mended and sent alone. Most mending leaves the charges as they were, so those now keep its
  arrival too, at the cost of one more note. That is a likeness and no proof, so it only ever refuses: a new correction with the very charges of one
  that was passed over needs an identifier of its own.

**Found by a third check.** The first of those mends let another old correction in. A change back took the arrival of the first Claim that had said the same,
so one that was passed over between the two seemed later than both. A Claim is now judged by its content's arrival, and leaves its own:
`fhir_a_correction_that_was_passed_over_does_not_undo_a_later_change_back`.

**A correction now needs a time.** The case that had no fix is refused instead: a FHIR correction's `created` must have a time of
day. If its times equal those of the last correction, as when a Claim is edited in place and has no `meta.lastUpdated`, it is refused
unless it follows that one in a file or names its number. So the arrivals of a correction's `id` and of its charges, which were
guesses at its age, are gone, with their two notes. Two spellings of one moment in two zones had been put in order by their days.
The test is `fhir_a_correction_is_refused_unless_its_time_shows_it_to_be_the_newest`. A void's `created` is that of the Claim that
it was made from, so a void with no `meta.lastUpdated` still goes by its arrival.
