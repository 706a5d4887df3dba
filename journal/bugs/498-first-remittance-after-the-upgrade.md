# 498. The first `x12 remit` after the upgrade repeated all history

**Cause.** Earlier releases remembered no period, and [bug 419](419-remittance-repeats.md) only advised giving `--since`
once more. Without it, every posted payment came again under a new trace number.

**Fix.** A member that was in a charter below level 3, and has no period yet, must give `--since`.

**Test.** `a_member_that_an_earlier_release_may_have_remitted_for_gives_its_first_start`.
