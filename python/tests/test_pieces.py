"""Functions and operations that join a transaction run alone, and whole or not at all."""

import asyncio
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from threading import Event

import pytest
from clusters import PATIENCE, Cluster

from ledgerline import AlreadyExists, Client, Transaction, Unavailable, aio, transactional


def test_a_joined_function_that_raises_has_written_nothing(client: Client, name: str) -> None:
    prefix = f"rec/r0/{name}/"

    @transactional
    def put(transaction: Transaction, key: str) -> Transaction:
        transaction.put(prefix + key, "x")
        return transaction

    def work(outer: Transaction) -> None:
        @transactional
        def fail(transaction: Transaction) -> None:
            put(transaction, "by its own handle")
            put(outer, "by the outer handle")
            outer.delete(prefix + "before")
            raise ValueError

        kept = put(outer, "before")
        with suppress(ValueError):
            fail(outer)
        kept.put(prefix + "later", "x")
        transactional(put)(outer, "before").put(prefix + "two deep", "x")

    client.transact(work, timeout=PATIENCE)
    rows = client.transact(lambda it: it.scan(prefix, limit=9), timeout=PATIENCE).value
    assert [key.removeprefix(prefix) for key, _ in rows] == ["before", "later", "two deep"]


def test_a_slip_does_not_use_up_an_idempotency_key(cluster: Cluster, name: str) -> None:
    client = cluster.aio_client("m50")

    async def put(transaction: aio.Transaction) -> None:
        transaction.put(f"rec/r0/{name}/x", "x")

    async def forgets_to_await(transaction: aio.Transaction) -> object:
        return put(transaction)

    async def main() -> None:
        for key in ("", b"", '"quoted"', "padded "):
            with pytest.raises(ValueError, match="idempotency key"):
                await client.transact(put, idempotency_key=key)
        with pytest.raises(TypeError, match="await it"):
            await client.transact(
                forgets_to_await, idempotency_key=name, request="put", timeout=PATIENCE
            )
        await client.transact(put, idempotency_key=name, request="put", timeout=PATIENCE)

    asyncio.run(main())


def test_a_plain_write_beside_a_joined_function_is_not_lost(cluster: Cluster, name: str) -> None:
    client, key = cluster.aio_client("m50"), f"rec/r0/{name}/chart"

    @transactional
    async def append(transaction: aio.Transaction, has_appended: asyncio.Event) -> None:
        transaction.put(key, (await transaction.get(key) or b"") + b"+")
        has_appended.set()
        await asyncio.sleep(0.4)

    async def replace(transaction: aio.Transaction, has_appended: asyncio.Event) -> None:
        await has_appended.wait()
        transaction.put(key, "new")

    async def both(transaction: aio.Transaction) -> None:
        has_appended = asyncio.Event()
        await asyncio.gather(append(transaction, has_appended), replace(transaction, has_appended))

    async def main() -> None:
        await client.transact(both, timeout=PATIENCE)
        assert await client.get(key) in (b"new", b"new+")

    asyncio.run(main())


def test_nor_does_it_lift_the_condition_of_a_create(cluster: Cluster, name: str) -> None:
    client, key = cluster.aio_client("m50"), f"rec/r0/{name}/order"

    @transactional
    async def create(transaction: aio.Transaction) -> None:
        transaction.create(key, "paying")
        await asyncio.sleep(0.4)

    async def label(transaction: aio.Transaction) -> None:
        await asyncio.sleep(0.2)
        transaction.put(key, "labelled")

    async def both(transaction: aio.Transaction) -> None:
        await asyncio.gather(create(transaction), label(transaction))

    async def main() -> None:
        await client.transact(both, timeout=PATIENCE)
        with pytest.raises(AlreadyExists):
            await client.transact(both, timeout=PATIENCE)

    asyncio.run(main())


def test_a_joined_function_that_is_left_running_hides_no_clash(cluster: Cluster, name: str) -> None:
    client, key = cluster.aio_client("m50"), f"rec/r0/{name}/invoice"

    @transactional
    async def look_up(transaction: aio.Transaction, fails: bool) -> None:
        await asyncio.sleep(0 if fails else 0.4)
        if fails:
            raise KeyError

    @transactional
    async def pay(transaction: aio.Transaction) -> bool:
        is_due = await transaction.get(key) is None
        with suppress(KeyError):
            await asyncio.gather(look_up(transaction, True), look_up(transaction, False))
        transaction.put(key, "paid")
        return is_due

    async def twice(transaction: aio.Transaction) -> int:
        return sum(await asyncio.gather(pay(transaction), pay(transaction)))

    assert asyncio.run(client.transact(twice, timeout=PATIENCE)).value == 1


def test_one_that_outlives_its_transaction_is_told_so(cluster: Cluster, name: str) -> None:
    client, key, saved = cluster.aio_client("m50"), f"rec/r0/{name}/late", asyncio.Event()

    @transactional
    async def late(transaction: aio.Transaction) -> None:
        transaction.put(key, "x")
        await saved.wait()

    async def leave(transaction: aio.Transaction) -> list[asyncio.Task[None]]:
        transaction.put(key + "-note", "x")
        return list((await asyncio.wait([asyncio.create_task(late(transaction))], timeout=0.1))[1])

    async def main() -> None:
        [task] = (await client.transact(leave, timeout=PATIENCE)).value
        saved.set()
        with pytest.raises(RuntimeError, match="has ended"):
            await task
        assert await client.get(key) is None

    asyncio.run(main())


