//! Whether an entry bills what another claim of its account does.
//!
//! Equal lines on two claims are no proof of that: a patient may have one test twice in a day.

use ledgerline_x12::{Room, share_a_night};

use super::Account;
use crate::delivery::Mark;
use crate::document::Shown;
use crate::x12::{self, Sender};
use crate::{Claim, Day, Error, Line, Story};

type Days = (Day, Day);

/// A line that asks for payment.
struct Service<'a> {
    line: &'a Line,
    /// All there are, if it states none.
    days: Days,
    room: Option<Room>,
}

const ALWAYS: Days = (Day::FIRST, Day::LAST);

fn services(claim: &Claim, is_denied: impl Fn(usize) -> bool) -> Vec<Service<'_>> {
    let shown = Shown::or_bare(claim);
    let lines = claim.lines.iter().enumerate();
    let payable =
        lines.filter(|(at, line)| line.billed > shown.not_covered[*at] && !is_denied(*at));
    let service = |(at, line): (usize, _)| Service {
        line,
        days: shown.days[at].unwrap_or(ALWAYS),
        room: shown.rooms[at],
    };
    payable.map(service).collect()
}

fn billed(claim: &Claim) -> Vec<Service<'_>> {
    services(claim, |_| false)
}

/// Those that have been paid, or still may be.
fn standing(story: &Story) -> Vec<Service<'_>> {
    let latest = story.latest();
    let ruling = |at| latest.response.as_ref()?.record.lines.get(at);
    let is_denied =
        |at: usize| ruling(at).is_some_and(|it: &crate::LineRuling| it.denial.is_some());
    services(&latest.claim.record, |at| latest.void.is_some() || is_denied(at))
}

fn period(services: &[Service]) -> Option<Days> {
    services.iter().map(|it| it.days).reduce(|all, it| (all.0.min(it.0), all.1.max(it.1)))
}

fn meet(one: Days, other: Days) -> bool {
    one.0 <= other.1 && other.0 <= one.1
}

/// The days of a stay leave out that of its discharge.
fn with_discharge((first, last): Days) -> Days {
    (first, if first < last { last.next() } else { last })
}

/// Whether two claims' days are so close that one can bear on the other.
pub(super) fn is_near(one: &Claim, other: &Claim) -> bool {
    let [one, other] = [one, other].map(|it| period(&billed(it)).map_or(ALWAYS, with_discharge));
    meet(one, other)
}

impl Service<'_> {
    /// A modifier may have been added since, but a left knee is no right one.
    fn is_like(&self, other: &Service) -> bool {
        let is_within =
            |one: &Line, it: &Line| one.modifiers.iter().all(|m| it.modifiers.contains(m));
        self.line.procedure == other.line.procedure
            && (is_within(self.line, other.line) || is_within(other.line, self.line))
    }

    fn may_be(&self, other: &Service) -> bool {
        self.is_like(other) && meet(self.days, other.days)
    }

    /// Whether a claim has gained it between two versions, as a line or as part of one's charge.
    fn is_added(&self, before: &[Service], after: &[Service]) -> bool {
        let is_undated = after.iter().any(|it| it.is_like(self) && it.days == ALWAYS);
        // A line that has only a revenue code adds up any number of charges.
        let is_a_sum = self.line.procedure.len() <= 4;
        let [before, after] = [before, after].map(|services| {
            let is_then = |it: &Service| meet(with_discharge(it.days), with_discharge(self.days));
            let alike =
                services.iter().filter(|it| it.is_like(self) && (is_undated || is_then(it)));
            alike.fold((0, 0), |(units, cents), Service { line, .. }| {
                (units + u64::from(line.units.thousandths()), cents + u64::from(line.billed))
            })
        });
        after.0 > before.0 || (is_a_sum && after.1 >= before.1 + u64::from(self.line.billed))
    }
}

