import asyncio
from concurrent.futures import ThreadPoolExecutor

from clusters import PATIENCE, Cluster

import ledgerline
from ledgerline import Saved, aio


def test_threads_share_transactions_and_each_gets_its_own_result(
    client: ledgerline.Client, name: str
) -> None:
    key = f"rec/r0/{name}/count"

    def call(number: int) -> Saved[int] | int:
        def count(transaction: ledgerline.Transaction) -> int:
            total = int(transaction.get(key) or 0) + 1
            transaction.put(key, str(total))
            if number % 10 == 0:
                raise LookupError(number)
            return total

        try:
            return client.transact(count, batch_on=key, timeout=PATIENCE)
        except LookupError as error:
            return int(error.args[0])

    with ThreadPoolExecutor(50) as threads:
        results = list(threads.map(call, range(200)))
    saved = [result for result in results if isinstance(result, Saved)]
    assert results[::10] == list(range(0, 200, 10))
    assert sorted(it.value for it in saved) == list(range(1, 181))
    assert len({it.proof and it.proof.id for it in saved}) < 180
    assert any(it.calls > 1 for it in saved)
    assert client.get(key) == b"180"


def test_cancelling_a_task_in_its_turn_takes_no_other_along(cluster: Cluster, name: str) -> None:
    client, key = cluster.aio_client("m54"), f"rec/r0/{name}/count"

    async def count(transaction: aio.Transaction) -> int:
        total = int(await transaction.get(key) or 0) + 1
        transaction.put(key, str(total))
        return total

    async def quits(transaction: aio.Transaction) -> int:
        total = await count(transaction)
        if (task := asyncio.current_task()) and total > 1:
            task.cancel()
            await asyncio.sleep(0)
        raise LookupError

    async def main() -> None:
        functions = [count] * 20 + [quits] + [count] * 20
        calls = (client.transact(it, batch_on=key, timeout=PATIENCE) for it in functions)
        results = await asyncio.gather(*calls, return_exceptions=True)
        assert isinstance(results.pop(20), asyncio.CancelledError | LookupError)
        saved = [result for result in results if isinstance(result, Saved)]
        assert sorted(it.value for it in saved) == list(range(1, 41))
        assert any(it.calls > 1 for it in saved)
        assert await client.get(key) == b"40"

    asyncio.run(main())
