"""A bill as an 837 and as a FHIR Claim, each with its directory."""

from datetime import datetime, timedelta
from typing import Any

from histories.care import Bill, Form, Line, Service

NPI = "1234567893"
PAYER_IDS = {"m0": "60054", "m1": "60055", "m2": "60056"}
CPT, REVENUE = "http://www.ama-assn.org/go/cpt", "https://www.nubc.org/CodeSystem/RevenueCodes"

Json = dict[str, Any]


def left_by(earlier: Bill, service: Service) -> int:
    """What a ruled bill leaves of a service. `CO-109` says that it is another plan's to pay."""
    ruled = earlier.ruling_on(service)
    return int(ruled["billed_cents" if ruled["denial"] == "CO-109" else "patient_owes_cents"])


def left(bill: Bill) -> list[int]:
    """What is left of each line of a bill to a later plan."""
    if bill.follows:
        return [left_by(bill.follows, it.service) for it in bill.lines]
    return [left_outside(it) for it in bill.lines]


def left_outside(line: Line) -> int:
    """What a plan outside the exchange leaves of a line. It pays the rest."""
    return line.service.charge // 2


def directory(bill: Bill, hospital: str) -> Json:
    patient = {"region": "r0", "id": bill.member_id}
    system = f"{CPT}|" if bill.form is Form.FHIR else ""
    return {
        "currency": "USD",
        "time_zone": "UTC",
        "region": "r0",
        "members": {NPI: hospital, **{payer: name for name, payer in PAYER_IDS.items()}},
        "patients": {name: patient for name in bill.patient_names},
        "procedures": {
            system + it.code: it.contract_code for it in bill.lines if it.code != it.contract_code
        },
    }


def dollars(cents: int) -> str:
    return f"{cents / 100:.2f}"


def x12(bill: Bill, number: int, made: datetime) -> str:
    guide = "005010X223A2" if bill.is_institutional else "005010X222A1"
    body = [
        f"ST*837*0001*{guide}",
        f"BHT*0019*00*{bill.patient.name}-{number}*{made:%Y%m%d*%H%M%S}*CH",
        "NM1*41*2*HOSPITAL*****46*H",
        "NM1*40*2*HARBOR*****46*HARBOR",
        "HL*1**20*1",
        f"NM1*85*2*HOSPITAL*****XX*{NPI}",
        "HL*2*1*22*0",
        f"SBR*{'PST'[bill.place - 1]}*18*G{bill.insurer}******12",
        f"NM1*IL*1*LOVELL*ADA****MI*{bill.member_id}",
        f"NM1*PR*2*PLAN*****PI*{PAYER_IDS[bill.insurer]}",
        *x12_head(bill),
        *x12_earlier_plans(bill),
        *(segment for at in range(len(bill.lines)) for segment in x12_line(bill, at)),
    ]
    parties = "ZZ*HOSPITAL       *ZZ*HARBOR         "
    segments = [
        f"ISA*00*{'':10}*00*{'':10}*{parties}*{made:%y%m%d*%H%M}*^*00501*{number:09}*0*P*:",
        f"GS*HC*HOSPITAL*HARBOR*{made:%Y%m%d*%H%M}*{number}*X*{guide}",
        *body,
        f"SE*{len(body) + 1}*0001",
        f"GE*1*{number}",
        f"IEA*1*{number:09}",
    ]
    return "".join(f"{it}~\n" for it in segments)


def x12_head(bill: Bill) -> list[str]:
    services = [it.service for it in bill.lines]
    claim = f"CLM*{bill.account}*{dollars(sum(it.charge for it in services))}**"
    frequency = 7 if bill.replaces else 1
    replaced = [f"REF*F8*{bill.replaces.claim.id}"] if bill.replaces else []
    if not bill.is_institutional:
        return [f"{claim}*11:B:{frequency}*Y*A*Y*Y", *replaced]
    first = min(it.day for it in services)
    last = max(it.day + timedelta(it.units if it.is_stay else 0) for it in services)
    return [
        f"{claim}*{11 if services[0].is_stay else 13}:A:{frequency}**A*Y*Y",
        f"DTP*434*RD8*{first:%Y%m%d}-{last:%Y%m%d}",
        "CL1*1*1*01",
        *replaced,
    ]


def x12_earlier_plans(bill: Bill) -> list[str]:
    segments = []
    if bill.chain[0].place > 1:
        paid = sum(it.service.charge - left_outside(it) for it in bill.lines)
        segments += ["SBR*P*18*Gx******12", f"AMT*D*{dollars(paid)}", "OI***Y***Y"]
        segments += ["NM1*IL*1*LOVELL*ADA****MI*outside", "NM1*PR*2*PLAN*****PI*77777"]
    for earlier in bill.chain[:-1]:
        paid = sum(earlier.ruling_on(it.service)["insurer_owes_cents"] for it in bill.lines)
        segments += [
            f"SBR*{'PST'[earlier.place - 1]}*18*G{earlier.insurer}******12",
            f"AMT*D*{dollars(paid)}",
            "OI***Y***Y",
            f"NM1*IL*1*LOVELL*ADA****MI*{earlier.member_id}",
            f"NM1*PR*2*PLAN*****PI*{PAYER_IDS[earlier.insurer]}",
            f"REF*F8*{earlier.claim.id}",
        ]
    return segments


