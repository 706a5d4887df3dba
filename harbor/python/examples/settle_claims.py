"""A hospital submits FHIR Claims, and an insurer follows the feed, adjudicates and pays.

    ledgerline dev &
    python harbor/python/examples/settle_claims.py cluster > responses.ndjson

The two would be programs of different organizations. They share nothing here but the ledger.
"""

import asyncio
import json
import sys
from pathlib import Path

from ledgerline import Conflict, Unavailable, Unknown, aio, harbor, transactional
from ledgerline.harbor import ClaimId, HarborError, fhir

HERE = Path(__file__).parent
HOSPITAL, INSURER = "m40", "m1"


@transactional
async def set_up(transaction: aio.Transaction) -> None:
    """What an insurer has done long before any claim."""
    fees = {"99213": 150_00, "73721": 1200_00}
    await transaction.run(harbor.offer(payer=INSURER, provider=HOSPITAL, fees=fees))
    for region, patient in [("r0", "p1001"), ("r1", "p1002")]:
        plan = harbor.enrol(
            region=region, patient=patient, payer=INSURER, deductible=100_00, coinsurance_percent=20
        )
        await transaction.run(plan)


async def run_insurer(insurer: aio.Client) -> None:
    # Settling a claim twice does nothing, so starting from the oldest is safe. To start where it
    # left off, a real insurer would keep `inbox.cursor` after each claim.
    inbox = harbor.inbox(insurer, "kept")
    while True:
        try:
            async for arrival in inbox:
                if arrival.is_fhir:
                    await settle(insurer, arrival.claim)
        except Unavailable:
            await asyncio.sleep(1)


async def settle(insurer: aio.Client, claim: ClaimId) -> None:
    while True:
        try:
            await insurer.save(fhir.adjudicate(claim))
            await insurer.save(fhir.pay(claim))
        except (Conflict, Unavailable, Unknown):  # Even Unknown, because both are safe to repeat.
            await asyncio.sleep(1)
            continue
        except HarborError as error:  # One bad claim must not hold up those behind it.
            log(f"insurer: set claim {claim.id} aside, because {error}")
        return


async def run_hospital(hospital: aio.Client) -> None:
    directory = json.loads((HERE / "directory.json").read_text())
    text = (HERE / "claims.ndjson").read_text()
    await hospital.save(fhir.receive(text))
    bills = fhir.read(text, directory, on_rejected=lambda error: log(f"hospital: {error}"))
    statuses = hospital.feed("status", "kept")
    waiting = set()
    for bill in bills:
        try:
            claim, result = (await hospital.save(bill.submit())).value
        except (Conflict, HarborError) as error:
            # One claim stops no other, and sending the file again saves only what is missing.
            log(f"hospital: claim {bill.claim.id}: {error}")
        else:
            log(f"hospital: claim {claim.id}: {result}")
            waiting.add(claim)

    while waiting:
        changed = harbor.revealed(hospital, ClaimId.from_key((await anext(statuses)).key))
        for claim in [claim for claim in waiting if claim.patient == changed.patient]:
            response = (await hospital.save(fhir.inquire(claim))).value
            if "payment" in response or is_owed_nothing(response):
                waiting.remove(claim)
                print(json.dumps(response))


def is_owed_nothing(response: fhir.ClaimResponse) -> bool:
    totals = {it["category"]["coding"][0]["code"]: it["amount"] for it in response["total"]}
    return bool(response["outcome"] == "complete" and totals["benefit"]["value"] == 0)


def log(message: str) -> None:
    print(message, file=sys.stderr)


async def main(cluster: Path) -> None:
    hospital = aio.Client(cluster / "charter.toml", cluster / f"keys/{HOSPITAL}.key")
    insurer = aio.Client(cluster / "charter.toml", cluster / f"keys/{INSURER}.key")
    await set_up(insurer)
    await hospital.save(harbor.accept(payer=INSURER, provider=HOSPITAL))
    async with asyncio.TaskGroup() as tasks:
        insuring = tasks.create_task(run_insurer(insurer))
        await run_hospital(hospital)
        insuring.cancel()


if __name__ == "__main__":
    asyncio.run(main(Path(sys.argv[1] if len(sys.argv) > 1 else "cluster")))
