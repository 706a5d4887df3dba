# 160. One member can fill a shard's disks, and stop everyone's writes

**How it showed.** In an independent check of authority, one hospital put values of 500 KB until it was refused. An
insurer could then enrol no one.

**Cause.** `Room::takes` does not look at the author.

**Fix.** Once the room is under a quarter of the store and twice the reserve, a replica counts what each member has had
logged. From half of that room on, it abstains on a part whose author would have taken more than is left. Data, deletes
and changes to the charter are counted apart, and the last two may take a fifth of what is spare. So one member leaves
about half of that room to the others, and cannot spend the reserve that its expulsion needs.

| also considered | against |
|---|---|
| Counting since the start | Rows name no author, so overwrites count for ever, and a member that loads its own data is stopped at half of the disk |
| A quota in the charter | A format, and a figure for members to agree on |

**Cost.** An honest member that writes most is stopped too, with about a ninth of the disk unused. The counts are in
memory, so after four replicas have restarted a member can take half of the rest. So can each further member.

**Tests.** `a_member_that_writes_until_it_is_refused_leaves_room_for_others`,
`a_member_that_deletes_until_it_is_refused_leaves_the_reserve_for_a_change_to_the_charter`, and on real volumes
`full_volumes_refuse_new_data_and_go_on_with_all_else_until_they_are_enlarged`.
