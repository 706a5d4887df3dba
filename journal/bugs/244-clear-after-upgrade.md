# 244. After the upgrade, new documents were silently stored in the clear

**How it showed.** [A check of secrecy](../secrecy-check.md) found that nothing stopped billing between the upgrade and
its amendment. A later one began in the second that `charter submit` printed, and five claims were stored in the clear.

**Cause.** A client encrypts only if the charter has the table for it, and otherwise stored what it was given.

**Fix.** Under the first release's tables, Harbor refuses a new claim or enrolment that has anything to encrypt.

**What remains.** Stored claims can still be settled and corrected, as was promised, and such a correction is in the
clear like its claim. An upgraded consortium's keys keep their patients' ids, since no amendment can rename a key.

**Cost.** Billing by file waits for the amendment, as the guide already asked.

**Test.** `its_own_outline_turns_encryption_on_and_claims_in_the_clear_are_still_settled`, in
`crates/cli/tests/operators/upgrades/format6.rs`.
