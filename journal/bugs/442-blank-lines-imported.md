# 442. `import` counted blank lines as imported

**How it showed.** An independent check imported a file with blank lines, and the count included them.

**Fix.** They are left out of the counts. They keep their numbers in errors and in the marks, so an earlier import still resumes.

**Test.** `blank_lines_are_not_counted_as_imported_and_keep_their_numbers`.
