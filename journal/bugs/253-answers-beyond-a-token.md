# 253. A token that may not read was shown what is stored

**Found by** an independent check of the gateway.

**How it showed.** A token with only `bill` cancelled a FHIR Claim by its id, and was sent the stored resource with its
diagnosis, even at the insurer's gateway. One with only `write` learnt who is enrolled from a commit's `reads`. A
refused refund said how much was left of the payment.

**Cause.** Scopes were checked on the way in, and the tests looked only at statuses. Nothing looked at what an answer
held.

**Fix.** What is stored of a Claim leaves only through `Done::show`, which gives such a token back what it sent. `reads`
need `read`. Errors and doubts that quote a record lose their details. A gateway refuses another hospital's Claim before
it reads anything.

**Cost.** A program that commits with `reads` needs that scope too. A refusal still shows its kind, such as that a
patient has no cover: billing cannot work without that.

**Test.** `no_answer_shows_what_is_stored_to_a_token_that_may_not_read` asks every route with every scope, and fails if
a route is left out.
