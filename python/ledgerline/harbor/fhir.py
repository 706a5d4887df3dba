"""FHIR R4 Claim resources in, and ClaimResponse resources out."""

import json
from collections.abc import Callable, Mapping
from typing import Any

from ledgerline import _native
from ledgerline._native import Bill, ClaimId, Operation

__all__ = ["Bill", "ClaimResponse", "adjudicate", "inquire", "pay", "read", "receive"]

ClaimResponse = dict[str, Any]


def receive(text: str) -> Operation[None]:
    """The hospital notes that the text has arrived. Save this before `read`, which may refuse it.

    Its corrections then keep their place, and undo no later one when it is read again.
    """
    return _native.receive(text)


def read(
    text: str,
    directory: Mapping[str, Any],
    *,
    on_rejected: Callable[[ValueError], object] | None = None,
) -> list[Bill]:
    """Maps each Claim or Bundle in JSON or NDJSON text. A `ValueError` names the line at fault.

    The directory says what the hospital's references and codes mean on the exchange. With
    `on_rejected`, each such error is given to it instead of raised, and the other Claims go on.
    """
    bills, reasons = _native.read_bills(text, json.dumps(dict(directory)))
    for reason in reasons:
        if on_rejected is None:
            raise ValueError(reason)
        on_rejected(ValueError(reason))
    return bills


def adjudicate(claim: ClaimId, *, accept_doubts: bool = False) -> Operation[ClaimResponse]:
    """The insurer rules on the claim, if it is waiting for that. It is safe to repeat."""
    return _native.settle(claim, "adjudicate in doubt" if accept_doubts else "adjudicate")


def pay(claim: ClaimId) -> Operation[ClaimResponse]:
    """The insurer pays the claim, unless it is paid, denied or void. It is safe to repeat."""
    return _native.settle(claim, "pay")


def inquire(claim: ClaimId) -> Operation[ClaimResponse]:
    """Either party learns where the claim stands."""
    return _native.settle(claim, "inquire")
