# A secondary claim names the claim that it follows

**The problem.** [Bug 179](bugs/179-secondary-outlives-primary.md): two plans paid $2,400 for a scan worth $1,200. Two rounds of
matching claims by likeness each missed some, and took back right payments. Real payers do not match by likeness.

**The design.** The later claim names a version of the earlier one. The hospital's client checks the figures, and keeps a link
under that version's key. Every void and every correction goes through `withdraw`, which follows the links, and every claim goes
through `Submit::file`, which makes them. So no form has a path of its own, and a third plan's claim is reopened with the second's.

| question | chosen | what else was considered |
|---|---|---|
| Where is the link? | In a new table, `passed`, in the earlier claim's shard, encrypted for the hospital | A note in `request` needs no amendment. But it is in another shard, which a lost shard can part from the claim, and no void could be made without the keyring |
| Does every correction reopen? | Yes | Reopening only if less may be left was the first fix. It cannot foresee a change of the insurer's terms |
| What stops a ruling on the copy? | It has nothing left, which the replicas enforce | A doubt can be accepted |
| A new bill for a denied service | It is refused, and the message names the claim to correct | Reopening would take money back on a likeness, and a typed submit has no way to say so |
| How does a new bill find out? | One record for each patient and plan lists the denials that have been passed on | A key for each service would be a read for each line. A scan would make every claim pay |
| A typed claim | It must say `--after CLAIM` or `--after outside` | With an optional flag, the default would still pay twice |

**Cost.** An ordinary submit has one more key in its read set, in the patient's own shard. It is taken to be absent, so it costs no
round trip. If it is there, the transaction runs again. A void or a correction reads one more key beside its status. A secondary
claim reads the version that it names. If it rests on a denial it also scans the patient's claims to that plan, inside its
transaction, so that a bill which is sent at the same moment conflicts with it.

**What an operator learns.** That a claim has been passed on to some later plan, and whether for a denial. An operator of both
shards sees both claims in one transaction.

**What is still by likeness.** Two things, and both only refuse. A new bill is taken for a denied service by its code, modifiers
and days. And a secondary that names no claim is refused if its account has a member's claim for the same care, since the payer id
in loop 2330B is often not the one under which that payer was billed.
