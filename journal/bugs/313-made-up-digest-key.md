# 313. A keyring with a digest key that the last release made up pays an earlier request again

**Open.** It is what [bug 211](211-made-up-keys.md) has left in stored keyrings, and cannot arise anew. `keys rotate
--old-key` with the first key file ends it.

Without that file an earlier request cannot be told from a new one. So the only cure is to refuse every keyed request,
837 and FHIR Claim until `keys give-up --first-key`. That would stop, at the upgrade, a member that has billed under
this key for months, and whose retries from before are long over. We judged that to be worse.

**Test,** expected to fail: `a_keyring_with_a_made_up_digest_key_pays_no_earlier_request_again`.
