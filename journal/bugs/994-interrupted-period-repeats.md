# 994. An interrupted period for all members was in every later `--with` 835

**How it showed.** An independent check of the clients let one run fail, and then wrote three files for one insurer.
Each had the payment.

**Cause.** A `--with` run had nowhere to mark its share of a period for all.

**Fix.** It saves that period in the member's own series too, and marks it there. That copy takes the shared one's place
for that member.

**Cost.** One more record. If that run is interrupted as well and 0.4.0 writes the next file, it has the interchange
twice, under one trace number.

**Test.** `an_interrupted_period_is_in_one_file_for_each_member_and_that_file_is_written_again_whole`.
