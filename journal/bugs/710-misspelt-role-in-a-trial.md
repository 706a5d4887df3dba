# 710. `dev --tables` accepted a misspelt role

**How it showed.** An independent check granted a table to `carier`. `charter propose` refuses that, but `dev --tables`
founded or amended a cluster with it, in which the carriers then had no rights.

**Cause.** Only an outline lists its roles, and only an outline was checked against them.

**Fix.** The same check runs on both. A new cluster's roles are those of `--roles`, or Harbor's two. An existing
cluster's are those that its charter names already.

**Test.** `a_misspelt_role_is_refused_in_a_new_cluster_and_in_a_change`.
