"""Times each way in to a local cluster: the shell, HTTP and Python. It checks every result.

Each row has its items, its time, and for each item the time and the client's processor time.
Run it as `python scripts/ways`, with an interpreter that has the same build's package.
"""

import argparse
import contextlib
import sys
import tempfile
from pathlib import Path

import claims
import records
from rig import Rig

PARTS = ["calls", "tables", "awkward", "cold", "claims"]


def measure(rig: Rig, part: str, items: int) -> None:
    if part == "cold":
        return records.cold_documents(rig, items // 2)
    with rig.started():
        if part == "calls":
            records.calls(rig)
        elif part == "tables":
            records.table(rig, "rec/r0", 3, 200)
            records.table(rig, "rec/r1", 5 * items, 200)
            records.table(rig, "rec/r2", items // 4, 10_000)
        elif part == "awkward":
            records.awkward(rig, items // 2)
        else:
            claims.measure(rig, items)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary", type=Path, help="a build of `ledgerline`")
    parser.add_argument("--only", choices=PARTS, action="append")
    parser.add_argument("--claims", type=int, default=20_000, help="in a file. It scales the rest")
    parser.add_argument("--shards", default="4", help="at least 4")
    parser.add_argument("--liars", help="how one replica of each shard lies, such as `silent`")
    asked = parser.parse_args()
    flags = ["--shards", asked.shards, *(["--liars", asked.liars] if asked.liars else [])]
    rig = Rig(asked.binary.resolve(), flags)
    for part in asked.only or PARTS:
        with tempfile.TemporaryDirectory() as folder, contextlib.chdir(folder):
            measure(rig, part, asked.claims)
    sys.exit(rig.short_rows > 0)


if __name__ == "__main__":
    main()
