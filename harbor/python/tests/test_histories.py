"""No service is paid twice unless someone accepts a doubt, and no lawful bill is refused or stuck.

`HISTORIES=1000:3000` runs those seeds in place of the suite's.
"""

import os
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

from clusters import Cluster
from histories.care import INSURERS, Form
from histories.desk import Desk
from histories.history import History

SEEDS = range(*map(int, os.environ.get("HISTORIES", "0:20").split(":")))
HOSPITALS = ["m40", "m41", "m42", "m43"]


def test_random_histories_pay_each_service_once(own_cluster: Cluster) -> None:
    insurers = {name: own_cluster.client(name) for name in INSURERS}

    def run(at: int) -> Counter[str]:
        desk = Desk(own_cluster, HOSPITALS[at], insurers)
        counts: Counter[str] = Counter()
        for seed in SEEDS[at :: len(HOSPITALS)]:
            history = History(seed, desk)
            history.run()
            counts += history.counts
        return counts

    with ThreadPoolExecutor(len(HOSPITALS)) as pool:
        counts = sum(pool.map(run, range(len(HOSPITALS))), Counter[str]())
    steps = {f"{verb} {form.value}" for verb in ("submitted", "corrected") for form in Form}
    steps |= {"refused", "in doubt", "accepted a doubt", "denied", "refunded", "voided"}
    assert steps <= set(counts)
