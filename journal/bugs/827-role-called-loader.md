# 827. A role that was called `loader` made a consortium pass for one that is being loaded

**How it showed.** An independent check of files gave an ordinary consortium such a role. Its imports could replace no
record, and after a reload were saved twice. Its charter escaped the check for multiplied credit limits, and a member
spent ten times its limit. By reading, an export dropped such a member's former keys.

**Cause.** Six places each had their own guess from roles and grants, from before the charter had the clause `loading`.

**Fix.** They ask `Charter::is_loading` or `was_loaded`. Those go by the clause, and by the grants only in a consortium
that was founded at level 1, which had no clause. `loading = true` in the outline of any other running consortium is now
refused, where it used to open the tables without the clause.

Our first fix left the payment doubled where the member kept that role in the new consortium, since whoever had once
been a loader had all its later files taken for exports. Now only a file that was begun during the loading is one.

**Cost.** A member with that role makes one more read for each import, to find the marks that earlier releases named as
an export's. Those are named for their consortium, so a later reload still forgets them.

**Tests.** `a_role_that_is_only_called_loader_imports_as_any_other`, and
`a_role_that_is_only_called_loader_excuses_nothing`.
