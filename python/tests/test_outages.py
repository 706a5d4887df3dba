import asyncio
import os
import shutil
import signal
from pathlib import Path

import pytest
from clusters import PATIENCE, Cluster, eventually, running

from ledgerline import AlreadySaved, Transaction, Unavailable, Unknown, aio


def test_an_unknown_is_not_run_again_and_is_told_apart_from_unavailable(
    own_cluster: Cluster,
) -> None:
    client, key, runs = own_cluster.client("m50"), "rec/r0/outage/count", 0

    def increment(transaction: Transaction) -> None:
        transaction.put(key, str(int(transaction.get(key) or 0) + 1))

    def increment_and_freeze(transaction: Transaction) -> None:
        nonlocal runs
        runs += 1
        increment(transaction)
        own_cluster.signal_replicas(signal.SIGSTOP)

    try:
        with pytest.raises(Unknown) as unknown:
            client.transact(increment_and_freeze, idempotency_key="once", request="+1")
        with pytest.raises(Unavailable):
            client.get(key)
    finally:
        own_cluster.signal_replicas(signal.SIGCONT)
    assert runs == 1

    was_saved = eventually(lambda: client.outcome(unknown.value.header) is not None, Unknown)
    assert eventually(lambda: [client.get(key)], Unavailable) == [b"1" if was_saved else None]
    try:
        client.transact(increment, idempotency_key="once", request="+1", timeout=PATIENCE)
        assert not was_saved
    except AlreadySaved:
        assert was_saved
    assert client.get(key) == b"1"


def test_a_call_to_a_healthy_shard_does_not_queue_behind_an_outage(tmp_path: Path) -> None:
    async def put(client: aio.Client, key: str) -> None:
        async def work(transaction: aio.Transaction) -> None:
            transaction.put(key, "x")

        await client.transact(work)

    async def ended_before_it(cluster: Cluster) -> int:
        client = cluster.aio_client("m50")
        stuck = [asyncio.create_task(put(client, f"rec/r1/g{it}/x")) for it in range(5_000)]
        healthy = asyncio.create_task(put(client, "rec/r0/g/x"))
        await asyncio.wait([healthy])
        ended = sum(call.done() for call in stuck)
        await asyncio.gather(healthy, *stuck, return_exceptions=True)
        return ended

    with running(tmp_path / "cluster", shards=2) as cluster:
        paused = [int(it.read_text().split()[0]) for it in cluster.folder.glob("run/s1-*.pid")]
        for pid in paused:
            os.kill(pid, signal.SIGSTOP)
        ended = asyncio.run(ended_before_it(cluster))
        cluster.signal_replicas(signal.SIGCONT)
    shutil.rmtree(cluster.folder / "data")
    assert ended == 0
