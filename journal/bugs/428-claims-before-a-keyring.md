# 428. Claims from before a member's first rotation could not be erased alone

**Fixed.** It is what bugs [218](218-erasure-that-left-records.md) and [244](244-clear-after-upgrade.md) left. A member that
billed before it had a keyring had its claims encrypted under its key file, and could erase one only by replacing its key.

**Fix.** Every claim needs a contract, so an offer and an acceptance are refused until their author has published a key that
is not a key file's. No claim pays for that check. A charter without the table `cipherkey` has no place to publish, and asks nothing.

An offer looks up its hospital's key, and a client remembered that for 10 minutes. So a running insurer would still have
encrypted its first rulings to the hospital's key file. A key file's key is now remembered only when a body is encrypted to it.

A trial cluster writes a keyring of edition 0 beside each key file, and the member's first contract publishes it in the same
transaction. Real keyrings begin at edition 1, so none that waits between `--prepare` and `publish` is published unasked.

| for trial clusters | why not |
|---|---|
| Rotate for every member at the start | `dev` would connect 340 clients to 24 replicas first. Not measured |
| Exempt them | Tests, examples and the benchmark would not run as members do |

**The limit.** A contract that an earlier release made goes on billing, under the key file until its member rotates.

**Test.** `a_contract_waits_for_both_keyrings_and_so_its_first_claim_can_be_erased`.
