"""The client for threads. It waits without the interpreter's lock, and Ctrl-C interrupts it."""

from abc import ABC, abstractmethod
from collections.abc import Callable, Iterable, Iterator
from contextlib import closing
from typing import TypeVar

from ledgerline import _native
from ledgerline._common import (
    Attempts,
    BaseClient,
    BaseSnapshot,
    BaseTransaction,
    Saved,
    Start,
    depth,
    finished,
)
from ledgerline._native import Call, Change, Feed, Operation, Proof
from ledgerline._table import MOST_ROWS, TablePage

T = TypeVar("T")


def _wait(call: Call[T]) -> T:
    with closing(call):
        return call.wait()


class _Pages(Iterator[TablePage]):
    """It is no generator, since an exception would end one as if it had no more pages."""

    def __init__(self, scan: _native.TableScan) -> None:
        self._scan = scan
        self._returned = 0

    def __next__(self) -> TablePage:
        fields = _wait(self._scan.page(self._returned))
        if fields is None:
            raise StopIteration
        page = TablePage(*fields)
        self._returned += 1
        return page


class _Reader(ABC):
    @property
    @abstractmethod
    def _native(self) -> _native.Transaction | _native.Snapshot: ...

    def get(self, key: str) -> bytes | None:
        """Reads a record."""
        return _wait(self._native.get(key))

    def get_many(self, keys: Iterable[str]) -> list[bytes | None]:
        """Reads several records in one round trip."""
        return _wait(self._native.get_many(list(keys)))

    def counter(self, key: str) -> int:
        """Reads a counter. In a transaction, this conflicts with other transactions' adds."""
        return _wait(self._native.counter(key))

    def scan(self, prefix: str, *, limit: int, after: str | None = None) -> list[tuple[str, bytes]]:
        """The first records under a prefix, which ends in `/` and fixes the placement group."""
        return _wait(self._native.scan(prefix, after, limit))


class Transaction(BaseTransaction, _Reader):
    """One attempt at a transaction. It reads its own writes, which stay here until the end."""

    def get_for_update(self, key: str) -> bytes | None:
        """Reads a record that is about to be written, taking turns with others who update it."""
        return _wait(self._native.get_for_update(key))

    def run(self, operation: Operation[T]) -> T:
        """Makes one of Harbor's operations part of this transaction."""
        return _wait(self._for_writing().run(operation))


class Snapshot(BaseSnapshot, _Reader):
    """The whole database a few seconds ago. It can be read for about a minute."""

    def table(self, prefix: str, *, limit: int = MOST_ROWS) -> Iterator[TablePage]:
        """Like `Client.table`, in this snapshot. Take the first page within its minute."""
        return _Pages(self._native.table(prefix, limit))

    def by_index(
        self,
        index: str,
        *leading: str,
        limit: int,
        after: str | None = None,
        through: str | None = None,
    ) -> list[tuple[str, str]]:
        """The first keys in one of a table's indexes, each with its place: the next `after`."""
        return _wait(self._native.by_index(index, list(leading), after, through, limit))


class Client(BaseClient):
    """One member's client. Threads may share it."""

    def transact(
        self,
        function: Callable[[Transaction], T],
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
            while isinstance(step := attempts.call.wait(), _native.Transaction):
                try:
                    attempts.value = finished(function(attempts.begin(Transaction(step))))
                except Exception as error:
                    attempts.end(error)
                else:
                    attempts.end(None)
            return attempts.result(step)

    def save(
        self,
        operation: Operation[T],
        *,
        idempotency_key: bytes | str | None = None,
        timeout: float | None = None,
    ) -> Saved[T]:
        """Runs one of Harbor's operations. Adjudications for one patient may share a batch."""
        return self.transact(
            lambda transaction: transaction.run(operation),
            idempotency_key=idempotency_key,
            request=operation.request,
            timeout=timeout,
            batch_on=operation.batch_on,
        )

    def get(self, key: str) -> bytes | None:
        """Reads one record, as a transaction of its own."""
        return _wait(self._native.get(key, depth.get()))

    def counter(self, key: str) -> int:
        """Reads one counter, as a transaction of its own. Read a busy one from a snapshot."""
        return _wait(self._native.counter(key, depth.get()))

    def snapshot(self) -> Snapshot:
        """The whole database as it was a few seconds ago. Its reads never conflict."""
        return Snapshot(_wait(self._native.snapshot()))

    def table(
        self, prefix: str, cursor: str | None = None, *, limit: int = MOST_ROWS
    ) -> Iterator[TablePage]:
        """All that this member may read under a table or a prefix, as of one seal, page by page.

        The first page waits about 3 s, for a seal that has all that was saved. No exception loses a
        page: go on iterating, or call it again with the last page's `cursor`.
        """
        return _Pages(self._native.table(prefix, cursor, limit))

    def feed(self, prefix: str, start: Start = "now") -> Feed[Change]:
        """Each change that this member may read under a table or a prefix, exactly once."""
        feed = self._native.feed(prefix, start)
        feed._open()
        return feed

    def outcome(self, header: bytes) -> Proof | None:
        """A transaction's proof, or `None` if it is aborted for good. It may raise `Unknown`."""
        return _wait(self._native.outcome(header, False))

    def receipt(self, header: bytes) -> Proof | None:
        """Like `outcome`, but the proof is made of the shards' seals. It takes a few seconds."""
        return _wait(self._native.outcome(header, True))
