# 30. Once enough claims had changed, a period's 835 could not be written

**How it showed.** A hospital filed and voided 1.2 million claims after a period had ended. That period's 835 then
failed, as its snapshot expired.

**Cause.** It read every claim whose stage had changed since the period began, from one snapshot, and kept all their
documents.

**Fix.** Rulings, payments and voids never change, and each now has an index by its two parties and its time. An 835
lists only its period, goes on in a newer snapshot when it must, and keeps only its advices. Of a voided claim it first
reads the insurer's own records, and no more unless it was paid or denied.

A partial refund is still in no 835, and we judged that to be no wrong amount. `BPR02` is what the insurer paid, a
refund is the hospital's own payment, and a void's `PLB` covers all that has gone back. A claim's refunds are one record
that grows, so to put them in would change the 835 of a period that is over.

**Test.** `volume_a_remittance_is_written_however_many_claims_have_changed_since`, which is slow;
`a_remittance_goes_on_in_a_newer_snapshot_when_its_own_is_no_longer_kept`; and one of refunds.

**Cost.** Each ruling, payment and void writes one more row. One index serves both parties, so an 835 makes three
listings for each member, unless it is given `--with`.

**What failed.** The index of stages will not do, in any snapshot. A claim moves in it while it is being read, and a
search that follows it has no end that a hospital cannot outrun.
