# 367. A FHIR `transaction` held fewer Claims than it had

Found by an independent check of billing. Nothing was saved, and the caller was told. The fix below, which a272ed92
has, is **withdrawn:** it let [bug 388](388-one-account-in-two-forms.md) pay twice. A `transaction` holds about 45 Claims.

**How it showed.** On one shard, 445b97c2 saves a Bundle of 160 Claims, each with an `id` and an identifier. One of 130
was denied as too large.

**Cause.** A transaction has 1,000 keys in each shard. Such a Claim had taken 5, and took 8: two notes that stop it being
billed again under another name, and one that settles its `CLP01`.

**Fix.** In a Bundle that may not fit, an original has 5 again, or 4 and one for each further name.

| key | where it went |
|---|---|
| The note of its `CLP01`, and its lists | To transactions ahead. They may outlive a Bundle that fails, as any note may outlive its claim |
| The claim that each further name would have | It is read aside. Every Claim now notes its first name too, so two copies that are sent at once still conflict |
| The note of its entry | It is written if the Bundle comes again. The mark on the claim tells the same |

**Cost.** Each Claim writes one more note, and a Bundle of over 50 takes a transaction for each 32 first. If one of its
Claims is first sent again after it has been erased, it is refused, and not called a repeat. A correction, a void or an
`associated` part still has a few more keys than it had.

In such a Bundle, bugs [388](388-one-account-in-two-forms.md) and [390](390-fhir-account-one-hop-deep.md) are not
stopped between two of its own Claims, since the transactions ahead do not see those.

**Wrong at first.** An independent check found that a run of 32 corrections made an empty transaction, which is denied. A
correction also had a key for each of its days, and a Claim was refused for one that its Bundle voids.

**What else was considered.** Writing all three notes ahead, and reading them aside: a copy that is saved between that and
the Bundle is then missed.

**Test.** `a_transaction_that_does_not_fit_is_refused_whole`.
