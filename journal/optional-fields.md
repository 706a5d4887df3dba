# Growing a charter without changing its bytes

**The problem.** Harbor needed new fields on claims, offers, contracts and coverage. An amendment could not change a table's fields,
and a charter's digest, which every later link and signature names, is of its Borsh encoding. So `TableTerms` could gain no member.

## Where "optional" is written

| option | result |
|---|---|
| A new map in `TableTerms` | Changes every stored charter's digest. Rejected |
| A second table beside each, for the new fields | No change to the protocol, but a read and a write more in the main job. Rejected |
| A word in the type's text: `optional number` | Chosen. No valid charter had such a type, so none changes its meaning |

`optional | required` was a valid choice of two words, and still is. The same test, that the new text used to be a mistake, chose
`exists claim.left` and `is running off`. `is leaving` would have changed the meaning of a charter with a role of that name.

An absent list is unknown in every place, so `each(paid <= (left otherwise charges))` works. A list of a missing record still has no places at
all. Making the two alike would have changed the verdicts of old rules.

## Tables that had no fields

**The first version refused to add fields to them,** since their records can begin with anything, and told Harbor to use a new table. That lasted
ten minutes: a plan's place must be in `coverage`, which a claim reads already. Now, where no field is required, a value that does not begin
with `name=` is all body.

The trap was the quote. A replica compares a quote with the stored record without knowing its table. Had an author been let quote nothing for
such a record, it could have done so for one that has fields, and hidden a plan's place. So it quotes the raw first line, or the empty line if
that is not text, and the table's view is applied afterwards, by author and replica alike.

The cost: `plase=2` is a body, and no mistake. And an old record that happens to begin with a new field's name is read as having it.

## A new list in the terms

`running_off` is in `Terms`, whose encoding is now written by hand. The tag of the `Option` in `succeeds`, which was 0 or 1, has become a set of
flags, and the list follows only if it is not empty. An empty list behind its flag is refused, so each value still has one form. The fixtures
of the wire, whose proofs rest on those digests, did not change.
