//! The 999: whether each set was well-formed, and where it was not.
//!
//! A set in which only some claims are malformed is "accepted, with errors", and each of those is
//! named. Whether the ledger takes a well-formed claim is no part of a 999.

use std::time::SystemTime;

use crate::fault::Code;
use crate::writer::{Body, Envelope, clean, fitted};
use crate::{Address, Fault, Group, Interchange, Set};

/// An interchange for each that has a group, addressed to its sender and with its control number.
pub fn acknowledge(interchanges: &[Interchange], at: SystemTime) -> String {
    let answer = |interchange: &Interchange| {
        let (header, group) = (&interchange.header, &interchange.groups.first()?.header);
        let address = |at: usize, application| Address {
            qualifier: header.element(at).into(),
            id: header.element(at + 1).into(),
            application: group.element(application).into(),
        };
        let envelope = Envelope {
            from: &address(7, 3),
            to: &address(5, 2),
            at,
            control_number: header.element(13).parse().unwrap_or(1),
            is_test: interchange.is_test(),
            contents: ["FA", "999", "005010X231A1"],
        };
        Some(envelope.around(interchange.groups.iter().map(answer_group).collect()))
    };
    interchanges.iter().filter_map(answer).collect()
}

fn answer_group(Group { header, sets, declared_sets, errors }: &Group) -> Body {
    let mut body = Body::default();
    let (code, version) =
        (fitted(header.element(1), 2, 2, "HC"), fitted(header.element(8), 1, 12, "005010"));
    let number = header.element(6).parse::<u32>().unwrap_or(0) % 1_000_000_000;
    body.add(&["AK1", &code, &number.to_string(), &version]);
    let verdicts: Vec<&str> = sets.iter().map(|set| answer_set(set, &mut body)).collect();
    let accepted = verdicts.iter().filter(|verdict| **verdict != "R").count();
    let verdict = match accepted {
        0 => "R",
        _ if accepted < sets.len() => "P",
        _ if verdicts.contains(&"E") || !errors.is_empty() => "E",
        _ => "A",
    };
    let counts = [declared_sets.unwrap_or(sets.len()), sets.len(), accepted]
        .map(|it| it.min(999_999).to_string());
    let error = errors.last().map(|(code, _)| code.to_string()).unwrap_or_default();
    body.add(&["AK9", verdict, &counts[0], &counts[1], &counts[2], &error]);
    body
}

fn answer_set(set: &Set, body: &mut Body) -> &'static str {
    let (code, number) =
        (fitted(set.header.element(1), 3, 3, "837"), clean(set.header.element(2), 9));
    body.add(&["AK2", &code, &format!("{number:0>4}"), &clean(set.header.element(3), 35)]);
    if let Some((code, _)) = set.error {
        body.add(&["IK5", "R", code]);
        return "R";
    }
    let faults = Vec::from_iter(
        set.claims.iter().filter_map(|it| Some((&it.account, it.claim.as_ref().err()?))),
    );
    for (account, fault) in &faults {
        point_at(fault, set.header.position, account, body);
    }
    let (verdict, code) = match faults.len() {
        0 => ("A", ""),
        count if count < set.claims.len() => ("E", "5"),
        _ => ("R", "5"),
    };
    body.add(&["IK5", verdict, code]);
    verdict
}

/// A 999 counts segments from the set's header, which is at `start`.
fn point_at(fault: &Fault, start: usize, account: &str, body: &mut Body) {
    let (id, code) = match fault.code {
        Code::MissingSegment(id) => (id, "3"),
        Code::UnexpectedSegment => (fault.segment.as_str(), "2"),
        Code::Element(..) | Code::Other => (fault.segment.as_str(), "8"),
    };
    let position = (fault.position - start + 1).to_string();
    body.add(&["IK3", &fitted(id, 2, 3, "CLM"), &position, "", code]);
    let account = clean(account, 35);
    if !account.is_empty() {
        body.add(&["CTX", &format!("CLM01:{account}")]);
    }
    if let Code::Element(element, wrong) = fault.code {
        body.add(&["IK4", &element.to_string(), "", &(wrong as u8).to_string()]);
    }
}
