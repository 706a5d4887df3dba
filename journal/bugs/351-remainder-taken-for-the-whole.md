# 351. What was left of an older enrolment's deductible passed for the whole of it

**Found by.** An independent check of the rolling upgrade.

**How it showed.** 445b97c2 enrolled a patient with $1,000, of which $500 was met. The deductible was lowered to $500, and
the patient owed $500 more.

**Cause.** That release kept only what was left. To give its enrolment again was refused, unless the amount was that
remainder, which was taken to mean that nothing had been met.

**Fix.** The rulings are counted. [The upgrade step](../upgrade-step.md) notes each standing response that shows
a deductible, so the whole is known when such an enrolment is given again. The refusal, and the whole that stood for "unknown", are gone.

**Cost.** None beside that step. At first the enrolment counted them itself, with one scan for each member of the charter.

**Test.** `so_does_one_that_an_earlier_release_made`.
