# 202. A ruling backdated the renewal in its own transaction

**Found by.** An independent check of the clients.

**How it showed.** A renewal and a ruling in one transaction made the patient owe $2,000 in place of $100, and later
rulings were wrong too.

**Cause.** A transaction's own write was told from a stored record by its bytes, and a renewal writes the same bytes.

**Fix.** It asks the transaction whether it has written the key.

**Cost.** None.

**Test.** `a_renewal_is_not_backdated_by_a_ruling_in_its_transaction`.
