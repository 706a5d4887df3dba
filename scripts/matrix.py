#!/usr/bin/env python3
"""Runs the benchmark under every kind of liar and of fault, and exits with 1 if any row misses.

    scripts/matrix.py                                  # 16 shards at 5,000 a second
    scripts/matrix.py forge kill-each --rate 20000     # only these rows
    scripts/matrix.py --shards 2 --rate 500            # on a small machine
    scripts/matrix.py --peak 17000                     # attacks and overload, sized by the peak

testkit/bench/README.md says what each row must show.
"""

import argparse
import json
import os
import subprocess
import sys
from collections.abc import Callable, Iterable, Iterator
from pathlib import Path
from typing import Any

Result = dict[str, Any]
Flags = dict[str, Any]
# Yields each way in which a result misses it.
Demand = Callable[[Result], Iterator[str]]
Row = tuple[str, int, Flags, list[Demand]]

LIARS = "none silent slow abort equivocate stale forge"
LIARS += " bad-signatures bad-macs root-per-vote out-of-step mixed"

ATTACKS = "flood flood-across freeze junk defect part-time"

LONGEST_TO_END_MS = 5_000
SERVICE_BACK_MS = 10_000
SLOWEST_SECOND_MS = 1_000
SAVED_SHARE = 0.999
P99_MS = 250
OLDEST_SEAL_S = 6

# What the benchmark gives as the latency of a transaction that was never saved.
NEVER_MS = 1e9


def is_safe(result: Result) -> Iterator[str]:
    if result["violations"]:
        yield f"{result['violations']} violations, first: {result['first_violations'][0]}"


def all_end(result: Result) -> Iterator[str]:
    if result["longest_to_end_ms"] > LONGEST_TO_END_MS:
        yield f"one took {result['longest_to_end_ms']:.0f} ms to end"
    if result["unknown_with_quorum"]:
        yield f"{result['unknown_with_quorum']} ended as unknown, though every shard had its quorum"


def saves(share: float) -> Demand:
    def demand(result: Result) -> Iterator[str]:
        if result["saved_share"] < share:
            yield f"too few were saved: {result['outcomes']}"

    return demand


def no_second_is_slow(result: Result) -> Iterator[str]:
    seconds = enumerate(result["p99_ms_each_second"])
    if slow := [second for second, p99 in seconds if p99 > SLOWEST_SECOND_MS]:
        yield f"p99 was over {SLOWEST_SECOND_MS} ms in seconds {slow}"


def service_comes_back(result: Result) -> Iterator[str]:
    for fault in result["faults"]:
        if (fault["service_back_after_ms"] or 0) > SERVICE_BACK_MS:
            yield f"service was back {fault['service_back_after_ms']:.0f} ms after {fault['kind']}"
        if fault["other_shards_went_on"] is False:
            yield f"other shards stopped during {fault['kind']}"


def seals_come_back(result: Result) -> Iterator[str]:
    for fault in result["faults"]:
        if (fault["sealing_after_ms"] or 0) > SERVICE_BACK_MS:
            yield f"seals were back {fault['sealing_after_ms']:.0f} ms after {fault['kind']}"


def withstands(result: Result) -> Iterator[str]:
    if result["p99_ms"] >= P99_MS:
        yield f"p99 was {milliseconds(result['p99_ms'])}"
    if result["seal_age_max_s"] > OLDEST_SEAL_S:
        yield f"the newest seal was {result['seal_age_max_s']:.1f} s old"
    for probe in ["victim_write", "large_write"]:
        if result[probe]["max_ms"] > LONGEST_TO_END_MS:
            yield f"{probe}: {result[probe]['outcomes']}"


