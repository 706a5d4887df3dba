# 889. A duplicate image was paid if the contract had its own name for the code

**How it showed.** An independent check of billing mapped 73721 to `MRI-KNEE` and 71046 to `XRAY`, and had each paid twice.

**Cause.** A line's kind was guessed from the spelling of the contract's name. Any name of four characters passed for a
revenue code.

**Fix.** The kind goes by the document's code. A code of no known kind gets no exemption. [The design's
page](../one-record.md#what-it-costs) has the costs.

**Test.** `a_line_is_of_the_kind_that_its_document_says_whatever_the_contract_calls_it`.
