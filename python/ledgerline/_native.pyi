import os
from datetime import datetime
from types import GenericAlias
from typing import Any, Generic, Self, TypeVar, final

__all__ = [
    "Arrival",
    "Bell",
    "Bill",
    "Call",
    "Change",
    "Charter",
    "ClaimId",
    "Client",
    "Feed",
    "Line",
    "Operation",
    "Proof",
    "Ruling",
    "Snapshot",
    "TableScan",
    "Transaction",
    "accept",
    "account_key",
    "adjudicate",
    "coordinate",
    "correct",
    "deny",
    "enrol",
    "freeze",
    "inbox",
    "offer",
    "pay",
    "read_bills",
    "receive",
    "reference",
    "refund",
    "revealed",
    "reverse",
    "run",
    "settle",
    "story",
    "submit",
    "verify",
    "void",
]

_T = TypeVar("_T", covariant=True)

@final
class Charter:
    """The consortium's members, replicas and rules. A proof means only as much as this copy."""

    def __new__(cls, path: str | os.PathLike[str]) -> Self: ...
    @property
    def members(self) -> list[str]: ...
    @property
    def regions(self) -> list[str]: ...

@final
class Proof:
    """Shows that a transaction is committed for good. Every `Proof` object has been verified."""

    @property
    def id(self) -> str: ...
    @property
    def author(self) -> int:
        """Its place in `Charter.members`."""
    @property
    def time(self) -> datetime: ...
    @property
    def shards(self) -> list[int]: ...
    @property
    def kind(self) -> str:
        """`"votes"`, which 2 leaked keys could forge, or `"receipt"`, which takes 4."""
    @property
    def header(self) -> bytes:
        """What `Client.outcome` and `Client.receipt` take."""
    @property
    def parts(self) -> bytes | None:
        """The author's copy of the transaction. It holds the data, which the proof does not."""
    @property
    def writes(self) -> dict[str, bytes | int | None] | None:
        """If there are parts: each value put, each amount added, and `None` for each delete."""
    @property
    def is_excerpt(self) -> bool:
        """Whether the parts are excerpts. If so, any keys besides `writes` may be written too."""
    def __bytes__(self) -> bytes: ...

def freeze(
    charter: Charter,
    *,
    key: str | os.PathLike[str] | None = None,
    revocation: str | os.PathLike[str] | None = None,
    timeout: float = 10.0,
) -> None:
    """Stops a member's key for good, by its key file or its revocation file. It blocks.

    Unavailable names the shards that did not confirm it in time. The others have stopped the key.
    """

def verify(charter: Charter, proof: bytes, parts: bytes | None = None) -> Proof:
    """Checks a proof offline, and that the parts are the ones committed, or raises InvalidProof."""

@final
class Change:
    """A key was put, deleted or added to during an epoch."""

    @property
    def key(self) -> str: ...
    @property
    def epoch(self) -> int: ...
    @property
    def value(self) -> bytes | None:
        """Only for a write-once table. For another, read what the key holds now."""

    @property
    def op(self) -> str | None:
        """The epoch's last write to it: "put", "delete" or "add". Before level 3, `None`."""

    @property
    def transaction(self) -> str | None:
        """The id of the transaction that made that put or delete."""

    @property
    def author(self) -> str | None:
        """The member who made it."""

@final
class Operation(Generic[_T]):
    """Something for `Client.save` or `Transaction.run` to do."""

    @property
    def request(self) -> bytes:
        """What an idempotency key stands for. `None` if it reads nothing, and so needs none."""

    @property
    def batch_on(self) -> str | None:
        """The key at which `Client.save` lets it share a transaction with other calls."""

    def __class_getitem__(cls, key: Any) -> GenericAlias: ...

@final
class ClaimId:
    """One hospital's bill to one insurer. The hospital chooses `id`."""

    def __new__(cls, *, region: str, patient: str, provider: str, payer: str, id: int) -> Self: ...
    @staticmethod
    def from_key(key: str) -> ClaimId:
        """The claim that the key of a claim, a status, a response or a payment is about."""
    @property
    def key(self) -> str: ...
    @property
    def region(self) -> str: ...
    @property
    def patient(self) -> str: ...
    @property
    def provider(self) -> str: ...
    @property
    def payer(self) -> str: ...
    @property
    def id(self) -> int: ...

