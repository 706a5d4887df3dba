# 222. What was lost passed for absent, in 835s and mirrors

An independent check of keyrings and erasure found that between `--lost` and `recover` an 835 had pseudonyms for
patients, and a mirror came to count a payment twice. The mirror also did not list a ruling that it could not open. A
check of reloads got the same 835 when a gift went with a lost shard.

**Cause.** A lost key was the same as an erased one, and a missing pseudonym key the same as none.

**Fix.** A body is open, lost, erased or garbled. A lost claim is neither ruled on nor remitted until its peer has given
keys back, or has been given up. Without the pseudonym key, no claim is named. A mirror lists every body that does not
open, and loads again when a keyring that had lost some changes.

**What else was considered.** To stop the inbox and the mirror at a lost body is simpler. But any hospital could then
stop them, by naming a lost key.

**Tests.** `what_is_lost_is_neither_remitted_nor_denied_and_a_mirror_reads_it_again_once_it_is_back`,
`a_hospital_without_the_key_passes_no_pseudonym_off_as_an_id`.
