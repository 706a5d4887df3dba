"""A client that starts from a charter file which a later change has left behind."""

import shutil
import subprocess
import time
import tomllib
from pathlib import Path

from clusters import BINARY, PATIENCE, Cluster, eventually, running

import ledgerline
from ledgerline import Unavailable, Unknown

TABLES = """
[[tables]]
pattern = "note/{id}"
kind = "record"
group = ["id"]
read = ["anyone"]
write = ["anyone"]
"""

# In seconds: from the proposal until it governs.
NOTICE = 15


def outline(cluster: Cluster, folder: Path) -> str:
    """The cluster's own, with the table `finding` added."""

    def public(key: str, exchange: str | None = None) -> str:
        (folder / f"{key}.pub").write_text(f"ledgerline-public-key {key} {exchange or key}\n")
        return f'key = "{key}.pub"'

    terms = tomllib.loads(cluster.charter.read_text())
    [shard] = terms["shards"]
    lines = [f"threshold = {terms['threshold']}", f'regions = ["{shard["region"]}"]']
    lines += [TABLES, TABLES.replace("note", "finding")]
    for it in terms["members"]:
        lines += ["[[members]]", f'name = "{it["name"]}"', f'role = "{it["role"]}"']
        lines.append(public(it["key"]))
    lines += ["[[shards]]", f'region = "{shard["region"]}"']
    for it in shard["replicas"]:
        lines += ["[[shards.replicas]]", f'operator = "{it["operator"]}"']
        lines += [f'address = "{it["address"]}"', public(it["key"], it["exchange_key"])]
    return "\n".join(lines)


def amend(cluster: Cluster, folder: Path) -> None:
    """Returns once the change governs. The cluster's own file stays the founding one."""
    newer, proposal = shutil.copy(cluster.charter, folder / "newer.toml"), folder / "v2.toml"

    def run(*words: str | Path) -> str:
        return subprocess.check_output([BINARY, "charter", *words, "--charter", newer], text=True)

    (folder / "outline.toml").write_text(outline(cluster, folder))
    said = run("propose", folder / "outline.toml", "--in", f"{NOTICE}s", "--out", proposal)
    fingerprint = said.partition("fingerprint ")[2].partition(".")[0]
    governs = time.monotonic() + NOTICE + 2
    for member in range(tomllib.loads(cluster.charter.read_text())["threshold"]):
        run("sign", proposal, "--fingerprint", fingerprint, "--key", cluster.key(f"m{member}"))
    run("submit", proposal, "--key", cluster.key("m0"))
    time.sleep(max(0, governs - time.monotonic()))


def test_a_restarted_application_goes_by_the_newest_charter(tmp_path: Path) -> None:
    (tmp_path / "tables.toml").write_text(TABLES)
    flags = ("--members", "8", "--tables", str(tmp_path / "tables.toml"))
    with running(tmp_path / "cluster", 1, *flags) as cluster:
        founding = cluster.charter.read_text()
        amend(cluster, tmp_path)
        writer = cluster.client("m1")
        proof = writer.transact(lambda it: it.put("finding/1", "x"), timeout=PATIENCE).proof
        assert proof and ledgerline.verify(writer.charter, bytes(proof))
        header = proof.header
        assert ledgerline.verify(ledgerline.Charter(cluster.charter), bytes(proof))

        def restarted() -> ledgerline.Client:
            cluster.charter.write_text(founding)
            return cluster.client("m1")

        assert eventually(lambda: [restarted().outcome(header)], Unknown) != [None]
        assert eventually(lambda: restarted().get("finding/1"), Unavailable) == b"x"
        feed = eventually(lambda: restarted().feed("finding", "oldest"), Unavailable)
        assert next(feed).key == "finding/1"
    shutil.rmtree(cluster.folder / "data")
