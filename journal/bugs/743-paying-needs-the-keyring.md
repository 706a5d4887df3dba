# 743. A payment of a stored ruling needed the keyring, and no page said so

**How it showed.** An independent check removed an insurer's keyring. Release a272ed92 paid one of its rulings, as both
manuals promised. This release refused the next, since the claim was locked.

**Cause.** The fix for [bug 496](496-stored-approval-of-future-care.md) opens the claim of an earlier release's ruling, to see
whether its care has been given.

**Fix.** The refusal stays, since without the claim no right answer is known. The changelog lists it with its step, and the
page on keyrings has the exception.
