"""Plain records: single calls, whole tables, and documents that are no longer in memory."""

import asyncio
import json
import os
import random
import sqlite3
from collections.abc import Iterable
from contextlib import closing
from pathlib import Path

from rig import CHARTER, KEY, Body, Rig

from ledgerline import Client, aio

Records = dict[str, str]

CALLS = 40


def draw(prefix: str, count: int, size: int, groups: int) -> Records:
    """The first groups have the most."""
    chosen = random.choices(range(groups), [1 / (1 + it) for it in range(groups)], k=count)
    keys = [f"{prefix}/g{group}/{random.randbytes(8).hex()}" for group in chosen]
    return {key: random.randbytes(size // 2).hex() for key in keys}


def right(records: Records, items: Iterable[Body]) -> int:
    return len({it["key"] for it in items if it["value"]["text"] == records.get(it["key"])})


def load(rig: Rig, name: str, records: list[tuple[str, str]]) -> None:
    file = Path(random.randbytes(4).hex())
    lines = (json.dumps({"key": key, "value": {"text": text}}) for key, text in records)
    file.write_text("\n".join(lines) + "\n")
    rig.row(
        "shell", name, len(records), lambda: sum(it["lines"] for it in rig.shell(f"import {file}"))
    )
    file.unlink()


def look_up(rig: Rig, name: str, records: Records) -> None:
    """One call after another. No key is read twice."""
    keys, client = iter(random.sample(list(records), 3 * CALLS)), Client(CHARTER, KEY)
    shell, http, python = ([next(keys) for _ in range(CALLS)] for _ in range(3))
    client.get("rec/r0/to/connect")
    rig.request("/v1/get?key=rec/r0/to/connect")
    printed = (rig.shell(f"get {it}")[0] for it in shell)
    rig.row("shell", name, CALLS, lambda: right(records, printed))
    answers = (json.loads(rig.request(f"/v1/get?key={it}")) for it in http)
    rig.row("HTTP", name, CALLS, lambda: right(records, answers))
    found = (client.get(it) == records[it].encode() for it in python)
    rig.row("Python", name, CALLS, lambda: sum(found))


def calls(rig: Rig) -> None:
    records, client = draw("rec/r0", 3 * CALLS, 200, 10), Client(CHARTER, KEY)
    shell, http, python = (list(records.items())[it::3] for it in range(3))
    printed = (rig.shell(f"put {key} {text}") for key, text in shell)
    rig.row("shell", "put", CALLS, lambda: sum(map(len, printed)))
    bodies = [{"writes": [{"op": "put", "key": key, "value": {"text": it}}]} for key, it in http]
    rig.row("HTTP", "put", CALLS, lambda: len(rig.post("/v1/commit", bodies, width=1)))

    def put(key: str, text: str) -> bool:
        return client.transact(lambda it: it.put(key, text)).proof is not None

    client.get("rec/r0/to/connect")
    rig.row("Python", "put", CALLS, lambda: sum(put(*it) for it in python))
    look_up(rig, "get", records)


def table(rig: Rig, prefix: str, count: int, size: int) -> None:
    """Loads all that will be under `prefix`, and reads it back in every way."""
    records, client = draw(prefix, count, size, 1 + count // 100), Client(CHARTER, KEY)
    print(f"{count} records of {size} bytes:")
    load(rig, "import", list(records.items()))

    def over_http() -> Iterable[Body]:
        asked: Body = {"prefix": prefix}
        while (page := json.loads(rig.request("/v1/table", asked)))["more"]:
            yield from page["items"]
            asked["cursor"] = page["cursor"]
        yield from page["items"]

    rig.row("shell", "export", count, lambda: right(records, rig.shell(f"export {prefix}")))
    rig.row("HTTP", "table", count, lambda: right(records, over_http()))
    rows = (row for page in client.table(prefix) for row in page.records)
    rig.row("Python", "table", count, lambda: sum(records[k].encode() == v for k, v in rows))

    def told(keys: Iterable[str | None]) -> int:
        return len(records.keys() & set(keys))

    def watch(flags: str) -> int:
        return told(it["key"] for it in rig.shell(f"watch {prefix} --from oldest --once {flags}"))

    def events() -> int:
        lines = rig.request(f"/v1/feed?prefix={prefix}&start=oldest&once=true").splitlines()
        return told(json.loads(it[5:]).get("key") for it in lines if it.startswith(b"data:"))

    rig.row("shell", "watch", count, lambda: watch(""))
    rig.row("shell", "watch --cursor", count, lambda: watch(f"--cursor {count}-{size}.cursor"))
    rig.row("HTTP", "feed", count, events)
    feed = client.feed(prefix, "oldest")
    rig.row("Python", "feed", count, lambda: told(next(feed).key for _ in records))

    def mirror(file: str) -> int:
        rig.shell(f"mirror {file} --table rec --once")
        with closing(sqlite3.connect(file)) as database:
            kept = database.execute("SELECT _key, CAST(_body AS TEXT) FROM rec")
            return sum(records.get(key) == text for key, text in kept)

    rig.row("shell", "mirror --table, going on", count, lambda: mirror("kept.db"))
    rig.row("shell", "mirror --table, afresh", count, lambda: mirror(f"{count}.db"))


def awkward(rig: Rig, count: int) -> None:
    """Inputs that could each take a round trip for every item."""
    keys = random.choices(range(count), [1 / (1 + it) for it in range(count)], k=count)
    changes = [(f"rec/r3/busy/{key}", str(number)) for number, key in enumerate(keys)]
    load(rig, "import that repeats keys", changes)
    records = draw("once/r3", count, 200, count)
    load(rig, "import into many groups", list(records.items()))
    groups = {key.rpartition("/")[0] for key in records}
    records.update(changes)
    words = f"export rec/r3/busy {' '.join(groups)}"
    rig.row(
        "shell",
        f"export of {len(groups)} groups",
        len(records),
        lambda: right(records, rig.shell(words)),
    )


def forget_files() -> None:
    """Has the kernel drop the cluster's files from its cache."""
    for path in Path("cluster/data").rglob("*"):
        if path.is_file():
            with path.open("rb") as file:
                os.fsync(file)
                os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)


def cold_documents(rig: Rig, count: int) -> None:
    records = draw("once/r0", count, 10_000, count)
    with rig.started():
        load(rig, "import of 10 KB", list(records.items()))
        # Once they are sealed, they are in the store.
        rig.shell(f"get {next(iter(records))} --snapshot")
    forget_files()
    with rig.started():
        forget_files()
        look_up(rig, "get of 10 KB, cold", records)

        async def gather() -> int:
            client = aio.Client(CHARTER, KEY)
            values = await asyncio.gather(*map(client.get, records))
            return sum(
                text.encode() == it for text, it in zip(records.values(), values, strict=True)
            )

        rig.row("Python", "gather of 10 KB, cold", count, lambda: asyncio.run(gather()))
        rig.row("Python", "the same, warm", count, lambda: asyncio.run(gather()))
