# 312. A reload turned old text that fits a later field into that field

It is what was left of [bug 290](290-text-from-before-a-field.md). A table holds `approved=yes`, and then gains an
optional field of that name. From level 2 its rules see no field in that record. After a reload they did. Its bytes are
unchanged, and Harbor has no such record.

**Cause.** Only a record's time says that it is all body, and a reload gives it a new one.

| option | why not |
|---|---|
| The export puts an empty line before it | Every reader gets other bytes, whether or not a rule looks at the field |
| A bit of the loader's timestamp says so | Any other client of the loader's would drop fields at random |
| A flag on the stored record | A new format for rows, quotes and receipts |

**Fix.** An export that has the charter marks just those records `all_body`, and tells its operator. They are loaded
first, while their table has no fields, and an amendment then adds the fields for the rest. The loader refuses such a line
if its table has fields and the record is not there yet. No rule or format of the replicas changed.

**Cost.** One more amendment, only for a consortium that has such text. One that overlooks the export's message is
founded again.

**Test.** `a_body_that_fits_a_later_field_is_still_a_body_once_it_is_loaded`, which now runs a real export and load.
