# Claims that operators cannot read, and that can be erased

**The problem.** In a trial, one operator exported 10,005 of its rivals' claims in half a second, with names, birth dates and diagnoses. Any member
listed 5,000 of a rival's enrollees in 4 s, by trying ids. Nothing could be erased. [The construction](../docs/internals/cryptography.md) and
[what it leaves in view](../harbor/docs/privacy.md) have pages of their own. Replicas, the wire and Harbor's rules did not change.

## Whose keys

| option | why not |
|---|---|
| HPKE for each record, to both readers | A prototype took 246 µs a transaction, against 11 for pair keys |
| A keyring that each member makes and publishes first | An insurer must give its pseudonyms' key with its offer, before the hospital has done anything. Every first claim would take three more steps |
| A keyring that the client makes when it finds none | Two hosts with one key file would make two, and neither would be backed up |
| The unused X25519 half of the key file | The charter does not list it for members, and a signed charter's bytes cannot change |
| **The charter's Ed25519 key, mapped to X25519, until the first rotation** | Chosen. No step, and no file. It costs one call to curve25519-dalek, since aws-lc-rs has no such map, and one key both signs and agrees |

The price: what is written before a member's first rotation can be erased only after its key file has been replaced.

A body names both public keys in full, which takes 60 bytes more than two numbers would. Numbers need a table to open a body, and a lost shard can lose
that table's rows, as a new founding loses the old charter's keys.

## What stays in the clear

Codes and amounts, since replicas enforce prices by them. A deductible's numbers do too, although no rule reads them: rulings show them anyway, and
enrolments cannot be listed, so an erasure could not find the live ones to keep. So a lost keyring loses nothing that prices a claim. Padding is to 64 bytes. To 256 it would
add 96 more to each document, on average.

## Names

One pseudonym for each insurer's patient keeps a claim beside its coverage and deductible. One for each pair would be safe from other hospitals, and was computed at 9% more parts.

A claim's number from an 837 or a Claim is a digest of its account number, and a correction's is one of its whole text.

| option | why not |
|---|---|
| Key the digest | `Bill::id` and Python's `bill.claim` are known before there is a client. A hospital that lost its key would bill again |
| Mask it for each patient | Two claims of a patient give away the XOR of two guessable numbers |
| **Permute it, beside the pseudonym** | Chosen. aws-lc-rs has no cipher on 64 bits, so it is a Feistel network over HKDF. Users see the numbers that they saw before |

Whether there are pseudonyms is read from the founding charter, so that no amendment can lose every record. An outline that loads a lost consortium must say which it had: a wrong default would hide them all.

## Found while building

- **A pair's key must depend on both names.** Otherwise a member publishes a rival's public key as its own, and asks for its keys back.
- **A key that is missing must stop the insurer, and a key that is made up must not.** The member's published list tells them apart.
- **A key with a real id, where there are pseudonyms, is no claim.** Its id would mean another record, so an inbox could show one claim and the insurer rule on another.
- **An offer to a rival insurer would have given it the key,** so an offer must be to a hospital.
- A kept record key was first filed under its commitment, which an author could copy into a second record to have the wrong key kept.
- The first 835 looked a void's payment up by the real id. That left the reversal out, and told the id to a replica. An existing test caught it. Harbor's reads now refuse a key without a pseudonym.

## Cost

One binary ran alternately on a charter without the two tables, and on one with them: `bench --shards 2 --members 48 --rate 1200 --seconds 10 --liars mixed
--hostile-percent 6`, on 4 cores of a busy machine. Every run saved all, with no violation.

| seed | µs a transaction, in the clear | encrypted, with pseudonyms | more | MB written, in the clear | encrypted |
|---|---|---|---|---|---|
| 1 | 2,473 | 2,632 | 6.4% | 318 | 409 |
| 2 | 2,426 | 2,602 | 7.3% | 275 | 384 |
| 3 | 2,582 | 2,742 | 6.2% | 305 | 389 |
| 4 | 2,417 | 2,472 | 2.3% | 301 | 392 |

That is 5.6% more CPU on average, just over the goal of 5%: 80 µs in replicas and 58 in clients. Encryption and pseudonyms were not timed apart.
**31% more is written.** A body's 132 bytes and its padding had been guessed to be cheap, but every status and payment has a note of 190 bytes, which they make 324.
Naming both keys in a few bytes would save about 60 of those. [The check](secrecy-check.md#the-added-bytes) found that unsafe, and took 24.

## Tests that were restaged

None was removed. Those that write or read Harbor's records themselves now use stored keys: in `harbor`, `cheating`, `feed`, `operations`, `mirror`, `demo`, Python's `test_indexes`, and billing's `life`, `lives`, `places`, `plans` and `remittances`.
`reloading` founds its second consortium with the same members' keys, as the runbook does. `regions` runs without encryption and pseudonyms, which would hide a marker that left its region.
