# Paying a service once

**The problem.** Every earlier guard against paying twice was the hospital's, and went by names: a `CLM01`, an
identifier, an `id`. Each fix taught it one more way in which a name can change (bugs [197](bugs/197-lost-identifier.md),
[364](bugs/364-shared-care-missed.md) and [388](bugs/388-one-account-in-two-forms.md)). An independent check then typed
one scan under two numbers, and a run paid $2,400 for $1,200 ([bug 403](bugs/403-exact-duplicate.md)). Payers do not go
by names. They hold a line whose patient, provider, day, code and modifiers match one that they have paid.

The constraint was that an ordinary ruling gains no scan and no round trip.

## One insurer

| option | why not |
|---|---|
| Scan the patient's claims in each ruling | The last scan in rulings cost a third of the voting thread. It is kept only for days that no key covers |
| List the services in the deductible's record, which every ruling reads | It grows for ever, and the busiest patients rewrite it most |
| Read a key for each line | Its name depends on the claim's body, so the read is a second round trip |
| `create` a key for each line | It needs no read, but a taken key fails the caller's whole transaction with `AlreadyExists`, and a void would have to free the key without a keyring |
| **Guess that each key is absent** | Chosen |

`Transaction::get_expecting_none` puts "absent" in the first attempt's reads without asking. The replicas check it as
they check any read, so a wrong guess is an ordinary conflict, and the second attempt reads. That works unchanged in
batches, in runs and in a caller's own transaction. A duplicate costs one aborted attempt, and a correction, whose key
is nearly always there, reads at once.

**A key is a hint.** It lists the claims that were approved for a service, and their own records decide. So voids,
reversals and erasures do not touch it, and its digest needs only 4 bytes, since a collision costs one more attempt.
The value is 8 bytes.

**Races.** Every ruling writes its patient's deductible, so two cannot pass each other, even under a charter with no
table for the keys.

**Stored claims.** We first planned a pass that would write their keys. But care is not billed before its day, so only a
line whose day precedes the table can repeat a ruling that left no key. Such a line searches, and the searches die out
by themselves. The same rule covers a reload, and a digest key that was given up. It missed a ruling by an older
client after the amendment, and care that an older release paid before its day. So those [do have a
pass](bugs/495-older-rulings-left-no-key.md).

**The secret.** The key of pseudonyms is never lost for good, but hospitals have it, so the digest is under the
insurer's private key. We first refused to rule whenever that could not be confirmed, which stopped members whose
keyrings an older release had made up. They now search as well.

**What is no duplicate.** Equal lines in one claim say what more units would. A facility and its physicians bill one
emergency visit under one code, as an 837I and an 837P. A late charge under a bare revenue code adds to its day.

## Two insurers

The plan was a key under the hospital's account, which each insurer that is billed would write as it rules. We did not
build it, for three reasons.

- **The replicas cannot limit it to those insurers.** A rule may consult only its own group or a table with no region.
  The key can be in neither patient's group, so it cannot consult the claim.
- Two insurers share no secret, so the hospital would have to choose its name. A lying hospital evades it either way.
- It would put a second shard into every ruling, where the busiest patients queue.

So the hospital makes the check, with the lists that it already kept for 837s, and `Submit::file` does that for every
form. That adds no table, works under every charter, and shows insurers nothing. A typed claim gains one key, which is
read together with its coverage and its contract. The hospital cannot hold a ruling, so it marks the claim, and the
mark is a doubt.

A typed claim does not note its key, which would be a second key in a third shard. So a rival under another member id
takes the search of [bug 347](bugs/347-two-primaries-before-the-amendment.md). A FHIR Claim must have another identifier
for each insurer, so its account number alone would never match. Requiring a second identifier would have refused every
Claim that is written today, so it is also listed by its `patient` on [each of its days](bugs/499-claims-with-two-first-days.md).

## What went, and what stayed

The aliases of FHIR Claims, the search for a namesake's care, the comparison of names, and the rules for a second
primary by sender and by erasure are gone. The rest of `account/overlap.rs` stays, because equal lines cannot show it:
nights that overlap from different first days, and a late charge that has gone into a sum.