/// Whether two bills, each for all the care of its period, have a service in common. One may end on the day on
/// which the next begins.
fn bill_one_period(one: &[Service], other: &[Service]) -> bool {
    let Some((a, b)) = period(one).zip(period(other)) else { return false };
    let common = (a.0.max(b.0), a.1.min(b.1));
    let is_repeated = |it: &Service| match [a, b].contains(&ALWAYS) {
        true => other.iter().any(|other| other.line == it.line),
        false => other.iter().any(|other| other.may_be(it)),
    };
    (common.0 < common.1 || [a, b].contains(&common)) && one.iter().any(is_repeated)
}

/// Whether the rooms of two bills fit their days apart, and not together.
fn bill_one_night(one: &[Service], other: &[Service]) -> bool {
    [Room::Own, Room::Nursery].into_iter().any(|kind| {
        let are_crowded =
            |bills: &[&[Service]]| {
                let all = bills.iter().copied().flatten();
                let rooms = all.filter(|it| it.room == Some(kind) && it.days != ALWAYS);
                share_a_night(rooms.map(|it| {
                    ([it.days.0, it.days.1].map(String::from), it.line.units.thousandths())
                }))
            };
        are_crowded(&[one, other]) && !are_crowded(&[one]) && !are_crowded(&[other])
    })
}

impl Account {
    /// Refuses an `entry` that would have a service paid twice. It takes the place of these `versions`, which are
    /// oldest first, and whose claim is not in this account.
    pub fn admit(&self, entry: &Claim, versions: &[&Claim]) -> Result<(), Error> {
        if self.parts.is_empty() && self.plans.is_empty() {
            return Ok(());
        }
        let all = [versions, &[entry]].concat();
        let (own, before) = (billed(entry), versions.last().map_or(Vec::new(), |it| billed(it)));
        let (sender, is_late) = (Sender::of(all.iter().copied()), x12::is_late_charge(all[0]));
        let is_billed_by = |story: &&Story| {
            let (first, its) = (&story.versions[0].claim.record, standing(story));
            let newly = |clash: fn(&[Service], &[Service]) -> bool| {
                clash(&own, &its) && !clash(&before, &its)
            };
            newly(bill_one_night)
                || match (is_late, x12::is_late_charge(first)) {
                    (false, false) => newly(bill_one_period),
                    // A replacement restates the whole account.
                    (false, true) => {
                        !versions.is_empty() && its.iter().any(|it| it.is_added(&before, &own))
                    }
                    // It may have overtaken the late charge.
                    (true, false) => {
                        Mark::is_made_before(entry, &story.latest().claim.record)
                            && own.iter().any(|it| it.is_added(&billed(first), &its))
                    }
                    (true, true) => newly(has_every_line),
                }
        };
        if let Some(story) = self.parts_beside(sender.clone()).find(is_billed_by) {
            return Err(Error::BilledTwice(story.latest().id.id));
        }
        let is_rival = |story: &&Story| {
            let is_alike = |its| sender.as_ref().is_some_and(|own| own.agrees_with(&its));
            Sender::of(story.claims()).is_some_and(is_alike)
                && story.latest().id.payer != self.payer
                && x12::patient_of(story.claims()) == x12::patient_of(all.iter().copied())
                && story.latest().claim.record.place_in_order() == all[0].place_in_order()
                && standing(story).iter().any(|its| own.iter().any(|it| it.may_be(its)))
        };
        let rival = self.plans.iter().find(is_rival);
        rival.map_or(Ok(()), |story| Err(Error::PlaceTaken(story.latest().id.payer.clone())))
    }

    /// What a hospital is told when it corrects or voids its claim to the plan in this `place`.
    pub fn doubts_after(&self, place: u8) -> Vec<String> {
        let standing = self.plans.iter().filter(|it| !standing(it).is_empty()).map(Story::latest);
        let later = standing.filter(|it| it.claim.record.place_in_order() > place);
        let mut doubts = Vec::from_iter(later.map(|it| {
            let (number, payer) = (it.id.id, &it.id.payer);
            format!(
                "claim {number} to {payer} rests on what this plan had left: correct or void it too"
            )
        }));
        doubts.sort_unstable();
        doubts.dedup();
        doubts
    }
}

fn has_every_line(one: &[Service], other: &[Service]) -> bool {
    !other.is_empty() && other.iter().all(|its| one.iter().any(|it| it.line == its.line))
}
