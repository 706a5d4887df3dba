# 356. After a reload, claims under a lost key could not be given back

An independent check of the operator's tools showed two ways. An insurer rotated after the backup, and then lost its
keyring with the shard. It was told that the hospital had garbled the claim, and to deny it. Another had lost its key file
just before the reload, and could never name a patient again.

**Cause.** A member's keys were taken from its list and the chain of charters. A reload sets back the one, and begins the
other anew.

**Fix.**

- An export records all of a member's former key files, and a recovery counts them as lost.
- In a loaded consortium, `give-back` also goes through the claims and gifts of the two members, whose bodies name both
  keys. `recover` takes up to 16 keys that no list has from one file.
- Until then, a body under an unknown key counts as lost, and not as garbled, if its reader awaits keys from its author.
- `publish` always puts last a key that the member holds. Or a key that a peer had made up would pass for the newest.

An independent check of that fix restored a keyring as old as the list, so that no key seemed lost. In a loaded
consortium, `rotate --lost` now awaits keys from every peer regardless.

**Cost.** There `give-back` reads every claim between the two.

**Tests.** `a_claim_under_a_lost_key_that_no_list_has_is_given_back`, and
`a_key_file_that_was_lost_just_before_a_reload_strands_nothing`.
