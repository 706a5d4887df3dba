"""Being a good guest in a Python process: its lock, its signals and its forks."""

import signal
import subprocess
import sys
import threading

import pytest
from clusters import PATIENCE, Cluster, eventually

from ledgerline import Client


def script(cluster: Cluster, body: str) -> list[str]:
    files = (str(cluster.charter), str(cluster.key("m55")))
    connect = f"lambda module=ledgerline: module.Client{files!r}"
    return [sys.executable, "-c", f"import ledgerline\nconnect = {connect}\n{body}"]


def test_other_threads_run_while_one_waits(client: Client, name: str) -> None:
    key = f"once/r0/{name}/x"
    feed = client.feed(key)

    def write_once_it_waits() -> None:
        eventually(lambda: is_waited_on() or None)
        client.transact(lambda it: it.create(key, "x"))

    def is_waited_on() -> bool:
        try:
            return not feed.cursor
        except RuntimeError:
            return True

    writer = threading.Thread(target=write_once_it_waits)
    writer.start()
    change = feed.next(PATIENCE)
    writer.join()
    assert change and change.key == key


@pytest.mark.parametrize("style", ["blocking", "aio"])
def test_ctrl_c_interrupts_an_endless_wait(cluster: Cluster, name: str, style: str) -> None:
    wait = {
        "blocking": "next(connect().feed(prefix))",
        "aio": "asyncio.run(connect(ledgerline.aio).feed(prefix).next())",
    }[style]
    body = f"""
import asyncio, os, signal, threading
signal.signal(signal.SIGINT, signal.default_int_handler)
prefix = "once/r0/{name}/"
threading.Timer(1, os.kill, (os.getpid(), signal.SIGINT)).start()
{wait}
"""
    ended = subprocess.run(script(cluster, body), capture_output=True, timeout=PATIENCE)
    assert ended.returncode == -signal.SIGINT
    assert ended.stderr.endswith(b"KeyboardInterrupt\n")


def test_a_forked_child_is_told_to_make_its_own_client(cluster: Cluster, name: str) -> None:
    body = f"""
import os, sys
key, parent = "rec/r0/{name}/x", connect()
parent.get(key)
if os.fork() == 0:
    try:
        parent.get(key)
    except RuntimeError as error:
        connect().transact(lambda it: it.put(key, str(error)))
    sys.exit()
assert os.wait()[1] == 0
print(parent.get(key))
"""
    assert b"does not survive a fork" in subprocess.check_output(
        script(cluster, body), timeout=PATIENCE
    )


def test_forks_in_the_middle_of_calls_disturb_neither_side(cluster: Cluster, name: str) -> None:
    """Each child begins with whatever locks and sockets its parent's threads were using."""
    body = f"""
import os, sys, threading
held, saved, done = [connect()], [], threading.Event()
held.append(held[0].feed("rec/r0/{name}/"))

def count(client, who):
    key = f"rec/r0/{name}/{{who}}"
    update = lambda it: it.put(key, (it.get(key) or b"") + b"x")
    client.transact(update, timeout={PATIENCE})

def work(who):
    while not done.is_set():
        count(held[0], who)
        saved.append(who)

threads = [threading.Thread(target=work, args=[who], daemon=True) for who in "ab"]
[thread.start() for thread in threads]
for _ in range(12):
    if os.fork() == 0:
        held.clear()
        count(connect(), "child")
        sys.exit()
    assert os.wait()[1] == 0
assert all(thread.is_alive() for thread in threads)
done.set()
[thread.join() for thread in threads]
keys = [f"rec/r0/{name}/{{who}}" for who in ("a", "b", "child")]
a, b, child = held[0].transact(lambda it: it.get_many(keys), timeout={PATIENCE}).value
assert len(child) == 12 and len(a + b) == len(saved)
"""
    subprocess.run(script(cluster, body), timeout=4 * PATIENCE, check=True)


def test_a_forked_child_can_drop_a_feed_that_its_parent_has_waited_on(
    cluster: Cluster, name: str
) -> None:
    body = f"""
import os, signal, threading
client = connect()
feed = client.feed("rec/r0/{name}/")
feed.next(0.5)

def work():
    while True:
        client.transact(lambda it: it.get("rec/r0/{name}/x"), timeout={PATIENCE})

threading.Thread(target=work, daemon=True).start()
for _ in range(500):
    if os.fork() == 0:
        signal.alarm({PATIENCE})
        del feed
        os._exit(0)
    assert os.wait()[1] == 0
"""
    subprocess.run(script(cluster, body), timeout=4 * PATIENCE, check=True)
