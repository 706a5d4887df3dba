"""An exception says which key it is about."""

import pickle
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from clusters import PATIENCE, Cluster, running

from ledgerline import Client, Conflict, Denied, Transaction

METERS = """
[[tables]]
pattern = "meter/{id}"
kind = "record"
group = ["id"]
read = ["anyone"]
write = ["anyone"]
fields = { count = "number" }
rules = { "it stays small" = "count < 10" }
"""


def test_a_denial_names_its_key_and_its_field_or_rule(tmp_path: Path) -> None:
    (tmp_path / "tables.toml").write_text(METERS)
    flags = ["--tables", str(tmp_path / "tables.toml"), "--roles", "a,b", "--members", "8"]
    with running(tmp_path / "cluster", 1, *flags) as cluster:
        client = cluster.client("m0")

        def blamed(value: str) -> tuple[str | None, ...]:
            def write(transaction: Transaction) -> None:
                transaction.put("meter/a", "count=1")
                transaction.put("meter/b", value)

            with pytest.raises(Denied, match="at meter/b") as raised:
                client.transact(write, timeout=PATIENCE)
            error = pickle.loads(pickle.dumps(raised.value))
            return error.key, error.field, error.rule

        assert blamed("count=many") == ("meter/b", "count", None)
        assert blamed("count=10") == ("meter/b", None, "it stays small")


def test_a_read_that_is_denied_names_its_key(client: Client) -> None:
    with pytest.raises(Denied) as raised:
        client.transact(lambda it: it.get_many(["rec/r0/g/a", "request/m1/x"]), timeout=PATIENCE)
    assert raised.value.key == "request/m1/x"


def test_a_transaction_that_reads_far_too_many_keys_is_denied(client: Client, name: str) -> None:
    keys = [f"rec/r0/{name}/{number}" for number in range(100_000)]
    with pytest.raises(Denied, match="limit"):
        client.transact(lambda it: it.get_many(keys), timeout=PATIENCE)


def test_a_conflict_names_the_key_that_kept_changing(
    cluster: Cluster, client: Client, name: str
) -> None:
    rival, keys = cluster.client("m51"), [f"rec/r0/{name}/{it}" for it in "abc"]

    def lose(transaction: Transaction) -> None:
        transaction.get_many(keys)
        with ThreadPoolExecutor() as pool:
            pool.submit(rival.transact, lambda it: it.put(keys[1], "x"), timeout=PATIENCE).result()
        transaction.put(keys[0], "lost")

    with pytest.raises(Conflict) as raised:
        client.transact(lose, timeout=10)
    assert raised.value.key == keys[1]
