# 67. Clients went on dialling a replaced seat's old addresses

**How it showed.** After a seat had moved to a new host name, a link still gave out what the old name had stood for. The old
operator runs that name's server, and 600 addresses that never answer would have kept a running client from the successor for an hour.

**Cause.** A link kept its untried addresses, and any unfinished lookup, whatever name it was asked for next.

**Fix.** It remembers the name, and forgets both when that changes. It tries at most 8 addresses from one lookup.

**Test.** `once_a_seat_has_a_new_name_the_old_names_addresses_are_not_dialled`.
