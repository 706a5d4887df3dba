# 338. A file's other errors hid an unknown outcome

**Found by** an independent reading of the clients. It was not shown on a cluster.

**How it showed.** `x12 submit` ended with its first outage, and `fhir submit` with its last error. So either could exit
with 6, which says that nothing was done, although a claim with no result might have been saved. Sending the file again
was always safe.

**Fix.** Both end with an unknown outcome if there is any, and otherwise with the last.

**Test.** `no_error_before_or_after_an_unknown_outcome_hides_it`.
