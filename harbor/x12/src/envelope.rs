//! Interchanges, groups and transaction sets.
//!
//! A set counts only if its trailer is there and agrees with it: a file that was cut short must not
//! bill half a claim. The whole sets before the cut are still good.

use std::iter::Peekable;
use std::vec;

use crate::claim::{Found, Kind};
use crate::fault::Code;
use crate::values::date;
use crate::{Effect, Fault, NotX12, Remark, Segment, hierarchy, segment};

#[derive(Debug)]
pub struct Interchange {
    pub(crate) header: Segment,
    pub groups: Vec<Group>,
    /// What is wrong with it outside its groups. It rejects no claim that is in a whole set.
    pub faults: Vec<Fault>,
}

#[derive(Debug)]
pub struct Group {
    pub(crate) header: Segment,
    pub sets: Vec<Set>,
    /// As its trailer counts them.
    pub(crate) declared_sets: Option<usize>,
    pub(crate) errors: Vec<(u8, Fault)>,
}

#[derive(Debug)]
pub struct Set {
    pub(crate) header: Segment,
    /// What is wrong with its envelope, with the 999's code for that. It rejects all its claims.
    pub(crate) error: Option<(&'static str, Fault)>,
    /// Tells it from another set with the same claims: its `BHT`, and its control numbers.
    pub batch: String,
    /// When its `BHT` says that it was made, as `YYYYMMDDHHMMSS`.
    pub made: Option<u64>,
    /// Whether its `BHT02` says that it has been sent before.
    pub is_reissue: bool,
    pub claims: Vec<Found>,
}

impl Interchange {
    /// Whether its sender has marked it as test data, or as only for information. That must move no money.
    pub fn is_test(&self) -> bool {
        ["T", "I"].iter().any(|it| self.header.element(15).eq_ignore_ascii_case(it))
    }

    pub fn sets(&self) -> impl Iterator<Item = &Set> {
        self.groups.iter().flat_map(|group| &group.sets)
    }

