# 129. A key that was given in place of the charter was printed and logged

**How it showed.** With the files of `--charter` and `--key` swapped, any command printed both of the key's secrets, and a replica or a gateway logged them.
So did `charter sign` with its proposal and its key swapped.

**Cause.** An error in a TOML file quotes the line, and a key's file is one line.

**Fix.** A line that has only hexadecimal digits is not quoted.

**Test.** `a_key_that_is_given_in_place_of_another_file_is_not_printed`, in `crates/cli/tests/operators/operating.rs`.

**Found by an independent check.** A gateway's token that is not hexadecimal, a key behind a byte order mark and a file of variables were still quoted. So no line is quoted now:
the error gives its line, its column and the name of its setting. A key that was put in `LEDGERLINE_KEY`, in place of its file's name, was printed by the error and by `--help`, and so was a TLS key
on one line that was given as a certificate: `nor_is_a_secret_of_another_form_or_a_key_in_place_of_its_files_name`. The mirror printed `sslpassword`, a short line of `.pgpass`,
and the password of a URL with a slash too many or too few: `a_password_in_the_wrong_place_is_not_printed`. A key or a token that was given as a file of claims or of
lines, a directory, a cursor or a proof was not printed, though an error about JSON can quote a number with which a file begins.

**Cost.** An `@` in the name of a mirror's PostgreSQL database must be escaped, and a SQLite file's path cannot have both a `:` and an `@`.

**Found by a second check,** which gave nine forms of a secret to fourteen commands. `dev --topology` still quoted a key's file, and a key in quotes that stood for its file's name was printed. The mirror printed a password that began with `?`,
the end of one with a `&`, and one whose parameter followed the wrong sign. Such URLs are now refused, and the warning about an unknown parameter no longer names it.
So an `@` or a `?` in a parameter must be escaped too. The same tests have these cases.

**Found by a third check.** A key that a file had in quotes, or as the name of a setting, was quoted by nine commands, as a value of the wrong type or an unknown name.
The error that ends a command or a replica, and that of reading a charter in Rust or Python, now hide any run of 128 hexadecimal digits, whatever it stands for. The second test has these cases,
and so has `a_key_that_a_file_has_in_quotes_is_not_printed`.
A token or a password has no form to know it by: see [bug 252](252-password-as-a-wrong-value.md). No file of secrets that Ledgerline writes or reads has that form.
The mirror's test was changed only to expect a warning that names no parameter, and is as strict about the password.
