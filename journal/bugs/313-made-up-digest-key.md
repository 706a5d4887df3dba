# 313. A keyring with a digest key that the last release made up paid an earlier request again

It is what [bug 211](211-made-up-keys.md) left in stored keyrings, as an independent check of that fix showed.

**Cause.** A client used whatever digest key its keyring had.

**Fix.** A digest key is *made up* if the secret of one of the member's later key files is seen to give it. If all of a
keyring's are, and neither it nor the ledger says that the true one was given up, what needs one is refused. `keys rotate
--old-key` ends that with the first key file, and `keys give-up --first-key` without it. Either way the requests under
the made-up key stay known.

**A wrong judgement.** We first held that to stop such a member at the upgrade was worse. But that is one command, once,
and the other harm is a payment that no one is told of.

**Cost.** That refusal. In a loaded consortium, a client with a keyring makes one more read for each edition of it.

**If that key file is gone too.** A made-up key at first passed for true once the file that gave it had been replaced in its
turn, and its secret lost or erased. A true key looks the same, since the last release left no fingerprint of either. So a
key that no secret at hand gives now counts as true only if all the later files' secrets are there to rule them out. The
keyring's next change notes that, and later losses then do not matter. Otherwise it is refused in the same way. That strikes
a true key only if, under the last release, its member lost or erased the secrets of two key files.

**After a reload by 0.2.0.** That left no record of former key files, and we held that a key made up from the file of
that time looks exactly like a true one. That was wrong. Every release begins a member's list of keys with a key file's,
and 0.2.0 listed the lost file when it made the key up. So if the list begins with a key that is no known file's, there
was an earlier file. It costs one more read, until the keyring's next change.

**What cannot be known.** If the member first published a list after that reload, or the list was lost with its shard,
nothing of its own names the first file. A gift under an unknown key would be a sign, but a list that a reload set back
gives an honest member the same one. Nor is a keyring judged again once 0.3.0 or 0.4.0 has noted its key as true.

**Tests.** `a_keyring_with_a_made_up_digest_key_pays_no_earlier_request_again`,
`a_true_digest_key_is_not_refused_although_its_key_file_is_gone`, and the two after it.
`a_made_up_digest_key_does_not_pass_for_true_after_a_reload_with_no_record_of_the_first`.
