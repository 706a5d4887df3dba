#!/usr/bin/env python3
"""Times each way in to a local cluster: the shell, HTTP and Python. It checks every result.

Each row has the items saved a second, and the microseconds of the client's processor for each.
"""

import argparse
import asyncio
import json
import os
import random
import resource
import socket
import subprocess
import tempfile
import time
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager
from pathlib import Path
from typing import Any

Body = dict[str, Any]

GATHER = """
import asyncio, sys
from ledgerline import aio, harbor
async def main():
    client = aio.Client("cluster/charter.toml", "cluster/keys/m0.key")
    make = getattr(harbor, sys.argv[1])
    calls = [client.save(make(harbor.ClaimId.from_key(key))) for key in sys.stdin.read().split()]
    results = await asyncio.gather(*calls, return_exceptions=True)
    print(sum(not isinstance(it, Exception) for it in results))
asyncio.run(main())
"""


def x12(batch: str, patients: list[int]) -> str:
    """An 837 with a claim of one to three lines for each of `patients`."""
    body = ["ST*837*0001*005010X222A1", f"BHT*0019*00*{batch}*20260106*0930*CH", "HL*1**20*1"]
    body += ["NM1*85*2*ST BRENDAN HOSPITAL*****XX*1234567893", "N3*1 QUAY STREET"]
    for number, patient in enumerate(patients):
        charges = [random.randrange(50, 400) for _ in range(random.randint(1, 3))]
        body += [f"HL*{number + 2}*1*22*0", "SBR*P*18*G100******12"]
        body += [f"NM1*IL*1*LOVELL*ADA****MI*W{patient}", "N3*4 ELM STREET", "DMG*D8*19561210*F"]
        body += ["NM1*PR*2*PENOBSCOT MUTUAL*****PI*60054"]
        body += [f"CLM*{batch}-{number}*{sum(charges)}***11:B:1*Y*A*Y*Y", "HI*ABK:M25562"]
        for line, charge in enumerate(charges, 1):
            body += [f"LX*{line}", f"SV1*HC:99213*{charge}*UN*1***1", "DTP*472*D8*20260104"]
    head = [
        f"ISA*00*{'':10}*00*{'':10}*ZZ*{'STBRENDAN':15}*ZZ*{'HARBOR':15}"
        "*260106*0930*^*00501*000000101*0*P*:",
        "GS*HC*STBRENDAN*HARBOR*20260106*0930*101*X*005010X222A1",
    ]
    tail = [f"SE*{len(body) + 1}*0001", "GE*1*101", "IEA*1*000000101", ""]
    return "~\n".join(head + body + tail)


async def post_all(port: int, token: str, path: str, bodies: list[Body]) -> list[bytes]:
    """The answers that say OK, with 128 requests in flight."""
    rest, answers = iter(bodies), []

    async def connection() -> None:
        reader, writer = await asyncio.open_connection("127.0.0.1", port)
        for body in map(json.dumps, rest):
            writer.write(
                f"POST {path} HTTP/1.1\r\nHost: 127.0.0.1\r\nAuthorization: Bearer {token}\r\n"
                f"Content-Type: application/json\r\nContent-Length: {len(body)}\r\n\r\n"
                f"{body}".encode()
            )
            head = (await reader.readuntil(b"\r\n\r\n")).lower()
            answer = await reader.readexactly(int(head.split(b"content-length:")[1].split()[0]))
            if head.split()[1] == b"200":
                answers.append(answer)
        writer.close()

    await asyncio.gather(*(connection() for _ in bodies[:128]))
    return answers


