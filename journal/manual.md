# Cutting the manual

## The problem

At 61372c0a, `docs/` had 88,000 words in 45 pages and no index. Many pages restated the code's branches in sentences,
and used private terms. A fifth was about test tools. Two thirds of the changelog described builds that no user had run.
The aim was about 35,000 words. That commit has the old text.

## Options

| option | result |
|---|---|
| Trim sentences | Not tried. The pages were already terse, and that was why they were hard to read. Fewer facts were needed, not fewer words for each |
| Cut the examples | Rejected. Code blocks are about 9,500 words, and are also the only test of some commands' output. Every tested command was kept |
| Rewrite each page, and give each fact one home | Chosen |

| kind of fact | its home |
|---|---|
| What a user must know or do, promises, and the safety arguments | `docs/` |
| Tuning constants, and heuristics that affect only speed | The comment on the constant, which a sample showed to be there already |
| Edge cases of billing, X12 and FHIR | `crates/harbor/README.md`, which the packages include |
| Test tools, the list of promises and their evidence | Beside each tool. About 18,000 words were moved there and **not rewritten** |
| Past runs, and changes before the first release | [long-runs.md](long-runs.md) and [first-release.md](first-release.md) |

The two long guides became four pages each. Their tests join the pages and run them in one shell, so a failure's line
number counts from the first page. Nine examples of refused outlines became a page that only the test reads.

## What was false

| the manual said | what is so |
|---|---|
| An age that you type goes by your own clock | `watch --from 10m` uses the corrected clock |
| A member may have 64 clients | It may have 64 connections to a replica, and a busy client uses up to 8 |
| Ledgerline has had no release | f4d92c9 is the first |
| There are 90 promises; elsewhere, 100 | The list had 110 rows |

Two things were missing, and were confirmed on a development cluster. In one zero-sum table, a member turned 100 bolts
into 100 engines. With a credit limit of 100, it then overdrew a second key by another 100. The page on rules now warns
of both.

The rewrite made one error of its own, which a second reading caught: it took `--hostile-percent 6` for a share of the
members, when it is a share of the traffic.

## An independent check, as a newcomer

The check began at c775d0dc. It read the README and all of `docs/` before any code, and then followed the pages with that
commit's programs. The judgements in the first two lists are model-labelled.

### Terms that were used before they were defined

| term | where |
|---|---|
| outline, threshold, fingerprint, operator, operator's "seat" | The changelog and the guarantees, long before founding. The glossary had only the seat |
| shard, replica, grant, rule, index, gateway, mirror | Everywhere. None was in the glossary |
| 837, 835, 999 | The index, installing and billing, before the page on X12 |
| offer, enrolment, place, left, link, doubt | The changelog, billing and the known issues |
| run | It meant a payment run, a run of empty epochs and a benchmark run. "Link", "round" and "room" had two meanings each |
| skew, clearance, finisher, net | The protocol's first table, stalls and limits |
| scrub, spill, seed | The changelog and the runbook for splits |
| stale disk | The guarantees, where it decides what is survived |
| `$ISSUER`, `$URL`, `$INSURER_URL`, `$HOSPITAL_TOKEN` | Gateway access and claims over HTTP. Only the tests set them |

### Sentences that had to be read twice

