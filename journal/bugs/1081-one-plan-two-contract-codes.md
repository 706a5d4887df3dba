# 1081. One plan paid a scan under each of its contract's two codes

**How it showed.** An independent check of billing typed 73721, and sent it again in a Claim whose directory mapped it to `MRI-KNEE`.

**Cause.** The hospital left any pair of one plan to its insurer, whose check goes by the contract's code alone.

**Fix.** An entry has the contract's code apart, in four more bytes a line. A pair that differs in it is in doubt.

**Test.** `one_plan_does_not_pay_a_scan_under_each_of_its_contracts_codes`.
