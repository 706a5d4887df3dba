import contextlib
import json
import os
from dataclasses import dataclass
from datetime import UTC, datetime
from decimal import Decimal
from typing import Any

import pytest
from clusters import PATIENCE, REPOSITORY, Cluster
from fhir.resources.R4B.claim import Claim
from fhir.resources.R4B.claimresponse import ClaimResponse

from ledgerline import AlreadySaved, Client, Denied, KeyReused, Transaction, harbor
from ledgerline.harbor import ClaimId, HarborError, Line, fhir

EXAMPLES = REPOSITORY / "harbor/python/examples"


@dataclass
class Parties:
    hospital: Client
    insurer: Client
    directory: dict[str, Any]

    def bill(self, resource: dict[str, Any]) -> fhir.Bill:
        Claim.model_validate(resource)
        [bill] = fhir.read(json.dumps(resource), self.directory)
        return bill

    def agree(self, fees: dict[str, int]) -> None:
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
    parties.agree({"99213": 150_00, "73721": 1200_00})
    return parties


@pytest.fixture
def resource(name: str) -> Any:
    """A visit for 135.57 and a scan for 1850.00."""
    resource = json.loads((EXAMPLES / "claims.ndjson").read_text().splitlines()[0])
    resource["identifier"][0]["value"] = name
    resource["billablePeriod"] = {"start": datetime.now(UTC).date().isoformat()}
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
    lines = [Line("73721", 1850_00, modifiers=["LT"], date="2027-01-05")]
    submit = harbor.submit(claim, lines, reference=name, document=b"scan")
    assert parties.hospital.save(submit).value == 1200_00
    while (arrival := inbox.next(PATIENCE)) and arrival.claim != claim:
        pass
    assert arrival and not arrival.is_fhir
    assert (arrival.lines, arrival.document) == (lines, b"scan")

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
    with pytest.raises(HarborError, match="cannot name another's patient"):
        parties.insurer.save(harbor.coordinate(claim, region="r1", patient=name, payer="m6"))
    cluster.client("m6").save(harbor.offer(payer="m6", provider="m60", fees={"73721": 1}))
    other = harbor.reference(parties.hospital, payer="m6", patient=name)
    passed = parties.insurer.save(harbor.coordinate(claim, region="r1", patient=other, payer="m6"))
    assert passed.value == 400_00


def test_the_patient_owes_a_line_that_is_denied_as_theirs(parties: Parties, name: str) -> None:
    claim = ClaimId(region="r0", patient=name, provider="m60", payer="m5", id=1)
    parties.hospital.save(
        harbor.submit(claim, [Line("73721", 1850_00), Line("99213", 180_00)], reference=name)
    )
    ruling = parties.insurer.save(harbor.adjudicate(claim, deny={2: "PR-96"})).value
    assert (ruling.patient_owes, ruling.patient_denied) == (580_00, 180_00)
    assert ruling.patient_owes_by_line == [400_00, 180_00]


def test_no_replica_has_a_patients_id_or_document(
    cluster: Cluster, parties: Parties, name: str
) -> None:
    claim = ClaimId(region="r0", patient=name, provider="m60", payer="m5", id=1)
    document, control = os.urandom(16), os.urandom(16)
    parties.hospital.save(
        harbor.submit(claim, [Line("73721", 100)], reference=name, document=document)
    )
    parties.hospital.transact(lambda it: it.put("rec/r0/control/1", control))
    prefix = claim.key.removesuffix("1")
    [(stored, value)] = parties.hospital.transact(lambda it: it.scan(prefix, limit=9)).value
    assert parties.insurer.get(claim.key) == value
    assert harbor.revealed(parties.insurer, ClaimId.from_key(stored)) == claim
    logs = []
    for path in cluster.folder.glob("data/s0-*/log/*.segment"):
        # A running replica prunes its old segments.
        with contextlib.suppress(FileNotFoundError):
            logs.append(path.read_bytes())
    found = {it for log in logs for it in (name.encode(), document, control) if it in log}
    assert found == {control}


def test_a_fhir_claim_is_billed_once_and_paid_once(
    cluster: Cluster, parties: Parties, resource: Any
) -> None:
    bill, before = parties.bill(resource), parties.balance()
    assert parties.hospital.save(bill.submit()).value == (bill.claim, "submitted")
    again = parties.bill({**resource, "id": "renumbered"})
    assert parties.hospital.save(again.submit()).value == (bill.claim, "repeated")
    with pytest.raises(HarborError, match="different claim with this identifier"):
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
    assert paid.payment.amount.value == Decimal("908.46")
    assert paid.request.identifier.value == resource["identifier"][0]["value"]
    assert parties.balance() == before + 908_46

    assert parties.hospital.save(harbor.refund(bill.claim, amount=8_46)).value == 8_46
    refunded = valid(parties.insurer.save(fhir.inquire(bill.claim)).value)
    assert refunded.payment.adjustment.value == Decimal("8.46")
    assert parties.balance() == before + 900_00