    /// The faults that no claim's result will show.
    pub fn loose_faults(&self) -> impl Iterator<Item = &Fault> {
        let of_groups = self.groups.iter().flat_map(|group| &group.errors).map(|it| &it.1);
        let of_sets = self.sets().filter(|set| set.claims.is_empty()).flat_map(|set| &set.error);
        self.faults.iter().chain(of_groups).chain(of_sets.map(|it| &it.1))
    }
}

type Segments = Peekable<vec::IntoIter<Segment>>;

pub fn read(file: &[u8]) -> Result<Vec<Interchange>, NotX12> {
    let (mut segments, mut interchanges) =
        (segment::split(file)?.into_iter().peekable(), Vec::new());
    while let Some(header) = segments.next() {
        interchanges.push(interchange(header, &mut segments));
    }
    Ok(interchanges)
}

fn next_unless(segments: &mut Segments, ids: &[&str]) -> Option<Segment> {
    segments.next_if(|segment| !ids.contains(&segment.id()))
}

fn same_number(a: &str, b: &str) -> bool {
    a.trim_start_matches('0') == b.trim_start_matches('0')
}

/// Reports the first of a run of segments that belong nowhere, and passes over the run.
fn stray(first: &Segment, segments: &mut Segments, until: &[&str]) -> Fault {
    while next_unless(segments, until).is_some() {}
    first.fault(Code::UnexpectedSegment, "this, and what follows it, is in no transaction set")
}

fn interchange(header: Segment, segments: &mut Segments) -> Interchange {
    let (mut groups, mut faults, mut trailer) = (Vec::new(), Vec::new(), None);
    while let Some(segment) = next_unless(segments, &["ISA"]) {
        match (segment.id(), &trailer) {
            ("GS", None) => groups.push(group(segment, segments)),
            ("IEA", None) => trailer = Some(segment),
            ("TA1", None) => {}
            _ => faults.push(stray(&segment, segments, &["ISA", "GS", "IEA"])),
        }
    }
    let agrees = |trailer: &Segment| {
        trailer.element(1).parse() == Ok(groups.len())
            && same_number(trailer.element(2), header.element(13))
    };
    faults.extend(match trailer {
        None => Some(header.fault(Code::Other, "it has no IEA: the file may have been cut short")),
        Some(it) if agrees(&it) => None,
        Some(it) => Some(it.fault(Code::Other, "it must count the groups, and repeat ISA13")),
    });
    Interchange { header, groups, faults }
}

fn group(header: Segment, segments: &mut Segments) -> Group {
    let (mut sets, mut errors) = (Vec::new(), Vec::new());
    while let Some(segment) = next_unless(segments, &["ISA", "IEA", "GS", "GE"]) {
        match segment.id() {
            "ST" => sets.push(set(&header, segment, segments)),
            _ => errors.push((5, stray(&segment, segments, &["ISA", "IEA", "GS", "GE", "ST"]))),
        }
    }
    let trailer = segments.next_if(|segment| segment.id() == "GE");
    let declared_sets = trailer.as_ref().and_then(|trailer| trailer.element(1).parse().ok());
    errors.extend(match &trailer {
        None => {
            Some((3, header.fault(Code::Other, "it has no GE: the file may have been cut short")))
        }
        Some(it) if !same_number(it.element(2), header.element(6)) => {
            Some((4, it.fault(Code::Other, "it must repeat the control number in GS06")))
        }
        Some(it) if declared_sets != Some(sets.len()) => {
            Some((5, it.fault(Code::Other, format!("the group has {} sets", sets.len()))))
        }
        Some(_) => None,
    });
    Group { header, sets, declared_sets, errors }
}

fn set(group: &Segment, header: Segment, segments: &mut Segments) -> Set {
    let next = || next_unless(segments, &["ISA", "IEA", "GS", "GE", "ST", "SE"]);
    let body: Vec<Segment> = std::iter::from_fn(next).collect();
    let trailer = segments.next_if(|segment| segment.id() == "SE");
    let version = [header.element(3), group.element(8)].into_iter().find(|it| !it.is_empty());
    let kind = Kind::of_version(version.unwrap_or_default()).filter(|_| header.element(1) == "837");
    let beginning = body.iter().find(|segment| segment.id() == "BHT");
    let mut claims = hierarchy::find_all(kind.unwrap_or(Kind::Professional), &body);

    let (count, fault) =
        (body.len() + 2, |at: &Segment, reason: &str| at.fault(Code::Other, reason));
    let error = match (&trailer, beginning) {
        _ if kind.is_none() => {
            Some(("1", fault(&header, "only 837 sets of 005010X222 and 005010X223 are taken")))
        }
        (None, _) => Some(("2", fault(&header, "it has no SE: the file may have been cut short"))),
        (Some(it), _) if !same_number(it.element(2), header.element(2)) => {
            Some(("3", fault(it, "it must repeat the control number in ST02")))
        }
        (Some(it), _) if it.element(1).parse() != Ok(count) => {
            Some(("4", fault(it, &format!("SE01 must count the set's {count} segments"))))
        }
        (_, Some(it)) if !["CH", ""].contains(&it.element(6)) => Some((
            "5",
            fault(it, "BHT06 must be CH: encounters and subrogation ask for no payment"),
        )),
        _ if claims.is_empty() => Some(("5", fault(&header, "the set has no claims"))),
        _ => None,
    };
    if let Some((_, fault)) = &error {
        claims.iter_mut().for_each(|found| found.claim = Err(fault.clone()));
    }
    let made = beginning.and_then(made);
    // A time that cannot be read would let an old replacement undo a newer one.
    if made.is_none() && beginning.is_some_and(|it| !it.element(4).is_empty()) {
        let why = "order a claim's versions, so they must be such as 20300131 and 0930";
        let sound = claims.iter_mut().flat_map(|found| &mut found.claim);
        for claim in sound.filter(|it| it.frequency == crate::Frequency::Replacement) {
            claim.remarks.insert(0, Remark::new("BHT04 and BHT05", Effect::Refused(why)));
        }
    }
    let is_reissue = beginning.is_some_and(|it| it.element(2) == "18");
    let beginning = beginning.map(Segment::to_string).unwrap_or_default();
    let batch = format!("{beginning}{}*{}", group.element(6), header.element(2));
    Set { header, error, batch, made, is_reissue, claims }
}

fn made(beginning: &Segment) -> Option<u64> {
    let (day, time) = (beginning.element(4), beginning.element(5));
    let (minute, second) = (time.get(..4)?, time.get(4..6).unwrap_or("00"));
    date(day).and(format!("{day}{minute}{second}").parse().ok())
}
