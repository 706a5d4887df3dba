# 993. Writing an 835 again gave another file

**How it showed.** An independent check of the clients followed the command's advice. A file that had included an
interrupted period came back without it. A `--with` file came back with a new period for all other members. After
`--posted`, the advice wrote 0 bytes.

**Cause.** Nothing told which periods had been in one file, and one run could both repeat a period and begin others.

**Fix.** One transaction marks a file's periods, so their marks' timestamp identifies the file, in 0.4.0's records too.
The end of a known period as `--before` writes that file's periods and begins none. That of a `--posted` file is refused
without the posted 835s. So is a new `--posted` file that would end before the last period, since it would reverse later
payments for good.

**Cost.** If two runs at once both include an interrupted period, only the file that was marked first has it when
written again.

**Test.** `an_interrupted_period_is_in_one_file_for_each_member_and_that_file_is_written_again_whole`.

**A regression.** An independent check ran a `--with` file and the usual one with the same daily `--before`. The second was taken for a
repeat of the first, so the other members got no 835. Such a `--before` is now refused unless `--with` or `--since` says what it means.
