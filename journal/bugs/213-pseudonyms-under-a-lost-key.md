# 213. A lost keyring took a hospital's pseudonyms with it

An independent check of keyrings and erasure found it. A hospital that had rotated before its first contract, and then
lost its keyring, could refund and void nothing. If its insurer had once lost a keyring too, it could never bill that
insurer again.

**Cause.** The write-once gift of the pseudonym key was encrypted under both parties' newest secrets.

**Fix.** A gift is encrypted between the key files. For those already stored, the file from `give-back` carries the key,
and the keyring keeps it. A key that fits none of the hospital's claims is left out, or an insurer could hide them.
Until that `give-back`, a hospital with an old gift still cannot name a patient, since it has no key that opens the
gift.

**The first fix caused a bug,** which an independent check of it found: a hospital that lost only its key file could not
bill until `give-back`. From level 2 a gift has a second copy, under the hospital's newest secret. At level 1 it must be
one body, and has the key file, which members are told to keep.

**Cost.** A thief of a hospital's key file gets the pseudonyms without the keyring, as it always did if the contract
came before the first rotation.

**Test.** `billing_goes_on_when_both_parties_have_lost_their_keyrings`.
