"""What the blocking and the asyncio classes share: all that never waits."""

import inspect
import os
import threading
import weakref
from collections.abc import Iterator
from contextlib import AbstractContextManager, contextmanager
from contextvars import ContextVar
from dataclasses import dataclass, field
from datetime import datetime
from types import TracebackType
from typing import Generic, Self, TypeVar

from ledgerline import _native
from ledgerline._native import Charter, Proof
from ledgerline._native import Transaction as NativeTransaction

T = TypeVar("T")
Handle = TypeVar("Handle", bound="BaseTransaction")

Path = str | os.PathLike[str]

# "now", "oldest", "kept", a feed's cursor, or a time with a time zone.
Start = str | datetime


@dataclass(frozen=True)
class Saved(Generic[T]):
    """A transaction that has taken effect for good."""

    value: T
    """What its function returned."""
    proof: Proof | None
    """It is there whenever the transaction wrote anything, or asked for a proof."""
    attempts: int
    """How many times its function ran."""
    calls: int
    """How many calls share the transaction: 1, unless it is a batch."""


def _as_bytes(value: bytes | str) -> bytes:
    return value.encode() if isinstance(value, str) else value


def awaited(value: T) -> T:
    """What is still to be awaited has not run yet, and would use up its idempotency key."""
    if not inspect.isawaitable(value):
        return value
    if inspect.iscoroutine(value):
        value.close()
    raise TypeError("the function has not run to its end: await it, with ledgerline.aio")


def finished(value: T) -> T:
    """Nor has a generator function."""
    if inspect.isgenerator(value) or inspect.isasyncgen(value):
        raise TypeError("the function has not run to its end: it must not yield")
    return awaited(value)


class BaseClient:
    def __init__(self, charter: Charter | Path, key: Path, keyring: Path | None = None) -> None:
        """Reads the charter and the member's key. It dials no one until its first call.

        The member's keyring, if it has one, is by default beside the key, as `.keyring`. Each newer
        charter that the client verifies is added to the charter's file.
        """
        given = charter if isinstance(charter, Charter) else Charter(charter)
        self._native = _native.Client(given, key, keyring)
        weakref.finalize(self, self._native.flush)

    @property
    def charter(self) -> Charter:
        """The charter that it was given, and from its first call on, the newest."""
        return self._native.charter()

    @property
    def name(self) -> str:
        """The member's name in the charter, as keys spell it."""
        return self._native.name()

    @property
    def clock_ahead(self) -> float:
        """Seconds by which this machine's clock is ahead of the replicas'. It is corrected for."""
        return self._native.clock_ahead()


# Within how many transactions' functions this code is running.
depth = ContextVar("depth", default=0)


class Attempts(AbstractContextManager["Attempts[T]"], Generic[T]):
    """One transaction. The Rust client decides on each attempt, and `call` yields it."""

    value: T

    def __init__(
        self,
        client: BaseClient,
        idempotency_key: bytes | str | None,
        request: bytes | str | None,
        timeout: float | None,
        batch_on: str | None,
        prove: bool,
    ) -> None:
        stated = None if request is None else _as_bytes(request)
        self._depth = depth.get()
        self.call = client._native.transact(
            idempotency_key, stated, timeout, batch_on, prove, self._depth
        )
        self._count = 0
        self._attempt: _Piece | None = None
        self._error: Exception | None = None

    def begin(self, attempt: Handle) -> Handle:
        depth.set(self._depth + 1)
        self._count += 1
        self._attempt = attempt._piece
        return attempt

    def end(self, error: Exception | None) -> None:
        """An exception is held back until the replicas confirm the reads that it rests on."""
        assert self._attempt
        self._error = self._attempt.refusal if error is None else error
        self._attempt.native.end(self._error is None)

    def result(self, saved: tuple[Proof | None, int] | None) -> Saved[T]:
        if saved is None:
            assert self._error is not None
            raise self._error
        proof, calls = saved
        return Saved(self.value, proof, self._count, calls)

    def __exit__(self, _: object, error: object, traceback: TracebackType | None) -> None:
        depth.set(self._depth)
        self.call.close()
        if self._attempt:
            self._attempt.native.end(False)


