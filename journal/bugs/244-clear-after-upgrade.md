# 244. After the upgrade, new documents were silently stored in the clear

**How it showed.** [A check of secrecy](../secrecy-check.md) found that nothing stopped billing between the upgrade and
its amendment. A later one began in the second that `charter submit` printed, and five claims were stored in the clear.

**Cause.** A client encrypts only if the charter has the table for it, and otherwise stored what it was given.

**Fix.** Under the first release's tables, Harbor encrypts between the parties' key files, which needs no table. The
last release opens such a body.

**The first fix** refused new claims until the amendment. It left corrections in the clear, since those were promised.

**Cost.** Like any claim from before a first rotation, these can be erased only by replacing the key file.

**Test.** `its_own_outline_turns_encryption_on_and_claims_in_the_clear_are_still_settled`, in
`crates/cli/tests/harbor/operators/format6.rs`.
