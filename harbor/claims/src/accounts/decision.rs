//! Whether a version may be paid beside another. These functions read nothing.
//!
//! The invariant: if two paid lines that are not void are for one service, and share a name or a plan, then one follows
//! the other through its chain of plans, or a person has accepted a doubt or been given a finding about them.
//!
//! First versions and corrections are decided alike. A line that has not been ruled on is taken to be approved, and a
//! denial is final for its version, so no later ruling calls for another decision.

use std::collections::BTreeMap;

use super::care::{Entry, Party, Service, Tag};
use super::overlap::coincide;
use crate::Group;

#[cfg(test)]
mod drawn;

/// What has become of a version. One of which that is not known is taken to stand, with no line denied.
#[derive(Clone, Debug)]
pub(crate) enum Fate {
    Void,
    /// The group in which each line has been denied, if it has.
    Ruled(Vec<Option<Group>>),
}

#[derive(Default)]
pub(crate) struct Fates(pub BTreeMap<Tag, Fate>);

impl Fates {
    pub fn is_void(&self, party: &Party) -> bool {
        matches!(self.0.get(&party.key), Some(Fate::Void))
    }

    fn denial(&self, Step { party, service }: Step) -> Option<Group> {
        let Fate::Ruled(lines) = self.0.get(&party.key)? else { return None };
        *lines.get(usize::from(service.at))?
    }
}

/// From the mildest to the gravest. Each but the first two refuses the claim.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Verdict {
    Clear,
    InDoubt,
    /// This insurer is billed for the service in the same place.
    PlaceTaken(String),
    /// It does not name this insurer's claim for the service, which is in an earlier place.
    Omits(String),
    /// It rests on this insurer's denial of a service that another claim bills.
    DenialOvertaken(String),
    /// A claim `to` a later plan rests on that `claim`'s denial of the service.
    DenialPassedOn {
        claim: u64,
        to: String,
    },
}

/// A line in one member of a chain.
#[derive(Clone, Copy)]
struct Step<'a> {
    party: &'a Party,
    service: &'a Service,
}

/// The steps of a line that are not void, unless the last is void or asks for nothing.
fn standing<'a>(entry: &'a Entry, path: &'a [Service], fates: &Fates) -> Option<Vec<Step<'a>>> {
    let steps = entry.chain.iter().zip(path).map(|(party, service)| Step { party, service });
    (path.last()?.is_payable && !fates.is_void(entry.own()))
        .then(|| steps.filter(|it| !fates.is_void(it.party)).collect())
}

/// Whether the [verdict](decide) on two entries can depend on their fates, or be anything but clear.
pub(crate) fn may_clash(ours: &Entry, theirs: &Entry) -> bool {
    let collides = |it: &Service| theirs.services().any(|other| it.collides_with(other));
    // Only a void can cut a chain, and nothing else that befalls a version makes a verdict graver.
    ours.services().any(collides)
        && (theirs.chain.len() > 1 || decide(ours, theirs, &Fates::default()) != Verdict::Clear)
}

/// The gravest verdict on any of our lines, beside any of theirs that has one of its codes and days.
pub(crate) fn decide(ours: &Entry, theirs: &Entry, fates: &Fates) -> Verdict {
    if ours.has(theirs.own().key) || theirs.has(ours.own().key) {
        return Verdict::Clear;
    }
    let [ours, theirs] = [ours, theirs].map(|entry| {
        Vec::from_iter(entry.lines.iter().filter_map(|it| standing(entry, it, fates)))
    });
    let pairs = ours.iter().flat_map(|one| theirs.iter().map(move |other| (one, other)));
    pairs.map(|(one, other)| compare(one, other, fates)).max().unwrap_or(Verdict::Clear)
}

/// It goes by the first place in which the two chains differ.
fn compare(ours: &[Step], theirs: &[Step], fates: &Fates) -> Verdict {
    let (new, other) = (ours[ours.len() - 1], theirs[theirs.len() - 1]);
    if !new.service.collides_with(other.service) || fates.denial(new).is_some() {
        return Verdict::Clear;
    }
    let shared = ours.iter().zip(theirs).take_while(|(a, b)| a.party.key == b.party.key).count();
    // They draw on two lines of one claim.
    if ours.iter().zip(theirs).take(shared).any(|(a, b)| a.service.at != b.service.at) {
        return Verdict::Clear;
    }
    let (a, b) = (ours[shared], theirs[shared]);
    let is_omitted = |it: Step| ours.iter().all(|own| own.party.place != it.party.place);
    let verdict = match fates.denial(other) {
        // What is denied as the patient's is the next plan's to pay, so that must name it.
        Some(Group::Patient) if other.party.place < new.party.place && is_omitted(other) => {
            omission(new, other)
        }
        Some(_) => Verdict::Clear,
        None if b.party.place < a.party.place => omission(new, b),
        // They have been billed as if this place had no claim.
        None if a.party.place < b.party.place => Verdict::InDoubt,
        None => rivalry([a, b], [new, other], shared > 0),
    };
    // Two kinds of bed may each have had some of a period's nights.
    if new.service.has_a_code_of(other.service) { verdict } else { verdict.min(Verdict::InDoubt) }
}

