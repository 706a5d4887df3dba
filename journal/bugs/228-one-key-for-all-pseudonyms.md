# 228. A hospital that was once offered a contract can reverse that insurer's pseudonyms for good

**Open.** [The first check of encryption](../secrecy-check.md) found it, and the page on privacy states it.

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

**Why no fix exists in this design.** A hospital can bill any enrolled patient from the moment of an offer, while the
insurer's clients are down, and no replica may learn the id. So its own secrets and the ledger's public answers suffice
to compute the pseudonym of any id. Replicas hold no secret that could enter into that, so the hospital can repeat the
computation offline, for every id, and nothing that happens later can make it forget how. Any cure must give up one of
those: it needs the insurer online, or a threshold key among the replicas, or new keys for every stored record.

**Test,** expected to fail: `a_hospital_that_was_only_offered_a_contract_cannot_name_a_patient`.
