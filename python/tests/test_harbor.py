import json
from dataclasses import dataclass
from decimal import Decimal
from typing import Any

import pytest
from clusters import PATIENCE, REPOSITORY, Cluster
from fhir.resources.R4B.claim import Claim
from fhir.resources.R4B.claimresponse import ClaimResponse

from ledgerline import AlreadyExists, AlreadySaved, Client, Denied, KeyReused, Transaction, harbor
from ledgerline.harbor import ClaimId, HarborError, fhir

EXAMPLES = REPOSITORY / "python/examples"


@dataclass
class Parties:
    hospital: Client
    insurer: Client
    directory: dict[str, Any]

    def bill(self, resource: dict[str, Any]) -> fhir.Bill:
        Claim.model_validate(resource)
        [bill] = fhir.read(json.dumps(resource), self.directory)
        return bill

    def agree(self, fees: dict[int, int]) -> None:
        offer = self.insurer.save(harbor.offer(payer="m5", provider="m60", fees=fees)).value
        accept = harbor.accept(payer="m5", provider="m60", offer=offer)
        assert self.hospital.save(accept).value == fees

    def balance(self) -> int:
        return self.hospital.counter(harbor.account_key("m60"))


@pytest.fixture
def parties(cluster: Cluster, name: str) -> Parties:
    directory = json.loads((EXAMPLES / "directory.json").read_text())
    directory["members"] = dict(zip(directory["members"], ["m60", "m5"], strict=True))
    directory["patients"]["Patient/ada"]["id"] = name
    insurer = cluster.client("m5")
    insurer.save(
        harbor.enrol(
            region="r0", patient=name, payer="m5", deductible=200_00, coinsurance_percent=20
        )
    )
    parties = Parties(cluster.client("m60"), insurer, directory)
    parties.agree({100: 150_00, 200: 1200_00})
    return parties


@pytest.fixture
def resource(name: str) -> Any:
    """A visit for 135.57 and a scan for 1850.00."""
    resource = json.loads((EXAMPLES / "claims.ndjson").read_text().splitlines()[0])
    resource["identifier"][0]["value"] = name
    return resource


def valid(response: fhir.ClaimResponse) -> Any:
    return ClaimResponse.model_validate_json(json.dumps(response))


def amounts(entries: Any) -> dict[str, Decimal]:
    return {entry.category.coding[0].code: entry.amount.value for entry in entries}


def test_a_plain_claim_is_settled_and_passed_on(
    cluster: Cluster, parties: Parties, name: str
) -> None:
    claim = ClaimId(region="r0", patient=name, provider="m60", payer="m5", id=1)
    inbox = harbor.inbox(parties.insurer)
    submit = harbor.submit(claim, procedure=200, billed=1850_00, document=b"scan")
    assert parties.hospital.save(submit).value == 1200_00
    while (arrival := inbox.next(PATIENCE)) and arrival.claim != claim:
        pass
    assert arrival and not arrival.is_fhir
    assert (arrival.procedure, arrival.billed, arrival.document) == (200, 1850_00, b"scan")

    with pytest.raises(HarborError, match="no such response"):
        parties.insurer.save(harbor.pay(claim))
    ruling = parties.insurer.save(harbor.adjudicate(claim)).value
    assert (ruling.approved, ruling.insurer_owes, ruling.patient_owes) == (True, 800_00, 400_00)
    assert parties.insurer.save(harbor.pay(claim), idempotency_key=name).value == 800_00
    with pytest.raises(AlreadySaved):
        parties.insurer.save(harbor.pay(claim), idempotency_key=name)
    with pytest.raises(KeyReused):
        parties.insurer.save(harbor.adjudicate(claim), idempotency_key=name)
    cluster.client("m6").save(harbor.enrol(region="r1", patient=name, payer="m6"))
    passed = parties.insurer.save(harbor.coordinate(claim, region="r1", patient=name, payer="m6"))
    assert passed.value == 400_00


