"""Awaiting native calls. All of an event loop's calls share one descriptor."""

import asyncio
import itertools
import weakref
from typing import TypeVar

from ledgerline._native import Bell, Call

T = TypeVar("T")


class _Listener:
    def __init__(self) -> None:
        self.bell = Bell()
        self.tickets = itertools.count()
        self.waiting: dict[int, asyncio.Future[None]] = {}

    def answer(self) -> None:
        for ticket in self.bell.take():
            if (rung := self.waiting.get(ticket)) and not rung.done():
                rung.set_result(None)


# A loop's reader keeps its listener alive, and closing the loop lets both go.
_listeners = weakref.WeakValueDictionary[asyncio.AbstractEventLoop, _Listener]()


async def result_of(call: Call[T]) -> T:
    """The call's next result. It is returned in the same step that takes it, so none is lost."""
    loop = asyncio.get_running_loop()
    if (listener := _listeners.get(loop)) is None:
        listener = _listeners[loop] = _Listener()
        loop.add_reader(listener.bell.fileno(), listener.answer)
    ticket = next(listener.tickets)
    while (result := call.poll(listener.bell, ticket)) is None:
        listener.waiting[ticket] = loop.create_future()
        try:
            await listener.waiting[ticket]
        finally:
            del listener.waiting[ticket]
    return result[0]
