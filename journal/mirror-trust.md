# Whom the mirror trusts

**The problem.** With `sslmode=require&sslrootcert=…`, the mirror gave its password to a mock server that `psql` refused. The driver, sqlx 0.9.1, reads
libpq's URLs, and its source shows that it is weaker in more ways than that one:

| setting | libpq | the driver |
|---|---|---|
| `require` with a root file, or with `~/.postgresql/root.crt` | verifies | does not |
| any root file | trusts only it | adds it to the system's |
| `allow` | can encrypt | never does |
| a misspelt parameter, or `PGSSLMODE` | fails | goes on, with `prefer` |
| `channel_binding`, `require_auth`, revocation lists, `service` | enforces | passes over |

So `mirror/postgres.rs` reads these itself, and keeps each, makes it stricter or refuses it. `verify-ca` is taken as `verify-full`. That needs no verifier of our
own, and fails only for a certificate that lacks the host's name.

## Trusting only the root file

No feature of the driver builds it without roots, and it takes no stream but its own.

| option | why not |
|---|---|
| Refuse `sslrootcert` | A private authority is the usual case |
| Set `SSL_CERT_FILE` | It needs `unsafe`, or starting the program again, and changes the whole process |
| Check the server on a first connection | The second may reach another |
| `tokio-postgres` | It takes any TLS, but reads neither the `PG` variables nor `.pgpass`, so we would |
| **Make the TLS connection with rustls, and give the driver a Unix socket that leads to it** | Chosen: under 100 lines, and no new library |

It costs a copy of each byte, which was not measured, and needs a temporary folder. It can go when the driver lets us choose the roots.

`crates/cli/tests/harbor/mirror/trust.rs` tries 24 settings against a mock that asks for the password in the clear.

**Still weaker in one way, on purpose:** with `verify-full` and no root file, libpq fails, and we trust the system's authorities, as it does for `sslrootcert=system`.
Otherwise verifying could not be the default.
