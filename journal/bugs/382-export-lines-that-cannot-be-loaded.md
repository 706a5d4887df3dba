# 382. An export could have two kinds of line that the loader is denied

**Found by.** An independent check of the operator's tools. The loading stopped at each, until it was cut out by hand.

| stored | cause | fix |
|---|---|---|
| An ended coverage whose key has 255 or 256 bytes | The export added an `origin` with a key that is 2 bytes longer | It adds none. Such a plan can have no deductible, so nothing is priced by it |
| A debt from level 1, on an account that is named after a role | From level 2 only members have credit | While a charter is `loading`, such an account has its role's |

**Tests.** `no_origin_has_a_key_that_could_not_be_loaded`, and `but_the_debt_that_it_ran_up_at_the_first_level_can_be_loaded`.
