# 438. A credit limit multiplied by the number of keys

**How it showed.** The manual warned of it. With `purse/{member}/{name}`, a member could overdraw any number of purses.

**Cause.** Replicas keep a limit for each key. They could not keep one for an owner, whose keys may lie in different shards.

**Fix.** The tools refuse a limit above 0 on a table whose pattern has any segment but the owner's. A limit of 0 does not multiply,
so it is allowed, and cannot be raised later. A charter that has such a table still opens and can be amended, and a reload keeps it.

**Test.** `credit_is_refused_where_an_owner_can_have_several_keys_unless_the_table_had_it`.
