# Tables that can change

## The problem

An independent check built a table of authorisations, as an insurer would. It could not add the state `cancelled`, and
the refusal named neither the table nor the clause. It could not make an authorisation expire. And although its rule
"terms are firm" held for fields, the insurer replaced the hospital's clinical note while denying the request.

## Choices

A choice is stored, quoted and indexed as its word, so appending one needs no backfill and moves no row. An index is
therefore in the order of the alphabet, and not of the declaration. Inserting or reordering choices would be as safe
today. We allow only appending, so that an application may number them.

A field's `changes` could always be amended. The tools refuse a new choice that none of them leads to, since the slip
would show only after the signatures had been gathered.

## Showing that a body is unchanged

Rule 1 sees only the part, and rule 3 sees only an outline of each row: its stamp, its first line and its digest.

| option | cost | verdict |
|---|---|---|
| Quote the old body | Up to 1 MiB more in each part, and the voter loads the document | No |
| Quote a digest of the old body | The voter loads and hashes the document, or every row is stored with a second digest | No |
| A flag that says "unchanged" | The voter hashes the new body, where rule 1 runs on other threads. `!=` needs a second flag | No |
| Quote the digest of the whole old value | 65 bytes. Rule 1 hashes the old line with the new body, and rule 3 compares two digests | Chosen |

These were weighed, and only the last was built. Nothing that is stored changes. The digest goes before the quoted line,
after a line break, which no true quote has. So an item keeps its encoding, and a table that does not compare bodies
pays a comparison of one byte for each quote. Rule 1 refuses the mark in such a table. The hashing is counted in steps.

A value with an empty body has two spellings, with and without a line break, so both are tried. Whoever is shown the
part learns the digest of the old value, and could confirm a guess at a body that the write replaced.

## `now`

It is the header's timestamp, so rule 1 stays a function of the transaction and the charter. It is in seconds, since an
author can move it by more than one anyway. The replicas needed nothing more, and the client three things:

- A client chooses what to read for the rules before it has a timestamp. A second later, a rule may take another branch
  and need another record. That was a denial, and now the call runs again.
- A batch sends only the last write to a key. A use that was in time when it joined could hide under a later write, and
  be reported as saved after the expiry. So where rules use `now`, the later call waits for the next batch.
- `presume_unchanged` knows only a record's fields, and so declines where rules compare bodies.

A repeat after the expiry is still told that it was saved, since a denial stands only if the idempotency key is unused.
Keys and transfers cannot use `now`, since an author must know those before it has its timestamp.

`now` and `body` could not become reserved words. A released charter may have a field of either name, and a change that
raises the level can rename nothing. So the field wins, and an amendment cannot add one under a rule that uses the word.
