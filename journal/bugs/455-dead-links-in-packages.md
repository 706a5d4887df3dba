# 455. The packaged manual had dead links

**How it showed.** An independent check counted 73 in an unpacked tarball. With the journal's, there were about 100. The
packages also held `journal/precedence.patch`, a design that is not in the product.

**Cause.** `scripts/dist.sh` copied a list of files and folders, but a page may link to anything in the repository, and
links were tested only there.

**Fix.** The packages hold the manual and whatever its links lead to, which `scripts/linked-files.py` finds. That brings in
the source files that the pages on internals cite. The patch is named in its page, and no longer linked.

**Not chosen.** To turn those links into plain text while packing. An auditor who has only the package could then not read
the rule that a page cites. There is no public address to point them at.

**Test.** `the_packaged_manual_has_no_dead_link_and_no_patch` unpacks both the tarball and the Debian package.