def rows_at(peak: int) -> Iterator[Row]:
    """Like `rows`, for promise 4 at loads that are shares of this machine's peak."""
    flags: Flags
    siege = {"rate": peak // 2, "hostile-members": 102, "hostile-percent": 30, "probes": None}
    for attack in ATTACKS.split():
        yield attack, 20, {**siege, "misbehave": attack}, [all_end, saves(0.9), withstands]
    yield "together", 20, siege, [all_end, saves(0.9), withstands]
    bursts = {**siege, "misbehave": "flood,flood-across,defect", "hostile-burst": 8_000}
    yield "bursts", 20, bursts, [all_end, saves(0.9), withstands]
    zipf = {"shards": 3, "members": 256, "rate": 1_450, "traffic": "zipf-stalls"}
    yield "zipf-stalls", 20, zipf, [all_end, saves(0.995)]
    for traffic in ["warm", "stranded"]:
        flags = {
            "shards": 4,
            "members": 20,
            "rate": 500,
            "traffic": traffic,
            "faults": "lose-region",
        }
        yield traffic, 70, flags, [all_end, saves(SAVED_SHARE)]
    yield "overload", 15, {"rate": 2 * peak}, [all_end]
    yield "overload-skewed", 15, {"rate": 2 * peak, "traffic": "skewed"}, [all_end]
    flags = {"rate": peak * 4 // 5, "faults": "restart-all"}
    yield "restart-loaded", 25, flags, [all_end, service_comes_back, seals_come_back]


def rows() -> Iterator[Row]:
    """Each row's name, length in seconds, flags, and what it must show besides safety."""
    with_quorum = [all_end, saves(SAVED_SHARE), no_second_is_slow]
    for liar in LIARS.split():
        yield liar, 10, {"liars": liar, "hostile-percent": 6}, with_quorum
    yield "outages", 15, {"faults": "kill,pause,partition"}, with_quorum
    yield "disks", 15, {"faults": "wipe,rollback,corrupt"}, with_quorum
    for fault in ["kill-each", "pause-each"]:
        yield fault, 15, {"faults": fault}, with_quorum
    for fault in ["quorum-loss", "restart-all"]:
        yield fault, 20, {"faults": fault}, [all_end, service_comes_back]
    for fault in ["kill-each", "pause-each", "slow-each"]:
        yield (
            f"liar+{fault}",
            15,
            {"liars": "silent", "faults": fault},
            [all_end, saves(0.995), no_second_is_slow],
        )
    yield "liar+rolling", 40, {"liars": "silent", "faults": "rolling-restart"}, [all_end, saves(1)]
    faults = "kill,pause,partition,wipe,rollback,corrupt,restart-all"
    yield "everything", 25, {"liars": "mixed", "hostile-percent": 6, "faults": faults}, [all_end]


def were_injected(result: Result, flags: Flags) -> Iterator[str]:
    wanted = set(flags["faults"].split(",")) if "faults" in flags else set()
    if left_out := wanted - {fault["kind"] for fault in result["faults"]}:
        yield f"never injected: {', '.join(sorted(left_out))}"


def clocks() -> tuple[float, float]:
    """The time, and the processor time used so far by programs that this one did not start."""
    user, nice, system, _, _, irq, softirq, steal = map(
        int, Path("/proc/stat").read_text().split()[1:9]
    )
    busy = (user + nice + system + irq + softirq + steal) / os.sysconf("SC_CLK_TCK")
    times = os.times()
    return times.elapsed, busy - times.children_user - times.children_system


def bench(binary: str, flags: Flags) -> tuple[Result | None, str]:
    """The benchmark's result, or None and why there is none."""
    words = [
        str(word)
        for flag, value in flags.items()
        for word in (f"--{flag}", value)
        if word is not None
    ]
    began, used_before = clocks()
    run = subprocess.run([binary, "bench", "--json", *words], capture_output=True, text=True)
    ended, used = clocks()
    try:
        result = json.loads(run.stdout.splitlines()[-1])
        return {**result, "cores_used_by_others": (used - used_before) / (ended - began)}, ""
    except (IndexError, ValueError):
        return None, f"no result: {run.stderr.strip()[-300:]}"


def milliseconds(value: float | None) -> str:
    return "-" if value is None else "never" if value >= NEVER_MS else f"{value:.0f}"


def longest(result: Result, key: str) -> float | None:
    return max((fault[key] for fault in result["faults"] if fault[key] is not None), default=None)


COLUMNS: dict[str, Callable[[Result], object]] = {
    "saved %": lambda result: f"{100 * result['saved_share']:.2f}",
    "p50 ms": lambda result: milliseconds(result["p50_ms"]),
    "p99 ms": lambda result: milliseconds(result["p99_ms"]),
    "worst s": lambda result: milliseconds(max(result["p99_ms_each_second"])),
    "end ms": lambda result: milliseconds(result["longest_to_end_ms"]),
    "seal s": lambda result: f"{result['seal_age_max_s']:.1f}",
    "stranded": lambda result: result["stranded_transactions"],
    "held %": lambda result: f"{100 * result['hostile_held_share']:.0f}",
    "cpu us": lambda result: f"{result['cpu_us_per_tx']:.0f}",
    "verified": lambda result: f"{result['verifications_per_tx']:.1f}",
    "faults": lambda result: result["faults_injected"],
    "rejoin": lambda result: milliseconds(longest(result, "serving_after_ms")),
    "service": lambda result: milliseconds(longest(result, "service_back_after_ms")),
    "others": lambda result: f"{result['cores_used_by_others']:.1f}",
}


def show(name: str, cells: Iterable[object], verdict: str) -> None:
    print(f"{name:<15}{''.join(f'{cell!s:>9}' for cell in cells)}  {verdict}", flush=True)


def arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawTextHelpFormatter
    )
    parser.add_argument(
        "rows", nargs="*", help=" ".join(name for name, *_ in [*rows(), *rows_at(0)])
    )
    parser.add_argument("--shards", type=int, default=16)
    parser.add_argument("--rate", type=int, default=5_000)
    parser.add_argument(
        "--peak", type=int, help="the rate that `ledgerline bench --find-rate` found"
    )
    parser.add_argument(
        "--binary", default=Path(__file__).parent.parent / "target/release/ledgerline"
    )
    parser.add_argument("--keep", type=Path, help="a folder for each row's JSON")
    options = parser.parse_args()
    options.table = list(rows_at(options.peak) if options.peak else rows())
    if unknown := set(options.rows) - {name for name, *_ in options.table}:
        parser.error(f"no such row: {', '.join(sorted(unknown))}")
    return options


def main() -> int:
    options, missed = arguments(), False
    show("", COLUMNS, "")
    for name, seconds, flags, demands in options.table:
        if options.rows and name not in options.rows:
            continue
        flags = {"shards": options.shards, "rate": options.rate, "seconds": seconds, **flags}
        result, trouble = bench(options.binary, flags)
        if result is None:
            cells, misses = [], [trouble]
        else:
            cells = [cell(result) for cell in COLUMNS.values()]
            misses = [miss for demand in [is_safe, *demands] for miss in demand(result)]
            misses += were_injected(result, flags)
            if options.keep:
                options.keep.mkdir(parents=True, exist_ok=True)
                (options.keep / f"{name}.json").write_text(json.dumps(result) + "\n")
        show(name, cells, f"MISSED: {'; '.join(misses)}" if misses else "ok")
        missed |= bool(misses)
    return int(missed)


if __name__ == "__main__":
    sys.exit(main())
