import asyncio
from datetime import UTC, date, datetime, timedelta

import pytest
from clusters import Cluster

from ledgerline import harbor


def bill(claim: harbor.ClaimId) -> harbor.Operation[int]:
    line = harbor.Line("7", 150, date=str(date(2025, 1, 1) + timedelta(claim.id)))
    return harbor.submit(claim, [line], reference=f"{claim.patient}-{claim.id}")


def test_a_gather_waits_its_turn_and_a_run_resumes_where_it_was_stopped(cluster: Cluster) -> None:
    insurer, hospital = cluster.aio_client("m33"), cluster.aio_client("m69")
    patients = [f"p{number}" for number in range(500)]
    claims = [
        harbor.ClaimId(region="r0", patient=patient, provider="m69", payer="m33", id=number)
        for number in range(44)
        for patient in patients
    ]

    async def main() -> None:
        await insurer.save(harbor.offer(payer="m33", provider="m69", fees={"7": 100}))
        await hospital.save(harbor.accept(payer="m33", provider="m69"))
        plans = (harbor.enrol(region="r0", patient=it, payer="m33") for it in patients)
        await asyncio.gather(*map(insurer.save, plans))
        await asyncio.gather(*(hospital.save(bill(claim)) for claim in claims))
        steps: list[harbor.Step] = []
        total = (await harbor.run(insurer, "adjudicate", on_step=steps.append))["total"]
        assert total["agrees"] and total["saved"] == {"claims": 22_000, "cents": 2_200_000}
        assert steps[-1]["done"] == steps[-1]["listed"] == 22_000
        told = [it["claim"] for step in steps for it in step["claims"]]
        assert sorted(told) == sorted(claim.key for claim in claims)
        await asyncio.gather(*(insurer.save(harbor.pay(claim)) for claim in claims[:20_000]))

    def stop(_: harbor.Step) -> None:
        raise InterruptedError

    asyncio.run(main())
    blocking = cluster.client("m33")
    with pytest.raises(InterruptedError):
        harbor.run(blocking, "pay", on_step=stop)
    ran = harbor.run(blocking, "pay", since=datetime(2020, 1, 1, tzinfo=UTC))
    assert ran["total"]["agrees"] and not ran["skipped"]
    assert ran["total"]["ledger"] == {"claims": 22_000, "cents": 2_200_000}
    assert blocking.counter(harbor.account_key("m33")) == -2_200_000
