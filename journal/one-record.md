# One record of a hospital's care, in place of searches for look-alikes

## The problem

Every independent check of billing found new ways to be paid twice, and we mended each with one more search: lists by account
and month, lists by patient and day, a record of denials, two scans of a patient's claims, and a listing of the hospital's. Each
had its own idea of a name, of a service and of when it ran. The check of 0.4.0 found ten more ways in the gaps between them
([880](bugs/880-secondary-passes-over-denied-primary.md) to [889](bugs/889-contracts-own-names.md)), and the same searches had
begun to refuse lawful claims ([894](bugs/894-account-refused-below-its-limit.md) to
[898](bugs/898-interim-bills-take-quadratic-time.md)).

## The design

> If two paid lines that are not void are for one service, and share a name or a plan, then one follows the other through its
> chain of plans, or a person has accepted a doubt or been given a finding about them.

- **One function** gives a version its names and its lines' codes (`accounts/care.rs`). They are sets, and one member in common
  is enough.
- **One record** for each name and month has an entry for every version, and drops none (`records.rs`). An entry has no stage,
  so it cannot go stale. A line is live unless the transaction reads its denial or its void.
- **One pure function** compares two entries, at the first place where their chains of plans differ (`decision.rs`).

The record is in no region, so it has no claim's key. A note in the claim's region has that. To spare the benchmark's claim a
key, a typed claim gets its note only when it stops being live: the insurer writes it with a denial, and the hospital with a void.

We modelled this first, with one line a claim, and 380,000 random histories passed. The model had shown that denials must not
count as live, that a denied typed claim stays live for ever without its note, and that an upgrade which links a secondary to the
only earlier claim, whatever its figures, hides double payments. `decision/drawn.rs` now draws such histories for the real function.

## Where the code departs from the model

| the model had | the code has | why |
|---|---|---|
| A field in `status`, and a second amendment with a rule that needs it | Level 4 | A transaction names its charter's version, and an older program fails on a level that it does not know. The raise is an amendment that members make anyway, and software that writes raw records need not change |
| Digests of codes and days in the clear, where there are no pseudonyms | Encryption under a key that is derived from the record's name | Codes and days are few enough to guess |
| One line a claim | A path for each line, through the lines that it draws on. It inherits their codes and days | Two secondaries may draw on two lines of one primary, or split one line's days between them |
| Every line live | A line that has nothing left to pay is not | A secondary lists the primary's denied lines too, which would have stopped their lawful rebill |
| No repeats, sums or parts | Beside a denial, these are further care: a line with the modifier 76, 77 or 91, a small sum under a revenue code, and the other of a visit's two parts. If the denied line is the repeat or the smaller sum, that is a doubt | They are lawful, and would have been refused |
| A refusal for any omitted claim | A doubt, if the modifiers or charges differ | Siblings may share an account, and a refusal cannot be overruled |
| A note for every correction and secondary | One only for a claim that came in a file | Any other is noted when it stops being live |
| A scan of the plan's claims in the transaction, for a claim that rests on a denial | A scan of their statuses, with the claims read aside | Claims never change, and their documents would have passed a transaction's limit |
| No search by the insurer | Its search stays, for as long as its upgrade is due | An insurer can check what older programs have left, so it need not stop |
| Records that are lost with a hospital's key of digests | The upgrade is due again once that key is given up | It can enter the claims anew |
| Only its own names for a stored claim | Its member id too | Earlier releases asked for no account number |

Entering every claim in a record of its plan and month would have removed the last scan. It would also have added a read to a
patient's second claim of a month, which is the main job.

## Older programs

An amendment adds the tables, and makes each hospital's `claim upgrade` due. That enters every stored version, links each
secondary to the one claim that has its figures, and lists all that the decision does not clear. The raise to level 4 makes it due
again, so what an older program billed between the two is entered or listed before the hospital bills on.

Between the two, a hospital that goes back to an older program can be paid twice, and learns of it from the second run. We did not
close that window. Refusing to bill below level 4 would have all members change their programs at one moment. A rule that shuts
out one hospital's older programs needs a record that each claim consults: a new one is a further key, and the contract is also
written by the insurer's older programs.

## What it costs

`costs.rs` has the counts. A submit and an approval are unchanged. A denial of a typed claim and a void gain a key and a part. A
Claim has a key for each name and month, in place of up to five for each day. A line that collides costs up to three reads, for at
most 128 claims. Past that, voids are [read aside](bugs/1084-void-versions-block-the-next-insurer.md), and any others raise a doubt.
Each new entry rewrites its record, at about 170 bytes for each claim there.

A hospital cannot bill from the amendment, and again from the raise, until its step has run. That reads its claims in five passes.

## What cannot be known

One service under two account numbers, two ids for one person at one insurer, a secondary that names a sibling's claim on a shared
account, and a typed line that has only a contract's own code. What an expelled insurer has paid stays paid. A pair that the upgrade
has listed can be paid until the hospital acts, since a stored claim cannot be given a doubt.
