"""The fixtures of the database's tests and of Harbor's. `pytest.ini` loads them."""

import shutil
import uuid
from collections.abc import Iterator
from pathlib import Path

import pytest
from clusters import Cluster, running

import ledgerline


@pytest.fixture(scope="session")
def cluster(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Cluster]:
    folder = tmp_path_factory.mktemp("shared") / "cluster"
    with running(folder, shards=2) as cluster:
        yield cluster
    shutil.rmtree(folder / "data")


@pytest.fixture
def own_cluster(tmp_path: Path) -> Iterator[Cluster]:
    with running(tmp_path / "cluster", shards=1) as cluster:
        yield cluster
    shutil.rmtree(cluster.folder / "data")


@pytest.fixture(scope="session")
def client(cluster: Cluster) -> ledgerline.Client:
    return cluster.client("m50")


@pytest.fixture
def name() -> str:
    """A key segment that no other test uses."""
    return uuid.uuid4().hex
