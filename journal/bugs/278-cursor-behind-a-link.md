# 278. `watch` missed or repeated changes if its cursor file was a link

**Found by** an independent check of the connectors.

**How it showed.** The link was replaced by a file, so a run that came by another link began at an old place, or at
none.

**Cause.** The file was read through the link, and renamed over it.

**Fix.** A link is refused, as it is by every other command that replaces a file.

**Test.** `such_a_watch_resumes_from_its_cursor`.
