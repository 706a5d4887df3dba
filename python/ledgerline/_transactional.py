"""The `@transactional` decorator."""

import functools
import inspect
from collections.abc import Callable, Coroutine
from typing import Any, Concatenate, ParamSpec, TypeVar, overload

from ledgerline import aio
from ledgerline._blocking import Client, Transaction, _wait
from ledgerline._common import awaited

P = ParamSpec("P")
T = TypeVar("T")


@overload
def transactional(
    function: Callable[Concatenate[Transaction, P], T],
) -> Callable[Concatenate[Client | Transaction, P], T]: ...


@overload
def transactional(
    function: Callable[Concatenate[aio.Transaction, P], Coroutine[Any, Any, T]],
) -> Callable[Concatenate[aio.Client | aio.Transaction, P], Coroutine[Any, Any, T]]: ...


def transactional(function: Callable[..., Any]) -> Callable[..., Any]:
    """Lets a function whose first parameter is a transaction be called with a client instead.

    With a client, it runs through `Client.transact` and returns once it is saved. With a
    transaction it is part of that one, so such functions compose. Those that are started together
    take effect one after another, in no set order, and one that raises has written nothing.
    """

    def blocking(target: Client | Transaction, /, *args: Any, **kwargs: Any) -> Any:
        if isinstance(target, Transaction):
            with target._joined(_wait(target._for_writing().nest())) as piece:
                value = function(piece, *args, **kwargs)
                _wait(piece._current.native.keep())
            return value
        if not isinstance(target, Client):
            raise TypeError("the first argument must be a ledgerline.Client or Transaction")
        return target.transact(lambda it: function(it, *args, **kwargs)).value

    async def awaiting(target: aio.Client | aio.Transaction, /, *args: Any, **kwargs: Any) -> Any:
        if isinstance(target, aio.Transaction):
            with target._joined(await aio._wait(target._for_writing().nest())) as piece:
                value = awaited(await function(piece, *args, **kwargs))
                await aio._wait(piece._current.native.keep())
            return value
        if not isinstance(target, aio.Client):
            raise TypeError("the first argument must be a ledgerline.aio.Client or Transaction")
        return (await target.transact(lambda it: function(it, *args, **kwargs))).value

    wrapper: Callable[..., Any] = awaiting if inspect.iscoroutinefunction(function) else blocking
    return functools.wraps(function)(wrapper)
