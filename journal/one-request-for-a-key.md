# One request for each idempotency key

**The problem.** Outside tests sent a Claim again with its amount corrected. The answer was "already submitted", with exit code 0, and the
correction was gone. An idempotency key with another body did the same. The guides said so ("its body is ignored"), which did not make it right.

The record that a key leaves was empty. It now holds a digest of the request. The hard part is what "the request" is, when the caller hands us a closure.

| what is compared | a true repeat of `n = n + 1` | `n = n + 2` under the same key |
|---|---|---|
| the writes, always | refused, wrongly: it writes 2 where the first wrote 1 | refused |
| the writes, only if both runs read the same versions | recognized | **taken for a repeat** |
| the closure run again on what the first run read | recognized | refused; but those values are not kept, and may not leave their region |
| what the caller states; the writes only if nothing was read | recognized | refused |

We took the last. Its price is that a closure which reads, and has a key, must state its request. That is refused on the first run, where any
test meets it. The first row would have failed only after a crash, in production. The shell and the gateway state the writes, and leave their
preconditions out, so a caller who reads again before repeating is still recognized. Harbor's operations state their arguments.

The digest is salted with the key, which replicas never see, because the record may lie in another region than the data.

**Claims.** Our first thought was to compare the stored document. That misses the worst case: a claim's key names the patient and the insurer, so
the same identifier with a corrected patient was simply billed again. The hospital now notes each identifier in its own table, in the same
transaction. That can add a shard to a FHIR submission. The benchmark's claims do not go through FHIR, and are unaffected.

**Contained patients** were looked up by the text `#patient-1`, so two people were billed as one. A reference to a contained resource now becomes a
reference by that resource's identifiers as the Claim is parsed, so no later code can see the text. The ClaimResponse names the patient that way
too, which is valid FHIR, and spares copying the contained resource and all that it refers to.
