import signal

import pytest
from clusters import PATIENCE, Cluster

from ledgerline import Change, Client, Transaction


def test_a_cursor_resumes_with_nothing_missed_or_repeated(
    cluster: Cluster, client: Client, name: str
) -> None:
    group = f"once/r0/{name}/"
    records = [(f"{group}{number}", b"%d" % number) for number in range(6)]

    def create(transaction: Transaction) -> None:
        for key, value in records:
            transaction.create(key, value)

    feed = client.feed(group)
    assert feed.next(timeout=0.05) is None
    proof = client.transact(create).proof
    assert proof
    first = [feed.next(PATIENCE), next(feed)]
    resumed = cluster.client(client.name).feed(group, feed.cursor)
    changes = first + [resumed.next(PATIENCE) for _ in range(4)]
    assert [change and (change.key, change.value) for change in changes] == records
    assert {it and (it.op, it.transaction, it.author) for it in changes} == {
        ("put", proof.id, client.name)
    }
    assert resumed.next(timeout=0.5) is None

    for start in ("oldest", "kept", proof.time):
        assert next(client.feed(group, start)).key == records[0][0]
    with pytest.raises(ValueError, match="another member"):
        cluster.client("m51").feed(group, feed.cursor)


@pytest.mark.parametrize("resumes", [False, True])
def test_ctrl_c_loses_no_item(client: Client, name: str, resumes: bool) -> None:
    key = f"once/r0/{name}/x"
    client.transact(lambda it: it.create(key, "x"), timeout=PATIENCE)
    assert client.feed(key, "kept").next(PATIENCE)
    handler = signal.signal(signal.SIGALRM, signal.default_int_handler)
    try:
        for _ in range(10):
            feed, changes = client.feed(key, "kept"), list[Change]()
            with pytest.raises(KeyboardInterrupt):
                signal.setitimer(signal.ITIMER_REAL, 0.0001)
                # No Python runs between an item's return and its place in the list.
                changes.extend(feed)
            feed = client.feed(key, feed.cursor) if resumes else feed
            assert changes or feed.next(PATIENCE / 4)
    finally:
        signal.signal(signal.SIGALRM, handler)
