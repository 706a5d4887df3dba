# Voting members

## The problem

An independent check found that every change took 171 of 340 signatures, passed around as files, and that moving a split
shard took about 1,200. No command gave the outline back, so everything depended on one person's file. And a change could
not be rehearsed, since `dev` said "delete it" when the tables differed.

## Decisions

**A list, and not a policy for each clause.** Whoever can change grants or keys can take everything else, so a lighter
policy for "small" changes would need an argument for each clause. A list has one sentence of trust.

**Where the bounds are checked.** A named list must have a threshold above half, and leave a tenth, or one, to spare. That
is part of what makes a charter valid, so replicas and offline readers check it, and not only our tools. It could not be
so for charters in which all vote: a released one may have 339 of 340, and the change that raises its level can change
nothing else. There the tools refuse, and excuse a threshold that an amendment leaves no easier to block. Otherwise the
replacement of a stolen key would have to wait for an argument about the threshold.

**Another member's signature spoils a proposal, and is not just left uncounted.** No quota refuses a change, so a crowd
that does not vote could otherwise have all its good signatures verified. It also keeps the count of frozen signatures
simple, since every signature that passes rule 1 is a voter's. `charter sign` refuses to add one.

**When every voter is frozen.** A frozen signature counts if all who are not frozen have signed too
([bug 476](bugs/476-freezes-leave-the-charter-stuck.md)). With no one left that is true of any proposal. It did no harm while all voted, since no one
was left to submit it either. With a list, any other member could submit it, and a thief of the voters' keys would gain the
charter by the very freezes that were to stop it. So one voter must be left. The price is that such a charter can never
change, which a short list makes likelier. So [no amendment may name a list that is frozen
already](bugs/620-frozen-voters-are-named.md).

**The printed outline is checked as it is made.** `harbor = true` is printed only if reading it back gives exactly the
charter's tables. Otherwise every table is written out, so a newer build never slips its own version of them into an
unrelated amendment. A charter that is loading has lost its rules, so the command refuses it.
