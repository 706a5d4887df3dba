# 169. A member on a narrow link cannot save a large value, or many at once

**Open.** No fix has been tried yet.

**How it showed.** An independent check of the core put 1 MB over 20 Mbit/s. It sent 45 MiB in 20 s and failed, although
six copies take 2.4 s. Of 1,000 gathered puts of 10 KB, 8 to 37 were saved.

**Cause.** The timestamp allows nothing for the time that the copies take. The first replica's vote starts its peers'
timers, and they give up a part that is still arriving. The gathered puts were not traced.

**Test.** `a_megabyte_is_saved_in_ten_times_as_long_as_its_copies_take_to_send` is expected to fail.
