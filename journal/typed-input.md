# What people type and save

**The problem.** A trial as a new user found input that was misread in silence, and ordinary files that were refused.

**JSON.** `serde_json` keeps the last of a repeated key in a map or a `Value`, and refuses a byte order mark. Each reader had its own call, so each had its own
faults. Now `crates/input` makes one pass that refuses a repeat by name, before the typed pass. The alternative, a strict map type for each field, would have
missed FHIR, which is read as a `Value`. The second pass was not timed.

**`--line 73721=1,850.00`** billed $1 for 850 units. Changing the separator would break every script. So only what has two readings is refused: up to three digits
and then exactly three, units with a leading zero, or two digits, as in `18,50`. `80.00,100` is the way out. `80,12` was at first thought too ordinary to refuse, but
to bill $18 for 50 units is worse.

Some 160 variants of a directory, an import, a topology, a Claim, an 837 and a key, as editors and spreadsheets would save them, each gave the clean file's
result or an error. Only a record's own text, which is stored as it is given, differed in silence.

**`import`** saved two unbalanced transfers whose errors cancel. The cause is wider: replicas judge a batch's net effect. A forbidden debit could hide behind a credit,
a bad put behind a later put, and a record could be excused by the next line's.

| option | result |
|---|---|
| A transaction for each line | Right, but 500 times as many transactions |
| Check each line's balance | Leaves the others |
| Run the rules on each line, in the client | Needs its reads, and the state after each earlier line |
| **End a batch before a line that is related to it** | Chosen. Replicas still do all the judging |

A line is related if it does not balance, writes a key again, adds against an earlier add where that may matter, or writes a table that the batch's rules consult,
or the reverse. Plain records and a run of payments still go 500 at a time. Lines whose tables consult each other go one at a time.
