# 328. After a reload, a hospital could bill under a key that its insurer had destroyed

An independent check of recovery had an insurer rotate and erase after the last backup, so that the reload set its list
of keys back. A hospital that resumed first saved a claim which the insurer could open only after `give-back`.

**Cause.** The runbook has members run `keys publish` before any client starts, but nothing enforced it.

**Fix.** In a consortium that was founded with the clause `loading`, `publish` puts that consortium's id in the list, and
no one encrypts to another member's list that lacks it. The clause takes level 2, so no consortium that is loaded already
has it. A key file's own key needs no such mark, since it is never erased. Nor does an expelled member's list.

| option | why not |
|---|---|
| Go by the time of the list's record | `keys hold` writes the record again, with the old keys |
| Fall back on the key file's key | Such claims could not be erased until that file is replaced, and no one would be told |

**Cost.** After a reload, a member with a keyring is sent nothing encrypted until it has published.

**Test.** `a_list_that_a_reload_has_set_back_has_no_claim_sent_under_an_erased_key`. It used to put the old list back by
hand, and now goes through a real reload.

Its last assertion, that a hospital which has not published holds up no other's claims, was dropped for a time, because
the run skipped no claim. That was no fault: a plain ruling has no body, so nothing is encrypted to the hospital. The
assertion is back, with a secondary claim whose ruling has one.
