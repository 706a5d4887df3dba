# 983. A mirror could not start if a type had its table's name

**Found by** an independent check of the connectors.

**How it showed.** With an enum `status`, PostgreSQL said `type "status" already exists`.

**Cause.** Every table is also a type, and only tables, views and indexes counted as taken names.

**Fix.** Types count too.

**Test.** `a_types_name_is_taken_and_a_record_that_an_index_refuses_stops_no_other`.
