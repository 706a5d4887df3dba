//! Every segment that an 837's claim may have, by its loop, with what it means for the amounts.
//!
//! The tables have all that the 5010 guides allow, and what systems still send of 4010. A segment or a qualifier that is
//! not listed for its loop refuses the claim. An element or a code that is not listed is a doubt.

use crate::claim::{loops, until};
use crate::extent::of_span;
use crate::fault::Code;
use crate::hierarchy::{SELF, strays};
use crate::other_plans::{is_of_a_ruling, is_place};
use crate::remarks::Effect::*;
use crate::remarks::{Table, listed};
use crate::values::{date, scaled};
use crate::{CONDITION_CODES, Claim, Fault, Frequency, Remark, Segment, VALUE_CODES};

/// References, notes and clinical facts. `hierarchy` holds the segments that name a party to their places.
const ANYWHERE: Table = &[
    (Inert, "HL NM1 N2 N3 N4 REF PER PRV PAT DMG NTE K3 PWK CL1 OI MOA MIA"),
    (Inert, "CR1 CR2 CR3 CR5 CR6 CR7 CRC HSD MEA LIN CTP LQ FRM"),
    (Inert, "QTY*PT QTY*FL QTY*CA QTY*CD QTY*LA"),
    (Inert, "DTP*435 DTP*096"),
    (Inert, "DTP*573 DTP*431 DTP*454 DTP*304 DTP*453 DTP*439 DTP*484 DTP*455"),
    (Inert, "DTP*471 DTP*314 DTP*360 DTP*361 DTP*297 DTP*296 DTP*090 DTP*091 DTP*444 DTP*050"),
    (Inert, "DTP*607 DTP*463 DTP*461 DTP*738 DTP*739 DTP*011 DTP*438 DTP*330 DTP*938"),
];

/// Loops 2000A to 2000C.
const LEVELS: Table = &[(Used, "SBR CUR*85")];

/// Loop 2300. What the patient has paid, or is expected to, is between the patient and the hospital.
const CLAIM: Table = &[
    (Used, "CLM DTP*434 DTP*472 HI"),
    (Inert, "AMT*F5 AMT*F3 AMT*C5 AMT*NE AMT*MA"),
    (Accepted, "CN1*09"),
    (CoveredDays, "QTY*CA"),
    (UncoveredDays, "QTY*NA"),
    (Doubt, "CN1 HCP"),
];

/// Loops 2320 and 2330. What a plan has allowed does not say who owes it.
const PLAN: Table = &[
    (Used, "SBR CAS AMT*D AMT*EAF AMT*A8"),
    (Inert, "AMT*B6 AMT*AAE AMT*AU AMT*T3 AMT*T AMT*T2"),
    (Owed, "AMT*F2"),
    (PaidBefore, "AMT*C4 AMT*N1"),
    (Doubt, "AMT*F5"),
];

/// Loop 2400. Taxes, postage and purchase prices are parts of the line's charge.
const LINE: Table = &[
    (Used, "LX SV1 SV2 DTP*472 DTP*434"),
    (Inert, "SV5 PS1 AMT*T AMT*F4 AMT*GT AMT*N8 AMT*AAE"),
    (Accepted, "CN1*09"),
    (Doubt, "CN1 HCP"),
];

/// Loop 2430.
const RULING: Table = &[(Used, "SVD CAS AMT*EAF DTP*472"), (Inert, "AMT*B6 AMT*AAE")];

/// The elements that are used or inert, of the segments that give amounts.
const ELEMENTS: [(&str, &[usize]); 6] = [
    ("CLM", &[1, 2, 5, 6, 7, 8, 9, 10, 11, 12, 16, 18, 20]),
    ("SV1", &[1, 2, 3, 4, 5, 6, 7, 9, 11, 12]),
    ("SV2", &[1, 2, 3, 4, 5, 6, 7]),
    ("SVD", &[1, 2, 3, 4, 5, 6]),
    ("CAS", &[1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15, 16, 17, 18, 19]),
    ("AMT", &[1, 2]),
];

/// The lists of an `HI` that are of diagnoses, case mixes and events.
const CLINICAL: &str = "ABK BK ABF BF ABJ BJ APR PR ABN BN DR BH TC BBR BR BBQ BQ CAH BP BO";

/// Only the first of each is read, so no other may differ from it.
const SINGLE: &str = "SBR CUR NM1*85 NM1*IL NM1*PR NM1*QC REF*F8";

const PREDETERMINATION: &str = "08";

impl Segment {
    fn is_named(&self, name: &str) -> bool {
        let rest = name.strip_prefix(self.id());
        rest.is_some_and(|it| it.is_empty() || it.strip_prefix('*') == Some(self.element(1)))
    }
}

