#!/usr/bin/env python3
"""Runs calls at busy records on real processes, in two shards that each have a silent liar.

    scripts/rivals.py steps 30             # reads of 2 to 20 records in 2 to 5 steps, at 30 ms
    scripts/rivals.py hot 10 --rate 150    # updates of one record, for its capacity, and some reads
    scripts/rivals.py pairs 10 --rate 100  # updates of two of 20 records, in either order

The number is the round trip. In `steps`, each of the 20 records is also written 5 times a second.
journal/priority.md has the results.
"""

import argparse
import json
import random
import subprocess
import tempfile
from collections.abc import Iterator
from pathlib import Path
from typing import Any

MEMBERS = 16
RECORDS = [f"rec/r{it % 2}/g/{it}" for it in range(20)]
BYTES = 100

# When it is due, what it is counted as, and its steps.
Call = tuple[float, str, list[list[list[Any]]]]


def arrivals(per_s: float, seconds: float) -> Iterator[float]:
    time = random.expovariate(per_s)
    while time < seconds:
        yield time
        time += random.expovariate(per_s)


def steps(per_s: float, seconds: float) -> Iterator[Call]:
    for time in arrivals(5 * len(RECORDS), seconds):
        yield time, "writes", [[[random.choice(["put", "update"]), random.choice(RECORDS), BYTES]]]
    for time in arrivals(per_s, seconds):
        keys = random.sample(RECORDS, random.randint(2, len(RECORDS)))
        count = min(len(keys), random.randint(2, 5))
        yield time, "reads", [[["get", key] for key in keys[step::count]] for step in range(count)]


def pairs(per_s: float, seconds: float) -> Iterator[Call]:
    for time in arrivals(per_s, seconds):
        yield time, "updates", [[["update", key, BYTES]] for key in random.sample(RECORDS, 2)]


def hot(per_s: float, seconds: float) -> Iterator[Call]:
    for number, time in enumerate(arrivals(per_s, seconds)):
        yield (
            time,
            "updates",
            [[["update", RECORDS[0], BYTES], ["put", f"rec/r1/own/{number}", BYTES]]],
        )
    for time in arrivals(3, seconds):
        yield time, "reads", [[["get", RECORDS[0]]], [["get", RECORDS[1]]]]


def trace(calls: list[Call]) -> Iterator[dict[str, Any]]:
    yield {"trace": 1, "name": "rivals", "members": MEMBERS, "regions": 2}
    yield from ({"load": key, "size": BYTES} for key in RECORDS)
    for number, (time, _, its_steps) in enumerate(calls, 1):
        yield {
            "id": number,
            "at_us": int(time * 1e6),
            "member": random.randrange(MEMBERS),
            "steps": its_steps,
        }


def summary(ended: list[dict[str, Any]]) -> str:
    saved = [it for it in ended if it["outcome"] == "saved"]
    took = sorted((it["end_us"] - it["due_us"]) // 1000 for it in saved) or [0]
    per_s = len(saved) / max((it["end_us"] for it in saved), default=1) * 1e6
    p50, p99 = took[len(took) // 2], took[len(took) * 99 // 100]
    return f"{len(saved)}/{len(ended)} saved, {per_s:.1f}/s, p50 {p50}, p99 {p99}"


def main() -> None:
    rows = {row.__name__: row for row in (steps, pairs, hot)}
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawTextHelpFormatter
    )
    parser.add_argument("row", choices=rows)
    parser.add_argument("round_trip_ms")
    parser.add_argument("--rate", type=float, default=10, help="calls a second")
    parser.add_argument("--seconds", type=float, default=30)
    parser.add_argument("--region-round-trip-ms", help="between the two shards' regions")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--binary", default="target/release/ledgerline")
    options = parser.parse_args()
    random.seed(options.seed)
    calls = sorted(rows[options.row](options.rate, options.seconds), key=lambda call: call[0])
    with tempfile.TemporaryDirectory() as folder:
        offered, seen = Path(folder, "trace"), Path(folder, "history")
        offered.write_text("".join(json.dumps(line) + "\n" for line in trace(calls)))
        flags = f"--json --shards 2 --liars silent --round-trip-ms {options.round_trip_ms}".split()
        flags += ["--region-round-trip-ms", options.region_round_trip_ms or options.round_trip_ms]
        command = [options.binary, "bench", *flags, "--trace", str(offered), "--history", str(seen)]
        run = subprocess.run(command, capture_output=True, text=True, check=False)
        if not seen.exists():
            raise SystemExit(run.stderr)
        history = [line for line in map(json.loads, seen.read_text().splitlines()) if "id" in line]
    kinds = sorted({kind for _, kind, _ in calls})
    results = [
        f"{kind} {summary([it for it in history if calls[it['id'] - 1][1] == kind])}"
        for kind in kinds
    ]
    violations = json.loads(run.stdout.splitlines()[-1])["violations"]
    print(
        f"{options.row} {options.round_trip_ms} ms: {'; '.join(results)}; {violations} violations"
    )


if __name__ == "__main__":
    main()
