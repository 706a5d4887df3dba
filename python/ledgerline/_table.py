"""A page of a whole table."""

from dataclasses import dataclass, field
from datetime import datetime

MOST_ROWS = 10_000


@dataclass(frozen=True)
class TablePage:
    """Some of what a member may read of a table. It may be empty, even if there is `more`."""

    records: list[tuple[str, bytes]] = field(repr=False)
    counters: list[tuple[str, int]] = field(repr=False)
    more: bool
    cursor: str = field(repr=False)
    """Pass it to `Client.table` to go on after this page, at the same seal."""
    as_of: datetime
    """The moment of all the pages. A feed that starts at it goes on exactly from there."""
    rows_so_far: int
    shards_done: int
    shards: int
