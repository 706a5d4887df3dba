"""Carries out plans, or follows a feed. Any exception that the documents do not list ends it."""

import json
import sys
from datetime import UTC, datetime, timedelta
from typing import Any

import ledgerline

Json = dict[str, Any]

charter, key_file, slots, timeout = sys.argv[1:]
client = ledgerline.Client(charter, key_file)


def say(**line: object) -> None:
    print(json.dumps(line), flush=True)


def held(value: bytes | None) -> object:
    return "Nothing" if value is None else {"Text": value.decode("ascii", "backslashreplace")}


def read(source: Any, kind: str, key: str) -> list[tuple[str, object]]:
    if kind == "Get":
        return [(key, held(source.get(key)))]
    if kind == "Counter":
        total = source.counter(key)
        return [(key, {"Total": total} if total else "Nothing")]
    rows = {f"{key}{slot}": None for slot in range(int(slots))} | dict(source.scan(key, limit=100))
    return [(slot, held(value)) for slot, value in rows.items()]


def write(
    transaction: ledgerline.Transaction, kind: str, key: Any, text: str
) -> tuple[str, object]:
    if kind == "Add":
        transaction.add(*key)
        return key[0], {"Add": key[1]}
    if kind == "Delete":
        transaction.delete(key)
        return key, "Delete"
    if kind == "Put":
        transaction.put(key, text)
        return key, {"Put": text}
    text = "mark" if kind == "Mark" else text
    transaction.create(key, text)
    return key, {"Create": text}


def carry_out(plan: Json, call: int, attempts: list[Json]) -> Json:
    def attempt(source: Any) -> None:
        text = f"call {call} attempt {len(attempts)}"
        reads: list[tuple[str, object]] = []
        writes: list[tuple[str, object]] = []
        attempts.append({"reads": reads, "writes": writes})
        for [(kind, key)] in (step.items() for step in plan["steps"]):
            if kind in ("Get", "Counter", "Scan"):
                reads.extend(read(source, kind, key))
            else:
                writes.append(write(source, kind, key, text))

    if plan["purpose"] == "LoneRead":
        attempt(client)
        return {"answer": "Read"}
    if plan["purpose"] == {"Snapshot": 0}:
        snapshot = client.snapshot()
        attempt(snapshot)
        since_1970 = snapshot.as_of - datetime.fromtimestamp(0, UTC)
        return {"answer": "Read", "as_of": since_1970 // timedelta(microseconds=1)}
    key = None if plan["idempotency_key"] is None else str(plan["idempotency_key"])
    saved = client.transact(attempt, idempotency_key=key, timeout=float(timeout), prove=True)
    assert saved.proof
    return {"answer": "Saved", "proof": bytes(saved.proof).hex()}


def make(plan: Json, id: int) -> None:
    attempts: list[Json] = []
    try:
        reply = carry_out(plan, id, attempts)
    except (ledgerline.Conflict, ledgerline.Denied) as error:
        reply = {"answer": type(error).__name__}
    except (ledgerline.Unavailable, ledgerline.Expired) as error:
        if isinstance(error, ledgerline.Expired) and plan["purpose"] != {"Snapshot": 0}:
            raise
        reply = {"answer": {"Refused": str(error)}}
    except ledgerline.AlreadyExists as error:
        reply = {"answer": {"Taken": error.key}}
    except (ledgerline.AlreadySaved, ledgerline.KeyReused) as error:
        reply = {"answer": type(error).__name__, "header": error.proof and error.proof.header.hex()}
    except ledgerline.Unknown as error:
        reply = {"answer": "Unknown", "header": error.header.hex()}
    say(attempts=attempts, **reply)


def follow(prefix: str, start: str) -> None:
    feed = None
    while True:
        try:
            feed = feed or client.feed(prefix, start)
            change = feed.next(0.25)
        except ledgerline.Unavailable:
            continue
        told = None
        if change is not None:
            value = change.value and change.value.decode("ascii", "backslashreplace")
            told = {"key": change.key, "epoch": change.epoch, "value": value}
        say(change=told, cursor=feed.cursor)


say()
for request in map(json.loads, sys.stdin):
    if "plan" in request:
        make(**request)
    else:
        follow(**request)
