# 239. After a reload, a repeat got the import's proof, which replaced its receipt

**How it showed.** An independent check of the operator's tools repeated a payment with `--keep` after a reload. It was
told the id of the import of its idempotency keys, and that one's proof overwrote the payment's only receipt.

**Cause.** A repeat proves whichever transaction wrote its key's record.

**Fix.** `import` saves a mark with each idempotency key that it loads, and a repeat that finds one has no proof.
`--keep` renames another consortium's files, which a lost payment that is sent again would have replaced too.

**What else was considered.** A record that was written under the loading charter has no proof either, which serves
the consortia that the last release loaded. That alone would miss a member that loads its keys late. A longer value would make the last release's clients call every repeat
another request.

**Cost.** One more row for each loaded key, and in a loaded consortium, one more read for each repeat. The mark may be
in another shard, and while that is down the repeat has no proof. At first every consortium paid that, which an
independent check found.

**Test.** `a_reload_changes_no_answer_and_loads_nothing_twice`, in `crates/cli/tests/operators/backup/reloading.rs`.
