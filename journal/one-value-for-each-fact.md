# One value for each fact of a document

**The problem.** Ten checks of billing in a row found wrong amounts. In the last, 13 cases had one form: a document gave
its patient, payee, payer, place, purpose, procedure or days in two places, and the reader looked at one. The
inventories, which were meant to let nothing pass in silence, listed the other as inert.

Each earlier mend had also made the reader stricter, and the insurer reads stored documents with it. So a mend could
leave a sound claim that could only be denied.

**Decision.** Each fact has one function, which gathers it from every place and objects unless they agree: `hierarchy`
and `stay` in the X12 crate, and `parties`, `purpose` and `procedure` for FHIR. An objection refuses a new claim. In a
stored one it is a doubt, and an entry that was saved before is still a repeat. The flaws, for which an insurer prices
nothing, are a closed list.

| how to spare stored claims | why not |
|---|---|
| Stamp each claim with the reader's version | The hospital writes the stamp, so its own software could choose the laxest. Every old reader must be kept |
| Check only at intake | A stored void, or another patient's claim, is then paid in silence |
| Store what was read, and never read again | The insurer must not take the hospital's word for it |
| **Refuse at intake, and doubt afterwards** | Chosen |

**Limits.** What takes the hospital's directory or its Bundle can be checked only at intake. Names of different systems
that the directory does not list cannot be compared, and pass.
