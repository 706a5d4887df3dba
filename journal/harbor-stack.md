# Laying Harbor out as a stack

**The problem.** `crates/harbor/src` had 45 top-level modules. Its imports formed circles of 17, 15 and 4 files, so there
was no file at which to start reading.

**What tied them.** Few imports pointed the wrong way, and most had one of three causes.

| cause | example | mend |
|---|---|---|
| A file had two jobs | `x12.rs` and `fhir/` read a stored document, which pricing needs, and also turned files into bills, which needs everything | The readers went to `documents/` |
| A trait lived beside its users | `Operation` was beside `Pay`, `Source` beside `Story`, and `Pass` beside the list of passes | Each got a file below them |
| A small item lived where it was first needed | `micros` was in `plan.rs`, and `Cents` in `records.rs` | It moved down |

One circle was a true recursion: withdrawing a claim reopens its secondary, which replaces it, which withdraws it. Those
functions are now together in `operations/amending.rs`.

**The result** (3873942a) is eleven folders, listed in the crate's README. A test reads that table, so the two cannot drift
apart. It goes by the paths that a file names, so it does not see a method that a higher file adds to a lower type.
Those between folders were moved by hand. Within `plans/`, decoding a plan still calls a method in `deductible.rs`. The new
headers and imports cost about 200 lines.

## What could not be deleted

We hoped that required facts and the check for duplicates would leave billing smaller than at a272ed92. They did not. A
reading of the whole crate found about 60 lines that were written twice, and none that nothing calls. These looked needless, and are not.
The reasons come from reading: we did not delete each to see it fail.

| candidate | why it stays |
|---|---|
| `may_be_a_copy`, and the periods and late charges in `overlap.rs` | The insurer's check needs an equal code and day. These catch a copy whose code or day was mended, and a charge that went into a sum |
| The scan for an account's parts, beside its monthly lists | It follows a `CLM01` through renamings, and reaches the next month's day of discharge |
| `Account::add_named` | It finds an 837 whose replacement brought both a new `CLM01` and new months |
| Notes of refunds that left no trace | A charter that has not been amended still allows such refunds |
| `is_outdated`, `passed_on`, `AS_SAVED`, `if_stated`, and the rules for undated lines | Stored claims, plans and idempotency keys have them |
| Erasing an enrolment's `details` | None can be written now, but stored ones must still be erased |
