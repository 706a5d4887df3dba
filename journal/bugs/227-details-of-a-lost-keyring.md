# 227. An enrolment's details go with a lost keyring

**Fixed,** by taking the feature away. An independent check of keyrings and erasure showed what the manual admitted. Only the Rust library could store
such details, and nothing is priced by them.

They are encrypted from the insurer to itself, so once every copy of that secret is gone, no key opens them. For stored
details no fix is possible.

Nor is one for new details, while an insurer erases them alone. An erasure changes nothing but the keyring, and what it
adds to the ledger removes nothing there. So whatever the key file, the ledger and other members could restore after a
loss, they could restore after an erasure.

| option | what it gives up |
|---|---|
| Encrypt them under the key file | They could never be erased |
| Escrow with a peer | That peer reads the insurer's patients |
| Encrypt under the digest key, and then to a peer | The peer must join each erasure. Its own erasures would destroy the escrow, since it cannot list enrolments |

Only the last keeps both promises, and it needs a new protocol between members.

**Fix.** `Enrol` refuses `details`, and the code that encrypted them is gone. Stored ones still open, and holds and erasures
treat them as before. As before, the next enrolment of that patient replaces them. That a stored one goes with its last key
is a limit.

**Tests.** `an_enrolment_takes_no_details_which_a_lost_keyring_would_take_with_it`, and for stored ones
`the_details_of_enrolments_go_only_with_consent_and_never_under_a_hold`.
