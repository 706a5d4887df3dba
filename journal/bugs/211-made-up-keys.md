# 211. A client that lacked a key for naming records made up another

An independent check of keyrings and erasure found it, in five forms. After a member key was replaced, `keys rotate
--lost` and a repeat paid $2,000 for $1,000 of invoices, even with `--old-key` afterwards. Enrolments and endings that
were saved before `recover` vanished after it, and a new hospital was given the wrong pseudonyms for good. A resent 837
undid $2,400 of paid corrections.

**Cause.** `--lost` derived the pseudonym key and the digest key from the present key file. Nothing marked them as
stand-ins, so the first file never replaced them, and `recover` took whichever key one peer had been given.

**Fix.** Either key can be missing, and what needs it is then refused. The ledger has fingerprints of the keys in use
([the design](../keyring-history.md)), so any key file that has them restores them. `keys give-up --first-key` is the
only way to new ones, and replaces no pseudonym key that a hospital has. A keyring that already has a stand-in goes on
using it, and after `--old-key` it looks under both digest keys. The true pseudonym key replaces a stand-in unless every
gift has the stand-in, and `give-back` passes it on.

After `give-up`, a file counts as having arrived as early as it can have been made, against any claim from before. So an
undated correction of such a claim may be refused, and must then be typed.

An independent check of that fix found three holes. It went back to the first pseudonyms although hospitals had billed
under the stand-in: see [bug 294](294-two-keys-of-pseudonyms.md). A backup from before the stand-in did not look under
it. And the last release dropped the second digest key when it changed a keyring, which is now noticed by the ledger's
fingerprints.

**What cannot be mended.** Once a digest key is gone, no earlier request can be recognized: its record is named by a
keyed digest, which exists so that no one without the key can do that. Hence the refusal, until the member says that it
will repeat none. Escrow of that key with peers was rejected, since it would let them test guesses at the member's
claims. A stand-in that is stored already is [bug 313](313-made-up-digest-key.md).

**Cost.** A member with two digest keys makes one more read for each keyed request or missing note.

**Tests.** `nothing_is_saved_under_a_made_up_key_and_the_first_key_file_restores_the_true_ones`,
`a_keyring_with_made_up_keys_goes_on_working_and_can_be_mended`,
`an_old_file_undoes_no_correction_once_the_notes_of_its_arrival_are_given_up`.
