"""The client for asyncio. It uses no thread for a call, and any call can be cancelled."""

from abc import ABC, abstractmethod
from collections.abc import AsyncIterator, Awaitable, Callable, Iterable
from contextlib import closing
from typing import Generic, Self, TypeVar

from ledgerline import _native
from ledgerline._bell import result_of
from ledgerline._common import (
    Attempts,
    BaseClient,
    BaseSnapshot,
    BaseTransaction,
    Saved,
    Start,
    awaited,
    depth,
)
from ledgerline._native import Call, Change, Operation, Proof
from ledgerline._table import MOST_ROWS, TablePage

__all__ = ["Client", "Feed", "Snapshot", "Transaction"]

T = TypeVar("T")


async def _wait(call: Call[T]) -> T:
    with closing(call):
        return await result_of(call)


class _Pages(AsyncIterator[TablePage]):
    """It is no generator, since an exception would end one as if it had no more pages."""

    def __init__(self, scan: _native.TableScan) -> None:
        self._scan = scan
        self._returned = 0

    async def __anext__(self) -> TablePage:
        fields = await _wait(self._scan.page(self._returned))
        if fields is None:
            raise StopAsyncIteration
        page = TablePage(*fields)
        self._returned += 1
        return page


class _Reader(ABC):
    @property
    @abstractmethod
    def _native(self) -> _native.Transaction | _native.Snapshot: ...

    async def get(self, key: str) -> bytes | None:
        """Reads a record."""
        return await _wait(self._native.get(key))

    async def get_many(self, keys: Iterable[str]) -> list[bytes | None]:
        """Reads several records in one round trip."""
        return await _wait(self._native.get_many(list(keys)))

    async def counter(self, key: str) -> int:
        """Reads a counter. In a transaction, this conflicts with other transactions' adds."""
        return await _wait(self._native.counter(key))

    async def scan(
        self, prefix: str, *, limit: int, after: str | None = None
    ) -> list[tuple[str, bytes]]:
        """The first records under a prefix, which ends in `/` and fixes the placement group."""
        return await _wait(self._native.scan(prefix, after, limit))


class Transaction(BaseTransaction, _Reader):
    """One attempt at a transaction. It reads its own writes, which stay here until the end."""

    async def get_for_update(self, key: str) -> bytes | None:
        """Reads a record that is about to be written, taking turns with others who update it."""
        return await _wait(self._native.get_for_update(key))

    async def run(self, operation: Operation[T]) -> T:
        """Makes one of Harbor's operations part of this transaction."""
        return await _wait(self._for_writing().run(operation))


class Snapshot(BaseSnapshot, _Reader):
    """The whole database a few seconds ago. It can be read for about a minute."""

    def table(self, prefix: str, *, limit: int = MOST_ROWS) -> AsyncIterator[TablePage]:
        """Like `Client.table`, in this snapshot. Take the first page within its minute."""
        return _Pages(self._native.table(prefix, limit))

    async def by_index(
        self,
        index: str,
        *leading: str,
        limit: int,
        after: str | None = None,
        through: str | None = None,
    ) -> list[tuple[str, str]]:
        """The first keys in one of a table's indexes, each with its place: the next `after`."""
        return await _wait(self._native.by_index(index, list(leading), after, through, limit))


class Feed(Generic[T]):
    """An endless asynchronous iterator. No exception loses an item: just go on iterating."""

    def __init__(self, native: "_native.Feed[T]") -> None:
        self._native = native

    @property
    def cursor(self) -> str:
        """Just after the last item that was returned. Pass it as `start` to resume from there.

        It also moves on while nothing changes, so keep it now and then, or it will expire.
        Before the first `next`, it may have to wait for the replicas.
        """
        return self._native.cursor

    async def next(self, timeout: float | None = None) -> T | None:
        """The next item, or `None` if there is none within `timeout` seconds."""
        await _wait(self._native._await_item(timeout))
        return self._native._take_item()

    def __aiter__(self) -> Self:
        return self

    async def __anext__(self) -> T:
        await _wait(self._native._await_item(None))
        return self._native._take_item()  # type: ignore[return-value]


class Client(BaseClient):
    """One member's client. Tasks and event loops may share it."""

    async def transact(
        self,
        function: Callable[[Transaction], Awaitable[T]],
        *,
        idempotency_key: bytes | str | None = None,
        request: bytes | str | None = None,
        timeout: float | None = None,
        batch_on: str | None = None,
        prove: bool = False,
    ) -> Saved[T]:
        """Runs `function` as a strictly serializable transaction, and returns once it is saved.

        After a conflict or a passing outage it is run again, for up to `timeout` seconds (5), but
        never while an earlier attempt might commit. If it raises, nothing is written.
        Without a `timeout`, it first waits its turn among this client's calls.

        `request` says what the idempotency key stands for: the function's arguments, say. If the
        function reads nothing it may be left out, and is then what the function writes.

        With `batch_on`, it may commit as one transaction with the other calls that this client has
        queued for that key. They run in turn, and share a proof whose parts show all their writes.

        If it writes nothing it takes no lock and gets no proof, unless it asks with `prove`.
        """
        with Attempts[T](self, idempotency_key, request, timeout, batch_on, prove) as attempts:
            while isinstance(step := await result_of(attempts.call), _native.Transaction):
                try:
                    attempts.value = awaited(await function(attempts.begin(Transaction(step))))
                except Exception as error:
                    attempts.end(error)
                else:
                    attempts.end(None)
            return attempts.result(step)

    async def save(
        self,
        operation: Operation[T],
        *,
        idempotency_key: bytes | str | None = None,
        timeout: float | None = None,
    ) -> Saved[T]:
        """Runs one of Harbor's operations. Adjudications for one patient may share a batch."""
        return await self.transact(
            lambda transaction: transaction.run(operation),
            idempotency_key=idempotency_key,
            request=operation.request,
            timeout=timeout,
            batch_on=operation.batch_on,
        )

    async def get(self, key: str) -> bytes | None:
        """Reads one record, as a transaction of its own."""
        return await _wait(self._native.get(key, depth.get()))

    async def counter(self, key: str) -> int:
        """Reads one counter, as a transaction of its own. Read a busy one from a snapshot."""
        return await _wait(self._native.counter(key, depth.get()))

    async def snapshot(self) -> Snapshot:
        """The whole database as it was a few seconds ago. Its reads never conflict."""
        return Snapshot(await _wait(self._native.snapshot()))

    def table(
        self, prefix: str, cursor: str | None = None, *, limit: int = MOST_ROWS
    ) -> AsyncIterator[TablePage]:
        """All that this member may read under a table or a prefix, as of one seal, page by page.

        The first page waits about 3 s, for a seal that has all that was saved. No exception loses a
        page: go on iterating, or call it again with the last page's `cursor`.
        """
        return _Pages(self._native.table(prefix, cursor, limit))

    def feed(self, prefix: str, start: Start = "now") -> Feed[Change]:
        """Each change that this member may read under a table or a prefix, exactly once."""
        return Feed(self._native.feed(prefix, start))

    async def outcome(self, header: bytes) -> Proof | None:
        """A transaction's proof, or `None` if it is aborted for good. It may raise `Unknown`."""
        return await _wait(self._native.outcome(header, False))

    async def receipt(self, header: bytes) -> Proof | None:
        """Like `outcome`, but the proof is made of the shards' seals. It takes a few seconds."""
        return await _wait(self._native.outcome(header, True))
