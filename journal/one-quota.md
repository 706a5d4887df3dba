# One quota, one meter

Windows refused honest work on an idle cluster ([bug 133](bugs/133-own-keys-on-four.md)). They are replaced by [a quota](../docs/protocol/stalls.md#the-quota).
