# 464. The mirror checked a certificate against the wrong name, ignored `connect_timeout`, and left sessions behind

**Found by** an independent check, which compared the mirror with libpq and with PostgreSQL's own behaviour.

**How it showed.**

- With `hostaddr` and the system's authorities, a valid certificate for the host was refused. The other side of that is
  worse: a certificate for the address passed whatever host the URL named.
- Against a silent server, psql gave up after its `connect_timeout` of 2 s. `mirror --once` was still waiting after 30.
- Beside the lock that `CREATE INDEX` takes, the mirror had three sessions after five minutes. At that rate it takes
  PostgreSQL's default 100 connections in 3.3 hours.

**Cause.** The driver verifies the name that it connects to, and the mirror gave it the address. `connect_timeout` was
on a list of parameters that have no bearing on trust, and so were ignored. And PostgreSQL does not notice that a client
has left while its statement waits for a lock, so each attempt that the mirror gave up left a session.

**Fix.** The tunnel that checks a certificate against a root file now takes the system's authorities too, and is used
whenever the address is not the host. `connect_timeout` bounds each host. The list of ignored parameters was read again:
`target_session_attrs` and `sslsni` are now refused if they ask for something else than what the mirror does. The session
sets `lock_timeout` to the mirror's own patience. `statement_timeout` would cover more, but setting it could raise a
limit that the database's owner has chosen, and a statement that is running ends by itself.

**Tests.** Seven rows of `the_password_goes_only_to_a_server_that_the_settings_trust`,
`a_silent_server_is_given_up_after_the_connect_timeout` and `the_server_waits_for_a_lock_no_longer_than_the_mirror_does`.
The last reads the setting from a trigger, and does not wait for the two minutes.
