# 274. The mirror reached another server than its URL named, or none

**Found by** an independent check of what the libraries do.

**How it showed.** With a socket in `PGHOST` and a `hostaddr` in the URL, it filled the local server. It refused several
hosts, and a user with no host. It read `+` as a space, and missed a line of `.pgpass` for the default database.

**Cause.** libpq's URIs were read as the web's URLs, and the driver chose between a socket and an address.

**Fix.** The mirror parses them itself, and gives the driver one server at a time. Of several hosts it takes the first
that answers and is no standby.

**Test.** `it_is_read_as_libpq_reads_it` and `the_password_goes_only_to_a_server_that_the_settings_trust`.
