# 997. `--posted` refused the 835s of members whose names begin alike

**How it showed.** Independent checks of the clients and of the operator's tools each had two members whose names share
15 characters. Neither could take step 7 of a reload.

**Cause.** The parties were found by the envelope alone, which has room for 15.

**Fix.** The hospital is also matched by `REF*PQ`. If several members still fit, the id or name in the 835 decides, by
the directory. If that does not, the command asks for the directory.

**Cost.** Such members still share an `ISA06` or `ISA08`, since another address would change the files that have been
written.

**Test.** `an_835_tells_receivers_apart_whose_names_begin_alike` and
`a_party_stands_for_its_own_member_and_not_for_one_whose_name_begins_alike`.
