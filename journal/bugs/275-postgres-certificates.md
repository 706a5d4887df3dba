# 275. The mirror refused the certificates of PostgreSQL's manual, and named no remedy

**Found by** an independent check of what the libraries do.

**How it showed.** A self-signed certificate gave `CaUsedAsEndEntity`, and one of version 1 `UnsupportedCertVersion`.
psql takes both.

**Cause.** rustls keeps to the web's rules.

**Fix.** A self-signed certificate is accepted if it is all that the root file holds. For one of version 1, or with no
`subjectAltName`, the error says how to make one that works.

**Cost.** Version 1 is still refused. Accepting it would take a second TLS library, or a parser of our own.

**Test.** `the_password_goes_only_to_a_server_that_the_settings_trust`.
