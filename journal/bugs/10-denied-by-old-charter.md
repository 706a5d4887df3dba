# 10. After an amendment, an old charter file gave wrong answers

**How it showed.** Writes to a new table were denied, Python's `outcome` raised `ValueError`, and `status` panicked on a
newcomer or blamed a seat's former operator.

**Cause.** Local checks went by the file, and denied a call before any replica was dialled. Commands and handlers also took
the charter before the call that would have lengthened it.

**Fix.** As for [bug 4](04-old-charter-file.md). The shell learns the charter before a command runs, unless the command has
its own answer to an outage. `status` learns it beside its questions, and asks again if it grew. `/v1/verify` asks the
replicas only about a proof under a charter that it lacks. In Python, `client.charter` follows the chain.

**Test.** The modules `older_charter` of the tests `client`, `shell` and `http`, and
`test_a_restarted_application_goes_by_the_newest_charter`.
