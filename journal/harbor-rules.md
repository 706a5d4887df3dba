# What Harbor's tables must enforce

A member can run any code it likes, so each of Harbor's guarantees has to follow from the charter's table rules. Writing
the tables turned up three places where the obvious rule is not enough.

**A hospital names itself as the payer.** Members choose their own keys. With `{payer}` as the grant on responses, a
hospital could submit `claim/r0/p1/h/h/1` and adjudicate it. Every grant therefore asks for the role too (`insurer {payer}`).

**A hospital creates a status that says "approved".** Submitting creates the status, and rules did not look at values.

- Treat the status as a hint and believe only the write-once response. Our own `Pay` is safe that way, but the forged
  status would still be committed, with a proof, for any other reader to believe.
- Let no status mean "submitted". It needs no new rule, but the workload has the hospital create the status.
- Let a table fix how a record begins when it is made under a `create` grant. It is one comparison of bytes, depends only
  on the transaction and the charter, and teaches the database nothing about claims.

We chose the last (`create_prefix`). `Pay` still takes the amount from the response.

**Who coordinates.** The operation reads a response and another insurer's coverage, and moves money between the two
insurers. Only the primary insurer may read the response, and only an account's owner may debit it, so the primary runs it
and the money flows from the primary: a fee for passing the claim on. The price is that every member may read coverage,
which therefore says nothing about treatment. The deductible, which does, is a separate table that only its insurer reads.
The link stays in the claim's region and copies nothing from the other region's records.

What the rules do not give: an insurer can send its own money to anyone without a claim, and can rule on its own claims
as it pleases. It cannot record a second payment for a claim, or take back a response or a payment.