def x12_line(bill: Bill, at: int) -> list[str]:
    line = bill.lines[at]
    service, charge = line.service, dollars(line.service.charge)
    code = "" if service.is_stay else f"HC:{line.code}:{line.modifier}".rstrip(":")
    revenue = line.code if service.is_stay else "0320" if bill.is_institutional else ""
    if bill.is_institutional:
        billed = f"SV2*{revenue}*{code}*{charge}*{'DA' if service.is_stay else 'UN'}"
        billed += f"*{service.units}"
    else:
        billed = f"SV1*{code}*{charge}*UN*1***1"
    segments = [f"LX*{at + 1}", billed, f"DTP*472*D8*{service.day:%Y%m%d}"]

    def ruling(payer: str, paid: int, reductions: list[Json]) -> list[str]:
        return [
            f"SVD*{payer}*{dollars(paid)}*{code}*{revenue}*{service.units}",
            *(f"CAS*{it['reason'].replace('-', '*')}*{dollars(it['cents'])}" for it in reductions),
        ]

    if bill.chain[0].place > 1:
        share = left_outside(line)
        segments += ruling("77777", service.charge - share, [{"reason": "PR-2", "cents": share}])
    for earlier in bill.chain[:-1]:
        ruled = earlier.ruling_on(service)
        payer = PAYER_IDS[earlier.insurer]
        segments += ruling(payer, ruled["insurer_owes_cents"], ruled["reductions"])
    return segments


def coded(code: str, system: str | None = None) -> Json:
    return {"coding": [{"code": code, **({"system": system} if system else {})}]}


def member(name: str) -> Json:
    return {"identifier": {"system": "urn:ledgerline:member", "value": name}}


def fhir(bill: Bill, hospital: str, number: int, made: datetime, responses: list[Json]) -> Json:
    """`responses` are those of the members' plans in its chain, as the exchange gave them."""
    if bill.chain[0].place > 1:
        responses = [fhir_outside(bill), *responses]
    claim: Json = {
        "resourceType": "Claim",
        "identifier": [{"system": f"urn:example:claims:{number}", "value": bill.account}],
        "status": "active",
        "use": "claim",
        "created": made.isoformat(),
        "type": coded("institutional" if bill.is_institutional else "professional"),
        "patient": fhir_patient(bill),
        "provider": member(hospital),
        "insurer": member(bill.insurer),
        "item": [fhir_item(at, line) for at, line in enumerate(bill.lines, 1)],
        "insurance": [
            {"sequence": at, "focal": at == bill.place, "coverage": {"reference": f"Coverage/{at}"}}
            | ({"claimResponse": {"reference": f"#r{at}"}} if at < bill.place else {})
            for at in range(1, bill.place + 1)
        ],
    }
    if responses:
        patient = {"patient": claim["patient"]}
        claim["contained"] = [it | patient | {"id": f"r{at}"} for at, it in enumerate(responses, 1)]
    if bill.replaces:
        served = bill.replaces.claim.key.removeprefix("claim/").replace("/", ".")
        prior = {"claim": {"reference": f"Claim/{served}"}, "relationship": coded("prior")}
        claim["related"] = [prior]
    return claim


def fhir_patient(bill: Bill) -> Json:
    patient: Json = {}
    for name in bill.patient_names:
        system, _, value = name.partition("|")
        patient |= (
            {"identifier": {"system": system, "value": value}} if value else {"reference": name}
        )
    return patient


def fhir_item(sequence: int, line: Line) -> Json:
    service = line.service
    return {
        "sequence": sequence,
        "servicedDate": str(service.day),
        "productOrService": coded(line.code, REVENUE if service.is_stay else CPT),
        "quantity": {"value": service.units},
        "net": {"value": service.charge / 100, "currency": "USD"},
        **({"modifier": [coded(line.modifier)]} if line.modifier else {}),
    }


def fhir_outside(bill: Bill) -> Json:
    def amounts(line: Line) -> list[Json]:
        share = left_outside(line)
        kinds = {"benefit": line.service.charge - share, "memberliability": share}
        return [{"category": coded(it), "amount": {"value": kinds[it] / 100}} for it in kinds]

    return {
        "resourceType": "ClaimResponse",
        "status": "active",
        "use": "claim",
        "outcome": "complete",
        "item": [
            {"itemSequence": at, "adjudication": amounts(line)}
            for at, line in enumerate(bill.lines, 1)
        ],
    }
