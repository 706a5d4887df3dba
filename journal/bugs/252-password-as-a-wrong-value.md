# 252. A password that was written into a file as a wrong value was quoted

It is what [an earlier fix](129-key-in-an-error.md) left, which hides whatever has the form of a key. A password has no
form.

**How it showed.** `threshold = 'hunter2'` in a charter or an outline gave an error that repeated `hunter2`.

**Cause.** The message is the TOML library's, which names the value that it did not expect.

**Fix.** Such a message keeps only what was expected. The line, the column and the setting's name say where. An error
type of our own would be surer than cutting text, but the library's parser accepts none.

**Not part of this bug.** An unknown setting's name is still quoted, and so is a member's or a table's name that is
wrong, since those errors have no other use. Whether a program that links the library may dump its core is that
program's setting.

**Test.** `a_password_in_the_wrong_place_is_not_quoted`. An older test looked for a misspelt `kind` in its error, and
now looks for the setting and its choices.
