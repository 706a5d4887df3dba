# 493. A space after an account number hid a second primary

**How it showed.** An independent check typed `K-1` for one insurer and `K-1 ` for another, and both paid.

**Fix.** The lists go by the trimmed number. Case still counts, because stored lists go by an 837's `CLM01` as it was sent.

**Test.** `under_one_member_id_it_is_refused_until_the_other_is_void`.