@pytest.mark.parametrize("joins", [False, True])
def test_nor_has_one_that_wrote_from_other_threads(client: Client, name: str, joins: bool) -> None:
    key = f"rec/r0/{name}/paid"

    def put(transaction: Transaction) -> None:
        transaction.put(key, "x")

    def work(outer: Transaction, by_own_handle: bool) -> None:
        @transactional
        def fail(own: Transaction) -> None:
            with ThreadPoolExecutor() as pool:
                handle = own if by_own_handle else outer
                pool.submit(transactional(put) if joins else put, handle).result()
            raise KeyError

        with suppress(KeyError):
            fail(outer)
        outer.put(f"rec/r0/{name}/status", "refused")

    client.transact(lambda it: work(it, True), timeout=PATIENCE)
    with pytest.raises(ValueError, match="another thread"):
        client.transact(lambda it: work(it, False), timeout=PATIENCE)
    assert client.get(key) is None


@pytest.mark.parametrize("is_late", [False, True])
def test_nor_if_it_is_in_a_pool_or_they_write_late(
    client: Client, name: str, is_late: bool
) -> None:
    key = f"rec/r0/{name}/paid"

    @transactional
    def put(transaction: Transaction) -> None:
        transaction.put(key, "x")

    def work(outer: Transaction) -> None:
        may_write = Event()

        def pay() -> None:
            may_write.wait()
            put(outer)

        @transactional
        def fail(_: Transaction) -> None:
            paying = pool.submit(pay)
            if not is_late:
                may_write.set()
                paying.result()
            raise KeyError

        with ThreadPoolExecutor(2) as pool:
            assert isinstance(pool.submit(fail, outer).exception(), KeyError)
            may_write.set()

    with pytest.raises(ValueError, match="another thread"):
        client.transact(work, timeout=PATIENCE)
    assert client.get(key) is None


def test_threads_can_each_run_a_function(client: Client, name: str) -> None:
    @transactional
    def put(transaction: Transaction, number: int) -> None:
        transaction.get(f"rec/r0/{name}/{number}")
        transaction.put(f"rec/r0/{name}/{number}", "x")

    def work(transaction: Transaction) -> None:
        with ThreadPoolExecutor(8) as pool:
            for number in range(40):
                pool.submit(put, transaction, number)

    client.transact(work, timeout=PATIENCE)
    rows = client.transact(lambda it: it.scan(f"rec/r0/{name}/", limit=99), timeout=PATIENCE)
    assert len(rows.value) == 40


def test_a_look_up_outlives_the_function_that_started_it(cluster: Cluster, name: str) -> None:
    async def work(outer: aio.Transaction) -> bytes | None:
        started: list[asyncio.Task[bytes | None]] = []

        @transactional
        async def fail(_: aio.Transaction) -> None:
            started.append(asyncio.create_task(outer.get(f"rec/r0/{name}/rate")))
            raise KeyError

        outer.put(f"rec/r0/{name}/rate", "7")
        with suppress(KeyError):
            await fail(outer)
        return await started[0]

    assert asyncio.run(cluster.aio_client("m41").transact(work, timeout=PATIENCE)).value == b"7"


def test_thousands_of_them_can_be_gathered(cluster: Cluster, name: str) -> None:
    @transactional
    async def pay(transaction: aio.Transaction, all_open: asyncio.Barrier) -> None:
        transaction.add(f"acct/m41/{name}", -1)
        transaction.add(f"acct/m42/{name}", 1)
        await all_open.wait()

    async def work(outer: aio.Transaction) -> None:
        all_open = asyncio.Barrier(40_000)
        await asyncio.gather(*(pay(outer, all_open) for _ in range(all_open.parties)))

    asyncio.run(cluster.aio_client("m41").transact(work, timeout=PATIENCE))
    assert cluster.client("m41").counter(f"acct/m41/{name}") == -40_000


BUG_298 = pytest.mark.xfail(strict=True, raises=Unavailable, reason="bug 298")


@pytest.mark.parametrize("writes_first", [False, pytest.param(True, marks=BUG_298)])
def test_functions_that_share_a_key_can_await_another(
    cluster: Cluster, name: str, writes_first: bool
) -> None:
    @transactional
    async def look_up(transaction: aio.Transaction) -> bytes | None:
        return await transaction.get(f"rec/r0/{name}/rate")

    async def work(outer: aio.Transaction) -> None:
        has_begun = asyncio.Event()

        async def later() -> bytes | None:
            await has_begun.wait()
            return await look_up(outer)

        rate = asyncio.create_task(later())

        @transactional
        async def charge(transaction: aio.Transaction) -> None:
            if writes_first:
                transaction.put(f"rec/r0/{name}/last", "pending")
            has_begun.set()
            transaction.put(f"rec/r0/{name}/last", await rate or "")

        await asyncio.gather(charge(outer), charge(outer))

    asyncio.run(cluster.aio_client("m41").transact(work))


@pytest.mark.parametrize("reads_again", [False, True])
def test_a_plain_update_cannot_undo_one_that_is_made_within_it(
    cluster: Cluster, name: str, reads_again: bool
) -> None:
    client, key = cluster.aio_client("m50"), f"rec/r0/{name}/n"

    @transactional
    async def count(transaction: aio.Transaction) -> None:
        transaction.put(key, str(int(await transaction.get(key) or 0) + 1))

    async def both(transaction: aio.Transaction) -> None:
        has_read, has_counted = asyncio.Event(), asyncio.Event()

        async def plain() -> None:
            held = int(await transaction.get(key) or 0)
            has_read.set()
            await has_counted.wait()
            transaction.put(key, str(held + 1))

        async def joined() -> None:
            await has_read.wait()
            await count(transaction)
            if reads_again:
                await transaction.get(key)
            has_counted.set()

        await asyncio.gather(plain(), joined())

    with pytest.raises(ValueError, match="joined function"):
        asyncio.run(client.transact(both, timeout=PATIENCE))
    assert asyncio.run(client.get(key)) is None
