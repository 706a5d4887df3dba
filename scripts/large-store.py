#!/usr/bin/env python3
"""Runs a shard of real replicas on stores that are not in memory, and rebuilds one under load.

    scripts/large-store.py --rate 3000                  # needs about 60 GB in $TMPDIR
    scripts/large-store.py --rate 500 --gigabytes 0.2 --seconds 60

Once the stores are filled, their files are dropped from the page cache twice a second. So a
replica has only its own memory. Give as --rate three quarters of what holds on an empty store, as
found by `ledgerline bench --shards 1 --members 48 --liars silent --find-rate`. It exits with 1 if
an audit fails.
"""

import argparse
import json
import os
import shutil
import statistics
import subprocess
import tempfile
import threading
import time
import urllib.request
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path

# The sixth is down, so a rebuild has no replica to spare.
SEATS = range(5)
PORT = 17_000
MONITOR_PORT = 17_100
DOCUMENT_BYTES = 10_000
CLAIMS_IN_A_LOAD = 50_000
QUIET = os.environ | {"LEDGERLINE_LOG": "error"}


class Shard:
    def __init__(self, program: str, folder: Path) -> None:
        self.program, self.folder = program, folder
        self.replicas: dict[int, subprocess.Popen[bytes]] = {}
        addresses = json.dumps([f"127.0.0.1:{PORT + seat}" for seat in range(6)])
        topology = folder / "topology.toml"
        topology.write_text(f'members = 48\n[[shards]]\nregion = "r0"\nreplicas = {addresses}\n')
        command = [program, "dev", "--topology", str(topology), "--dir", f"{folder}/fleet"]
        subprocess.run(command, check=True, capture_output=True)

    def start(self, seat: int, *flags: str) -> subprocess.Popen[bytes]:
        fleet, data = f"{self.folder}/fleet", f"{self.folder}/{seat}"
        command = [
            self.program,
            "replica",
            "--charter",
            f"{fleet}/charter.toml",
            "--data",
            data,
            *flags,
        ]
        command += [
            "--key",
            f"{fleet}/keys/s0-{seat}.key",
            "--monitor",
            f"127.0.0.1:{MONITOR_PORT + seat}",
        ]
        with open(self.folder / f"{seat}.log", "ab") as log:
            self.replicas[seat] = subprocess.Popen(command, stdout=log, stderr=log)
        return self.replicas[seat]

    def stop(self, seat: int) -> None:
        replica = self.replicas.pop(seat)
        replica.kill()
        replica.wait()

    def restart(self, seat: int, is_emptied: bool = False) -> float:
        """Returns the seconds until it serves again."""
        self.stop(seat)
        if is_emptied:
            shutil.rmtree(self.folder / str(seat))
        began = time.monotonic()
        self.start(seat)
        self.wait_until_ready(seat)
        return time.monotonic() - began

    def wait_until_ready(self, seat: int) -> None:
        direct = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        while self.replicas[seat].poll() is None:
            with suppress(OSError), direct.open(f"http://127.0.0.1:{MONITOR_PORT + seat}/readyz"):
                return
            time.sleep(0.2)
        raise SystemExit((self.folder / f"{seat}.log").read_text())

    def store_bytes(self, seat: int) -> int:
        total = 0
        for file in self.folder.glob(f"{seat}/store/*"):
            with suppress(FileNotFoundError):
                total += file.stat().st_size
        return total

    def drop_cached(self) -> None:
        with suppress(FileNotFoundError):
            for path in self.folder.glob("?/store/0*"):
                with suppress(FileNotFoundError), open(path, "rb", buffering=0) as file:
                    os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)

    def show(self) -> None:
        with suppress(FileNotFoundError, ProcessLookupError):
            processes = [Path(f"/proc/{it.pid}") for it in list(self.replicas.values())]
            pages = [int((it / "statm").read_text().split()[1]) for it in processes]
            memory = [it * os.sysconf("SC_PAGE_SIZE") // 10**6 for it in pages]
            files = [len(os.listdir(it / "fd")) for it in processes]
            ticks = [sum(map(int, (it / "stat").read_text().split()[13:15])) for it in processes]
            busy_s, gigabytes = sum(ticks) // os.sysconf("SC_CLK_TCK"), self.store_bytes(0) / 1e9
            print(f"  {gigabytes:.2f} GB a store; {memory} MB of memory; ", end="")
            print(f"{files} open files; {busy_s} s of CPU so far")

    def load(self, name: str, rate: int, seconds: int, *flags: str) -> None:
        fleet, results = f"{self.folder}/fleet", f"{self.folder}/results"
        command = [
            self.program,
            "bench",
            "--cluster",
            fleet,
            "--slice",
            "1/1",
            "--results",
            results,
            *flags,
        ]
        command += [
            "--rate",
            str(rate),
            "--seconds",
            str(seconds),
            "--seed",
            str(time.time_ns() % 10**9),
        ]
        print(f"{name}, at {rate} a second for {seconds} s:")
        subprocess.run(
            [*command, "--lying", "s0-5"], check=True, stdout=subprocess.DEVNULL, env=QUIET
        )
        command = [
            self.program,
            "bench-merge",
            "--charter",
            f"{fleet}/charter.toml",
            results,
            "--json",
        ]
        merged = subprocess.run(command, stdout=subprocess.PIPE, text=True, env=QUIET)
        *report, figures = merged.stdout.splitlines()
        print("\n".join(report))
        merged.check_returncode()
        p99s = json.loads(figures)["p99_ms_each_second"]
        minutes = [round(statistics.median(p99s[at : at + 60])) for at in range(0, len(p99s), 60)]
        print(f"  the p99 of each minute's median second, in ms: {minutes}")
        os.unlink(results)


def repeat(action: Callable[[], None], pause_s: float) -> None:
    def work() -> None:
        while True:
            action()
            time.sleep(pause_s)

    threading.Thread(target=work, daemon=True).start()


def rebuild(shard: Shard) -> None:
    seconds, megabytes = (
        shard.restart(SEATS[-1], is_emptied=True),
        shard.store_bytes(SEATS[-1]) / 1e6,
    )
    print(
        f"  rebuilt {megabytes:.0f} MB in {seconds:.1f} s, which is {megabytes / seconds:.0f} MB/s"
    )


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("--rate", type=int, required=True)
    parser.add_argument(
        "--gigabytes", type=float, default=4, help="of documents, to fill each store with"
    )
    parser.add_argument("--seconds", type=int, default=600)
    parser.add_argument(
        "--program", default=str(Path(__file__).parent.parent / "target/release/ledgerline")
    )
    given = parser.parse_args()
    with tempfile.TemporaryDirectory() as folder:
        shard = Shard(given.program, Path(folder))
        try:
            for seat in SEATS:
                shard.start(seat, "--found").wait()
                shard.start(seat)
            for seat in SEATS:
                shard.wait_until_ready(seat)
            repeat(shard.show, 60)
            shard.load("Empty", given.rate, 30)
            for left in range(int(given.gigabytes * 1e9) // DOCUMENT_BYTES, 0, -CLAIMS_IN_A_LOAD):
                claims = min(left, CLAIMS_IN_A_LOAD)
                shard.load(
                    "Filling", 10, 3, f"--backlog={claims}", f"--document-bytes={DOCUMENT_BYTES}"
                )
            repeat(shard.drop_cached, 0.5)
            # A replica keeps all the memory that it has ever needed.
            for seat in SEATS:
                print(f"  restarted in {shard.restart(seat):.1f} s")
            shard.load("Large and cold", given.rate, given.seconds)
            rebuilding = threading.Timer(15, rebuild, [shard])
            rebuilding.daemon = True
            rebuilding.start()
            shard.load("Rebuilding", given.rate // 3, 30 + shard.store_bytes(0) // 50_000_000)
            rebuilding.join()
        finally:
            for seat in list(shard.replicas):
                shard.stop(seat)


if __name__ == "__main__":
    main()
