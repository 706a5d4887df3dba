# Reading the manual cold

## The problem

At aa45f88a the manual (`README.md`, `docs/` and `harbor/docs/`) had 53,360 words by `wc -w`, against a limit of 45,000.
[The first cut](manual.md) had left it terse, and each feature and fix since had added a clause. An independent check
read it in the order of its index, before any code. Its judgements are model-labelled.

## What the reading found

| kind | examples |
|---|---|
| A term before its definition | *Level* in the README and most guides, long before the page on upgrades. *Offer*, *ruling* and *doubt* in billing, whose doubts were defined on another page. *Typed*, *reload*, *tail* and *kept* |
| A word with several meanings | *Reference* was an account number and a pseudonym. *Run*, *link*, *room* and *place* had two or three each |
| A sentence with a step left out | "the third waits for a fifth"; "Any five tails have each saved transaction twice"; "One that a crowd has squeezed out queues again"; "Two laggards beside an honest witness lose nothing" |
| Code retold as prose | The formula of a client's window, the tables of finishers' deadlines and of caps on a job, and a keyring's drafts |
| Error messages retold | The tables of a revival's refusals, of FHIR's refused options, and of what `claim upgrade` blocks |
| A fact in two places | How to run a mirror, the rules on frozen voters, and many rows of the limits |

The known issues named 36 bugs, most in 18 rows of tables, in the replicas' own terms. Holding the list of bugs against
the tests found two wrong marks. Bug 166 has an expected failure below level 3, and was not marked open. The page of bug
200 called bug 180 open, although it is fixed.

## What was done

The first cut concluded that little was said twice, and that only the safety arguments were left to cut. That was too
gloomy. Most of the saving came from tuning figures, which are beside their constants, and from rare refusals whose
messages say what to do. The arguments for the commit, the seal, the start and the read stayed.

| part | words before | after |
|---|---|---|
| README.md and the index | 1,984 | 1,651 |
| Start and concepts | 3,771 | 3,338 |
| Build | 8,416 | 7,751 |
| Harbor | 10,728 | 8,988 |
| Operate | 12,031 | 10,822 |
| Reference | 3,447 | 2,305 |
| Internals | 12,983 | 9,052 |
| In all | 53,360 | 43,907 |

No page was moved, and no tested example was changed. Only the full table of open bugs left the manual, for [the list of
bugs](bugs/README.md#open-bugs).

## What it cost, and what went wrong

- The pages on overload, stalls and freezing now give the design, and no longer every figure. An auditor of those needs
  the code, or the old text at aa45f88a.
- The first draft cut too much, and a second pass put back about 900 words of limits, formats and reasons, such as the
  protocol's timers.
- Writing a riddle out in full invites a guess. The draft named a command, `claim coordinate`, that does not exist, and
  weakened the condition under which a founder may delete its folder. Checks against `--help` and the old text caught
  both.
- The reader was also the editor, so no one has read the new text cold.
