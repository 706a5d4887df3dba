from datetime import timedelta, timezone

import pytest
from clusters import Cluster, eventually

from ledgerline import harbor


def test_a_hospital_pages_through_its_waiting_claims(cluster: Cluster, name: str) -> None:
    insurer, hospital = cluster.client("m9"), cluster.client("m90")
    insurer.save(harbor.offer(payer="m9", provider="m90", fees={"1": 5}))
    hospital.save(harbor.accept(payer="m9", provider="m90"))
    statuses = set()
    for region in ["r0", "r1"]:
        insurer.save(harbor.enrol(region=region, patient=name, payer="m9"))
        claim = harbor.ClaimId(region=region, patient=name, provider="m90", payer="m9", id=1)
        proof = hospital.save(harbor.submit(claim, [harbor.Line("1", 5)], reference=name)).proof
        pseudonym = harbor.reference(hospital, payer="m9", patient=name)
        statuses.add(f"status/{region}/{pseudonym}/m90/m9/1")
    assert proof
    snapshot = eventually(lambda: it if (it := hospital.snapshot()).as_of > proof.time else None)

    waiting = ("status.by_provider", "m90", "submitted")
    [(first, place)] = snapshot.by_index(*waiting, limit=1)
    [(second, _)] = snapshot.by_index(*waiting, limit=9, after=place)
    assert {first, second} == statuses
    assert snapshot.by_index(*waiting, limit=9, through="2020-01-01") == []
    earlier = (proof.time - timedelta(hours=1)).astimezone(timezone(timedelta(hours=9))).isoformat()
    assert snapshot.by_index(*waiting, limit=9, through=earlier) == []
    assert len(snapshot.by_index(*waiting, limit=9, after=earlier)) == 2
    with pytest.raises(ValueError, match="upper bound"):
        snapshot.by_index(*waiting, limit=9, through="31/12/2020")
