# 99. One member could crowd finishers and authors out of those that a replica answers

**How it showed.** A member asked for a stalled transaction's votes and confirmations over ten connections, before anyone else did. Its keys
were then held for 640 ms where they had been for 390, at a round trip of 10 ms. The member can do the same to another's transaction.

**Cause.** A replica remembered the first 8 that asked, and the rest had to ask again, ever more slowly. The same list showed whether two finishers
had asked. So with it full, a part that was held back did not give way to them, and their word on a [narrow abort](87-distant-author.md) was not taken.

**Fix.** Every replica that asks is remembered. So are 8 of the author's connections, apart from 8 of other members'.

**Test.** `a_crowd_keeps_no_finisher_and_no_author_from_its_confirmation`.
