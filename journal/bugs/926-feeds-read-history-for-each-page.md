# 926. Each page of each feed read all of its epochs' history

**How it showed.** In an independent check of growth, each of 340 members followed one small group beside 20,000 other writes a second. Most feeds stopped, and stayed so after
the load had ended. Scans failed meanwhile.

**Cause.** Every page read and paid for all members' history. That made it a large job, and those run one at a time.

**Fix.** A replica keeps the slices that feeds have decoded, in 128 MiB. A slice's keys are in order, so a page looks only under its prefix. If its member may not read all of that,
it goes through its table's keys, so that neither time nor cost tells of another's key there. A page that is cut short leaves what it has decoded, and so gets further the next time.
The newest eight epochs have half of the room to themselves.

**Cost.** That memory. Feeds that are behind by different amounts, and by more than the room holds, still each pay for the history that they read.

**Tests.** `history_is_read_once_for_all_the_feeds_that_follow_only_what_their_members_may_read` and `it_keeps_to_its_room_and_old_epochs_displace_none_of_the_newest`.
