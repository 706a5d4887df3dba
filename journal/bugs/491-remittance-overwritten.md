# 491. A second `x12 remit` emptied the file of the first

**How it showed.** An independent check ran one command twice. The second run had nothing new, and left 0 bytes.

**Cause.** Overwriting was harmless while each file had all history. Since [bug 419](419-remittance-repeats.md) a period
is in no later file, and only the first run's output said how to write it again.

**Fix.** With no period given, the command refuses a file that is not empty, before it saves anything.

**Test.** `the_next_835_does_not_take_the_place_of_the_last`.
