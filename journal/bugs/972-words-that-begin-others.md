# 972. An index misordered a word that begins another, and its bounds dropped rows

**Found by** an independent check of rights and rules.

**How it showed.** The codes E11, E11.0 and E11.9 were listed as E11.0, E11.9, E11, and the listing from E11 through
E11.9 lacked E11.

**Cause.** Rows are stored with `/` between their columns, and were compared as whole texts. Fifteen characters sort
before `/`.

**Fix.** No stored row changes. The client compares places column by column, and keeps a list of the stretches of each
shard that it has not read. Each is cut so that none of its rows can come before its start. A page reads only the
stretches that could hold one of its rows, until none could. Widening each bound to its first column was simpler, but
would read all of that word's rows again for every page.

The first attempt also cut inside pseudonyms, whose beginnings the client rightly refuses to send. An existing test then
failed whenever its patient's pseudonym had a dash.

**Cost.** A page may take one more scan for each such character in its last place, and its first scans include one for
each column of `after`. In a transaction these count among a shard's 16 ranges. Times, numbers and the last column need
none.

**Test.** `pages_between_any_bounds_are_those_of_a_sorted_list`, on 3,000 random tables.
