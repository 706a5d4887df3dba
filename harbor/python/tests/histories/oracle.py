"""What must hold, by the manual and the true care. Nothing here asks how Harbor decides."""

from collections.abc import Iterator
from itertools import combinations

from histories import forms
from histories.care import COINSURANCE, FEES, Bill, Form, Line


def names(bill: Bill) -> set[str]:
    """What a hospital's software could know a bill's patient by."""
    own = {f"account {bill.account}", *bill.patient_names}
    if bill.form is Form.FHIR:
        own.add(f"member {bill.member_id}")
    return own.union(*(names(it) for it in (bill.replaces, bill.follows) if it))


def codes(bill: Bill, line: Line) -> set[str]:
    return {line.contract_code} if bill.form is Form.TYPED else {line.contract_code, line.code}


def can_be_known(one: Bill, its: Line, other: Bill, others: Line) -> bool:
    """Whether anyone who has only the bills could see that two lines may be one service."""
    has_a_code = bool(codes(one, its) & codes(other, others))
    has_a_name = bool(names(one) & names(other))
    if set(one.chain) & set(other.chain):
        return True
    if its.service.is_stay and has_a_name:
        return True
    if one.insurer != other.insurer:
        return has_a_name and has_a_code
    # Within a plan, another modifier marks a true repeat.
    return has_a_code and its.modifier.upper() == others.modifier.upper()


def paid_lines(bills: list[Bill]) -> list[tuple[Bill, Line]]:
    return [
        (bill, line)
        for bill in bills
        if bill.stands and bill.stored["payment"]
        for line, ruled in bill.rulings
        if ruled["insurer_owes_cents"]
    ]


def paid_twice(bills: list[Bill]) -> Iterator[tuple[Bill, Bill]]:
    for (one, its), (other, others) in combinations(paid_lines(bills), 2):
        if its.service != others.service or one in other.chain or other in one.chain:
            continue
        apart = set(one.chain) ^ set(other.chain)
        if can_be_known(one, its, other, others) and not any(it.has_accepted_doubt for it in apart):
            yield one, other


def outliving(bills: list[Bill]) -> Iterator[Bill]:
    """The paid bills that rest on a version which is gone."""
    for bill, _ in paid_lines(bills):
        if not all(it.stands and not it.is_reopened for it in bill.chain):
            yield bill


def held(bills: list[Bill]) -> int:
    paid = [it.stored for it in bills if it.stands and it.stored["payment"]]
    return sum(it["payment"]["cents"] - (it["refund"] or {"cents": 0})["cents"] for it in paid)


def benefits(bill: Bill) -> list[int]:
    """What the plan owes for each line that it approves: as if alone, up to what is left."""
    share = 100 - COINSURANCE[bill.insurer]
    alone = [FEES[it.code] * it.service.units * share // 100 for it in bill.lines]
    if bill.place == 1:
        return alone
    return [min(pair) for pair in zip(alone, forms.left(bill), strict=True)]


def lines_beside(bill: Bill, bills: list[Bill]) -> Iterator[Line]:
    """The other claims' lines that a bill must reckon with."""
    for other in bills:
        is_related = other in bill.chain or {bill, bill.replaces} & set(other.chain)
        # A reopened claim asks for nothing, but its own plan is billed again by correcting it.
        is_elsewhere = other.is_reopened and other.insurer != bill.insurer
        if is_related or is_elsewhere or not other.stands:
            continue
        for line, ruled in other.rulings:
            denial = ruled["denial"]
            if not denial or (denial.startswith("PR") and other.place < bill.place):
                yield line


def is_lawful(bill: Bill, bills: list[Bill]) -> bool:
    """Whether a bill is true, and no other asks for its services. It must not be refused."""
    if any(it.modifier.upper() != it.service.modifier for it in bill.lines):
        return False
    if bill.place > 1 and not bill.follows:
        return is_plain(bill, bills)
    return not {it.service for it in bill.lines} & {it.service for it in lines_beside(bill, bills)}


def is_plain(bill: Bill, bills: list[Bill]) -> bool:
    """Whether no other line even looks like one of its own. It must not be in doubt."""
    own = {(it.service.code, it.service.day) for it in bill.lines}
    return not any((it.service.code, it.service.day) in own for it in lines_beside(bill, bills))
