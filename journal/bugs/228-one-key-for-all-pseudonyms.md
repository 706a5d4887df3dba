# 228. A hospital that was once offered a contract can reverse that insurer's pseudonyms for good

**Fixed** where it did harm, by keeping hospitals from the disks. [The first check of encryption](../secrecy-check.md) found it, and the page on privacy states it.

Replicas join a claim to its coverage by the patient's segment in both keys, so every hospital must arrive at the same
pseudonym. It does so alone, from the id. Whoever can do that can also try every id.

| option | why it is no cure |
|---|---|
| Give the key on acceptance | A hospital accepts by itself |
| A digest, which cannot be reversed | One core made 3.3 million HMACs a second, so ids of 9 digits fall in 5 minutes |
| A new key when a contract ends | Stored keys are write-once, and their histories stay readable. Every deductible would have to move |
| A key for each hospital | A rule could not find the coverage, unless the insurer wrote each patient for each hospital |
| An oblivious PRF, which the insurer answers and can meter | It works for new patients, but no hospital could bill while the insurer is down |

Only the last two help. Both need other tables, which no amendment can give, and neither takes back a key that has been
given.

**An attempt.** We had an offer give the key only once a contract is agreed, and ran that on a local cluster. A hospital that
was only offered one was then denied. But having accepted, it could not bill at all ("there is no such contract") until the
insurer had acted again. And it then named both ids that it tried, of which one was never enrolled. So it breaks the documented
steps, and only delays the leak. It was not kept.

**Why the key cannot be withheld.** A hospital can bill any enrolled patient from the moment of an offer, while the
insurer's clients are down, and no replica may learn the id. So its own secrets and the ledger's public answers suffice
to compute the pseudonym of any id. Replicas hold no secret that could enter into that, so the hospital can repeat the
computation offline, for every id, and nothing that happens later can make it forget how. Any cure must give up one of
those: it needs the insurer online, or a threshold key among the replicas, or new keys for every stored record.

**Fix.** That argument overlooks that the key is of little use alone. As a client, a hospital learns only whether an id that
it guesses is covered, and when. The harm took a replica's disk or backup as well, with which an independent check named a
rival's patients. So the charter commands refuse terms that give a hospital a new seat, by its operator or by its role. The
rule is in `crates/harbor/src/model/seats.rs`, and not in the replicas, so charters in force stay valid. A hospital keeps a seat
under a new key, in a split's child, and in a consortium that is founded for loading, whose earlier seats the command cannot
see. `status` names such seats. Trial clusters are exempt.

**The limit.** Past operators keep what they saw, and a hospital can collude with an operator. Random member tokens in place
of ids would end that, and the argument above overlooks those too.

**Tests.** `a_hospital_gets_no_new_seat_and_keeps_the_one_that_it_has`, and in place of the expected failure
`a_hospital_that_was_only_offered_a_contract_learns_of_cover_and_of_no_rivals_claim`.
