#!/usr/bin/env python3
"""Runs the benchmark under every kind of liar and of fault, and exits with 1 if any row misses.

    scripts/matrix.py                                  # 16 shards at 5,000 a second
    scripts/matrix.py forge kill-each --rate 20000     # only these rows
    scripts/matrix.py --shards 2 --rate 500            # on a small machine

docs/benchmark.md says what each row must show.
"""

import argparse
import json
import os
import subprocess
import sys
from pathlib import Path

LIARS = "none silent slow abort equivocate stale forge bad-signatures bad-macs root-per-vote mixed"

LONGEST_TO_END_MS = 5_000
SERVICE_BACK_MS = 10_000
SLOWEST_SECOND_MS = 1_000
SAVED_SHARE = 0.999

# What the benchmark gives as the latency of a transaction that was never saved.
NEVER_MS = 1e9


def is_safe(result):
    if result["violations"]:
        yield f"{result['violations']} violations, first: {result['first_violations'][0]}"


def all_end(result):
    if result["longest_to_end_ms"] > LONGEST_TO_END_MS:
        yield f"one took {result['longest_to_end_ms']:.0f} ms to end"


def nearly_all_are_saved(result):
    if result["saved_share"] < SAVED_SHARE:
        yield f"too few were saved: {result['outcomes']}"


def no_second_is_slow(result):
    seconds = enumerate(result["p99_ms_each_second"])
    if slow := [second for second, p99 in seconds if p99 > SLOWEST_SECOND_MS]:
        yield f"p99 was over {SLOWEST_SECOND_MS} ms in seconds {slow}"


def service_comes_back(result):
    for fault in result["faults"]:
        if (fault["service_back_after_ms"] or 0) > SERVICE_BACK_MS:
            yield f"service was back {fault['service_back_after_ms']:.0f} ms after {fault['kind']}"
        if fault["other_shards_went_on"] is False:
            yield f"other shards stopped during {fault['kind']}"


def rows():
    """Each row's name, length in seconds, flags, and what it must show besides safety."""
    with_quorum = [all_end, nearly_all_are_saved, no_second_is_slow]
    for liar in LIARS.split():
        yield liar, 10, {"liars": liar, "hostile-percent": 6}, with_quorum
    yield "outages", 15, {"faults": "kill,pause,partition"}, with_quorum
    yield "disks", 15, {"faults": "wipe,rollback,corrupt"}, with_quorum
    for fault in ["kill-each", "pause-each"]:
        yield fault, 15, {"faults": fault}, with_quorum
    for fault in ["quorum-loss", "restart-all"]:
        yield fault, 20, {"faults": fault}, [all_end, service_comes_back]
    # A fault beside a liar is two faults, which may cost availability.
    faults = "kill,pause,partition,wipe,rollback,corrupt,restart-all"
    yield "everything", 25, {"liars": "mixed", "hostile-percent": 6, "faults": faults}, []


def were_injected(result, flags):
    wanted = set(flags["faults"].split(",")) if "faults" in flags else set()
    if left_out := wanted - {fault["kind"] for fault in result["faults"]}:
        yield f"never injected: {', '.join(sorted(left_out))}"


def clocks():
    """The time, and the processor time used so far by programs that this one did not start."""
    user, nice, system, _, _, irq, softirq, steal = map(int, Path("/proc/stat").read_text().split()[1:9])
    busy = (user + nice + system + irq + softirq + steal) / os.sysconf("SC_CLK_TCK")
    times = os.times()
    return times.elapsed, busy - times.children_user - times.children_system


def bench(binary, flags):
    """The benchmark's result, or None and why there is none."""
    words = [str(word) for flag, value in flags.items() for word in (f"--{flag}", value)]
    began, used_before = clocks()
    run = subprocess.run([binary, "bench", "--json", *words], capture_output=True, text=True)
    ended, used = clocks()
    try:
        result = json.loads(run.stdout.splitlines()[-1])
        return {**result, "cores_used_by_others": (used - used_before) / (ended - began)}, None
    except (IndexError, ValueError):
        return None, f"no result: {run.stderr.strip()[-300:]}"


def milliseconds(value):
    return "-" if value is None else "never" if value >= NEVER_MS else f"{value:.0f}"


def longest(result, key):
    return max((fault[key] for fault in result["faults"] if fault[key] is not None), default=None)


COLUMNS = {
    "saved %": lambda result: f"{100 * result['saved_share']:.2f}",
    "p50 ms": lambda result: milliseconds(result["p50_ms"]),
    "p99 ms": lambda result: milliseconds(result["p99_ms"]),
    "worst s": lambda result: milliseconds(max(result["p99_ms_each_second"])),
    "end ms": lambda result: milliseconds(result["longest_to_end_ms"]),
    "cpu us": lambda result: f"{result['cpu_us_per_tx']:.0f}",
    "verified": lambda result: f"{result['verifications_per_tx']:.1f}",
    "faults": lambda result: result["faults_injected"],
    "rejoin": lambda result: milliseconds(longest(result, "serving_after_ms")),
    "service": lambda result: milliseconds(longest(result, "service_back_after_ms")),
    "others": lambda result: f"{result['cores_used_by_others']:.1f}",
}


def show(name, cells, verdict):
    print(f"{name:<15}{''.join(f'{cell:>9}' for cell in cells)}  {verdict}", flush=True)


def arguments():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("rows", nargs="*", help=" ".join(name for name, *_ in rows()))
    parser.add_argument("--shards", type=int, default=16)
    parser.add_argument("--rate", type=int, default=5_000)
    parser.add_argument("--binary", default=Path(__file__).parent.parent / "target/release/ledgerline")
    parser.add_argument("--keep", type=Path, help="a folder for each row's JSON")
    options = parser.parse_args()
    if unknown := set(options.rows) - {name for name, *_ in rows()}:
        parser.error(f"no such row: {', '.join(sorted(unknown))}")
    return options


def main():
    options, missed = arguments(), False
    show("", COLUMNS, "")
    for name, seconds, flags, demands in rows():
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
