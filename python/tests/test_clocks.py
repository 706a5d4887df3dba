"""Wall clocks that step: the member's, and all of the replicas'."""

import os
import shutil
import subprocess
import sys
import time
from pathlib import Path

import pytest
from clusters import PATIENCE, running

from ledgerline import Transaction


@pytest.fixture
def steppable(tmp_path: Path) -> dict[str, str]:
    """An environment in which the wall clock is moved by what the file `step` holds."""
    library, source = tmp_path / "step.so", Path(__file__).with_name("step.c")
    subprocess.run(["cc", "-shared", "-fPIC", "-o", library, source], check=True)
    (tmp_path / "step").write_bytes(bytes(8))
    return os.environ | {"LD_PRELOAD": str(library), "STEP_FILE": str(tmp_path / "step")}


CALLS_BESIDE_A_STEP = """
import os, sys, threading, time, ledgerline

def call(client):
    try:
        client.transact(lambda it: it.get("rec/r0/g/x"), timeout=2)
    except ledgerline.Error:
        pass

clients = [ledgerline.Client(*sys.argv[1:]) for _ in range(20)]
threads = [threading.Thread(target=call, args=[client]) for client in clients]
for thread in threads:
    thread.start()
time.sleep(0.02)
with open(os.environ["STEP_FILE"], "r+b") as file:
    file.write((-3_600_000).to_bytes(8, sys.byteorder, signed=True))
for thread in threads:
    thread.join()
clients[0].transact(lambda it: it.put("rec/r0/g/x", "x"), timeout=60)
assert round(clients[0].clock_ahead / 60) == -60
"""


def test_a_step_back_of_the_members_clock_holds_up_no_call(
    tmp_path: Path, steppable: dict[str, str]
) -> None:
    with running(tmp_path / "cluster", 1, liars="silent") as cluster:
        files = [str(cluster.charter), str(cluster.key("m0"))]
        command = [sys.executable, "-c", CALLS_BESIDE_A_STEP, *files]
        subprocess.run(command, env=steppable, check=True, timeout=PATIENCE)
    shutil.rmtree(cluster.folder / "data")


def test_a_running_client_follows_a_step_of_the_replicas_clocks(
    tmp_path: Path, steppable: dict[str, str]
) -> None:
    def put(transaction: Transaction) -> None:
        transaction.put(f"rec/r0/own/{os.urandom(8).hex()}", "x")

    with running(tmp_path / "cluster", 1, env=steppable) as cluster:
        client = cluster.client("m0")
        client.transact(put, timeout=PATIENCE)
        with (tmp_path / "step").open("r+b") as file:
            file.write((20_000).to_bytes(8, sys.byteorder))
        time.sleep(2)
        # Its attempts end before the client would have looked at the clocks as a matter of course.
        client.transact(put, timeout=30)
        assert round(client.clock_ahead / 10) == -2
    shutil.rmtree(cluster.folder / "data")
