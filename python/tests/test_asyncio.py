import asyncio
import gc
import os
import threading
import time
from typing import assert_type

import pytest
from clusters import PATIENCE, Cluster

import ledgerline
from ledgerline import aio, transactional


@transactional
async def increment(transaction: aio.Transaction, key: str) -> int:
    count = int(await transaction.get(key) or 0) + 1
    await asyncio.sleep(0)
    transaction.put(key, str(count))
    return count


def test_tasks_lose_no_update_and_use_no_thread(cluster: Cluster, name: str) -> None:
    client, keys = cluster.aio_client("m54"), [f"rec/r{region}/{name}/count" for region in (0, 1)]

    async def count(key: str) -> int:
        return (await client.transact(lambda it: increment(it, key), timeout=PATIENCE)).value

    async def main() -> None:
        threads = threading.active_count()
        counts = await asyncio.gather(*map(count, keys * 25))
        assert sorted(counts) == sorted([*range(1, 26)] * 2)
        assert threading.active_count() == threads
        assert assert_type(await increment(client, keys[0]), int) == 26

    asyncio.run(main())


def test_gathered_calls_each_return_what_they_deleted(cluster: Cluster, name: str) -> None:
    client, beds = cluster.aio_client("m54"), [f"rec/r0/{name}/bed{it}" for it in (1, 2)]

    async def admit(transaction: aio.Transaction) -> None:
        for bed, patient in zip(beds, ["ada", "ben"], strict=True):
            transaction.create(bed, patient)

    @transactional
    async def discharge(transaction: aio.Transaction, bed: str) -> bytes | None:
        patient = await transaction.get(bed)
        transaction.delete(bed)
        return patient

    async def main() -> None:
        await client.transact(admit, timeout=PATIENCE)
        assert await asyncio.gather(*(discharge(client, bed) for bed in beds)) == [b"ada", b"ben"]
        assert [await client.get(bed) for bed in beds] == [None, None]

    asyncio.run(main())


def test_a_call_within_a_function_waits_for_no_turn_of_those_around_it(
    cluster: Cluster, name: str
) -> None:
    client, key = cluster.aio_client("m54"), f"rec/r0/{name}/rate"

    async def main() -> None:
        await client.transact(lambda it: it.get(key), timeout=PATIENCE)
        may_end, begun = asyncio.Event(), list[None]()

        async def hold(transaction: aio.Transaction) -> None:
            begun.append(None)
            await may_end.wait()
            await transaction.get(key)

        async def look_up(transaction: aio.Transaction) -> None:
            while len(begun) < 256:
                await asyncio.sleep(0.01)
            try:
                assert await client.get(key) is None
            finally:
                may_end.set()
            await transaction.get(key)

        crowd = asyncio.gather(*(client.transact(hold) for _ in range(256)), return_exceptions=True)
        await client.transact(look_up, timeout=PATIENCE)
        await crowd

    asyncio.run(main())


def test_each_kind_of_call_can_be_awaited(cluster: Cluster, name: str) -> None:
    client, group = cluster.aio_client("m54"), f"rec/r0/{name}/"

    async def write(transaction: aio.Transaction) -> None:
        transaction.put(group + "a", "x")
        found = await asyncio.gather(
            transaction.get_many([group + "a", group + "b"]),
            transaction.scan(group, limit=5),
            transaction.counter(f"acct/m54/{name}"),
        )
        assert list(found) == [[b"x", None], [(group + "a", b"x")], 0]

    async def main() -> None:
        snapshot, proof = await client.snapshot(), (await client.transact(write)).proof
        assert proof
        assert (await client.get(group + "a"), await snapshot.get(group + "a")) == (b"x", None)
        assert await client.counter(f"acct/m54/{name}") == 0
        assert await client.outcome(proof.header) and await client.receipt(proof.header)
        with pytest.raises(ledgerline.AlreadyExists):
            await client.transact(recreate)

    async def recreate(transaction: aio.Transaction) -> None:
        transaction.create(group + "a", "y")

    asyncio.run(main())


def test_cancelling_a_function_abandons_its_transaction(cluster: Cluster, name: str) -> None:
    client, key = cluster.aio_client("m54"), f"rec/r0/{name}/count"
    has_written = asyncio.Event()

    async def hang(transaction: aio.Transaction) -> None:
        await increment(transaction, key)
        has_written.set()
        await asyncio.Future()

    async def main() -> None:
        task = asyncio.create_task(client.transact(hang))
        await has_written.wait()
        task.cancel()
        with pytest.raises(asyncio.CancelledError):
            await task
        assert await increment(client, key) == 1

    asyncio.run(main())


def test_cancelling_waits_on_a_feed_loses_nothing(cluster: Cluster, name: str) -> None:
    client, keys = cluster.aio_client("m54"), [f"once/r1/{name}/{n:03}" for n in range(100)]

    async def create(transaction: aio.Transaction) -> None:
        for key in keys:
            transaction.create(key, "")

    async def main() -> None:
        feed, seen, cancelled = client.feed(f"once/r1/{name}/"), list[str](), 0
        await client.transact(create)
        while keys[-1] not in seen:
            try:
                async with asyncio.timeout(0.001):
                    seen.append((await anext(feed)).key)
            except TimeoutError:
                cancelled += 1
        assert seen == keys and cancelled > 0

    asyncio.run(asyncio.wait_for(main(), PATIENCE))


def test_a_client_outlives_event_loops_and_they_leave_nothing_open(
    cluster: Cluster, name: str
) -> None:
    client = cluster.aio_client("m54")

    def descriptors_after(loops: int) -> int:
        for _ in range(loops):
            assert asyncio.run(client.get(f"rec/r0/{name}/x")) is None
        gc.collect()
        return len(os.listdir("/proc/self/fd"))

    # A few connections may come and go. A leak would be two descriptors for each loop.
    before = descriptors_after(1)
    assert descriptors_after(50) < before + 50


def test_a_gather_outlasts_an_event_loop_that_is_busy_for_over_a_timeout(
    cluster: Cluster, name: str
) -> None:
    client = cluster.aio_client("m54")

    async def keep_busy() -> None:
        time.sleep(6)

    async def main() -> None:
        await client.transact(lambda it: it.get(f"rec/r0/{name}/0"), timeout=PATIENCE)
        calls = (increment(client, f"rec/r0/{name}/{number}") for number in range(400))
        assert (await asyncio.gather(*calls, keep_busy()))[:400] == [1] * 400

    asyncio.run(main())


def test_gathers_of_large_writes_and_reads_queue_and_none_fails(own_cluster: Cluster) -> None:
    client, value = own_cluster.aio_client("m54"), bytes(1 << 20)
    keys = [f"rec/r0/g/{number}" for number in range(250)]

    @transactional
    async def write(transaction: aio.Transaction, key: str) -> None:
        transaction.put(key, value)

    async def is_whole(key: str) -> bool:
        return await client.get(key) == value

    async def main() -> None:
        await asyncio.gather(*(write(client, key) for key in keys))
        assert all(await asyncio.gather(*map(is_whole, keys[:40] * 25)))

    asyncio.run(main())
