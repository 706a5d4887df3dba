"""Freezing a stolen key."""

import subprocess
from pathlib import Path

import pytest
from clusters import BINARY, PATIENCE, Cluster, eventually

import ledgerline
from ledgerline import Denied, Unavailable

# No other test acts as this member.
VICTIM = "m333"


def test_a_revocation_file_stops_its_key(cluster: Cluster, tmp_path: Path, name: str) -> None:
    safe, charter = tmp_path / "safe", ledgerline.Charter(cluster.charter)
    subprocess.run([BINARY, "keygen", safe, "--revocation-of", cluster.key(VICTIM)], check=True)
    with pytest.raises(ValueError, match="not a revocation file"):
        ledgerline.freeze(charter, revocation=cluster.key(VICTIM))
    with pytest.raises(Unavailable, match="not confirmed"):
        ledgerline.freeze(charter, revocation=safe, timeout=0)

    ledgerline.freeze(charter, revocation=safe, timeout=PATIENCE)
    thief = cluster.client(VICTIM)
    with pytest.raises(Denied, match="frozen"):
        eventually(lambda: thief.get(f"rec/r0/{name}/1"), Unavailable)
