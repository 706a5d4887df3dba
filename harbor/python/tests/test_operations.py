"""Harbor's operations with asyncio: gathered in a transaction, and during an outage."""

import asyncio
import signal

import pytest
from clusters import PATIENCE, Cluster

from ledgerline import (
    Denied,
    Unavailable,
    aio,
    harbor,
    transactional,
)


def test_those_that_are_gathered_run_in_turn(cluster: Cluster, name: str) -> None:
    insurer, hospital = cluster.aio_client("m11"), cluster.aio_client("m111")
    claims = [
        harbor.ClaimId(region="r0", patient=name, provider="m111", payer="m11", id=number)
        for number in range(3)
    ]

    @transactional
    async def count(transaction: aio.Transaction) -> int:
        number = int(await transaction.get(f"rec/r0/{name}/n") or 0) + 1
        await asyncio.sleep(0)
        transaction.put(f"rec/r0/{name}/n", str(number))
        return number

    async def together(transaction: aio.Transaction) -> tuple[int, list[int]]:
        rulings = await asyncio.gather(*(transaction.run(harbor.adjudicate(it)) for it in claims))
        numbers = await asyncio.gather(*(count(transaction) for _ in claims))
        return sum(it.patient_owes for it in rulings), sorted(numbers)

    async def main() -> None:
        offer = harbor.offer(payer="m11", provider="m111", fees={"1": 1200})
        await insurer.save(offer, timeout=PATIENCE)
        await hospital.save(harbor.accept(payer="m11", provider="m111"), timeout=PATIENCE)
        enrol = harbor.enrol(region="r0", patient=name, payer="m11", deductible=500)
        await insurer.save(enrol, timeout=PATIENCE)
        for claim in claims:
            line = harbor.Line("1", 1850, modifiers=[str(claim.id)])
            await hospital.save(harbor.submit(claim, [line], reference=name), timeout=PATIENCE)
        assert (await insurer.transact(together, timeout=PATIENCE)).value == (500, [1, 2, 3])

    asyncio.run(main())


def test_no_call_holds_up_the_event_loop_while_it_waits(own_cluster: Cluster) -> None:
    """The loop ends the outage, so a call that blocked it would raise `Unavailable`."""
    offer = harbor.offer(payer="m2", provider="m41", fees={"1": 1})
    own_cluster.client("m2").save(offer, timeout=PATIENCE)
    client, key = own_cluster.aio_client("m41"), "status/r0/ada/m41/m2/1"
    feeds, failures, seen = [], [], []

    async def work(transaction: aio.Transaction) -> None:
        own_cluster.signal_replicas(signal.SIGSTOP)
        try:
            feeds.append(own_cluster.aio_client("m41").feed("rec/r0/ward/"))
            transaction.put(key, "x")
            reference = harbor.reference_async(client, payer="m2", patient="ada")
            calls = asyncio.gather(client.get(key), transaction.get(key), reference)
            with pytest.raises(TimeoutError):
                await asyncio.wait_for(calls, 0.01)
        except Unavailable as error:
            failures.append(error)
        finally:
            own_cluster.signal_replicas(signal.SIGCONT)
        seen.append(await transaction.get(key))

    async def main() -> None:
        with pytest.raises(Denied):
            await client.transact(work, timeout=PATIENCE)
        assert not failures and seen[-1] == b"x"
        await client.transact(put, timeout=PATIENCE)
        change = await feeds[0].next(PATIENCE)
        assert change and change.key == "rec/r0/ward/bed"

    async def put(transaction: aio.Transaction) -> None:
        transaction.put("rec/r0/ward/bed", "x")

    asyncio.run(main())
