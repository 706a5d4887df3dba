from pathlib import Path

from clusters import eventually, running

from ledgerline import Transaction, harbor


def test_what_is_planted_through_python_reaches_no_operator(tmp_path: Path) -> None:
    with running(tmp_path / "cluster", shards=1) as cluster:
        insurer, hospital = cluster.client("m9"), cluster.client("m90")
        insurer.save(harbor.offer(payer="m9", provider="m90", fees={"1": 5}))
        hospital.save(harbor.accept(payer="m9", provider="m90"))
        insurer.save(harbor.enrol(region="r0", patient="QXMEMBER01", payer="m9"))
        claim = harbor.ClaimId(region="r0", patient="QXMEMBER01", provider="m90", payer="m9", id=1)
        lines = [harbor.Line("1", 5)]
        hospital.save(harbor.submit(claim, lines, reference="KYACCOUNT", document=b"TCMENISCUS"))
        insurer.save(harbor.adjudicate(claim, document=b"MSRULINGDOC"))

        def by_real_ids(transaction: Transaction) -> int:
            transaction.put("coverage/r0/DKRAWPUT/m9", "\n")
            transaction.put("rec/r0/GQCONTROLKEY/1", "VJCLEARVALUE")
            return len(transaction.scan("claim/r0/QXMEMBER01/m90/m9/", limit=9))

        proof = (saved := insurer.transact(by_real_ids)).proof
        assert proof
        assert saved.value == 1
        assert hospital.get("coverage/r0/DKRAWPUT/m9") == b"\n"
        eventually(lambda: hospital.snapshot().as_of > proof.time or None)

    paths = [*cluster.folder.glob("data/**/*"), *cluster.folder.glob("logs/*")]
    held = b"".join(path.read_bytes() for path in paths if path.is_file())
    controls = [b"GQCONTROLKEY", b"VJCLEARVALUE"]
    planted = [b"QXMEMBER01", b"KYACCOUNT", b"TCMENISCUS", b"MSRULINGDOC", b"DKRAWPUT"]
    assert [word for word in controls + planted if word in held] == controls
