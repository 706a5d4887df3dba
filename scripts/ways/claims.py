"""Harbor's ways in: files, runs, single calls, listings and the mirror."""

import asyncio
import datetime
import json
import random
from collections import Counter, defaultdict
from collections.abc import Iterator
from itertools import count
from pathlib import Path

from rig import CHARTER, KEY, Body, Rig

from ledgerline import aio, harbor


def days() -> Iterator[datetime.date]:
    return (datetime.date(2025, 12, 31) - datetime.timedelta(it) for it in count())


# Each of a patient's claims has a day of its own, or it would be taken for a duplicate.
DAYS = defaultdict[int, Iterator[datetime.date]](days)


def x12(batch: str, patients: list[int]) -> str:
    """An 837 with a claim of one to three lines for each of `patients`."""
    body = ["ST*837*0001*005010X222A1", f"BHT*0019*00*{batch}*20260106*0930*CH", "HL*1**20*1"]
    body += ["NM1*85*2*ST BRENDAN HOSPITAL*****XX*1234567893", "N3*1 QUAY STREET"]
    for number, patient in enumerate(patients):
        charges = [random.randrange(50, 400) for _ in range(random.randint(1, 3))]
        day = next(DAYS[patient])
        body += [f"HL*{number + 2}*1*22*0", "SBR*P*18*G100******12"]
        body += [f"NM1*IL*1*LOVELL*ADA****MI*W{patient}", "N3*4 ELM STREET", "DMG*D8*19561210*F"]
        body += ["NM1*PR*2*PENOBSCOT MUTUAL*****PI*60054"]
        body += [f"CLM*{batch}-{number}*{sum(charges)}***11:B:1*Y*A*Y*Y", "HI*ABK:M25562"]
        for line, charge in enumerate(charges, 1):
            body += [f"LX*{line}", f"SV1*HC:99213*{charge}*UN*1***1", f"DTP*472*D8*{day:%Y%m%d}"]
    head = [
        f"ISA*00*{'':10}*00*{'':10}*ZZ*{'STBRENDAN':15}*ZZ*{'HARBOR':15}"
        "*260106*0930*^*00501*000000101*0*P*:",
        "GS*HC*STBRENDAN*HARBOR*20260106*0930*101*X*005010X222A1",
    ]
    tail = [f"SE*{len(body) + 1}*0001", "GE*1*101", "IEA*1*000000101", ""]
    return "~\n".join(head + body + tail)


def fhir(patient: int) -> str:
    code = {"system": "http://www.ama-assn.org/go/cpt", "code": "99213"}
    item = {
        "sequence": 1,
        "servicedDate": str(next(DAYS[patient])),
        "net": {"value": random.randrange(50, 400), "currency": "USD"},
        "productOrService": {"coding": [code]},
    }
    parties = {"patient": f"W{patient}", "provider": "1234567893", "insurer": "60054"}
    claim = {
        "resourceType": "Claim",
        "id": random.randbytes(8).hex(),
        "status": "active",
        "use": "claim",
        "type": {"coding": [{"code": "professional"}]},
        "item": [item],
        **{role: {"identifier": {"value": it}} for role, it in parties.items()},
    }
    return json.dumps(claim) + "\n"


def file(rig: Rig, form: str, name: str, patients: list[int]) -> list[str]:
    """Returns the claims."""
    batch, claims = random.randbytes(4).hex(), list[str]()
    Path("claims").write_text(
        x12(batch, patients) if form == "x12" else "".join(map(fhir, patients))
    )

    def submit() -> int:
        said = rig.shell(f"{form} submit claims --directory directory --as m40")
        claims.extend(it["claim"] for it in said if "submitted" in it.values())
        return len(claims)

    rig.row("shell", f"{form} submit{name}", len(patients), submit)
    return claims


def runs(rig: Rig, way: str, claims: int) -> None:
    def run(task: str) -> int:
        if way == "shell":
            total = rig.shell(f"claim run {task}")[-1]["total"]
        else:
            total = json.loads(rig.request("/harbor/run", {"task": task}))["total"]
        return int(total["saved"]["claims"]) if total["agrees"] else 0

    rig.row(way, "run: adjudicate", claims, lambda: run("adjudicate"))
    rig.row(way, "run: pay", claims, lambda: run("pay"))


def one_by_one(rig: Rig, task: str, over_http: list[str], from_python: list[str]) -> None:
    async def gather() -> int:
        client, make = aio.Client(CHARTER, KEY), getattr(harbor, task)
        calls = [client.save(make(harbor.ClaimId.from_key(key))) for key in from_python]
        results = await asyncio.gather(*calls, return_exceptions=True)
        errors = Counter(type(it).__name__ for it in results if isinstance(it, Exception))
        if errors:
            print(f"  failed: {dict(errors)}")
        return len(results) - errors.total()

    bodies = [{"claim": it} for it in over_http]
    rig.row("HTTP", task, len(bodies), lambda: len(rig.post(f"/harbor/{task}", bodies)))
    rig.row("Python", f"gather: {task}", len(from_python), lambda: asyncio.run(gather()))


def enrol(rig: Rig, patients: list[int]) -> None:
    rig.shell("claim contract m40 99213=150 --as m0")
    rig.shell("claim accept m0 --as m40")
    places = {f"W{it}": {"region": f"r{it % 4}", "id": f"W{it}"} for it in patients}
    members = {"1234567893": "m40", "60054": "m0"}
    directory = {"currency": "USD", "members": members, "patients": places}
    Path("directory").write_text(json.dumps(directory))
    terms: Body = {"deductible_cents": 0, "coinsurance_percent": 20}
    plans = [{"region": it["region"], "patient": it["id"], **terms} for it in places.values()]
    rig.row("HTTP", "enrol", len(plans), lambda: len(rig.post("/harbor/enrol", plans)))


def measure(rig: Rig, claims: int) -> None:
    patients = list(range(claims // 4))
    enrol(rig, patients)
    file(rig, "x12", "", patients[:2])
    runs(rig, "shell", 2)
    file(rig, "x12", ", patients at random", random.choices(patients, k=claims))
    runs(rig, "shell", claims)
    file(rig, "fhir", ", patients at random", random.choices(patients, k=claims))
    runs(rig, "HTTP", claims)
    waiting = file(rig, "x12", ", 8 for a patient", [it // 8 for it in range(claims)])
    for task in "adjudicate", "pay":
        one_by_one(rig, task, waiting[::8], [it for at, it in enumerate(waiting) if at % 8])
    paid = 3 * claims + 2
    rig.row(
        "shell", "mirror", paid, lambda: sum(it["records"] for it in rig.shell("mirror --once"))
    )
    rig.row("shell", "claim list", paid, lambda: len(rig.shell("claim list paid")))

    def remit() -> int:
        rig.shell("x12 remit 835 --directory directory --since 2025-01-01")
        return Path("835").read_text().count("CLP*")

    rig.row("shell", "x12 remit", paid, remit)
