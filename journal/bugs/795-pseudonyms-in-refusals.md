# 795. A refusal told a patient's pseudonym to a token that may not read

**How it showed.** An independent check sent a patient's id to a gateway, with a token that lacked `read`. A denial, and an
`already-exists`, named the key as it is stored. With it, whoever sees an operator's data can follow that patient.

**Cause.** Such a token was to be told only of keys that it had sent. But `/v1/commit` had replaced those by their stored forms
before it compared them, and showed that form. A conflict's key took the same path. The key of an `already-exists` was never
checked, on any route, so `/harbor/submit` showed it too, as it did in 0.3.0.

**Fix.** Every key in a ledger's error passes one function, in `Problem::of`. A token that may not read gets a key as it has sent
it in a commit's `writes`, and gets no other. A token with `read` still gets the stored key.

`/harbor/reference` is unchanged. Its documented job is to give a token with `bill` the pseudonym for a link, and
[the page on access](../../docs/build/access.md) now says that this is what it gives.

**Test.** `no_answer_shows_what_is_stored_to_a_token_that_may_not_read` now looks for the pseudonym too, in the answer of every
other route to every scope. It stages denials and `already-exists`, but no conflict.
