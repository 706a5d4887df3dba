# 467. A hospital could be seated by giving it another role

**How it showed.** The refusal of [228](228-one-key-for-all-pseudonyms.md) advises a member with a neutral role. An independent
check gave the hospital itself that role, in the same amendment, and it passed. The member still had the key of its insurers'
pseudonyms, and `status` would not have named its seat.

**Fix.** Whoever was a hospital in any version of the charter that had Harbor's tables counts as one. It keeps the seats that it has.

**Test.** `a_hospital_gets_no_new_seat_and_keeps_the_one_that_it_has`.
