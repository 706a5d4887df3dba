# 225. Two claims of one hospital's stopped an insurer's PostgreSQL mirror

An independent check of keyrings and erasure saved a claim whose patient only looked like a pseudonym, and one under the
true pseudonym of that text. Both were listed under one key, in one statement, which PostgreSQL refuses.

**Fix.** The mirror sends each key of a table once in a statement. Giving clients the replicas' looser test of a
pseudonym was rejected: a stored patient whose real id passes that test could no longer be found.

**Test.** `a_stored_key_that_another_is_revealed_as_does_not_stop_it`.
