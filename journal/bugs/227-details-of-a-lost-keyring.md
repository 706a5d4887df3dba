# 227. An enrolment's details go with a lost keyring

**Open.** An independent check of keyrings and erasure showed what the manual admits. Only the Rust library can store
such details, and nothing is priced by them.

They are encrypted from the insurer to itself, so once every copy of that secret is gone, no key opens them. For stored
details no fix is possible. New ones could go under the key file, and would then be beyond erasure. Or their key could
be held in escrow, which gives another member the insurer's patients. Splitting that key between the key file and a peer
would do neither, and is a new design.

**Test,** expected to fail: `an_enrolments_details_outlast_a_lost_keyring`.
