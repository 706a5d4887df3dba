//! Whose each claim of an 837 is: the levels that it is under.
//!
//! A level begins with its `HL`. If that has been left out, its other segments follow someone else's level or claim. It
//! is then unknown whose that claim is, and whose the next ones are, until an `HL` begins such a level afresh.

use std::collections::BTreeSet;

use crate::claim::{Kind, until};
use crate::fault::{Code, Wrong};
use crate::{Claim, Fault, Found, Segment};

/// The billing provider's, the subscriber's and the dependant's.
const LEVELS: [&str; 3] = ["20", "22", "23"];

/// The relationship of a patient who is the subscriber.
pub(crate) const SELF: &str = "18";

/// The levels that a claim is under, each from its `HL` on.
#[derive(Clone, Copy, Default)]
pub(crate) struct Above<'a>(pub [&'a [Segment]; 3]);

impl<'a> Above<'a> {
    /// A level that names another parent than the one before it is under none, so that no claim goes
    /// to the wrong subscriber.
    fn linked(mut self) -> Above<'a> {
        for depth in 1..LEVELS.len() {
            if let ([parent, ..], [child, ..]) = (self.0[depth - 1], self.0[depth])
                && parent.element(1) != child.element(2)
            {
                self.0[..depth].fill(&[]);
            }
        }
        self
    }
}

/// The depth of the level whose party a segment names, if it names one.
fn depth_of(segment: &Segment) -> Option<usize> {
    match (segment.id(), segment.element(1)) {
        ("NM1", "85" | "87" | "PE") => Some(0),
        ("SBR", _) | ("NM1", "IL" | "PR") => Some(1),
        ("PAT", "" | SELF) => None,
        ("PAT", _) | ("NM1", "QC") => Some(2),
        _ => None,
    }
}

/// The segments of a claim, from its `CLM` on, that belong to a level. Another plan's loops name its own parties.
pub(crate) fn strays(run: &[Segment]) -> impl Iterator<Item = &Segment> {
    let plans = until(run, &["SBR", "LX"]).len()..until(run, &["LX"]).len();
    let is_stray = move |(at, it): &(usize, &Segment)| {
        let may_be_of_plan = it.id() != "PAT" && !it.is("NM1", "87") && !it.is("NM1", "PE");
        depth_of(it).is_some() && !(may_be_of_plan && plans.contains(at))
    };
    run.iter().enumerate().filter(is_stray).map(|(_, it)| it)
}

pub(crate) fn find_all(kind: Kind, body: &[Segment]) -> Vec<Found> {
    let parents = body.iter().filter(|it| it.id() == "HL").map(|it| it.element(2)).collect();
    let (mut above, mut astray, mut found) = (Above::default(), [None; 3], Vec::new());
    for run in body.chunk_by(|_, next| !["HL", "CLM"].contains(&next.id())) {
        let depth = LEVELS.iter().position(|code| *code == run[0].element(3));
        let strays = match (run[0].id(), depth) {
            ("CLM", _) => Vec::from_iter(strays(run)),
            ("HL", Some(depth)) => {
                above.0[depth..].fill(&[]);
                astray[depth..].fill(None);
                above.0[depth] = run;
                run.iter().filter(|it| depth_of(it) != Some(depth)).collect()
            }
            _ => {
                above = Above::default();
                continue;
            }
        };
        for (depth, stray) in strays.into_iter().filter_map(|it| Some((depth_of(it)?, it))) {
            astray[depth].get_or_insert(stray);
        }
        if run[0].id() == "CLM" {
            let claim = Claim::new(kind, above.linked(), run)
                .and_then(|claim| check(above, astray, &parents).map(|()| claim));
            let (position, account) = (run[0].position, run[0].element(1).to_owned());
            found.push(Found { position, account, claim });
        }
    }
    found
}

/// `parents` are the numbers of the levels that have others under them.
fn check(
    Above([_, insured, patient]): Above,
    astray: [Option<&Segment>; 3],
    parents: &BTreeSet<&str>,
) -> Result<(), Fault> {
    if let Some(stray) = astray.into_iter().flatten().next() {
        let why = "it needs an HL of its own before it, to tell whose each claim is";
        return Err(stray.fault(Code::UnexpectedSegment, why));
    }
    let is_own = insured.iter().any(|it| it.id() == "SBR" && it.element(2) == SELF);
    match insured.first().filter(|_| patient.is_empty() && !is_own) {
        Some(level) if level.element(4) == "1" && !parents.contains(level.element(1)) => {
            Err(level.wrong(4, Wrong::Value, "it announces a dependant, whose level is missing"))
        }
        _ => Ok(()),
    }
}
