"""Has pyx12 validate each file, and prints what the 835s among them pay in all, in cents."""

import io
import logging
import re
import sys
from collections.abc import Iterable
from decimal import Decimal
from functools import partial
from pathlib import Path
from typing import Any

import pyx12.params
import pyx12.x12file
import pyx12.x12n_document


def amount_in(segment: Any, place: int) -> Decimal:
    return Decimal(segment.get_value(f"{place:02}") or 0)


def balance(segments: Iterable[Any]) -> Decimal:
    """The three equations of the 835's guide: for each line, each claim and the whole."""
    lines: list[Decimal] = []
    claims: list[list[Decimal]] = []
    whole, paid = Decimal(0), Decimal(0)
    lines_before = 0
    for segment in segments:
        amount = partial(amount_in, segment)
        match segment.get_seg_id():
            case "BPR":
                assert amount(2) >= 0
                paid, whole = amount(2), amount(2)
            case "CLP":
                claims.append([amount(3), amount(4)])
                lines_before = len(lines)
                whole -= amount(4)
            case "SVC":
                lines.append(amount(2) - amount(3))
                claims[-1] = [claims[-1][0] - amount(2), claims[-1][1] - amount(3)]
            case "CAS":
                adjusted = sum(amount(place) for place in range(3, 19, 3))
                if len(lines) > lines_before:
                    lines[-1] -= adjusted
                else:
                    claims[-1][1] += adjusted
            case "PLB":
                whole += amount(4)
    assert not any(lines) and not any(map(any, claims)) and whole == 0, (lines, claims, whole)
    return paid


logging.basicConfig(level=logging.ERROR)
total = Decimal(0)
for path in sys.argv[1:]:
    interchanges = re.split(r"(?m)^(?=ISA)", Path(path).read_text())[1:]
    assert interchanges, f"{path} is empty"
    for text in interchanges:
        is_valid = pyx12.x12n_document.x12n_document(
            pyx12.params.params(), io.StringIO(text), None, None
        )
        assert is_valid, f"{path}:\n{text}"
        if "ST*835" in text:
            total += balance(pyx12.x12file.X12Reader(io.StringIO(text)))
print(int(total * 100))
