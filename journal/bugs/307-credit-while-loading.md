# 307. While a consortium was loading, members had unlimited credit, and mirrors missed records

An independent check of the operator's tools suspected both by reading.

**Credit.** A debt may exceed a limit that was cut since, so a loading charter has no limit to speak of. But a table with
limits must let each owner debit its account. One member could so spoil every comparison with the exports. A rule now
admits only the loader, at either level.

**Mirrors.** A mirror follows statuses, which Harbor's rules tie to all other records. A loader writes them one by one,
and voids after statuses. A mirror now refuses to run until the rules are in force.

**Test.** Step 5 of [the runbook](../../docs/operate/lost-shard.md#5-load) shows both refusals.