def test_a_denied_item_does_not_stop_the_others(parties: Parties, resource: Any) -> None:
    bill = parties.bill(resource)
    parties.hospital.save(bill.submit())
    # A new contract does not price old bills.
    parties.agree({"73721": 1_00})
    visit = bill.claim.key.removeprefix("claim")

    def deny(transaction: Transaction) -> None:
        transaction.put(f"status{visit}", b"stage=denied")

    with pytest.raises(Denied, match="approved or denied means ruled so"):
        parties.insurer.transact(deny)
    parties.insurer.save(harbor.adjudicate(bill.claim, deny={1: "CO-97"}))
    paid = valid(parties.insurer.save(fhir.pay(bill.claim)).value)
    assert paid.disposition == "Items approved: 1, denied: 1, waiting: 0."
    assert paid.payment.amount.value == 800


def test_an_item_without_a_fee_is_denied_and_a_claim_of_such_items_is_refused(
    parties: Parties, resource: Any
) -> None:
    parties.agree({"00000": 150_00})
    bill = parties.bill(resource)
    with pytest.raises(HarborError, match="no fee for procedure 99213"):
        parties.hospital.save(bill.submit())
    assert parties.hospital.get(bill.claim.key) is None

    parties.agree({"99213": 150_00})
    parties.hospital.save(bill.submit())
    ruled = valid(parties.insurer.save(fhir.adjudicate(bill.claim)).value)
    assert ruled.item[1].adjudication[-1].reason.coding[0].code == "96"


def test_the_money_and_the_deductible_follow_a_correction_and_a_void(
    parties: Parties, name: str
) -> None:
    hospital, insurer, before = parties.hospital, parties.insurer, parties.balance()
    first, second, third = (
        ClaimId(region="r0", patient=name, provider="m60", payer="m5", id=id) for id in (1, 2, 3)
    )
    hospital.save(harbor.submit(first, [Line("99213", 900_00, units=3)], reference=name))
    insurer.save(harbor.adjudicate(first))
    assert insurer.save(harbor.pay(first)).value == 200_00
    assert hospital.save(harbor.correct(first, [Line("99213", 600_00, units=2)], id=2)).value == (
        200_00
    )
    assert insurer.save(harbor.adjudicate(second)).value.insurer_owes == 80_00
    insurer.save(harbor.pay(second))
    assert hospital.save(harbor.void(second)).value == 80_00
    assert insurer.save(harbor.reverse(second)).value == 200_00
    assert parties.balance() == before
    versions = insurer.save(harbor.story(first)).value["versions"]
    assert [it["void"]["cents"] for it in versions] == [200_00, 80_00]

    hospital.save(harbor.submit(third, [Line("99213", 1_00)], reference=name))
    with pytest.raises(ValueError, match="such as CO-50"):
        harbor.deny(third, "because")
    assert not insurer.save(harbor.deny(third, "PR-204")).value.approved


def test_the_longest_claim_fits_in_one_transaction(parties: Parties, resource: Any) -> None:
    del resource["total"]
    resource["item"] = [{**resource["item"][0], "sequence": n + 1} for n in range(450)]
    bill = parties.bill(resource)
    parties.hospital.save(bill.submit(), timeout=PATIENCE)
    parties.insurer.save(fhir.adjudicate(bill.claim), timeout=PATIENCE)
    paid = valid(parties.insurer.save(fhir.pay(bill.claim), timeout=PATIENCE).value)
    assert len(paid.item) == 450
    assert paid.payment.amount.value == amounts(paid.total)["benefit"] > 0


def test_a_hospital_cannot_show_one_amount_and_bill_another(
    parties: Parties, resource: Any, name: str
) -> None:
    del resource["total"], resource["item"][1]
    claim, document = parties.bill(resource).claim, json.dumps(resource).encode()
    parties.hospital.save(
        harbor.submit(claim, [Line("73721", 1200_00)], reference=name, document=document)
    )
    with pytest.raises(HarborError, match="did not follow its format"):
        parties.insurer.save(fhir.adjudicate(claim))


def test_a_resource_that_cannot_be_mapped_names_its_line(parties: Parties, resource: Any) -> None:
    stranger = {**resource, "patient": {"reference": "Patient/eve"}}
    with pytest.raises(ValueError, match="line 2: its patient is not in the directory"):
        fhir.read(f"{json.dumps(resource)}\n{json.dumps(stranger)}", parties.directory)


def test_a_resource_that_cannot_be_mapped_need_stop_no_other(
    parties: Parties, resource: Any
) -> None:
    stranger = {**resource, "patient": {"reference": "Patient/eve"}}
    errors: list[ValueError] = []
    text = f"{json.dumps(stranger)}\n{json.dumps(resource)}"
    [bill] = fhir.read(text, parties.directory, on_rejected=errors.append)
    assert parties.hospital.save(bill.submit()).value[1] == "submitted"
    assert ["line 1: its patient" in str(error) for error in errors] == [True]


