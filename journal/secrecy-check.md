# An independent check of encryption, pseudonyms and erasure

Someone who wrote none of [it](secrecy.md) read the construction, and each sentence of [the page on privacy](../harbor/docs/privacy.md). They then tried it on local clusters,
as an operator, a rival insurer, a hospital without a contract, and a member with several copies of its keyring. It took half an hour, and is no outside review.

**The cryptography held. What broke was the handling of keyrings, and one way in.**

## Found and mended

| | found | how | now |
|---|---|---|---|
| 1 | `keys forget --before` where there was no keyring said "Erased", erased nothing, and asked that its empty file replace every other copy. That would lose every secret, open claim and hold. On an older copy it left out the secret in use | run | Whatever changes a keyring, or gives keys back, needs every published secret |
| 2 | A hold placed on one copy did not stop an erasure on another. A rotation on a copy from before an erasure would hand the erased keys out again | read | A keyring counts its editions, the member's list of keys has the highest, and an older copy is refused |
| 3 | `import` sent a real member id to every replica, and stored a record that Harbor would never find | run | It refuses the line. Translating lost: an import's mark is a plain digest of its lines, against which an operator could try ids |
| 4 | "Erased" was all that was said when the patient had claims in the clear from before an upgrade, when a former key file still opened them, and when every claim was kept, as it is after a reload | the first was run | It says each, and counts what it keeps |
| 5 | A hold on "all dealings" with a member kept only Harbor's records | read | It keeps the pairs' keys |
| 6 | A write of the keyring that was interrupted left every secret in a hidden file, which outlived later erasures | read | The next write removes it |
| 7 | Two commands that reached one keyring by links in different folders took different locks | read | The lock follows the link. It has no test |
| 8 | Outside a transaction, a Rust client's first `encrypt` went by its charter's file, so to a peer's key that had leaked and been replaced | read | It learns the charter first |

## Found, and stated as limits

- **A disclosure does not show that the other party could read the body.** An author can encrypt under a secret that it has made up. The insurer finds it garbled, and an arbiter reads a sound claim.
  The manual said that all three read the same text. A cure needs a proof that the X25519 agreement was made rightly.
- A hospital with a contract can undo the permutation of other hospitals' claim numbers, so as an operator it can test guesses at their account numbers.
- Erasing one patient destroys a pair's key, and with it other applications' bodies between the same two keys. The manual said that all else was kept. A cure is a level of key for each application.
- It goes by the records that are there, so it can miss a claim that was never saved, and a refund's note that was replaced. It leaves an enrolment's details.
- Rust's own `get` and `put` send keys as they are given. The client does not know which segment is a patient; the charter would have to say.
- Between the start of the new build and the amendment, claims are stored in the clear.
- A link lets an operator of both plans match two pseudonyms. A pseudonym shows its id's length to within 8 bytes.

Left, and too small for the manual: a hospital that names an insurer's announced but future member key stalls that insurer's inbox until the key takes over. A member that publishes a key of small order
gets no documents, and the sender's error blames "its author".

## What held

- A body that is moved, cut or altered does not open, and none opens two ways. A rival or a hospital without a contract could not make a pseudonym, read a gift, follow coverage, or write another's list of keys.
- A pair's key depends on both names and both keys, and the raw agreement is never kept, so nothing that an erasure keeps leads back to what it destroyed. Four rotations at once lost no secret. A spoilt list was mended by `keys publish`.
- A consortium that the last release's binary had made was upgraded by the changelog. Its claims in progress were corrected and paid. Nothing billed after the amendment was on any disk in the clear, even from a client with the old charter's file.
- One key that both signs and agrees is a known and studied use. Its price is the one stated: no erasure before a first rotation.
- The Feistel network is balanced, has 10 rounds of a PRF, and walks its cycle. Its domain is 2⁶⁴, far from the small ones on which FF1 is attacked.
- A hospital accepts an offer by itself, so giving it the pseudonyms' key only afterwards would keep nothing from a dishonest one.
- Rulings show the deductible taken, so encrypting what remains would hide little.

## The added bytes

By arithmetic, bodies account for nearly all added bytes. A note of 190 bytes became 324, and a document of 1,000 about 1,164. So a submission's bodies grew by 25%, a ruling's, with its deductible, by 31%,
and a payment's by 71%. No small record crosses the store's 512 bytes. A pseudonym adds 13 to 24 characters to a key.

| option | saves, of 132 | |
|---|---|---|
| Name both keys by short ids | 56 to 60 | No. A member needs its peer's whole key, and the peer writes the list that would give it. So the peer could destroy the member's evidence |
| A shorter commitment | 16 | No. An author chooses both secrets, so 128 bits would fall to 2⁶⁴ work |
| **8 bytes of one key, and the XOR of both** | 24 | Taken. Each party knows its own key, so the body still gives it the other's |

That takes about a sixth off what encryption adds. The checker wrote this change, so no one else has checked it.

**The 31% more on disk did not recur.** These are MB written by `bench --shards 2 --members 48`, with no liars or hostile members, on 4 cores of a busy machine. The last column is from a slightly earlier build.

| rate, seconds, seed | in the clear | encrypted | with pseudonyms too | the same, before the 24 bytes |
|---|---|---|---|---|
| 800, 6, 1 | 131 | 148 | 144 | 139 |
| 1,200, 8, 1 | 254 | 270 | 276 | 300 |
| 1,200, 8, 2 | 253 | 287 | 267 | 268 |

So it is 6 to 10% here, and neither pseudonyms nor the 24 bytes show above the noise. That fits the arithmetic: some 320 bytes a transaction, in the logs and stores of 6 replicas,
are 2 to 4 KB of 27. The log writes whole blocks of 4 KB, so the total also follows how often it syncs. That may be the rest of the 31%, which was measured under attack, but it was not shown.