def test_a_fhir_claim_is_billed_once_and_paid_once(
    cluster: Cluster, parties: Parties, resource: Any
) -> None:
    bill, before = parties.bill(resource), parties.balance()
    assert parties.hospital.save(bill.submit()).value == 1335_57
    with pytest.raises(AlreadyExists):
        parties.hospital.save(parties.bill({**resource, "id": "renumbered"}).submit())
    with pytest.raises(HarborError, match="different Claim with this identifier"):
        parties.hospital.save(parties.bill({**resource, "created": "2027-02-02"}).submit())
    assert valid(parties.hospital.save(fhir.inquire(bill.claim)).value).outcome == "queued"
    with pytest.raises(Denied):
        parties.hospital.save(fhir.adjudicate(bill.claim))
    with pytest.raises(Denied):
        cluster.client("m6").save(fhir.inquire(bill.claim))

    for _ in range(2):
        ruled = valid(parties.insurer.save(fhir.adjudicate(bill.claim)).value)
        assert (ruled.outcome, ruled.payment) == ("complete", None)
        # The visit takes 135.57 of the deductible, and the scan the other 64.43.
        benefits = [amounts(item.adjudication)["benefit"] for item in ruled.item]
        assert benefits == [0, Decimal("908.46")]
    for _ in range(2):
        parties.insurer.save(fhir.pay(bill.claim))

    paid = valid(parties.hospital.save(fhir.inquire(bill.claim)).value)
    totals = {"submitted": "1985.57", "eligible": "1335.57", "benefit": "908.46"}
    assert amounts(paid.total) == {code: Decimal(total) for code, total in totals.items()}
    assert (paid.payment.amount.value, paid.request.reference) == (Decimal("908.46"), "Claim/c1")
    assert parties.balance() == before + 908_46

    scan = ClaimId.from_key(f"{bill.claim.key.rsplit('/', 1)[0]}/{bill.claim.id + 1}")
    assert parties.hospital.save(harbor.refund(scan, amount=8_46)).value == 8_46
    refunded = valid(parties.insurer.save(fhir.inquire(bill.claim)).value)
    assert refunded.payment.adjustment.value == Decimal("8.46")
    assert parties.balance() == before + 900_00


def test_a_denied_item_does_not_stop_the_others(parties: Parties, resource: Any) -> None:
    bill = parties.bill(resource)
    parties.hospital.save(bill.submit())
    # A new contract does not price old bills.
    parties.agree({200: 1_00})
    visit = bill.claim.key.removeprefix("claim")

    def deny(transaction: Transaction) -> None:
        nothing = b"ruling=denied insurer_owes=0 patient_owes=0 adjustment=0"
        transaction.create(f"response{visit}", nothing)
        transaction.put(f"status{visit}", b"stage=denied")

    with pytest.raises(Denied, match="approved or denied means ruled so"):
        parties.insurer.transact(lambda it: it.put(f"status{visit}", b"stage=denied"))
    parties.insurer.transact(deny)
    parties.insurer.save(fhir.adjudicate(bill.claim))
    paid = valid(parties.insurer.save(fhir.pay(bill.claim)).value)
    assert paid.disposition == "Items approved: 1, denied: 1, waiting: 0."
    assert paid.payment.amount.value == 800


def test_one_item_without_a_fee_stops_the_whole_submission(parties: Parties, resource: Any) -> None:
    parties.agree({100: 150_00})
    bill = parties.bill(resource)
    with pytest.raises(HarborError, match="no fee for procedure 200"):
        parties.hospital.save(bill.submit())
    assert parties.hospital.get(bill.claim.key) is None


def test_the_longest_claim_fits_in_one_transaction(parties: Parties, resource: Any) -> None:
    del resource["total"]
    resource["item"] = [{**resource["item"][0], "sequence": n + 1} for n in range(200)]
    bill = parties.bill(resource)
    parties.hospital.save(bill.submit(), timeout=PATIENCE)
    parties.insurer.save(fhir.adjudicate(bill.claim), timeout=PATIENCE)
    paid = valid(parties.insurer.save(fhir.pay(bill.claim), timeout=PATIENCE).value)
    assert len(paid.item) == 200
    assert paid.payment.amount.value == amounts(paid.total)["benefit"] > 0


def test_a_hospital_cannot_show_one_amount_and_bill_another(
    parties: Parties, resource: Any
) -> None:
    del resource["total"], resource["item"][1]
    claim, document = parties.bill(resource).claim, json.dumps(resource).encode()
    parties.hospital.save(harbor.submit(claim, procedure=200, billed=1200_00, document=document))
    with pytest.raises(HarborError, match="did not follow its format"):
        parties.insurer.save(fhir.adjudicate(claim))


def test_a_resource_that_cannot_be_mapped_names_its_line(parties: Parties, resource: Any) -> None:
    stranger = {**resource, "patient": {"reference": "Patient/eve"}}
    with pytest.raises(ValueError, match="line 2: its patient is not in the directory"):
        fhir.read(f"{json.dumps(resource)}\n{json.dumps(stranger)}", parties.directory)
