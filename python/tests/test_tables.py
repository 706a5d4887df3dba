import asyncio
from contextlib import suppress

import pytest
from clusters import PATIENCE, Cluster

from ledgerline import Client, Denied, TablePage, Transaction, aio


def test_pages_are_of_one_moment_and_the_feed_goes_on_from_it(
    cluster: Cluster, client: Client, name: str
) -> None:
    prefix = f"rec/r0/{name}"
    records = [(f"{prefix}/{number}", b"%d" % number) for number in range(7)]

    def fill(transaction: Transaction) -> None:
        for key, value in records:
            transaction.put(key, value)

    client.transact(fill, timeout=PATIENCE)
    first = next(client.table(prefix, limit=3))
    client.transact(lambda it: it.delete(records[-1][0]), timeout=PATIENCE)

    async def rest() -> list[TablePage]:
        other = aio.Client(cluster.charter, cluster.key(client.name))
        return [page async for page in other.table(prefix, first.cursor, limit=3)]

    pages = [first, *asyncio.run(rest())]
    assert [record for page in pages for record in page.records] == records
    assert [(page.rows_so_far, page.more) for page in pages] == [(3, True), (6, True), (7, False)]
    change = client.feed(prefix, first.as_of).next(PATIENCE)
    assert change and change.key == records[-1][0]

    with pytest.raises(ValueError, match="another member"):
        next(cluster.client("m51").table(prefix, first.cursor))
    with pytest.raises(ValueError, match="limit"):
        client.table(prefix, limit=0)
    with pytest.raises(Denied, match="no such table"):
        next(client.table("nothing"))


def test_a_listing_goes_on_after_an_exception(cluster: Cluster, client: Client, name: str) -> None:
    prefix = f"rec/r0/{name}"
    records = [(f"{prefix}/{number}", b"%d" % number) for number in range(7)]

    def fill(transaction: Transaction) -> None:
        for key, value in records:
            transaction.put(key, value)

    client.transact(fill, timeout=PATIENCE)

    async def interrupted() -> list[tuple[str, bytes]]:
        pages = aio.Client(cluster.charter, cluster.key(client.name)).table(prefix, limit=2)
        listed = []
        while True:
            # This cancels each page at its first wait.
            with suppress(TimeoutError, StopAsyncIteration):
                async with asyncio.timeout(0):
                    listed += (await anext(pages)).records
            if (page := await anext(pages, None)) is None:
                return listed
            listed += page.records

    assert asyncio.run(interrupted()) == records

    refused = client.table("nothing")
    for _ in range(2):
        with pytest.raises(Denied, match="no such table"):
            next(refused)
