"""A client for Ledgerline, a database shared by organizations that do not trust each other.

The classes here block. Those in `ledgerline.aio` are the same for asyncio.
"""

from ledgerline import aio
from ledgerline._blocking import Client, Snapshot, Transaction
from ledgerline._common import Saved
from ledgerline._native import Change, Charter, Feed, Proof, freeze, verify
from ledgerline._table import TablePage
from ledgerline._transactional import transactional
from ledgerline.errors import (
    AlreadyExists,
    AlreadySaved,
    Conflict,
    CursorExpired,
    Denied,
    Error,
    Expired,
    InvalidProof,
    KeyReused,
    Unavailable,
    Unknown,
)

__all__ = [
    "AlreadyExists",
    "AlreadySaved",
    "Change",
    "Charter",
    "Client",
    "Conflict",
    "CursorExpired",
    "Denied",
    "Error",
    "Expired",
    "Feed",
    "InvalidProof",
    "KeyReused",
    "Proof",
    "Saved",
    "Snapshot",
    "TablePage",
    "Transaction",
    "Unavailable",
    "Unknown",
    "aio",
    "freeze",
    "transactional",
    "verify",
]
