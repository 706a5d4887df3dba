# 216. A hold could hold nothing

An independent check of keyrings and erasure found two ways. Without pseudonyms, `keys hold HOSPITAL PATIENT` was
accepted and matched no claim. After a change of role, an erasure listed no claims, and so kept none.

**Fix.** A new hold on a patient must name an insurer, and a stored one that names another party covers that party's
claims. An erasure leaves whatever may open the claims of a former role, and fails if its target may be among them.
Listing both roles' indexes does not work, since a member may read only its present role's.

**Test.** `a_hold_names_an_insurer_and_outlasts_a_change_of_role`.
