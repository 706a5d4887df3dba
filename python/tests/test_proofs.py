import subprocess
from pathlib import Path

import pytest
from clusters import BINARY, Cluster, eventually

from ledgerline import Client, InvalidProof, Proof, Unavailable, Unknown, verify


def save(client: Client, key: str) -> Proof:
    proof = client.transact(lambda it: it.put(key, "value")).proof
    assert proof
    return proof


def test_a_proof_verifies_here_and_on_the_command_line(
    cluster: Cluster, client: Client, name: str, tmp_path: Path
) -> None:
    proof = save(client, f"rec/r0/{name}/x")
    checked = verify(client.charter, bytes(proof), proof.parts)
    assert (checked.id, checked.writes) == (proof.id, {f"rec/r0/{name}/x": b"value"})
    assert client.charter.members[checked.author] == client.name
    assert verify(client.charter, bytes(proof)).writes is None

    (tmp_path / "proof").write_bytes(bytes(proof))
    subprocess.run([BINARY, "verify", "--charter", cluster.charter, tmp_path / "proof"], check=True)


def test_a_changed_proof_or_other_parts_do_not_verify(client: Client, name: str) -> None:
    proof, other = save(client, f"rec/r0/{name}/x"), save(client, f"rec/r0/{name}/y")
    assert proof.parts
    for changed, parts in [
        (b"", None),
        (bytes(proof).replace(proof.header, other.header), None),
        (bytes(proof), other.parts),
        (bytes(proof), proof.parts.replace(b"value", b"VALUE")),
    ]:
        with pytest.raises(InvalidProof):
            verify(client.charter, changed, parts)


def test_another_member_learns_the_outcome_and_gets_a_receipt(
    cluster: Cluster, client: Client, name: str
) -> None:
    proof, other = save(client, f"rec/r1/{name}/x"), cluster.client("m51")
    outcome = other.outcome(proof.header)
    assert outcome and outcome.id == proof.id
    receipt = eventually(lambda: other.receipt(proof.header), Unknown, Unavailable)
    checked = verify(other.charter, bytes(receipt), proof.parts)
    assert (checked.id, checked.kind, proof.kind) == (proof.id, "receipt", "votes")
    with pytest.raises(ValueError):
        other.outcome(b"not a header")


def test_a_reader_gets_a_proof_if_it_asks(client: Client, name: str) -> None:
    key = f"rec/r0/{name}/read"
    save(client, key)
    saved = client.transact(lambda it: it.get(key), prove=True)
    assert saved.value == b"value" and saved.proof and saved.proof.shards == [0]