/// Of a `claim` that has been read from these `levels`, and from this `run` that begins with its `CLM`.
pub(crate) fn remarks(
    claim: &Claim,
    levels: [&[Segment]; 3],
    run: &[Segment],
) -> Result<Vec<Remark>, Fault> {
    let (head, own) = (until(run, &["LX"]), until(run, &["LX", "SBR"]));
    let plans = loops(head, "SBR").map(|plan| (plan, PLAN));
    let rulings = loops(run, "LX").flat_map(|line| loops(line, "SVD")).map(|it| (it, RULING));
    let mut remarks = of_loop(own, CLAIM)?;
    for (segments, table) in levels.into_iter().map(|it| (it, LEVELS)).chain(plans).chain(rulings) {
        remarks.extend(of_loop(segments, table)?);
    }

    // The lines' amounts are held against the claim together. A line that gives none accepts its charge.
    let (mut of_lines, mut accepted) = (Vec::new(), 0);
    for (line, service) in loops(run, "LX").zip(&claim.services) {
        let found = of_loop(until(line, &["SVD"]), LINE)?;
        accepted +=
            found.iter().map(|it| it.cents).find(|it| *it > 0).unwrap_or(service.cents.into());
        of_lines.extend(found);
    }
    of_lines.iter_mut().for_each(|remark| remark.cents = accepted);
    remarks.extend(of_lines);

    for name in SINGLE.split(' ') {
        if differ(levels.into_iter().flatten().chain(own), name) {
            remarks.push(Remark::new(name, Refused("is given twice")));
        }
    }
    remarks.extend(of_parties(claim, levels, run));
    if !is_place(&claim.responsibility) {
        remarks.push(Remark::new("SBR01", Refused("must be P, S, T, A to H, or U")));
    }
    if run[0].element(19) == PREDETERMINATION {
        remarks.push(Remark::new("CLM19", Refused("asks for an estimate, and not for payment")));
    }
    if claim.frequency == Frequency::Original && claim.original.is_some() {
        remarks.push(Remark::new("REF*F8 in a claim that replaces none", Doubt));
    }
    Ok(remarks)
}

/// Where a claim gives its patient, its payee or its stay in two ways.
fn of_parties(claim: &Claim, levels: [&[Segment]; 3], run: &[Segment]) -> Vec<Remark> {
    let ([_, insured, patient], own) = (levels, until(run, &["LX", "SBR"]));
    let is_of_another = |it: &Segment| it.id() == "SBR" && !["", SELF].contains(&it.element(2));
    let twice = [(patient, "DMG"), (own, "DTP*435"), (own, "DTP*096"), (own, "CL1")];
    let twice = twice.map(|(all, name)| (differ(all.iter(), name), name, "is given twice"));
    let all = [
        (strays(run).next().is_some(), "the claim", "has a party whose HL is missing"),
        (
            claim.dependant.is_none() && insured.iter().any(is_of_another),
            "SBR02",
            "says that the patient is not the subscriber, so the patient needs a level (HL 23)",
        ),
        (
            !["", "Y", "W"].iter().any(|it| run[0].element(8).eq_ignore_ascii_case(it)),
            "CLM08",
            "must be Y or W, since only the provider can be paid",
        ),
    ];
    let found = all.into_iter().chain(twice).filter(|(is_so, ..)| *is_so);
    found.map(|(_, name, why)| Remark::new(name, Objection(why))).collect()
}

/// Whether two of the `segments` with this `name` say different things.
fn differ<'a>(segments: impl Iterator<Item = &'a Segment>, name: &str) -> bool {
    let mut texts = segments.filter(|it| it.is_named(name)).map(Segment::to_string);
    texts.next().is_some_and(|first| texts.any(|it| it != first))
}

fn of_loop(segments: &[Segment], table: Table) -> Result<Vec<Remark>, Fault> {
    let mut remarks = Vec::new();
    for segment in segments {
        let (id, is_it) = (segment.id(), |name: &str| segment.is_named(name));
        let effect = listed(table, is_it).or_else(|| listed(ANYWHERE, is_it));
        // The first release stored claims with such a segment above them, which must stay readable.
        if effect.is_none() && is_of_a_ruling(segment) && table != LEVELS {
            let why = "it must be under its plan's SBR, or in a line's ruling that begins with SVD";
            return Err(segment.fault(Code::UnexpectedSegment, why));
        }
        let effect = effect.unwrap_or(Refused("does not belong in its loop of an 837"));
        if ![Used, Inert].contains(&effect) {
            // Another segment's first element may be a patient's data.
            let is_qualified = ["AMT", "CN1", "CUR", "DTP", "QTY"].contains(&id);
            let name = if is_qualified { &format!("{id}*{}", segment.element(1)) } else { id };
            remarks.extend(match effect {
                Owed | Accepted | PaidBefore | CoveredDays | UncoveredDays => {
                    Remark::new(name, effect).with_amount(scaled(segment.element(2), 2))
                }
                _ => Some(Remark::new(name, effect)),
            });
        }
        if let Some((_, known)) = ELEMENTS.iter().find(|(name, _)| *name == id) {
            let others = segment.given().filter(|(number, _)| !known.contains(number));
            remarks.extend(others.map(|(it, _)| Remark::new(&format!("{id}{it:02}"), Doubt)));
        } else if id == "HI" {
            remarks.extend(segment.given().filter_map(|(_, text)| of_code(text)));
        }
    }
    Ok(remarks)
}

fn of_code(element: &str) -> Option<Remark> {
    let [list, code, span, amount] =
        [0, 1, 3, 4].map(|at| element.split(':').nth(at).unwrap_or("").trim());
    match list {
        _ if code.is_empty() || CLINICAL.split(' ').any(|it| it == list) => None,
        "BE" => VALUE_CODES.remark(code, 0).with_amount(scaled(amount, 2)),
        "BG" => Some(CONDITION_CODES.remark(code, 0)),
        "BI" => {
            let (first, last) = span.split_once('-').unwrap_or_default();
            Some(of_span(code, [date(first).as_deref(), date(last).as_deref()]))
        }
        _ => Some(Remark::new("an HI of an unknown list of codes", Doubt)),
    }
}
