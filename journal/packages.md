# Packages, alerts, and how we know that they work

**The problem.** The only way in was to compile RocksDB, for 20 minutes on 2 cores.

**One tree, packed twice.** `scripts/dist.sh` lays out what `make build` built, and gives it to `tar` and `dpkg-deb`. `cargo-deb`
would be one more tool to compile, for a second list of the same files. A static build with musl would run on older systems, but
compiles RocksDB again, and is not the program that was tested. So the packages need the C library that they were built on. The units name their
programs without a path, which systemd looks up in both `/usr/bin` and `/usr/local/bin`.

**The package never restarts a service,** against Debian's custom. Unattended upgrades at several members would restart several
replicas of one shard at once. Nor does a purge delete keys or data. The programs keep their symbols, for backtraces, and `lintian` objects to that.

**The guide is the test.** Its commands are run from the packages, in three ways that were weighed:

| | shows | takes | run by |
|---|---|---|---|
| unpacked in a new home, with the system's path | that nothing needed is missing from the tarball or the wheel | 23 s | `make test` |
| in a new Debian from `debootstrap`, with no compiler | that too, the package's scripts, and its dependencies | root, a mirror and 2 minutes | `make test-fresh-system` |
| in a virtual machine, under systemd | the units | a kernel and QEMU | once, by hand |

In the last, on an emulated Westmere, six `ledgerline-replica@` and two `ledgerline-gateway@` units settled a claim over TLS with an issuer's
tokens. A purge stopped them, and left the keys and the data. The container recipe could not be built, for there was no engine and no base image.
Its one `RUN` line worked in the new Debian.

**An alert on a misspelt metric is silent for ever,** and `promtool` passes it, even with a unit test that is misspelt alike. So a
test has a real Prometheus scrape a replica and a gateway, and asks it for every selector in the rules and every query in the dashboard.
A counter's series begins with its first request, which `increase` does not see, so the rule for unknown outcomes also looks for
a series that is new. Grafana was not to be had: its Python SDK reads the dashboard, but no one has seen it drawn.

**An independent trial** used only the packages and the guides, with 837 files of its own. Odd delimiters, wrapped and padded lines, dependants,
denials, corrections and bad claims all did as the guides say. A file of 3,600 claims, replacements and voids was killed three times, and then sent twice at once,
while the mirror was killed nine times. The 2,674 claims that stood were each paid once, and the 835, the mirror and the account all said $2,133,688.47.
Every 835 balanced, and pyx12 accepted the four that it was given. FHIR over TLS and the wheel worked. It did not try PostgreSQL or an issuer. It found:

| | now |
|---|---|
| A replacement that brought a new `CLM01` did not take it. An original with that number was **billed and paid again** | The new number is noted like an original's |
| A secondary claim for $180, of which the first plan had paid $140, was **paid $100.50 more** | A ruling shares out only what is left. To reject such claims would have left no way to bill them |
| `--ack` could overwrite the 837 itself | It is refused |
| `MUÑOZ` was `MU OZ` in the 835 | `MUNOZ` |
| Several errors did not say which patient was looked for, or what to do | They do |

A secondary claim that comes as FHIR is still priced as if no one had paid. A partial refund is still in no 835.