@final
class Arrival:
    """A claim in an inbox. It has no lines if its format is wrong, or its body does not open."""

    @property
    def claim(self) -> ClaimId: ...
    @property
    def lines(self) -> list[Line]: ...
    @property
    def place(self) -> int:
        """Its plan's place among the patient's. The first is 1."""
    @property
    def left(self) -> list[int] | None:
        """What the plan before has left to the patient, of each line."""
    @property
    def left_in_all(self) -> int | None:
        """What it has left in all, if the lines share an amount."""
    @property
    def doubts(self) -> list[str]:
        """What the earlier plans' figures leave in doubt. None of it is counted as left."""
    @property
    def replaces(self) -> ClaimId | None:
        """The claim that it corrects."""
    @property
    def reference(self) -> str | None: ...
    @property
    def document(self) -> bytes: ...
    @property
    def is_fhir(self) -> bool:
        """Whether its document is a FHIR Claim."""

@final
class Line:
    """One service on a bill. `billed` is for all its units, and `date` is as 2030-01-31."""

    def __new__(
        cls,
        procedure: str,
        billed: int,
        *,
        units: float = 1.0,
        modifiers: list[str] | None = None,
        date: str | None = None,
    ) -> Self: ...
    @property
    def procedure(self) -> str: ...
    @property
    def billed(self) -> int: ...
    @property
    def units(self) -> float: ...
    @property
    def modifiers(self) -> list[str]: ...
    @property
    def date(self) -> str | None: ...

@final
class Ruling:
    @property
    def approved(self) -> bool: ...
    @property
    def insurer_owes(self) -> int: ...
    @property
    def patient_owes(self) -> int:
        """The deductible, the coinsurance, and the lines that are denied as `PR`."""
    @property
    def patient_owes_by_line(self) -> list[int]:
        """The same of each line, which is the `left` of a claim to the next plan."""
    @property
    def patient_denied(self) -> int:
        """As much of `patient_owes` as is for denied lines."""
    @property
    def adjustment(self) -> int:
        """What the insurer has taken off the amount that the contract allows."""
    @property
    def doubts(self) -> list[str]:
        """What the earlier plans' figures leave in doubt. None of it is counted as left."""

@final
class Bill:
    """A FHIR Claim, mapped and ready to submit."""

    @property
    def claim(self) -> ClaimId:
        """The same identifier always gives the same id."""
    @property
    def doubts(self) -> list[str]:
        """What the earlier plans' figures leave in doubt. None of it is counted as left."""
    def submit(self) -> Operation[tuple[ClaimId, str]]:
        """Gives the claim, and "submitted", "corrected", "voided" or "repeated"."""

def account_key(member: str) -> str:
    """The counter that is a member's balance with the exchange."""

def enrol(
    *,
    region: str,
    patient: str,
    payer: str,
    deductible: int = 0,
    coinsurance_percent: int = 0,
    active: bool = True,
    from_: str | None = None,
    until: str | None = None,
    place: int | None = None,
) -> Operation[None]:
    """The insurer starts, renews or ends a patient's plan. Its days are as 2030-01-31."""

def offer(
    *,
    payer: str,
    provider: str,
    fees: dict[str, int],
    from_: str | None = None,
    until: str | None = None,
) -> Operation[int]:
    """The insurer proposes the most that it allows for each procedure. Gives the offer's number."""

def accept(*, payer: str, provider: str, offer: int | None = None) -> Operation[dict[str, int]]:
    """The hospital agrees to the latest offer, if it is the one named. Gives its fees."""

def refund(claim: ClaimId, *, amount: int) -> Operation[int]:
    """The hospital gives back some of a payment. Gives all that it has refunded of it."""

def submit(
    claim: ClaimId,
    lines: list[Line],
    *,
    reference: str,
    place: int | None = None,
    left: list[int] | None = None,
    after: ClaimId | str | None = None,
    document: bytes | None = None,
) -> Operation[int]:
    """The hospital bills the insurer, and learns how much the contract allows.

    `reference` is its account number for this care, which is the same for every plan.
    """

def correct(
    claim: ClaimId,
    lines: list[Line],
    *,
    id: int,
    place: int | None = None,
    left: list[int] | None = None,
    after: ClaimId | str | None = None,
    reference: str | None = None,
    document: bytes | None = None,
) -> Operation[int]:
    """The hospital voids a claim, and submits number `id` in its place. Gives what it returned."""

def void(claim: ClaimId) -> Operation[int]:
    """The hospital withdraws a claim. Gives what it returned of the payment."""

def reverse(claim: ClaimId) -> Operation[int]:
    """The insurer closes a voided claim. Gives what it restored of the deductible."""

def story(claim: ClaimId) -> Operation[dict[str, Any]]:
    """Either party reads every version of a claim, with its lines, rulings and payments."""

def adjudicate(
    claim: ClaimId,
    *,
    deny: dict[int, str] | None = None,
    document: bytes | None = None,
    accept_doubts: bool = False,
) -> Operation[Ruling]:
    """The insurer prices a claim. `deny` gives reasons by line, from 1: `{2: "CO-97"}`.

    A ruling that is in doubt raises `HarborError`, which says why, unless you `accept_doubts`.
    """

