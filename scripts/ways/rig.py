"""A local cluster with a gateway, the three ways to reach it, and a stopwatch."""

import asyncio
import json
import os
import resource
import socket
import subprocess
import time
import urllib.request
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager
from pathlib import Path
from typing import Any

Body = dict[str, Any]

CHARTER, KEY = "cluster/charter.toml", "cluster/keys/m0.key"

# In seconds. A command is then stopped, and its row has what it had done.
PATIENCE = 60


async def post_all(port: int, token: str, path: str, bodies: list[Body], width: int) -> list[bytes]:
    """The answers that say OK, with so many requests in flight."""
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

    await asyncio.gather(*(connection() for _ in bodies[:width]))
    return answers


class Rig:
    """It works in the current folder."""

    def __init__(self, binary: Path, flags: list[str]) -> None:
        self.binary, self.flags = binary, flags
        self.short_rows = 0

    @contextmanager
    def started(self) -> Iterator[None]:
        """A second start has the data of the first."""
        with ExitStack() as stack:
            flags = [] if Path(CHARTER).exists() else self.flags
            cluster = stack.enter_context(self.running("dev", *flags))
            assert cluster.stdout and any("is ready" in line for line in cluster.stdout)
            with socket.create_server(("127.0.0.1", 0)) as free:
                self.port: int = free.getsockname()[1]
            words = f"gateway --charter {CHARTER} --key {KEY} --listen 127.0.0.1:{self.port}"
            self.gateway = stack.enter_context(self.running(*words.split()))
            while self.gateway.poll() is None:
                with socket.socket() as probe:
                    if probe.connect_ex(("127.0.0.1", self.port)) == 0:
                        break
                time.sleep(0.05)
            self.token = Path("gateway.token").read_text().strip()
            yield

    @contextmanager
    def running(self, *words: str) -> Iterator["subprocess.Popen[str]"]:
        with subprocess.Popen(
            [self.binary, *words], stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, text=True
        ) as process:
            try:
                yield process
            finally:
                process.terminate()

    def shell(self, words: str) -> list[Body]:
        """What it has printed by its end, or by when it is stopped."""
        command = [str(self.binary), *words.split(), "--json"]
        try:
            done = subprocess.run(command, capture_output=True, timeout=PATIENCE)
        except subprocess.TimeoutExpired as stopped:
            return [json.loads(it) for it in (stopped.stdout or b"").split(b"\n")[:-1]]
        if done.returncode:
            print(f"  failed: {done.stderr.decode()[-200:].strip()}")
        return [json.loads(it) for it in done.stdout.splitlines()]

    def post(self, path: str, bodies: list[Body], width: int = 128) -> list[Body]:
        answers = asyncio.run(post_all(self.port, self.token, path, bodies, width))
        return [json.loads(it) for it in answers]

    def request(self, path: str, body: Body | None = None) -> bytes:
        """For an answer that may be streamed."""
        headers = {"Authorization": f"Bearer {self.token}", "Content-Type": "application/json"}
        data = None if body is None else json.dumps(body).encode()
        request = urllib.request.Request(f"http://127.0.0.1:{self.port}{path}", data, headers)
        with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request) as answer:
            return bytes(answer.read())

    def processor_time(self, way: str) -> float:
        """Of whatever holds the client."""
        if way == "HTTP":
            stat = Path(f"/proc/{self.gateway.pid}/stat").read_text().rsplit(")")[-1].split()
            return sum(map(int, stat[11:13])) / os.sysconf("SC_CLK_TCK")
        whose = resource.RUSAGE_SELF if way == "Python" else resource.RUSAGE_CHILDREN
        used = resource.getrusage(whose)
        return used.ru_utime + used.ru_stime

    def row(self, way: str, name: str, items: int, work: Callable[[], int]) -> None:
        """`work` returns how many of its items came out right."""
        began, used = time.monotonic(), self.processor_time(way)
        done = work()
        took, used = time.monotonic() - began, self.processor_time(way) - used
        each = f"{took / max(done, 1) * 1e3:9.3f} ms {used / max(done, 1) * 1e3:8.3f} ms"
        short = "" if done == items else f"  ONLY {done}"
        self.short_rows += done != items
        print(f"{way:7}{name:36}{items:7} {took:6.2f} s {each}{short}", flush=True)
