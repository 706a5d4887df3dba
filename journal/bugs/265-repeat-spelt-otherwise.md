# 265. A repeat that was spelt otherwise was called another request

**Found by** an independent check of the clients.

**How it showed.** A refund that was repeated by its claim's stored key, and a ruling with its denials in another order,
were told that they were not saved.

**Cause.** The request was the operation as it was typed.

**Fix.** Denials are sorted. An operation also tells the transaction its other spellings, and a saved digest of any of
them makes it a repeat.

**Other ways.** One form for all would not know the requests that are saved already.

**Test.** `operations_run_alone_and_whole_and_are_known_by_either_name_of_their_patient` and
`the_order_of_a_rulings_denials_makes_no_other_request`.
