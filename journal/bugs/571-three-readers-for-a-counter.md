# 571. A read of a cold counter took three readers in turn

**How it showed.** An independent check found it by reading, before any release had it. A balance whose row intake had missed was
answered after three errands, where one had been enough. The answer was right.

**Cause.** A read remembered that intake had missed its row, so that the voting thread need not look in the cache again. It went on
remembering that after a reader had put the row there. A reader gives no word on a counter, so each report only led to the next errand.

**Fix.** Sending a reader clears the mark.

**Test.** `a_cold_counter_takes_one_reader`.
