import re
import subprocess
import sys
from decimal import Decimal
from pathlib import Path

from clusters import PATIENCE, REPOSITORY, Cluster
from fhir.resources.R4B.claimresponse import ClaimResponse


def run(cluster: Cluster, program: Path) -> str:
    command = [sys.executable, str(program)]
    return subprocess.check_output(command, cwd=cluster.folder.parent, text=True, timeout=PATIENCE)


def test_the_example_settles_its_claims_and_running_it_again_pays_no_more(cluster: Cluster) -> None:
    for _ in range(2):
        lines = run(cluster, REPOSITORY / "harbor/python/examples/settle_claims.py").splitlines()
        payments = [ClaimResponse.model_validate_json(line).payment for line in lines]
        paid = {payment.amount.value for payment in payments if payment}
        assert paid == {Decimal("988.46"), Decimal("40")}
        assert cluster.client("m40").counter("account/m40") == 1028_46


def test_the_guide_has_the_right_types_and_prints_what_it_says(
    cluster: Cluster, tmp_path: Path
) -> None:
    pages = ["docs/build/python.md", "harbor/docs/python.md"]
    guide = "".join((REPOSITORY / page).read_text() for page in pages)
    code = "\n".join(re.findall(r"^```python\n(.*?)^```", guide, re.DOTALL | re.MULTILINE))
    expected = re.findall(r"^ *print\(.*\)  # (.*)$", code, re.MULTILINE)
    program = tmp_path / "guide.py"
    program.write_text(code)
    subprocess.run([sys.executable, "-m", "mypy", "--strict", program], cwd=tmp_path, check=True)
    assert expected and run(cluster, program).splitlines() == expected
