"""Random histories of billing on a real cluster, judged by an oracle that knows the true care.

`care` is the truth, and `forms` spells it. `desk` talks to the cluster, `oracle` judges what the
ledger then holds, and `history` draws the steps.
"""
