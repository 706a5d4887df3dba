"""The care that was truly given, and the bills that a hospital makes of it."""

from dataclasses import dataclass, field
from datetime import date
from enum import Enum
from typing import Any

from ledgerline.harbor import ClaimId

VISIT, SCAN, XRAY, WARD, INTENSIVE = "99213", "73721", "71046", "0120", "0200"
FEES = {VISIT: 150_00, SCAN: 1200_00, XRAY: 100_00, WARD: 1500_00, INTENSIVE: 1800_00}
OWN_CODES = {SCAN: "MRI-KNEE", XRAY: "XRAY"}

# Each plan pays so little that something is left for the third.
COINSURANCE = {"m0": 70, "m1": 80, "m2": 60}
INSURERS = list(COINSURANCE)


class Form(Enum):
    TYPED = "typed"
    X12 = "837"
    FHIR = "FHIR"


@dataclass(frozen=True)
class Patient:
    name: str
    has_one_member_id: bool

    def member_id(self, insurer: str) -> str:
        return self.name if self.has_one_member_id else f"{self.name}at{insurer}"


@dataclass(frozen=True)
class Service:
    """One thing that was done once. A stay's units are its nights."""

    patient: Patient
    code: str
    modifier: str
    day: date
    units: int = 1

    @property
    def is_stay(self) -> bool:
        return self.code == WARD

    @property
    def charge(self) -> int:
        return FEES[self.code] * self.units * 3 // 2


@dataclass(frozen=True)
class Line:
    """A service as one bill spells it."""

    service: Service
    code: str
    contract_code: str
    modifier: str


@dataclass(eq=False)
class Bill:
    """One version of a claim. What follows `replaces` is filled in once it is saved."""

    insurer: str
    place: int
    lines: list[Line]
    form: Form
    is_institutional: bool
    account: str
    patient_names: tuple[str, ...]
    follows: "Bill | None"
    replaces: "Bill | None"
    claim: ClaimId = field(init=False)
    # Its latest version in the claim's story.
    stored: dict[str, Any] = field(default_factory=dict)
    is_replaced: bool = False
    is_reopened: bool = False
    was_plain: bool = False
    has_accepted_doubt: bool = False

    @property
    def patient(self) -> Patient:
        return self.lines[0].service.patient

    @property
    def member_id(self) -> str:
        return self.patient.member_id(self.insurer)

    @property
    def stands(self) -> bool:
        return not self.is_replaced and not self.stored["void"]

    @property
    def chain(self) -> list["Bill"]:
        """The bills to the earlier plans, in order, and then this one."""
        return [*(self.follows.chain if self.follows else []), self]

    @property
    def rulings(self) -> list[tuple[Line, dict[str, Any]]]:
        return list(zip(self.lines, self.stored["lines"], strict=True))

    def ruling_on(self, service: Service) -> dict[str, Any]:
        return next(ruled for line, ruled in self.rulings if line.service == service)

    def __str__(self) -> str:
        lines = " ".join(f"{it.contract_code}:{it.modifier}@{it.service.day}" for it in self.lines)
        words = [self.form.value, "I" if self.is_institutional else "P", self.member_id]
        words += [f"to {self.insurer} in place {self.place} on {self.account}", lines]
        words += self.patient_names
        words += [f"after {self.follows.claim.id}"] if self.follows else []
        words += [f"replacing {self.replaces.claim.id}"] if self.replaces else []
        return " ".join(words)