def test_a_transaction_bundle_is_saved_whole_or_not_at_all(parties: Parties, resource: Any) -> None:
    def transaction(second: Any) -> list[fhir.Bill]:
        entries = [{"resource": resource}, {"resource": second}]
        bundle = {"resourceType": "Bundle", "type": "transaction", "entry": entries}
        return fhir.read(json.dumps(bundle), parties.directory)

    other = {**resource, "id": "c2", "identifier": [{"value": resource["identifier"][0]["value"]}]}
    with pytest.raises(HarborError, match="no such claim"):
        parties.hospital.save(transaction({**other, "status": "cancelled"})[0].submit())

    with pytest.raises(HarborError, match="this identifier"):
        parties.hospital.save(transaction({**resource, "language": "fr"})[0].submit())

    bills = transaction(other)
    results = [parties.hospital.save(bill.submit()).value for bill in bills]
    assert results == [(bills[0].claim, "submitted"), (bills[1].claim, "repeated")]


def test_a_secondary_claim_names_its_primary_and_is_reopened_with_it(
    cluster: Cluster, parties: Parties, name: str
) -> None:
    hospital, insurer = parties.hospital, cluster.client("m8")
    insurer.save(harbor.enrol(region="r0", patient=name, payer="m8"))
    insurer.save(harbor.offer(payer="m8", provider="m60", fees={"73721": 1200_00}))
    hospital.save(harbor.accept(payer="m8", provider="m60"))
    first, second = (
        ClaimId(region="r0", patient=name, provider="m60", payer=it, id=1) for it in ["m5", "m8"]
    )
    lines = [Line("73721", 1850_00, date="2027-01-05")]
    hospital.save(harbor.submit(first, lines, reference=name))
    parties.insurer.save(harbor.adjudicate(first))
    with pytest.raises(HarborError, match="what it comes after"):
        hospital.save(harbor.submit(second, lines, reference=name, left=[400_00]))
    with pytest.raises(ValueError, match="nor `outside`"):
        harbor.submit(second, lines, reference=name, left=[400_00], after="m5")
    hospital.save(harbor.submit(second, lines, reference=name, left=[400_00], after=first))
    insurer.save(harbor.adjudicate(second))
    before = parties.balance()
    assert insurer.save(harbor.pay(second)).value == 400_00
    hospital.save(harbor.void(first))
    assert parties.balance() == before


def test_a_correction_that_was_left_unsaved_does_not_undo_a_newer_one(
    parties: Parties, resource: Any
) -> None:
    prior = {"coding": [{"code": "prior"}]}
    related = [{"claim": {"identifier": resource["identifier"][0]}, "relationship": prior}]
    old, new = (
        {**resource, "related": related, "item": [item], "created": f"2027-01-08T09:0{minute}:00Z"}
        for minute, item in enumerate(resource["item"])
    )
    del old["total"], new["total"]
    text = f"{json.dumps(resource)}\n{json.dumps(old)}"
    parties.hospital.save(fhir.read(text, parties.directory)[0].submit())
    assert parties.hospital.save(parties.bill(new).submit()).value[1] == "corrected"

    original, correction = fhir.read(text, parties.directory)
    assert parties.hospital.save(original.submit()).value[1] == "repeated"
    with pytest.raises(HarborError, match="superseded"):
        parties.hospital.save(correction.submit())


def test_a_correction_that_could_not_be_mapped_does_not_undo_a_newer_one(
    parties: Parties, resource: Any
) -> None:
    prior = {"coding": [{"code": "prior"}]}
    related = [{"claim": {"identifier": resource["identifier"][0]}, "relationship": prior}]
    old, new = (
        {**resource, "related": related, "item": [item], "created": f"2027-01-08T09:0{minute}:00Z"}
        for minute, item in enumerate(resource["item"])
    )
    del old["total"], new["total"]
    parties.hospital.save(parties.bill(resource).submit())
    assert parties.hospital.save(fhir.receive(json.dumps(old))).value is None
    with pytest.raises(ValueError, match="not in the directory"):
        fhir.read(json.dumps(old), {})
    parties.hospital.save(parties.bill(new).submit())
    with pytest.raises(HarborError, match="superseded"):
        parties.hospital.save(parties.bill(old).submit())


def test_what_could_be_misread_is_refused(parties: Parties, resource: Any) -> None:
    twice = json.dumps(resource).replace('"use":', '"use": "predetermination", "use":')
    for text, why in [("", "empty"), (twice, '"use" is given twice')]:
        with pytest.raises(ValueError, match=why):
            fhir.read(text, parties.directory)
    with pytest.raises(ValueError, match="until: it is not a date"):
        harbor.offer(payer="m5", provider="m60", fees={}, until="01/04/2027")