/// A `new` line does not follow one that is in an earlier place.
fn omission(new: Step, omitted: Step) -> Verdict {
    let services = [new.service, omitted.service];
    match are_alike(services) && services[0].billed == services[1].billed {
        true => Verdict::Omits(omitted.party.payer.clone()),
        false => Verdict::InDoubt,
    }
}

/// Two lines are in one place. They are the `new` and the `other`, or those follow them, perhaps on a denial.
fn rivalry([a, b]: [Step; 2], [new, other]: [Step; 2], draw_on_one_line: bool) -> Verdict {
    let (is_new, is_denied) =
        (a.party.key == new.party.key, a.service.is_denied || b.service.is_denied);
    let (one_plan, alike) = (a.party.has_the_plan_of(b.party), are_alike([a.service, b.service]));
    let have_met = one_plan
        || (!a.party.names.is_disjoint(&b.party.names) && a.service.collides_with(b.service));

    // A claim for the right knee has named the left knee's, so what they follow does not tell them apart.
    let strays = !are_alike([a.service, new.service]) || !are_alike([b.service, other.service]);
    if !alike && strays && are_alike([new.service, other.service]) {
        return Verdict::InDoubt;
    }
    let are_two_patients = have_met && !one_plan && a.party.payer == b.party.payer;
    let is_further = one_plan && (!alike || adds_to_denied(a, b) || adds_to_denied(b, a));
    if !draw_on_one_line && (are_two_patients || is_further) {
        return Verdict::Clear;
    }
    // An insurer finds duplicates by the contract's code. Its nights under two codes are counted elsewhere.
    let is_renamed =
        a.service.procedure != b.service.procedure && a.service.has_a_code_of(b.service);
    // The later of the two was decided when it came, or one plan has both, and its insurer checks for duplicates.
    if have_met && !is_denied && (!is_new || (one_plan && !draw_on_one_line && !is_renamed)) {
        return Verdict::Clear;
    }
    // Under another member id, it may be a sibling's.
    let is_sure =
        [a, new].iter().any(|it| [b.party.member, other.party.member].contains(&it.party.member))
            && alike
            && !(is_denied && may_add_up([a.service, b.service]));
    match is_sure {
        true if b.service.is_denied => {
            Verdict::DenialPassedOn { claim: b.party.number, to: other.party.payer.clone() }
        }
        true if a.service.is_denied => Verdict::DenialOvertaken(a.party.payer.clone()),
        true if !one_plan && is_new => Verdict::PlaceTaken(b.party.payer.clone()),
        true if !one_plan => Verdict::Omits(b.party.payer.clone()),
        _ => Verdict::InDoubt,
    }
}

/// A modifier may have been added since, but a left knee is no right one. A period may end on the day on which the next
/// begins.
fn are_alike([one, other]: [&Service; 2]) -> bool {
    (one.modifiers.is_subset(&other.modifiers) || other.modifiers.is_subset(&one.modifiers))
        && one.is_a_reading() == other.is_a_reading()
        && one.is_institutional.zip(other.is_institutional).is_none_or(|(a, b)| a == b)
        && coincide(one.days, other.days)
}

/// Whether one may be a true repeat of the other, or a late charge on top of it.
fn may_add_up([one, other]: [&Service; 2]) -> bool {
    one.is_a_repeat() != other.is_a_repeat() || (one.is_a_sum && one.billed != other.billed)
}

/// Whether a `live` line is more care beside a `denied` one: it is marked as a repeat, or is a sum under a revenue code
/// that cannot have most of the same charges.
fn adds_to_denied(live: Step, denied: Step) -> bool {
    let (live, denied) = (live.service, denied.service);
    denied.is_denied
        && !live.is_denied
        && ((live.is_a_repeat() && !denied.is_a_repeat())
            || (live.is_a_sum && live.room.is_none() && live.billed <= denied.billed / 2))
}
