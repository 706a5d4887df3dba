"""Real clusters, with a replica in each shard that forges its answers."""

import os
import signal
import subprocess
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from dataclasses import dataclass
from pathlib import Path
from typing import TypeVar

import ledgerline
from ledgerline import aio

T = TypeVar("T")

REPOSITORY = Path(__file__).parents[2]
BINARY = REPOSITORY / "target/release/ledgerline"

# In seconds. Only a failing test waits this long.
PATIENCE = 120


@dataclass(frozen=True)
class Cluster:
    """Members m0 to m39 are insurers, and the rest are hospitals."""

    folder: Path

    @property
    def charter(self) -> Path:
        return self.folder / "charter.toml"

    def key(self, member: str) -> Path:
        return self.folder / f"keys/{member}.key"

    def client(self, member: str) -> ledgerline.Client:
        return ledgerline.Client(self.charter, self.key(member))

    def aio_client(self, member: str) -> aio.Client:
        return aio.Client(self.charter, self.key(member))

    def signal_replicas(self, number: signal.Signals) -> None:
        for path in self.folder.glob("run/*.pid"):
            os.kill(int(path.read_text().split()[0]), number)


@contextmanager
def running(
    folder: Path, shards: int, *more: str, liars: str = "forge", env: dict[str, str] | None = None
) -> Iterator[Cluster]:
    flags = f"--shards {shards} --liars {liars} --die-with {os.getpid()}".split()
    command = [str(BINARY), "dev", "--dir", str(folder), *flags, *more]
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True, env=env) as process:
        try:
            assert process.stdout
            assert any("Ctrl-C" in line for line in process.stdout), "the cluster did not start"
            assert len(list(folder.glob("run/*.liar"))) == shards
            yield Cluster(folder)
        finally:
            process.terminate()
            process.communicate()


def eventually(attempt: Callable[[], T | None], *passing: type[Exception]) -> T:
    """The first result that is not `None`, and not one of the exceptions that may pass."""
    deadline = time.monotonic() + PATIENCE
    while time.monotonic() < deadline:
        try:
            if (result := attempt()) is not None:
                return result
        except passing:
            pass
        time.sleep(0.1)
    raise TimeoutError("it never happened")
