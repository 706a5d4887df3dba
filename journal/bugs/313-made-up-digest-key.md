# 313. A keyring with a digest key that the last release made up paid an earlier request again

It is what [bug 211](211-made-up-keys.md) left in stored keyrings, as an independent check of that fix showed.

**Cause.** A client used whatever digest key its keyring had.

**Fix.** A digest key is *made up* if the secret of one of the member's later key files is seen to give it. If all of a
keyring's are, and neither it nor the ledger says that the true one was given up, what needs one is refused. `keys rotate
--old-key` ends that with the first key file, and `keys give-up --first-key` without it. Either way the requests under
the made-up key stay known. The test is a derivation, so it cannot strike a true key.

**A wrong judgement.** We first held that to stop such a member at the upgrade was worse. But that is one command, once,
and the other harm is a payment that no one is told of.

**Cost.** That refusal. In a loaded consortium, a client with a keyring makes one more read for each edition of it.

**What cannot be known.** A made-up key passes for true if the key file that gave it has been replaced in its turn, and
that file's secret has since been lost or erased, or is from before a reload. A true key whose file is gone looks the
same, since the last release left no fingerprint of either.

**Tests.** `a_keyring_with_a_made_up_digest_key_pays_no_earlier_request_again`, and
`a_true_digest_key_is_not_refused_although_its_key_file_is_gone`.
