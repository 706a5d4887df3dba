# 285. An import's mark let another region confirm guesses at its lines

**How it showed.** An independent check of the connectors imported one-line lab results into one region. From another
region's backup it recovered 2 of 8, by importing guesses elsewhere and comparing the marks.

**Cause.** A mark held a plain digest of its lines, under a plain digest of the import's name, in a table that has no
region.

**Fix.** From level 2, a mark's digest is salted with the import's name under the member's digest key. The mark's own key
is as it was. So a client that lacks the salt still finds the mark, and refuses the file as another.

**What failed.** Our first fix hid the mark's key too, as an idempotency key's is. An independent check then saved an
import twice, after a lost digest key was given up, and in a consortium that was founded again at level 1. Looking under
both names also took a second shard's quorum. A random salt would have to be stored beside the digest.

**Cost.** Where there are pseudonyms, `import` needs the member's digest key, and so the shard of its published keys.
It cannot resume once that key is given up. Where there are none, only the name salts a mark. A mark's key still confirms a guess at the import's name.

**Test.** `an_imports_mark_confirms_no_guess_and_one_from_level_1_still_counts`, in
`crates/cli/tests/members/shell/bulk.rs`.
