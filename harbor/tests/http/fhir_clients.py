"""Drives two gateways with fhirpy and the SMART client, whose R4 models refuse what is invalid."""

import os
from typing import Any

import pytest
import requests
from fhirclient.models.bundle import Bundle
from fhirclient.models.claim import Claim
from fhirclient.models.claimresponse import ClaimResponse
from fhirclient.models.operationoutcome import OperationOutcome
from fhirclient.server import FHIRServer
from fhirpy import SyncFHIRClient
from fhirpy.base import exceptions

URL, INSURER_URL = os.environ["HOSPITAL_URL"], os.environ["INSURER_URL"]
TOKENS = {URL: os.environ["HOSPITAL_TOKEN"], INSURER_URL: os.environ["INSURER_TOKEN"]}
hospital, insurer = (SyncFHIRClient(f"{url}/fhir", f"Bearer {TOKENS[url]}") for url in TOKENS)


def harbor(url: str, route: str, **body: Any) -> None:
    headers = {"Authorization": f"Bearer {TOKENS[url]}"}
    requests.post(f"{url}/harbor/{route}", json=body, headers=headers).raise_for_status()


def concept(code: str, system: str | None = None) -> Any:
    return {"coding": [{"code": code} | ({"system": system} if system else {})]}


def claim(name: str, dollars: float = 1850, **changes: Any) -> Any:
    item = {
        "sequence": 1,
        "servicedDate": "2027-01-04",
        "productOrService": concept("73721", "http://www.ama-assn.org/go/cpt"),
        "modifier": [concept("LT")],
        "net": {"value": dollars, "currency": "USD"},
    }
    resource = {
        "resourceType": "Claim",
        "identifier": [{"system": "urn:claims", "value": name}],
        "status": "active",
        "use": "claim",
        "type": concept("institutional"),
        "created": "2027-01-05T09:00:00Z",
        "priority": concept("normal"),
        "patient": {"reference": "Patient/1"},
        "provider": {"reference": "Organization/1"},
        "insurer": {"reference": "Organization/2"},
        "insurance": [{"sequence": 1, "focal": True, "coverage": {"reference": "Coverage/1"}}],
        "item": [item],
    }
    return Claim(resource | changes).as_json()


def submit(resource: Any) -> Any:
    answer = hospital.execute("Claim/$submit", data=resource)
    return {"Bundle": Bundle, "ClaimResponse": ClaimResponse}[answer["resourceType"]](answer)


def key(response: Any) -> Any:
    return response.identifier[0].value.replace("response", "claim", 1)


def refused(method: str, path: str, body: Any = None, token: str = TOKENS[URL]) -> tuple[int, str]:
    headers = {"Authorization": f"Bearer {token}"}
    answer = requests.request(method, f"{URL}/fhir/{path}", json=body, headers=headers)
    assert answer.headers["Content-Type"] == "application/fhir+json"
    return answer.status_code, OperationOutcome(answer.json()).issue[0].code


harbor(INSURER_URL, "offer", hospital="m7", fees_cents={"73721": 1200_00})
harbor(URL, "accept", insurer="m0")
harbor(INSURER_URL, "enrol", region="r0", patient="ada", coinsurance_percent=20)
harbor(INSURER_URL, "enrol", region="r1", patient="b" * 60)

smart = FHIRServer(None, f"{URL}/fhir")
assert smart.capabilityStatement.fhirVersion == "4.0.1"
smart.session.headers["Authorization"] = f"Bearer {TOKENS[URL]}"

# One Claim is submitted, sent again, paid, corrected and cancelled.
first = submit(claim("1"))
assert first.outcome == "queued"
parameters = {
    "resourceType": "Parameters",
    "parameter": [{"name": "resource", "resource": claim("1")}],
}
assert submit(parameters).id == first.id
for route in ["adjudicate", "pay"]:
    harbor(INSURER_URL, route, claim=key(first))
assert ClaimResponse.read(first.id, smart).payment.amount.value == 960
assert insurer.reference("Claim", first.id).to_resource()["item"][0]["modifier"] == [concept("LT")]

