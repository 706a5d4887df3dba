# 418. A request only to validate a Claim billed it, and `If-None-Exist` was ignored

**How it showed.** An independent check posted a batch whose entry was `POST Claim/$validate`. It was answered with 201,
and paid.

**Cause.** Only an entry's method was checked. Its URL and conditions, the request's headers and query, and the other
entries of a Parameters were all passed over.

**Fix.** `fhir/request.rs` lists what a Bundle, an entry and its request may hold, for every interface. A Bundle that it
refuses is not even noted as having arrived. The gateway's `fhir/options.rs` does the same for the query and for the
headers that FHIR defines. `Prefer: return` is now honoured, because clients send it by default. A search refuses an
empty value, `_count=0`, and a `_format` or `_total` that it cannot give.

**What else was considered.** A list of all allowed header names would refuse whatever a member's proxy or tracing adds.
So the values of FHIR's own headers are listed, and so are the conditions, of which any other `If-` is refused. To refuse
`ifNoneExist` on a Patient would break ordinary Bundles for nothing, since only Claims are kept.

**Tests.** `billing/requests.rs`, and those in `fhir/request.rs`.