class Ways:
    def __init__(self, binary: Path, folder: Path, stack: ExitStack, flags: list[str]) -> None:
        self.binary, self.folder = binary, folder
        cluster = stack.enter_context(self.running("dev", "--members", "48", *flags))
        assert cluster.stdout and any("is ready" in line for line in cluster.stdout)
        with socket.create_server(("127.0.0.1", 0)) as free:
            self.port: int = free.getsockname()[1]
        words = "gateway --charter cluster/charter.toml --key cluster/keys/m0.key --listen"
        self.gateway = stack.enter_context(self.running(*words.split(), f"127.0.0.1:{self.port}"))
        self.shell("claim contract m40 99213=150 --as m0")
        self.shell("claim accept m0 --as m40")
        while self.gateway.poll() is None:
            with socket.socket() as probe:
                if probe.connect_ex(("127.0.0.1", self.port)) == 0:
                    break
            time.sleep(0.05)

    @contextmanager
    def running(self, *words: str) -> Iterator["subprocess.Popen[str]"]:
        with subprocess.Popen(
            [self.binary, *words],
            cwd=self.folder,
            stdout=subprocess.PIPE,
            stderr=subprocess.DEVNULL,
            text=True,
        ) as process:
            try:
                yield process
            finally:
                process.terminate()

    def output(self, command: list[str], given: str = "", seconds: float = 30) -> list[str]:
        """The whole lines that it has printed by its end, or by when it is stopped."""
        try:
            done = subprocess.run(
                command, cwd=self.folder, input=given.encode(), capture_output=True, timeout=seconds
            )
        except subprocess.TimeoutExpired as stopped:
            return (stopped.stdout or b"").decode().split("\n")[:-1]
        if done.returncode:
            print(f"  failed: {done.stderr.decode()[-200:].strip()}")
        return done.stdout.decode().splitlines()

    def shell(self, words: str, seconds: float = 30) -> list[str]:
        return self.output([str(self.binary), *words.split(), "--json"], seconds=seconds)

    def post(self, path: str, bodies: list[Body]) -> list[bytes]:
        token = (self.folder / "gateway.token").read_text().strip()
        return asyncio.run(post_all(self.port, token, path, bodies))

    def processor_time(self) -> float:
        """Of the gateway, and of the commands that have ended."""
        ended = resource.getrusage(resource.RUSAGE_CHILDREN)
        ticks = Path(f"/proc/{self.gateway.pid}/stat").read_text().rsplit(")")[-1].split()[11:13]
        return ended.ru_utime + ended.ru_stime + sum(map(int, ticks)) / os.sysconf("SC_CLK_TCK")

    def row(self, name: str, items: int, work: Callable[[], int]) -> None:
        began, used = time.monotonic(), self.processor_time()
        done = work()
        took, used = time.monotonic() - began, self.processor_time() - used
        figures = (
            f"{items:7} {took:6.2f} s {done / took:7.0f}/s {used / max(done, 1) * 1e6:6.0f} us"
        )
        print(f"{name:28}{figures}{'' if done == items else f'  ONLY {done}'}", flush=True)

    def posts(self, name: str, path: str, bodies: list[Body]) -> None:
        self.row(f"HTTP {name}", len(bodies), lambda: len(self.post(path, bodies)))

    def records(self, count: int, groups: int) -> None:
        prefixes = [f"rec/r{group % 4}/g{count}-{group}" for group in range(groups)]
        chosen = random.choices(prefixes, [1 / (1 + it) for it in range(groups)], k=count)
        lines = [
            {"key": f"{prefix}/{number}", "value": {"text": random.randbytes(100).hex()}}
            for number, prefix in enumerate(chosen)
        ]
        (self.folder / f"i{count}").write_text("".join(json.dumps(it) + "\n" for it in lines))
        self.row("import", count, lambda: json.loads(self.shell(f"import i{count}")[0])["lines"])
        wanted = {json.dumps(it, separators=(",", ":")) for it in lines}
        words = f"export {' '.join(prefixes)}"
        self.row("export", count, lambda: len(wanted.intersection(self.shell(words))))

    def file(self, name: str, patients: list[int]) -> list[str]:
        """Returns the claims. It is stopped after 10 s."""
        (self.folder / "claims").write_text(x12(random.randbytes(4).hex(), patients))
        lines: list[str] = []

        def submit() -> int:
            said = self.shell("x12 submit claims --directory directory --as m40", seconds=10)
            lines.extend(line for line in said if '"submitted"' in line)
            return len(lines)

        self.row(f"837{name}", len(patients), submit)
        return [json.loads(line)["claim"] for line in lines]

    def runs(self, way: str, claims: int, run: Callable[[str], str | bytes]) -> None:
        def saved(task: str) -> int:
            total = json.loads(run(task))["total"]
            return int(total["saved"]["claims"]) if total["agrees"] else 0

        self.row(f"{way} run: adjudicate", claims, lambda: saved("adjudicate"))
        self.row(f"{way} run: pay", claims, lambda: saved("pay"))

    def gather(self, python: str, task: str, claims: list[str]) -> None:
        command, keys = [python, "-c", GATHER, task], "\n".join(claims)
        self.row(
            f"Python gather: {task}", len(claims), lambda: sum(map(int, self.output(command, keys)))
        )


def measure(ways: Ways, claims: int, python: str | None) -> None:
    ways.records(2, 1)
    ways.records(claims * 5, 40)
    patients = list(range(claims // 4))
    places = {f"W{it}": {"region": f"r{it % 4}", "id": f"W{it}"} for it in patients}
    directory = {"members": {"1234567893": "m40", "60054": "m0"}, "patients": places}
    (ways.folder / "directory").write_text(json.dumps(directory))
    terms = {"deductible_cents": 20_000, "coinsurance_percent": 20}
    plans = [{"region": it["region"], "patient": it["id"], **terms} for it in places.values()]
    ways.posts("enrol", "/harbor/enrol", plans)

    waiting = ways.file("", patients[:2])
    waiting += ways.file(", patients at random", random.choices(patients, k=claims))
    has_runs = any(it.startswith("  run ") for it in ways.shell("claim --help"))
    if has_runs:
        ways.runs("shell", len(waiting), lambda task: ways.shell(f"claim run {task}")[-1])
    waiting = ways.file(", 8 for a patient", [it // 8 for it in range(claims)])
    single = [{"claim": claim} for claim in waiting[::8]]
    waiting = [claim for place, claim in enumerate(waiting) if place % 8]
    for task in "adjudicate", "pay":
        ways.posts(task, f"/harbor/{task}", single)
        if python:
            ways.gather(python, task, waiting)
    if has_runs and not python:
        ways.runs("HTTP", len(waiting), lambda task: ways.post("/harbor/run", [{"task": task}])[0])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary", type=Path, help="a build of `ledgerline`")
    parser.add_argument("--claims", type=int, default=20_000, help="in a large file")
    parser.add_argument("--shards", default="4", help="at least 4")
    parser.add_argument("--liars", help="how one replica of each shard lies, such as `silent`")
    parser.add_argument("--python", help="an interpreter that has the same build's package")
    asked = parser.parse_args()
    flags = ["--shards", asked.shards, *(["--liars", asked.liars] if asked.liars else [])]
    with tempfile.TemporaryDirectory() as folder, ExitStack() as stack:
        ways = Ways(asked.binary.resolve(), Path(folder), stack, flags)
        measure(ways, asked.claims, asked.python and os.path.abspath(asked.python))


if __name__ == "__main__":
    main()