prior = [{"claim": {"reference": f"Claim/{first.id}"}, "relationship": concept("prior")}]
second = submit(claim("1", 900, related=prior))
assert submit(claim("1", 900, related=prior)).id == second.id != first.id
replaced = ClaimResponse.read(first.id, smart)
assert (replaced.status, replaced.payment.adjustment.value) == ("cancelled", 960)
assert refused("POST", "Claim", claim("1", status="cancelled"))[0] == 409
assert submit(claim("1", 900, status="cancelled")).id == second.id
assert Claim.read(second.id, smart).status == "cancelled"

# A Bundle's references are resolved, and one bad Claim stops only a transaction.
ben = {"resourceType": "Patient", "identifier": [{"system": "urn:mrn", "value": "2"}]}
resources = [ben, claim("2", patient={"reference": "urn:uuid:0"}), claim("1", 5), claim("3")]
entries = [
    {
        "fullUrl": f"urn:uuid:{n}",
        "resource": it,
        "request": {"method": "POST", "url": it["resourceType"]},
    }
    for n, it in enumerate(resources)
]
assert refused("POST", "", {"resourceType": "Bundle", "type": "transaction", "entry": entries}) == (
    409,
    "conflict",
)
batch = Bundle(
    hospital.execute("", data={"resourceType": "Bundle", "type": "batch", "entry": entries})
)
assert [entry.response.status[:3] for entry in batch.entry] == ["200", "201", "409", "201"]
again = submit({"resourceType": "Bundle", "type": "collection", "entry": entries})
assert [type(it.resource) for it in again.entry] == [ClaimResponse, OperationOutcome, ClaimResponse]
bens = again.entry[0].resource
assert Claim.read(bens.id, smart).patient.identifier.value == "2"
assert hospital.resource("Claim", **claim("4")).save()["id"].startswith("r0.ada.")

# A claim that did not come as FHIR is served too.
harbor(
    URL,
    "submit",
    claim="claim/r0/ada/m7/m0/5",
    reference="5",
    lines=[{"procedure": "73721", "billed_cents": 5, "units": 2}],
)
harbor(INSURER_URL, "adjudicate", claim="claim/r0/ada/m7/m0/5", deny=[{"reason": "CO-50"}])
assert Claim.read("r0.ada.m7.m0.5", smart).item[0].quantity.value == 2
assert (
    ClaimResponse.read("r0.ada.m7.m0.5", smart).item[0].adjudication[-1].reason.coding[0].code
    == "50"
)


def found(client: SyncFHIRClient, kind: str, **criteria: str) -> list[str]:
    return [it["id"] for it in client.resources(kind).search(**criteria).limit(2).fetch_all()]


everything = found(hospital, "Claim")
assert len(everything) == len(set(everything)) == 6
assert [
    it.id for it in ClaimResponse.where({"_count": "4"}).perform_resources_iter(smart)
] == everything
assert found(hospital, "Claim", patient="urn:mrn|2") == [bens.id]
assert len(found(insurer, "Claim", patient="Patient/1", status="active")) == 2
assert sorted(found(insurer, "Claim", identifier="urn:claims|1")) == sorted([first.id, second.id])
assert found(hospital, "ClaimResponse", request=f"Claim/{second.id}") == [second.id]
assert len(found(hospital, "ClaimResponse", outcome="queued", insurer="m0")) == 3
assert found(hospital, "Claim", _lastUpdated="lt2020-01-01") == []

assert refused("GET", "Claim", token="wrong") == (401, "login")
assert refused("GET", "Claim/r0.ada.m6.m0.5") == (403, "forbidden")
assert refused("GET", "Claim?colour=red") == (400, "invalid")
assert refused("GET", "Patient/1") == (404, "not-found")
assert refused("DELETE", f"Claim/{first.id}") == (405, "not-supported")
assert refused("POST", "Claim/$submit", claim("9", 0.001)) == (400, "invalid")
with pytest.raises(exceptions.ResourceNotFound):
    hospital.reference("Claim", "r0.ada.m7.m0.404").to_resource()
with pytest.raises(exceptions.OperationOutcome, match="its patient is not in the directory"):
    submit(claim("9", patient={"reference": "Patient/9"}))