@dataclass(eq=False)
class _Piece:
    """A transaction, or a function that has joined one."""

    native: NativeTransaction
    outer: "_Piece | None" = None
    is_kept: bool = False
    has_raised: bool = False
    thread: int = field(default_factory=threading.get_ident)
    strays: int = 0
    """How often other threads have written to it, or joined it."""
    has_lost_piece: bool = False
    refusal: Exception | None = None
    """Why the transaction is not to be saved, even if its function returns."""

    def note_use(self) -> None:
        """Another thread inherits no context, so it may be working for any function within this."""
        if self.thread != threading.get_ident() and self not in _pieces.get():
            self.strays += 1
            if self.has_lost_piece:
                raise self.refuse()

    def refuse(self) -> ValueError:
        error = ValueError(
            "not saved: a joined function raised, and another thread may have written on its "
            "behalf. Give that thread the function's own transaction"
        )
        [*self.around(), self][0].refusal = error
        return error

    def around(self) -> "list[_Piece]":
        """Outermost first."""
        return [*self.outer.around(), self.outer] if self.outer else []

    def live(self) -> "_Piece":
        """Once it is kept, it stands for the transaction around it."""
        return self.outer.live() if self.outer and self.is_kept else self


# Those within which this code is running, outermost first. So what such a function does is part
# of its piece, even through a handle that it was not passed.
_pieces = ContextVar[tuple[_Piece, ...]]("pieces", default=())


class BaseTransaction:
    def __init__(self, native: NativeTransaction) -> None:
        self._piece = _Piece(native)

    @property
    def _current(self) -> _Piece:
        current = self._piece.live()
        for piece in _pieces.get():
            if piece.outer and piece.outer.live() is current:
                current = piece.live()
        return current

    @property
    def _native(self) -> NativeTransaction:
        """For reads. Others may await a look-up that a function had started before it raised."""
        piece = self._current
        while piece.outer and piece.has_raised and piece is not self._piece.live():
            piece = piece.outer.live()
        return piece.native

    def _for_writing(self) -> NativeTransaction:
        piece = self._current
        piece.note_use()
        return piece.native

    @contextmanager
    def _joined(self, inner: NativeTransaction) -> Iterator[Self]:
        """Gives the handle of a piece."""
        joined = type(self)(inner)
        piece = joined._piece = _Piece(inner, self._current)
        token = _pieces.set((*_pieces.get(), piece))
        around = piece.around()
        strays = [it.strays for it in around]
        try:
            yield joined
            piece.is_kept = True
        except BaseException:
            piece.has_raised = True
            for outer, before in zip(around, strays, strict=True):
                outer.has_lost_piece = True
                if outer.strays != before:
                    outer.refuse()
            raise
        finally:
            inner.end(False)
            _pieces.reset(token)

    def put(self, key: str, value: bytes | str) -> None:
        """Writes a record, whatever the key holds. Text is stored as UTF-8."""
        self._for_writing().put(key, _as_bytes(value))

    def create(self, key: str, value: bytes | str) -> None:
        """Writes a record. If the key is taken, the transaction ends in `AlreadyExists`."""
        self._for_writing().create(key, _as_bytes(value))

    def delete(self, key: str) -> None:
        self._for_writing().delete(key)

    def add(self, key: str, amount: int) -> None:
        """Adds to a counter without reading it. Adds never conflict with each other."""
        self._for_writing().add(key, amount)


class BaseSnapshot:
    def __init__(self, native: _native.Snapshot) -> None:
        self._snapshot = native

    @property
    def _native(self) -> _native.Snapshot:
        return self._snapshot

    @property
    def as_of(self) -> datetime:
        """It shows exactly the transactions with an earlier time."""
        return self._native.as_of()
