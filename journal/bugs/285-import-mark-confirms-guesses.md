# 285. An import's mark let another region confirm guesses at its lines

**How it showed.** An independent check of the connectors imported one-line lab results into one region. From another
region's backup it recovered 2 of 8, by importing guesses elsewhere and comparing the marks.

**Cause.** A mark held a plain digest of its lines, under a plain digest of the import's name, in a table that has no
region.

**Fix.** From level 2, marks are hidden as idempotency keys are. An import that began under a plain name goes on under
it. At level 1 they stay as they were, since the last release would not find a keyed mark, and would save the file
twice.

**What else was considered.** A random salt would have to be stored beside the digest. A key from the key file would end
with that file, and an import is remembered for good.

**Cost.** Where there are pseudonyms, `import` needs the member's digest key, and to find its marks it may need a quorum
of any shard. Where there are none, only the import's name salts a mark.

**Test.** `an_imports_mark_confirms_no_guess_and_one_from_level_1_still_counts`, in
`crates/cli/tests/members/shell/bulk.rs`.
