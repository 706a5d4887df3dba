# 742. The last release dropped the secrets for older parts from a keyring

**How it showed.** An independent check rotated a keyring with this release, and then with release a272ed92. One secret was
gone. A member that had destroyed a former key file, as [it now may](427-old-parts-locked.md), could never again decrypt
the parts from under that file. So going back lost data, before any raise.

**Cause.** Those secrets had a new field. The last release passes over a field that it does not know, and so does not write
it back. The comment on the type mentioned only the first half of that.

**Fix.** They are stored among the keys that other members have given, under names that no member can have. The last release
keeps all of those. It also drops two new fields from the keyring's copy of its history, but the ledger has them, and
without them a recovery only asks for `--may-reopen`.

**What failed.** The check after a recovery at first took a new such entry for a member's key, and searched the claims for
it. `a_member_whose_key_was_replaced_does_not_pay_twice` showed that, and the check now skips those names.

**Test.** `release_0_3_keeps_the_parts_secrets_of_a_keyring_that_it_changes`. With the old program itself, `rotate` and
`recover` now keep every secret.
