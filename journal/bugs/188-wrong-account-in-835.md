# 188. An 835 posted money to another patient's account

**Found by** an independent check of billing.

**How it showed.** A typed correction of account 1001, numbered 1002, had `CLP01` 1002, and the real account 1002 lost
its number. Two patients' Claims with the identifier 77, under different systems, both had `CLP01` 77 if they were paid
in different periods.

**Cause.** `CLP01` came from one version's reference, or else its number. Claims were told apart only within one 835.

**Fix.** A version with no reference has that of the versions before it. The hospital notes whose each number is when a
file's claim is saved, and a later claim with that number is marked, for good, to go by the ledger's.

**Cost.** Each claim from a file takes one more read, and writes one more note. Claims of earlier releases have no such
note, and typed ones get none, so those are still told apart only within an 835.

**Other ways.** To look for a namesake when the 835 is written would read all of history. To give the ledger's
number to every identifier that has a system would break posting for every FHIR hospital.

**Test.** `a_correction_is_posted_to_its_claims_account` and
`an_account_number_stays_with_the_first_claim_that_had_it_in_every_835`.
