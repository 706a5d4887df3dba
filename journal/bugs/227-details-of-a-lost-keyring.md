# 227. An enrolment's details go with a lost keyring

**Open.** An independent check of keyrings and erasure showed what the manual admits. Only the Rust library can store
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

**Test,** expected to fail: `an_enrolments_details_outlast_a_lost_keyring`.
