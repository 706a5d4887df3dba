# 170. A member on a narrow link cannot read a large value

**Open.** No fix has been tried yet.

**How it showed.** An independent check of the core read 1 MB over 20 Mbit/s. It received 82 MB in 33 s, and failed.

**Cause.** `Read::time_out` takes an answer that is still arriving for a lost one, and asks every replica for all of it,
again and again. The check's answers queue behind those copies.

**Test.** `a_megabyte_is_not_asked_for_again_while_it_is_arriving` is expected to fail.
