#!/usr/bin/env python3
"""Shows where the hosts' time goes during a benchmark. See docs/reference/fleet.md."""

import argparse
import json
import os
import socket
import struct
import sys
import threading
import time
from collections import defaultdict
from pathlib import Path

SAMPLE_EVERY_S = 0.1
TICKS_PER_S = os.sysconf("SC_CLK_TCK")
CPU_FIELDS = ["user", "nice", "kernel", "idle", "iowait", "irq", "softirq", "stolen"]
ICMP_ECHO, ICMP_REPLY = 8, 0

Figures = dict[str, float]


def machine() -> Figures:
    """Seconds of each kind of processor time, megabytes and packets, since the machine started."""
    ticks = Path("/proc/stat").read_text().split()[1:]
    totals = {
        f"cores {name}": int(n) / TICKS_PER_S for name, n in zip(CPU_FIELDS, ticks, strict=False)
    }
    disks = [
        (it / "stat").read_text().split()
        for it in Path("/sys/block").iterdir()
        if (it / "device").exists()
    ]
    totals["disk MB read"] = sum(int(it[2]) for it in disks) * 512 / 1e6
    totals["disk MB written"] = sum(int(it[6]) for it in disks) * 512 / 1e6
    totals["disk busy"] = sum(int(it[9]) for it in disks) / 1e3
    names, values = (
        it.split()
        for it in Path("/proc/net/snmp").read_text().splitlines()
        if it.startswith("Tcp:")
    )
    totals["TCP segments sent"] = int(values[names.index("OutSegs")])
    totals["TCP segments resent"] = int(values[names.index("RetransSegs")])
    for link in Path("/sys/class/net").glob("*/statistics"):
        for way, counter in (("sent", "tx_bytes"), ("received", "rx_bytes")):
            totals[f"MB {way} on {link.parent.name}"] = int((link / counter).read_text()) / 1e6
    return totals


def threads() -> list[Path]:
    """Those of every Ledgerline program on this host."""
    found: list[Path] = []
    for process in Path("/proc").glob("[0-9]*"):
        try:
            if (process / "exe").readlink().name.startswith("ledgerline"):
                found += (process / "task").iterdir()
        except OSError:
            continue  # It has ended, or is not ours.
    return found


def watch_threads(until: float) -> dict[str, Figures]:
    """The seconds that the threads of each name computed, and waited for a core or the disk."""
    spent: dict[str, Figures] = defaultdict(lambda: defaultdict(float))
    last: dict[Path, Figures] = {}
    tasks: list[Path] = []
    sampled = listed = 0.0
    while (now := time.time()) < until:
        if now > listed + 1:
            tasks, listed = threads(), now
        for task in tasks:
            try:
                head, _, tail = (task / "stat").read_text().rpartition(") ")
                queued_ns = (task / "schedstat").read_text().split()[1]
            except OSError:
                continue  # It has ended.
            fields, mine = tail.split(), spent[head.partition("(")[2].rstrip("-:0123456789")]
            totals = {
                "user": int(fields[11]) / TICKS_PER_S,
                "kernel": int(fields[12]) / TICKS_PER_S,
                "waiting for a core": int(queued_ns) / 1e9,
            }
            for kind, total in totals.items():
                mine[kind] += total - last.get(task, totals)[kind]
            mine["waiting for the disk"] += now - sampled if fields[0] == "D" and sampled else 0
            last[task] = totals
        sampled = now
        time.sleep(SAMPLE_EVERY_S)
    return spent


def ping(hosts: list[str], until: float, trips_ms: list[float]) -> None:
    """Times bare round trips to each of `hosts` in turn. One that is lost counts as a second."""
    with socket.socket(socket.AF_INET, socket.SOCK_RAW, socket.IPPROTO_ICMP) as raw:
        raw.settimeout(1)
        while time.time() < until:
            number = len(trips_ms) & 0x7FFF
            address = socket.gethostbyname(hosts[len(trips_ms) % len(hosts)])
            echo = struct.pack(
                "!BBHHH", ICMP_ECHO, 0, 0xFFFF - (ICMP_ECHO << 8) - number, 0, number
            )
            began = time.monotonic()
            raw.sendto(echo, (address, 0))
            try:
                while struct.unpack_from("!B5xH", raw.recv(128), 20) != (ICMP_REPLY, number):
                    pass
                trips_ms.append((time.monotonic() - began) * 1e3)
            except TimeoutError:
                trips_ms.append(1e3)
            time.sleep(SAMPLE_EVERY_S)


def quantile(values: list[float], share: float) -> float:
    return sorted(values)[min(len(values) - 1, int(share * len(values)))]


def record(start_at: float, seconds: float, peers: list[str]) -> Figures:
    """Each figure is for one second, so that times are in cores."""
    time.sleep(max(0, start_at - time.time()))
    trips_ms: list[float] = []
    pinging = threading.Thread(target=ping, args=(peers, start_at + seconds, trips_ms))
    if peers:
        pinging.start()
    before, spent, after = machine(), watch_threads(start_at + seconds), machine()
    figures = {name: (after[name] - before[name]) / seconds for name in after}
    for name, kinds in spent.items():
        figures |= {f"thread {name}: {kind}": total / seconds for kind, total in kinds.items()}
    if peers:
        pinging.join()
        figures |= {f"round trip ms, p{rank}": quantile(trips_ms, rank / 100) for rank in (50, 99)}
    return figures


def table(files: list[Path]) -> None:
    hosts: dict[str, Figures] = {str(file): json.loads(file.read_text()) for file in files}
    print("| each second | half of the hosts | 90% | the last | which |\n|---|---|---|---|---|")
    for name in sorted({name for figures in hosts.values() for name in figures}):
        values = {host: figures.get(name, 0) for host, figures in hosts.items()}
        half, most, last = (quantile(list(values.values()), share) for share in (0.5, 0.9, 1))
        if last >= 0.01:
            worst = max(values, key=values.__getitem__)
            print(f"| {name} | {half:.2f} | {most:.2f} | {last:.2f} | {worst} |")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    actions = parser.add_subparsers(dest="action", required=True)
    recording = actions.add_parser("record", help="measure this host, and print JSON")
    recording.add_argument(
        "--start-at", type=float, default=time.time(), help="in seconds since 1970"
    )
    recording.add_argument("--seconds", type=float, required=True)
    recording.add_argument("--ping", nargs="*", default=[], metavar="HOST", help="needs root")
    actions.add_parser("table", help="compare the hosts' records").add_argument(
        "files", nargs="+", type=Path
    )
    given = parser.parse_args()
    if given.action == "record":
        json.dump(record(given.start_at, given.seconds, given.ping), sys.stdout)
    else:
        table(given.files)


if __name__ == "__main__":
    main()
