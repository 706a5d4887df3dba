"""The claims exchange. Amounts are in cents.

A function here that takes no client only describes an operation. `Client.save` runs it as a
transaction of its own, and `Transaction.run` as part of a larger one.
"""

from typing import overload

from ledgerline import Client, Feed, _native, aio
from ledgerline._blocking import _wait
from ledgerline._common import Start
from ledgerline._native import (
    Arrival,
    ClaimId,
    Line,
    Operation,
    Ruling,
    accept,
    account_key,
    adjudicate,
    coordinate,
    correct,
    deny,
    enrol,
    offer,
    pay,
    refund,
    reverse,
    story,
    submit,
    void,
)
from ledgerline.errors import HarborError
from ledgerline.harbor import fhir
from ledgerline.harbor._run import Ran, Step, run

__all__ = [
    "Arrival",
    "ClaimId",
    "HarborError",
    "Line",
    "Operation",
    "Ran",
    "Ruling",
    "Step",
    "accept",
    "account_key",
    "adjudicate",
    "coordinate",
    "correct",
    "deny",
    "enrol",
    "fhir",
    "inbox",
    "offer",
    "pay",
    "reference",
    "reference_async",
    "refund",
    "revealed",
    "revealed_async",
    "reverse",
    "run",
    "story",
    "submit",
    "void",
]


@overload
def inbox(client: Client, start: Start = "now") -> Feed[Arrival]: ...


@overload
def inbox(client: aio.Client, start: Start = "now") -> aio.Feed[Arrival]: ...


def inbox(client: Client | aio.Client, start: Start = "now") -> Feed[Arrival] | aio.Feed[Arrival]:
    """Each claim addressed to the client's member, once, a few seconds after it was submitted."""
    native = _native.inbox(client._native, start)
    if isinstance(client, aio.Client):
        return aio.Feed(native)
    native._open()
    return native


def reference(client: Client | aio.Client, *, payer: str, patient: str) -> str:
    """What the ledger calls an insurer's patient. Only it and its hospitals can tell."""
    return _wait(_native.reference(client._native, payer, patient))


async def reference_async(client: aio.Client, *, payer: str, patient: str) -> str:
    """`reference`, for an event loop. A hospital's first for each insurer asks the replicas."""
    return await aio._wait(_native.reference(client._native, payer, patient))


def revealed(client: Client | aio.Client, claim: ClaimId) -> ClaimId:
    """A claim from a scan, an index or a feed, with its patient's id in place of the pseudonym."""
    return _wait(_native.revealed(client._native, claim))


async def revealed_async(client: aio.Client, claim: ClaimId) -> ClaimId:
    """`revealed`, for an event loop."""
    return await aio._wait(_native.revealed(client._native, claim))
