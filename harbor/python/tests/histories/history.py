"""Draws one history of a family's bills from a seed, and checks it after every step."""

from collections import Counter
from collections.abc import Callable
from dataclasses import replace
from datetime import date
from itertools import count
from random import Random

from histories import forms, oracle
from histories.care import (
    INSURERS,
    INTENSIVE,
    OWN_CODES,
    SCAN,
    VISIT,
    WARD,
    XRAY,
    Bill,
    Form,
    Line,
    Patient,
    Service,
)
from histories.desk import Desk, Refused
from ledgerline import harbor

DAYS = [date(2025, 1, 31), date(2025, 2, 1)]
STEPS = 24


class Broken(AssertionError):
    """A promise that a history has broken, and the bills that show it."""

    def __init__(self, promise: str, log: list[str], bills: tuple[Bill, ...]) -> None:
        super().__init__("\n".join([promise, *(f"* {it}" for it in bills), "", *log]))
        self.promise, self.bills = promise, bills


class History:
    """Each history has habits of its own, so that rare mixes of steps are common in some."""

    def __init__(self, seed: int, desk: Desk) -> None:
        self.seed, self.desk = seed, desk
        self.random = random = Random(seed)
        self.forms = random.sample(list(Form), random.randint(1, 3))
        self.renaming_insurers = random.choice([[], [], INSURERS, random.sample(INSURERS, 1)])
        self.new_accounts = random.choice([0, 0, 0.3, 1])
        self.misspellings = random.choice([0, 0.3])
        self.splitting = random.choice([0, 0.5])
        self.spellings = random.choice([1, 4])
        self.accepting = random.choice([0, 0, 0.3])
        patients = [Patient(f"p{seed}", random.random() < 0.6)]
        if random.random() < 0.15:
            patients.append(replace(patients[0], name=f"twin{seed}"))
        self.care = dict(zip(patients, self.draw_care(patients), strict=True))
        self.bills: list[Bill] = []
        self.numbers = count(1)
        self.log = [f"seed {seed}"]
        self.counts: Counter[str] = Counter()

    def draw_care(self, patients: list[Patient]) -> list[list[Service]]:
        first = patients[0]
        if self.random.random() < 0.15:
            care = [Service(first, WARD, "", DAYS[0], units=3)]
        else:
            kinds = [(SCAN, "LT"), (SCAN, "RT"), (XRAY, ""), (VISIT, "")]
            days = DAYS[: self.random.randint(1, len(DAYS))]
            possible = [Service(first, *kind, day) for kind in kinds for day in days]
            care = self.random.sample(possible, self.random.choice([1, 1, 2, 4]))
        return [[replace(it, patient=patient) for it in care] for patient in patients]

    def run(self) -> None:
        for patient in self.care:
            self.desk.enrol(patient)
        before = self.desk.balance()
        steps: list[tuple[Callable[[], None], int]] = [
            (self.bill_first_plan, 4),
            (self.bill_next_plan, 4),
            (self.bill_after_outside, 1),
            (self.correct, 3),
            (self.void, 1),
            (self.approve, 6),
            (self.deny, 3),
            (self.pay, 2),
            (self.refund, 1),
        ]
        weights = [weight * self.random.choice([0.2, 1, 2]) for _, weight in steps]
        self.bill_first_plan()
        for step, _ in self.random.choices(steps, weights, k=STEPS):
            step()
            self.check()
        self.settle_all()
        self.put_right()
        self.require(self.desk.balance() - before == oracle.held(self.bills), "wrong balance")

    def require(self, holds: object, promise: str, *bills: Bill) -> None:
        if not holds:
            raise Broken(promise, self.log, bills)

    def check(self) -> None:
        for pair in oracle.paid_twice(self.bills):
            self.require(False, "paid twice", *pair)
        for bill in oracle.outliving(self.bills):
            self.require(False, "a payment outlives the claim that it follows", bill)

    def note(self, what: str, detail: object) -> None:
        self.counts[what] += 1
        self.log.append(f"{what}: {detail}")

    def standing(self, fits: Callable[[Bill], object] = bool) -> list[Bill]:
        return [it for it in self.bills if it.stands and fits(it)]

    def pick(self, fits: Callable[[Bill], object] = bool) -> Bill | None:
        bills = self.standing(fits)
        return self.random.choice(bills) if bills else None

    # The hospital's steps

    def some_care(self, patient: Patient | None = None) -> list[Service]:
        care = self.care[patient or self.random.choice(list(self.care))]
        return self.random.sample(care, self.random.randint(1, len(care)))

    def bill_first_plan(self) -> None:
        self.send(self.draw_bill(self.random.choice(INSURERS), 1, self.some_care()))

    def bill_after_outside(self) -> None:
        self.send(self.draw_bill(self.random.choice(INSURERS), 2, self.some_care()))

    def bill_next_plan(self) -> None:
        if earlier := self.pick(can_be_followed):
            self.send(self.draw_next(earlier))

    def correct(self) -> None:
        if not (old := self.pick()):
            return
        if not old.follows:
            is_same = self.random.random() < 0.6
            care = services(old) if is_same else self.some_care(old.patient)
            self.send(self.draw_bill(old.insurer, old.place, care, replaces=old))
        elif earlier := self.pick(lambda it: can_be_followed(it) and can_precede(it, old)):
            self.send(self.draw_bill(old.insurer, old.place, services(earlier), earlier, old))

    def void(self, bill: Bill | None = None) -> None:
        if bill := bill or self.pick():
            self.note("voided", bill.claim.id)
            self.desk.hospital.save(harbor.void(bill.claim))
            self.read_all()

    def refund(self) -> None:
        if bill := self.pick(lambda it: oracle.held([it]) >= 1_00):
            self.note("refunded", bill.claim.id)
            self.desk.hospital.save(harbor.refund(bill.claim, amount=1_00))
            self.desk.read(bill)

    def read_all(self) -> None:
        for bill in self.standing():
            self.desk.read(bill)

    def send(self, bill: Bill) -> bool:
        is_lawful = oracle.is_lawful(bill, self.bills)
        bill.was_plain = is_lawful and oracle.is_plain(bill, self.bills)
        try:
            bill.claim = self.desk.send(bill, next(self.numbers))
        except Refused as refusal:
            self.note("refused", f"{bill}: {refusal}")
            self.require(not is_lawful, "a lawful bill is refused", bill)
            return False
        kind = "corrected" if bill.replaces else "submitted"
        self.note(f"{kind} {bill.form.value}", f"{bill.claim.id} is {bill}")
        if bill.replaces:
            bill.replaces.is_replaced = True
            self.read_all()
        self.desk.read(bill)
        self.bills.append(bill)
        return True

    # How a bill is spelt

    def draw_next(self, earlier: Bill) -> Bill:
        others = [it for it in INSURERS if all(it != plan.insurer for plan in earlier.chain)]
        insurer = self.random.choice(others)
        care = services(earlier)
        if self.random.random() < self.splitting:
            care = [self.random.choice(left_over(earlier))]
        return self.draw_bill(insurer, earlier.place + 1, care, earlier)

    def draw_bill(
        self,
        insurer: str,
        place: int,
        care: list[Service],
        follows: Bill | None = None,
        replaces: Bill | None = None,
    ) -> Bill:
        form = self.random.choice(self.forms)
        # A FHIR Claim must have each item of the responses that it carries.
        if follows and any(services(it) != care for it in follows.chain) and form is Form.FHIR:
            form = Form.TYPED
        # An institutional bill for a visit would be the hospital's part of it, which is other care.
        is_institutional = care[0].is_stay or (
            all(it.code != VISIT for it in care) and self.random.random() < 0.3
        )
        lines = [self.draw_line(it, insurer, follows) for it in care]
        names = self.draw_names(care[0].patient, insurer) if form is Form.FHIR else ()
        account = self.draw_account(form, insurer, replaces)
        return Bill(
            insurer, place, lines, form, is_institutional, account, names, follows, replaces
        )

    def draw_line(self, service: Service, insurer: str, follows: Bill | None) -> Line:
        code, modifier = service.code, service.modifier
        if follows:
            code = next(it.code for it in follows.lines if it.service == service)
        elif service.is_stay:
            code = self.random.choice([WARD, INTENSIVE])
        if not service.is_stay and self.random.random() < self.misspellings:
            modifier = self.random.choice([modifier.lower(), modifier or "GA"])
        own = OWN_CODES.get(code, code) if insurer in self.renaming_insurers else code
        return Line(service, code, own, modifier)

    def draw_names(self, patient: Patient, insurer: str) -> tuple[str, ...]:
        literal, record = f"Patient/{patient.name}", f"urn:example:mrn|{patient.name}"
        ledgers = f"urn:ledgerline:patient|r0/{patient.member_id(insurer)}"
        spellings = [(literal,), (record,), (literal, record), (ledgers,)]
        return self.random.choice(spellings[: self.spellings])

    def draw_account(self, form: Form, insurer: str, replaces: Bill | None) -> str:
        """An 837 is known by its payer and account number, so each needs a pair of its own."""
        account = replaces.account if replaces else f"A{self.seed}"
        own = set()
        while replaces:
            own.add(replaces)
            replaces = replaces.replaces
        others = (it for it in self.bills if it not in own and it.insurer == insurer)
        is_taken = form is Form.X12 and any(it.account == account for it in others)
        if is_taken or self.random.random() < self.new_accounts:
            return f"A{self.seed}-{next(self.numbers)}"
        return account

    # The insurers' steps

    def approve(self, bill: Bill | None = None, may_deny: bool = True) -> None:
        if not (bill := bill or self.pick(is_waiting)):
            return
        deny = {}
        if may_deny and len(bill.lines) > 1 and self.random.random() < 0.3:
            deny[self.random.randint(1, len(bill.lines))] = self.random.choice(["PR-204", "CO-50"])
        insurer = self.desk.insurers[bill.insurer]
        try:
            insurer.save(harbor.adjudicate(bill.claim, deny=deny))
        except harbor.HarborError as doubt:
            self.note("in doubt", f"{bill.claim.id}: {doubt}")
            is_plain = bill.was_plain and oracle.is_plain(bill, self.bills)
            self.require(bill.is_reopened or not is_plain, "a plain bill is in doubt", bill)
            if bill.is_reopened or self.random.random() >= self.accepting:
                return
            insurer.save(harbor.adjudicate(bill.claim, deny=deny, accept_doubts=True))
            bill.has_accepted_doubt = True
            self.note("accepted a doubt", bill.claim.id)
        self.note("approved", f"{bill.claim.id}, denying {deny}")
        self.desk.read(bill)
        if not bill.is_reopened:
            due = [0 if at in deny else it for at, it in enumerate(oracle.benefits(bill), 1)]
            owed = [it["insurer_owes_cents"] for it in bill.stored["lines"]]
            self.require(owed == due, f"wrong amounts: {owed}, and not {due}", bill)
        if self.random.random() < 0.5:
            self.pay(bill)

    def deny(self) -> None:
        if bill := self.pick(lambda it: is_waiting(it) and not it.is_reopened):
            reasons = ["PR-204", "CO-16", *(["CO-109"] if bill.place == 1 else [])]
            reason = self.random.choice(reasons)
            self.note("denied", f"{bill.claim.id} as {reason}")
            self.desk.insurers[bill.insurer].save(harbor.deny(bill.claim, reason))
            self.desk.read(bill)

    def pay(self, bill: Bill | None = None) -> None:
        if (bill := bill or self.pick(is_approved)) and is_approved(bill):
            self.note(f"paid in place {bill.place}", bill.claim.id)
            self.desk.insurers[bill.insurer].save(harbor.pay(bill.claim))
            self.desk.read(bill)

    # The end of every history

    def settle_all(self) -> None:
        for bill in self.standing(is_waiting):
            self.approve(bill, may_deny=False)
        for bill in self.standing(is_approved):
            self.pay(bill)
        self.check()

    def put_right(self) -> None:
        """Whatever has happened, voids and one correction get all three plans to pay."""
        self.log.append("putting it right")
        self.misspellings = 0
        kept = self.pick(lambda it: it.place == 1)
        while bill := self.pick(lambda it: it is not kept):
            self.void(bill)
        care = self.care[kept.patient if kept else next(iter(self.care))]
        bill = self.draw_bill(kept.insurer if kept else INSURERS[0], 1, care, replaces=kept)
        while True:
            self.require(self.send(bill), "stuck", bill)
            self.approve(bill, may_deny=False)
            self.pay(bill)
            self.require(bill.stored["payment"], "stuck", bill)
            if bill.place == len(INSURERS):
                break
            bill = self.draw_next(bill)
        self.check()


def services(bill: Bill) -> list[Service]:
    return [it.service for it in bill.lines]


def is_waiting(bill: Bill) -> bool:
    return bool(bill.stored["stage"] == "submitted")


def is_approved(bill: Bill) -> bool:
    return bool(bill.stored["stage"] == "approved")


def left_over(bill: Bill) -> list[Service]:
    return [it for it in services(bill) if forms.left_by(bill, it)]


def can_be_followed(bill: Bill) -> bool:
    is_ruled = bill.stored["ruling"] and not bill.is_reopened
    return bool(is_ruled and bill.place < len(INSURERS) and left_over(bill))


def can_precede(earlier: Bill, later: Bill) -> bool:
    is_another_plan = all(it.insurer != later.insurer for it in earlier.chain)
    return is_another_plan and (earlier.patient, earlier.place + 1) == (later.patient, later.place)
