# 312. A reload turns old text that fits a later field into that field

**Open.** It is what is left of [bug 290](290-text-from-before-a-field.md). A table holds `approved=yes`, and then gains an
optional field of that name. From level 2 its rules see no field in that record. After a reload they do. Its bytes are
unchanged, and Harbor has no such record.

**Cause.** Only a record's time says that it is all body, and a reload gives it a new one.

| option | why not |
|---|---|
| The export puts an empty line before it | Every reader gets other bytes, whether or not a rule looks at the field |
| A bit of the loader's timestamp says so | Any other client of the loader's would drop fields at random |
| A flag on the stored record | A new format for rows, quotes and receipts |

**What to try.** Have the export mark those records, and load them under one more version of the charter, in which such
tables take everything as a body. None of these was built.

**Test,** expected to fail: `a_body_that_fits_a_later_field_is_still_a_body_once_it_is_loaded`.