| page | sentence |
|---|---|
| how it works | "Nearly every rule follows from two facts", with no reason why four of six |
| guarantees | "Those keep their locks in other shards, and hold up their seals"; "Promises 1 to 3 hold; see below for 4" |
| transactions | "a prefix that names a patient must continue as far as the insurer"; "only each key's last value, as does the feed" |
| rules | "It has its table's `read` grants, so put first the segment that gives a member its right"; "so `B9` sorts before `C10`" |
| snapshots | "Like `--keep`, it replaces only a regular file"; "Up to 16 prefixes of one page each are read at once" |
| billing | "An older one that is open-ended and began no later does not resume afterwards, unless the new one lay wholly in the past" |
| secondary | "each line states as much of it as it can hold"; "have an amount in doubt and no share" |
| X12 | "Those of the claim are beside those of its lines, unless they only repeat their sum, or one kind of share" |
| privacy | "Its number, if that is below 2³²"; "It keeps claims that are held, open or changed since, with their earlier versions" |
| sizing | "A replica keeps the most that it has ever needed"; "Buy six alike and keep them close, since beside two faults the slowest sets the pace"; "13 times what commits meanwhile" |
| splitting | "The child's replicas restart on their copies, which takes five that work"; "neither checks nor exports them" |
| lost shard | "List what no 835 has told"; "Keys that changed between the two rest on the newer one alone" |
| limits | "All but the nets apply to each shard separately"; "words and signs in a rule" |
| protocol | "Statements are in step if no sender knew of a later start of another sender" |
| charter | "each replica leaves its seat of the child a durable copy"; "the parent's first page that is asked through *E*" |
| sealed data | "while copying still gains ground"; "each holds its rows against these" |
| stalls | The table of the quota, whose rows end in "of"; "Replicas are sure of half of each shift" |
| cryptography | "its owner, and those to whom that has given it" |

### The walk

It went from a first claim through proofs, a run, a secondary claim, X12, FHIR and HTTP on a development cluster. Six
members then founded a consortium, billed on it, mirrored it, and restored a backup. Last, a consortium was founded and
billed with the first release's programs, and upgraded by the guide. No amount was wrong, and nothing was lost. The walk
left out systemd, the Debian package, PostgreSQL and Python.

| found | done |
|---|---|
| **While the upgrade's amendment was pending, `claim submit` was denied.** Harbor chose its fields by the newest charter, and not by the one in force. The check for a member that is expelled or running off did the same, so it refused claims up to a week early. The tests of both had waited for the amendment to take effect | Both now go by the charter in force. `claims_are_billed_and_settled_while_the_amendment_is_pending` covers them |
| Step 3 of the upgrade failed, because nothing had made `exports/` | The guide makes it |
| The guide did not say that encryption begins only when the amendment takes effect | It does |
| The page on claims over HTTP could not be followed. Its hospital, `m7`, is an insurer on a default cluster, and nothing set its variables | It starts its own cluster and gateways |
| `ledgerline dev` reuses its folder, and no page said how to get the "new cluster" that six of them ask for. On a used one, the X12 sample is priced by an older offer | The index says how |
| The consortium of the page on founding cannot bill, and the default credit limits were given nowhere | The page says both |
| `ledgerline dev` began with up to ten warnings that it could not dial replicas that were still starting | They are gone |
| An outline given as `--charter` got the advice to start `ledgerline dev` | The message says what a charter file is |
| With two replicas down, `status` says `over its limit`, although the shard commits | The page on monitoring explains the column |
| A hospital that adjudicated was told that it may not read a key "read by: hospital" | A claim's commands say who may write their record |
| "The contract has no fee", just after an offer with that fee was accepted, because the claim's days fell under an older one | The message now points to the claim's days |
| `claim pay` of a claim that does not exist says "there is no such response" | Left, since Python callers may match it. Its advice is right |

### Length

The aim of 35,000 words was missed. `docs/` went from 44,000 to about 42,000 by `wc -w`. Of those, 8,300 are code, 2,600
are the bars of tables and other punctuation, and 31,100 are prose.

| change | words, about |
|---|---|
| The two pages that only staged a test, and examples that checked more than they taught, moved to `pages/` beside the tests. Every command still runs | −1,900 |
| Two tables on earlier plans moved to `crates/harbor/README.md` | −200 |
| Cut: flags that `--help` lists, and tables of rate limits, disk reserves and store timings that the code or the journal has | −500 |
| Added: definitions, missing steps, riddles written out, and others' new facts | +700 |

The first guess was that much was still said twice. Little was. What remains to cut is the safety arguments and the
promises' sources, or the billing pages' cautions. Moving `internals/` out of `docs/` would meet the number, and help no
reader.
