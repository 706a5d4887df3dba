# 537. A listing's time and cost show whether another member has a record

**Open in part.**

**How it showed.** An independent check worked it out while mending [534](534-probing-a-listing.md). A search for a member's records passes
others' rows, takes longer for each, and is charged for them. A member that repeats a narrow search can average the secret
blur away. By arithmetic, that takes a few searches for a record of 100 KB, and a quarter of an hour of its whole share for a
small one. It learns that a key exists, and about how large its value is, but not the value.

**What is mended.**

| the member aims with | now |
|---|---|
| A prefix whose next segment must name it, as a hospital does with `claim/{region}/{patient}` | The search covers only the keys that name it, so no other row is loaded or charged |
| `after` | A search begins there only if that is a record which the member can read, as a cursor's is. Otherwise it begins at the start of the prefix, and does the same work for any key |
| A feed's prefix or place | The charge was always that of whole epochs. The prefix is now compared only with keys that the member may read, so the time does not follow it either |
| A scan | It needs the right to read its whole prefix, and so never passed another's row |

**What is left.** A search still loads and pays for others' rows in two cases, and the arithmetic above holds for both.

- The prefix ends two or more segments before the one that must name the member, or its grants name different segments. An insurer
  that lists `claim/{region}/{patient}` passes that patient's claims to other insurers. It must know the pseudonym.
- The search goes on from a record of the member's own. One that may write such records can put them on both sides of another's.
  Each new place then costs it a signed transaction.

A feed's cost still shows how many bytes of history a whole epoch has.

**Other ways.** These were argued, and not built.

| option | verdict |
|---|---|
| Do not charge for others' rows | The time would still show them, and the reading would be free |
| Do not load others' values | RocksDB can put that off, but its Rust binding has no such call. The count of rows would still show |
| Give each stride a fixed price and length | A member can move the end of a stride onto the row, and every page would take 50 ms |
| Search whole cells of a fixed grid | Cells must split as they fill, and a member can fill one until it isolates the row |
| Store each reader's rows together | **This would end it.** It is an index on every write, which must be rebuilt when grants change |

**Tests.** In `tables::probes`, `the_cost_of_a_search_tells_nothing_of_anothers_record` and
`a_search_costs_the_same_after_any_key_that_is_not_a_record_of_its_members` pass. `the_cost_of_a_search_tells_nothing_of_what_follows_a_record_of_its_members`
and `the_cost_of_a_search_tells_nothing_under_a_shorter_prefix` are expected to fail.
