# The shell: resuming an import, and what else was decided

## Where an import's progress lives

An import must survive `kill -9` with no line lost or saved twice, and lines may add to counters, so saving one again is not
harmless. Three designs were weighed on paper, and only the last was built.

| design | why not |
|---|---|
| an idempotency key for each batch, from a hash of its lines | mend one early line, or change where batches end, and every later key is new: all is saved twice |
| a progress file, written ahead of each batch | a second copy of the truth, which can be lost or left on another host, and must agree with a batch still in flight |
| a mark in the ledger, created by the batch's own transaction | it costs a read for each batch, and a small record that is never removed |

A mark sits in the member's idempotency table, under the import's name and the batch's first line. It holds the batch's length and
digest, so a later run follows the chain of marks whatever batch size the earlier one used, and refuses a file whose saved lines have
changed. Two runs at once race for the same write-once key, which the test of repeated kills also tries.

That freedom of batch size is how the wrong line gets named. A denial names no key, so a refused batch is halved until it fits or is
one line. The same loop handles a batch that is merely too large, and leaves every line before the wrong one saved.

With `ledgerline dev --shards 2` on 16 cores of a busy machine, 300,000 records of 200 bytes (76 MB) took 4.7 s to import, in 94 MB of
memory. Passing over all of them again took 2.0 s. Exporting them took 7.8 s in 36 MB, including the wait for a seal. So batches are
saved one after another: nothing called for more.

## Exports

The partial file is the record of progress: its last whole line is a key, and keys are written in order. A snapshot lasts about a minute,
so a resumed or long export cannot be of one moment. It moves on and says so, where failing would make a large export impossible.

`export`, `--snapshot` and `watch --once` first wait for the seal that covers the moment when they began. That costs about 3 s. Without it, an export just
after an import would quietly lack its last lines.

## `ledgerline claim`

Harbor's records are binary, so a claim written with `put` would be saved and then be malformed to the insurer. A first claim from the shell
needed commands for Harbor's own operations.

## Escaping

JSON escapes only the controls below the space. DEL, the 8-bit controls such as U+009B and the marks that reverse text pass through, so
the shell's JSON is pure ASCII. Errors are escaped too, since they quote keys and lines.
