# 221. A keyring lost its place, its owner and its mode

An independent check of what we assume of libraries found it. A link to a file that was not there passed for no keyring,
so a rotation replaced the link, or `--lost` forked the keyring. A rotation by root left the file root's alone.

**Fix.** Links are followed whether or not their target exists, and `--lost` refuses beside one that leads nowhere. A
draft takes the owner and mode of the file that it is to replace, or the change fails.

**Tests.** `a_first_keyring_goes_where_its_link_points_and_later_ones_keep_its_owner_and_mode`, and that of [bug
220](220-keyring-not-read-again.md).
