# Harbor in a folder of its own

## The problem

A review of a272ed92 counted 27,000 lines of billing in 100,600 of source. The replica and the client imported none of
it, but the database's tools did, in ways that no one had chosen:

| where | what it took from Harbor |
|---|---|
| `get`, `scan`, `put`, `watch`, and every read and write from Python | The pseudonym in a key |
| `get --open`, `verify --open` | Where a record's encrypted body begins |
| `backup export`, `backup salvage` | The `origin` row that follows a claim |
| `charter`, `status` | An outline's tables and roles, and the rule that no hospital has a seat |
| `keys` | Holds, erasure, and what a recovered keyring must not regain |
| Python's `Client`, `Transaction` and `Feed` | Harbor's error type, its runs and its inbox |
| The test cluster | Harbor's tables, in every test |

So an auditor of the database had to read billing to learn that it did not matter.

## The options

| option | verdict |
|---|---|
| A second program, `harbor`, as the review proposed | No. It renames `ledgerline claim` for every user. The database's program would also need Harbor anyway, or `get` would send a patient's real id to the replicas and an export would lose the times of claims |
| Folders within one crate of commands | No. Only a test would keep them apart, where two crates have the compiler do it |
| Two crates of commands, and a `main` that joins them | Chosen |
| The application as a type parameter | No. `Member` is in the signature of every command, so all of them would be generic |
| The application in a global | No. It is the smallest change, but hides which commands depend on an application |
| The application as a `dyn` trait, passed down | Chosen. It costs one boxed future for each key that is typed |

Only the chosen design was built.

## The design

`Application`, in `crates/commands/src/application.rs`, has twelve methods in four groups: keys and records, exports,
charters, and keyrings. Each came from one of the rows above, with its code moved as it was.

Subcommands and options are not in the trait. A command takes a `Member`, and a `Member` holds the trait, so the two
files would use each other. Instead `keys` and `gateway` take the application's actions and options as a type
parameter, which `main` supplies.

One function turned out not to be Harbor's at all: `snapshot_after` waits for a seal, and is now the client's.

## What stayed where it was

- **An outline's keys `harbor`, `auditors` and `credit`** are still parsed with the rest of the outline. Serde cannot
  both flatten a struct and refuse unknown fields, and parsing the file in two halves would drop those keys from the
  message that lists the valid ones.
- **Python has one native library,** so Harbor's half is a module of that crate, included by its path. Two libraries
  would each have their own `Client` type and runtime. The `.py` files stay in `python/ledgerline/harbor/`, because
  maturin packs one folder.
- **Harbor's tests on real processes** are a test target of `crates/cli`, with their files in `harbor/tests/`. Cargo
  tells a test where a program is only within the package that builds it.
- **The benchmark and the fuzz targets** use both, on purpose.
- **Words.** Some of the database's help and advice still mentions claims, since the program has both.

## The checks

`harbor/tests/boundary.rs` searches `crates/`, `python/` and `testkit/` for uses of Harbor, and compares what it finds
with the table in `ARCHITECTURE.md`, in both directions. The help of every command and subcommand was compared before
and after the split, and was the same.

The code was decoupled in place first, while others were still changing it. The folders then moved in one commit, by a
script that also rewrote every link. Paths in this journal's older prose are as they were on their day.
