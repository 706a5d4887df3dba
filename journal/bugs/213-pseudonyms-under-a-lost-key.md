# 213. A lost keyring took a hospital's pseudonyms with it

An independent check of keyrings and erasure found it. A hospital that had rotated before its first contract, and then
lost its keyring, could refund and void nothing. If its insurer had once lost a keyring too, it could never bill that
insurer again.

**Cause.** The write-once gift of the pseudonym key was encrypted under both parties' newest secrets.

**Fix.** From level 2 a gift is encrypted between the key files. For others, the file from `give-back` carries the key,
and the keyring keeps it. A key that fits none of the hospital's claims is left out, or an insurer could hide them.
A hospital needs that only if it lost its keyring before this release kept [a copy](300-one-copy-of-a-gift.md)
of the gift, and then no key of its own opens it.

**The first fix caused a bug,** which an independent check of it found: a hospital that lost only its key file could not
bill until `give-back`. From level 2 a gift has a second copy, under the hospital's newest secret.

**Cost.** A thief of a hospital's key file gets the pseudonyms without the keyring, as it always did if the contract
came before the first rotation.

**Test.** `billing_goes_on_when_both_parties_have_lost_their_keyrings`.
