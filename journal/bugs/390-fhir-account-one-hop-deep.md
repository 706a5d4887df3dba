# 390. FHIR parts were compared only if they named the very same Claim

**Found by** an independent check of billing. 445b97c2 pays each of these too.

**How it showed.** Interim bills that each name the one before were paid $15,000 twice. So were a late charge that names a
corrected Claim's new identifier, a part that names its Claim as `Claim/ID`, and a bill for the whole stay, of $45,000.

**Cause.** A part was listed only under the number that it named, which an `id` beside an identifier does not give. A whole
stay was no part.

**Fix.** A part is also listed under the first version of the Claim that it names, and under the head of that one's account,
which each part notes. An `id` is looked up among the notes of names. A whole stay that is `associated` is compared with
interim bills, and not with another whole one or its late charges.

**Cost.** A part has up to five more keys. To follow the chain instead would take three round trips for each bill in it.

**What is left unlinked.** A chain whose parts arrive before those that they name is linked one step each way. An `id` finds
only an original that this release has stored.

**Test.** `associated_claims_are_one_account_whichever_of_them_each_names`.

**What was left,** within one large Bundle, went with [bug 388](388-one-account-in-two-forms.md).
