"""Ruling on, or paying, all of an insurer's waiting claims."""

from collections.abc import Callable, Coroutine
from contextlib import closing
from datetime import datetime
from typing import Any, Literal, NotRequired, TypedDict, cast, overload

from ledgerline import Client, _native, aio
from ledgerline._bell import result_of
from ledgerline._native import Call

Task = Literal["adjudicate", "pay"]


class Handled(TypedDict):
    """A claim that is `skipped` is still waiting. Someone else dealt with one that is `gone`."""

    claim: str
    result: Literal["approved", "denied", "paid", "skipped", "gone"]
    cents: NotRequired[int]
    reason: NotRequired[str]


class Step(TypedDict):
    """Some claims that a run is done with, and how far it has got of those found so far."""

    claims: list[Handled]
    done: int
    listed: int


class Sum(TypedDict):
    claims: int
    cents: int


class Total(TypedDict):
    """It `agrees` if the `ledger` has exactly what the run `saved`, and what `others` did."""

    saved: Sum
    denied: int
    skipped: int
    gone: int
    ledger: Sum
    others: Sum
    agrees: bool
    since: str
    before: str


class Ran(TypedDict):
    total: Total
    skipped: list[Handled]


OnStep = Callable[[Step], object] | None


class _Listener:
    def __init__(self, on_step: OnStep) -> None:
        self._on_step = on_step
        self._skipped: list[Handled] = []

    def hear(self, told: dict[str, Any]) -> Ran | None:
        if "agrees" in told:
            return {"total": cast(Total, told), "skipped": self._skipped}
        self._skipped += (claim for claim in told["claims"] if claim["result"] == "skipped")
        if self._on_step and told["claims"]:
            self._on_step(cast(Step, told))
        return None


@overload
def run(
    client: Client, task: Task, *, since: datetime | None = None, on_step: OnStep = None
) -> Ran: ...


@overload
def run(
    client: aio.Client, task: Task, *, since: datetime | None = None, on_step: OnStep = None
) -> Coroutine[Any, Any, Ran]: ...


def run(
    client: Client | aio.Client,
    task: Task,
    *,
    since: datetime | None = None,
    on_step: OnStep = None,
) -> Ran | Coroutine[Any, Any, Ran]:
    """Rules on, or pays, each claim that is waiting. After any interruption, call it again.

    The ledger's side of the total counts from the start of the run, or from an earlier `since`.
    """
    call, listener = _native.run(client._native, task, since), _Listener(on_step)
    if not isinstance(client, Client):
        return _awaited(call, listener)
    with closing(call):
        while (ran := listener.hear(call.wait())) is None:
            pass
        return ran


async def _awaited(call: "Call[dict[str, Any]]", listener: _Listener) -> Ran:
    with closing(call):
        while (ran := listener.hear(await result_of(call))) is None:
            pass
        return ran
