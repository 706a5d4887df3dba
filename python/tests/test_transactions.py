from concurrent.futures import ThreadPoolExecutor
from typing import assert_type

import pytest
from clusters import PATIENCE, Cluster, eventually

import ledgerline
from ledgerline import Client, Transaction, transactional


@transactional
def put(transaction: Transaction, key: str, value: bytes | str) -> None:
    transaction.put(key, value)


@transactional
def increment(transaction: Transaction, key: str) -> int:
    count = int(transaction.get(key) or 0) + 1
    transaction.put(key, str(count))
    return count


def test_a_transaction_reads_its_own_writes_and_saves_them_across_shards(
    client: Client, name: str
) -> None:
    group, far = f"rec/r0/{name}/", f"rec/r1/{name}/far"
    put(client, group + "gone", "x")

    def write(transaction: Transaction) -> list[tuple[str, bytes]]:
        transaction.put(group + "a", b"\x00\xff")
        transaction.create(group + "b", "é")
        transaction.delete(group + "gone")
        transaction.put(far, b"")
        transaction.add(f"acct/m50/{name}", -7)
        transaction.add(f"acct/m51/{name}", 7)
        assert transaction.get_many([far, group + "gone"]) == [b"", None]
        assert transaction.get_for_update(far) == b""
        assert transaction.counter(f"acct/m51/{name}") == 7
        return transaction.scan(group, limit=10)

    saved = client.transact(write)
    assert saved.value == [(group + "a", b"\x00\xff"), (group + "b", "é".encode())]
    assert saved.proof and saved.proof.shards == [0, 1]
    assert (client.get(far), client.get(group + "gone")) == (b"", None)
    assert client.counter(f"acct/m50/{name}") == -7
    rest = client.transact(lambda it: it.scan(group, limit=10, after=group + "a"))
    assert rest.value == saved.value[1:]


def test_threads_of_two_members_lose_no_update(cluster: Cluster, name: str) -> None:
    key, clients = f"rec/r0/{name}/count", [cluster.client("m51"), cluster.client("m52")]

    def count(turn: int) -> int:
        return clients[turn % 2].transact(lambda it: increment(it, key), timeout=PATIENCE).value

    with ThreadPoolExecutor(6) as threads:
        assert sorted(threads.map(count, range(30))) == list(range(1, 31))


def test_transactional_functions_compose_and_an_exception_undoes_them_all(
    client: Client, name: str
) -> None:
    key, mine = f"rec/r0/{name}/count", LookupError("mine")

    @transactional
    def twice(transaction: Transaction, fail: bool) -> int:
        increment(transaction, key)
        count = increment(transaction, key)
        if fail:
            raise mine
        return count

    assert assert_type(twice(client, fail=False), int) == 2
    with pytest.raises(LookupError) as raised:
        twice(client, fail=True)
    assert raised.value is mine
    assert client.get(key) == b"2"


def test_an_exception_that_rests_on_a_stale_read_is_not_raised(
    cluster: Cluster, client: Client, name: str
) -> None:
    key = f"rec/r0/{name}/late"

    def need(transaction: Transaction) -> bytes:
        if (value := transaction.get(key)) is None:
            put(cluster.client("m51"), key, "here")
            raise KeyError(key)
        return value

    saved = client.transact(need, timeout=PATIENCE)
    assert saved.value == b"here" and saved.attempts > 1


def test_a_transaction_that_always_loses_ends_in_conflict(
    cluster: Cluster, client: Client, name: str
) -> None:
    key, rival = f"rec/r0/{name}/hot", cluster.client("m51")

    def lose(transaction: Transaction) -> None:
        transaction.get(key)
        put(rival, key, "theirs")
        transaction.put(key, "mine")

    with pytest.raises(ledgerline.Conflict):
        client.transact(lose)
    assert client.get(key) == b"theirs"


def test_what_the_rules_forbid_is_denied(client: Client, name: str) -> None:
    def steal(transaction: Transaction) -> None:
        transaction.add(f"acct/m51/{name}", -1)
        transaction.add(f"acct/m50/{name}", 1)

    with pytest.raises(ledgerline.Denied):
        client.transact(steal)
    with pytest.raises(ledgerline.Denied):
        client.get("deductible/r0/p1/m0")
    with pytest.raises(ledgerline.Denied):
        client.get("no such table")


def test_a_taken_key_is_named(client: Client, name: str) -> None:
    key = f"once/r1/{name}/x"
    client.transact(lambda it: it.create(key, "first"))
    with pytest.raises(ledgerline.AlreadyExists) as raised:
        client.transact(lambda it: it.create(key, "second"))
    assert (raised.value.key, client.get(key)) == (key, b"first")


def test_an_idempotency_key_holds_across_clients(cluster: Cluster, name: str) -> None:
    key = f"rec/r0/{name}/count"
    first, again = cluster.client("m53"), cluster.client("m53")
    with pytest.raises(ValueError, match="needs a `request`"):
        first.transact(lambda it: increment(it, key), idempotency_key=name)
    saved = first.transact(lambda it: increment(it, key), idempotency_key=name, request="+1")
    with pytest.raises(ledgerline.KeyReused):
        again.transact(lambda it: increment(it, key), idempotency_key=name, request="+2")
    with pytest.raises(ledgerline.AlreadySaved) as raised:
        again.transact(lambda it: increment(it, key), idempotency_key=name.encode(), request="+1")
    assert saved.proof and raised.value.proof and raised.value.proof.id == saved.proof.id
    assert again.get(key) == b"1"


def test_a_snapshot_stands_still(client: Client, name: str) -> None:
    group = f"rec/r1/{name}/"
    written = client.transact(lambda it: it.put(group + "a", "old")).proof
    assert written
    snapshot = eventually(lambda: it if (it := client.snapshot()).as_of > written.time else None)
    put(client, group + "a", "new")
    assert snapshot.get(group + "a") == b"old"
    assert snapshot.get_many([group + "b", group + "a"]) == [None, b"old"]
    assert snapshot.scan(group, limit=5) == [(group + "a", b"old")]
    assert snapshot.counter(f"acct/m50/{name}") == 0


def test_misuse_is_an_error_and_never_a_silent_loss(
    cluster: Cluster, client: Client, name: str
) -> None:
    async def not_awaited(transaction: Transaction) -> None:
        transaction.put(f"rec/r0/{name}/x", "x")

    escaped = client.transact(lambda it: it, idempotency_key=name).value
    with pytest.raises(RuntimeError, match="has ended"):
        escaped.put(f"rec/r0/{name}/x", "x")
    with pytest.raises(TypeError, match="ledgerline.aio"):
        client.transact(not_awaited, idempotency_key=name + "2")
    with pytest.raises(TypeError, match="ledgerline.Client"):
        put(cluster.aio_client("m50"), f"rec/r0/{name}/x", "x")  # type: ignore[arg-type]
    with pytest.raises(ValueError):
        client.transact(lambda it: None, timeout=-1)
    with pytest.raises(FileNotFoundError):
        cluster.client("nobody")
    with pytest.raises(ledgerline.Denied, match="not the key of any member"):
        cluster.client("s0-0")