def deny(claim: ClaimId, reason: str, *, document: bytes | None = None) -> Operation[Ruling]:
    """The insurer denies a whole claim, with a group and a reason code such as "CO-50"."""

def pay(claim: ClaimId) -> Operation[int]:
    """The insurer pays the hospital what its ruling says, and learns how much that is."""

def coordinate(claim: ClaimId, *, region: str, patient: str, payer: str) -> Operation[int]:
    """The insurer passes the patient's share to the patient's other plan, and learns the amount.

    `patient` is the `reference` that a hospital has made.
    """

def reference(client: Client, payer: str, patient: str) -> Call[str]: ...
def revealed(client: Client, claim: ClaimId) -> Call[ClaimId]: ...
def inbox(client: Client, start: str | datetime) -> Feed[Arrival]: ...
def run(client: Client, task: str, since: datetime | None) -> Call[dict[str, Any]]: ...
def read_bills(text: str, directory: str) -> tuple[list[Bill], list[str]]: ...
def receive(text: str) -> Operation[None]: ...
def settle(claim: ClaimId, action: str) -> Operation[dict[str, Any]]: ...

@final
class Bell:
    def __new__(cls) -> Self: ...
    def fileno(self) -> int: ...
    def take(self) -> list[int]: ...

@final
class Call(Generic[_T]):
    def __class_getitem__(cls, key: Any) -> GenericAlias: ...
    def wait(self) -> _T: ...
    def poll(self, bell: Bell, ticket: int) -> tuple[_T] | None: ...
    def close(self) -> None: ...

@final
class Feed(Generic[_T]):
    def __class_getitem__(cls, key: Any) -> GenericAlias: ...
    @property
    def cursor(self) -> str: ...
    def next(self, timeout: float | None = None) -> _T | None: ...
    def __iter__(self) -> Self: ...
    def __next__(self) -> _T: ...
    def _open(self) -> None: ...
    def _await_item(self, timeout: float | None) -> Call[tuple[()]]: ...
    def _take_item(self) -> _T | None: ...

@final
class Client:
    def __new__(
        cls, charter: Charter, key: str | os.PathLike[str], keyring: str | os.PathLike[str] | None
    ) -> Self: ...
    def name(self) -> str: ...
    def charter(self) -> Charter: ...
    def clock_ahead(self) -> float: ...
    def get(self, key: str, depth: int) -> Call[bytes | None]: ...
    def counter(self, key: str, depth: int) -> Call[int]: ...
    def transact(
        self,
        idempotency_key: bytes | str | None,
        request: bytes | None,
        timeout: float | None,
        batch_on: str | None,
        prove: bool,
        depth: int,
    ) -> Call[Transaction | tuple[Proof | None, int] | None]: ...
    def snapshot(self) -> Call[Snapshot]: ...
    def table(self, prefix: str, cursor: str | None, limit: int) -> TableScan: ...
    def outcome(self, header: bytes, as_receipt: bool) -> Call[Proof | None]: ...
    def feed(self, prefix: str, start: str | datetime) -> Feed[Change]: ...
    def flush(self) -> None: ...

@final
class Snapshot:
    def as_of(self) -> datetime: ...
    def get(self, key: str) -> Call[bytes | None]: ...
    def get_many(self, keys: list[str]) -> Call[list[bytes | None]]: ...
    def counter(self, key: str) -> Call[int]: ...
    def scan(self, prefix: str, after: str | None, limit: int) -> Call[list[tuple[str, bytes]]]: ...
    def table(self, prefix: str, limit: int) -> TableScan: ...
    def by_index(
        self, index: str, leading: list[str], after: str | None, through: str | None, limit: int
    ) -> Call[list[tuple[str, str]]]: ...

@final
class TableScan:
    def page(
        self, number: int
    ) -> Call[
        tuple[list[tuple[str, bytes]], list[tuple[str, int]], bool, str, datetime, int, int, int]
        | None
    ]: ...

@final
class Transaction:
    def get(self, key: str) -> Call[bytes | None]: ...
    def get_for_update(self, key: str) -> Call[bytes | None]: ...
    def get_many(self, keys: list[str]) -> Call[list[bytes | None]]: ...
    def counter(self, key: str) -> Call[int]: ...
    def scan(self, prefix: str, after: str | None, limit: int) -> Call[list[tuple[str, bytes]]]: ...
    def run(self, operation: Operation[_T]) -> Call[_T]: ...
    def put(self, key: str, value: bytes) -> None: ...
    def create(self, key: str, value: bytes) -> None: ...
    def delete(self, key: str) -> None: ...
    def add(self, key: str, amount: int) -> None: ...
    def nest(self) -> Call[Transaction]: ...
    def keep(self) -> Call[tuple[()]]: ...
    def end(self, returned: bool) -> None: ...
