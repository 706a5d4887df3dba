# 82. The test of regions failed now and then

**How it showed.** `regions` failed once in 13 runs: one replica's log lacked a marker of its own region.

**Cause.** The test was wrong. It searched the bytes of the log's files, once, at its end. But the log is compressed, and
the markers have words in common, so each log had only two plain copies of the marker for values. And a pruned file is
used again within seconds. When the same search was repeated every 5 s, one log of twelve lacked a marker at once, and
nine did after 20 s. The compression could also have hidden another region's marker, which is what the test is for.

**Fix.** The test replays a copy of each log, besides searching its bytes, and does so as it goes along. All that it has
ever found in a log must be exactly the markers of that replica's region.

**Test.** `a_regions_keys_and_values_are_in_its_own_traffic_and_disks_and_no_others`. It passed in the run above, with a
minute's delay before its end.
