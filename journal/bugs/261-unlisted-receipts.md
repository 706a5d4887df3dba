# 261. A mirror silently lacked the receipts of earlier refunds, and a hospital's those of links

**Found by** an independent check of the mirror.

**How it showed.** Of six refunds of one claim, five had no receipt and were not listed as missed. Nor had a hospital
that of a link on its claim.

**Cause.** Each refund replaces the record of the one before, and links have no index by hospital. So nothing led to
those transactions.

**Fix.** Each refund and link leaves an empty write-once record, in the tables of `traces.toml`, and the mirror reads
those. A hospital's mirror also follows the feed of links.

**Other ways.** Replicas cannot be asked: a slice of history names only a key's last writer. A list of stamps in the
refund's body would be the hospital's word, with which it could spoil the insurer's questions about other receipts.
Walking the feed after each absence would have every hospital make replicas read hours of history.

**Cost.** One more write for each refund and link. An existing consortium must amend its charter to get the tables.
Other software can leave the record out, since a rule that required it would stop the last release's programs.

**Test.** `both_parties_have_the_receipts_of_every_refund_and_link_and_an_exact_time`.
