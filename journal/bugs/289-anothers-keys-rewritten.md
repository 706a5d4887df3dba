# 289. The shell and Python rewrote the keys of another application's table

An independent check of the connectors found it. In a consortium with pseudonyms and without Harbor, a table of its own
was called `payment`. A stored record was said to be absent, and could be created again under another key.

**Cause.** The third segment of a key was taken for a patient by the table's name alone.

**Fix.** A key is left alone if the charter gives that name another pattern than Harbor's. A record that was stored
under a rewritten key stays there, and a feed of its table shows that key.

**Test.** `another_applications_keys_are_not_rewritten_for_having_the_name_of_one_of_harbors_tables`.
