# 252. A password that is written into a file as a wrong value is quoted

**Open.** It is what an earlier fix left.

**How it showed.** `threshold = 'hunter2'` in a charter or an outline gives an error that repeats `hunter2`. A program
that links the Rust or Python library can also dump its keys in a core.

**Cause.** The message is the TOML library's, which names the value or the setting that it did not expect. Only
Ledgerline's own programs turn cores off, since that is a setting of the whole process.

**Other ways.** [Bug 129](129-key-in-an-error.md) hides whatever has the form of a key. A password has no form. Nothing
more was tried.

**To try next.** Deserialize through an error type that keeps only what was expected, since the line and the column
already say where.

**Test.** `a_password_in_the_wrong_place_is_not_quoted`, expected to fail.
