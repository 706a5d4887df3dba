# 991. A second `x12 remit` emptied the file of one that was still running

**How it showed.** An independent check of the clients started one command twice, a second apart. Both exited with 0,
and the file had 0 bytes.

**Cause.** The guard of [bug 491](491-remittance-overwritten.md) looked at the file only when the run began. With
`/dev/stdout` sent to a file, the command's own summary overwrote the 835 too.

**Fix.** A run locks its file to write it, and refuses one that has been written since the run began. Its period then
has no mark, so it is in the next file. A file that is also the command's output is refused at once.

**Cost.** The file system must have locks.

**Test.** `a_run_does_not_replace_what_another_has_written_since_it_began`.
