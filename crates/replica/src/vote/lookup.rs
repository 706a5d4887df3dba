//! What the voting rules find at a part's keys and ranges.

use ledgerline_protocol::{Access, Header, Item, Kind, Part, Reason, Stamp, Version};

use super::Case;
use crate::context::Context;
use crate::safety::vote_rules::{self, Freshness, Lock, Lookup, Obstacle};
use crate::state::{Believed, Claim, Claims, CutShort, Quick};

pub(super) struct Keys<'a> {
    cx: &'a Context,
    header: &'a Header,
    part: &'a Part,
    believed: Believed<'a>,
    locks: Quick,
    lock: Lock,
    /// Once the rules have asked for the obstacle.
    pub rivals: Rivals,
}

impl<'a> Keys<'a> {
    /// `lock` is the one that the part has now.
    pub fn new(
        cx: &'a Context,
        Case { header, part, believed, locks, .. }: Case<'a>,
        lock: Lock,
    ) -> Keys<'a> {
        Keys { cx, header, part, believed, locks, lock, rivals: Rivals::default() }
    }

    /// Which record that the part creates is there already, of those that its author may not read.
    pub fn taken(&self) -> Option<Reason> {
        let Keys { cx, header, part, .. } = self;
        // With no obstacle, no delete of the record is undecided here.
        if self.rivals.obstacle.is_some() {
            return None;
        }
        let charter = cx.charter.at(header.ts());
        let author = charter.in_good_standing(header.author())?;
        let creates = |item: &Item| item.read == Some(Version::Absent) && item.write.is_some();
        part.items.iter().zip(0..).filter(|(item, _)| creates(item)).find_map(|(item, place)| {
            let location = charter.locate(&item.key).ok()?;
            let is_hidden = !location.is_derived() && !location.may_look_up(author);
            let is_write_once = location.kind() == Kind::WriteOnce;
            (is_hidden && matches!(cx.ledger.version_for(Claim::of(item)).0, Version::Written(_)))
                .then_some(Reason::Taken { shard: cx.me.shard, item: place, is_write_once })
        })
    }
}

impl Lookup for Keys<'_> {
    /// No honest reader is cleared past a write that is queued, so a mark cannot be meant for one.
    fn is_behind_reader(&mut self) -> bool {
        self.cx.marks.bar(self.part, self.header.ts()) && self.lock != Lock::Queued
    }

    fn obstacle(&mut self) -> Option<Obstacle> {
        self.rivals = Rivals::of(self.cx, self.header.stamp(), self.part, self.locks);
        self.rivals.obstacle
    }

    fn freshness(&mut self) -> Freshness {
        freshness(self.cx, self.header.stamp(), self.part, self.believed)
    }

    fn is_covered(&mut self) -> bool {
        let Keys { cx, header, part, .. } = self;
        part.covers(&cx.charter, header).all(|cover| cx.ledger.covers(header.stamp(), &cover))
    }
}

/// What the locks that conflict with a part come to.
#[derive(Default)]
pub(super) struct Rivals {
    /// The worst for the voting rules. The rest is for the policy.
    obstacle: Option<Obstacle>,
    pub exist: bool,
    pub undecided: usize,
    /// The first of the later writes and adds that are waiting their turn.
    pub waiting_write: Option<Stamp>,
    /// Whether a later reader has overtaken it.
    pub has_later_reader: bool,
}

impl Rivals {
    fn of(cx: &Context, stamp: Stamp, part: &Part, on_keys: Quick) -> Rivals {
        let exist = on_keys == Quick::Yes { follows_commits: true };
        let mut rivals = Rivals { exist, ..Rivals::default() };
        let is_copy = cx.gate.tenure.copies_of(part);
        let visit = |other, access, lock| {
            if is_copy(other) {
                return;
            }
            rivals.obstacle = rivals.obstacle.max(vote_rules::obstacle(stamp, other, lock));
            rivals.exist |= other != stamp;
            rivals.undecided += usize::from(other != stamp && lock != Lock::Committed);
            if access != Access::Read && lock == Lock::Queued && other > stamp {
                rivals.waiting_write = rivals.waiting_write.into_iter().chain([other]).min();
            }
            rivals.has_later_reader |=
                access == Access::Read && lock != Lock::Queued && other > stamp;
        };
        match on_keys {
            Quick::Yes { .. } => cx.ledger.locks().conflicts_by_ranges(part, visit),
            Quick::AskExactly => cx.ledger.locks().conflicts(part, visit),
        }
        rivals
    }
}

/// The worst among all of a part's reads.
pub(super) fn freshness(cx: &Context, stamp: Stamp, part: &Part, believed: Believed) -> Freshness {
    let (mut worst, reach) = (Freshness::Current, cx.reach(part.scans.len()));
    let claims = believed.rest(part.claims());
    let reads = claims.clone().filter_map(|claim| Some((claim.key, (claim, claim.read?))));
    let looked = cx.ledger.look_at_each(reads, reach, |_, (claim, read)| {
        let found = match cx.ledger.version_for(claim) {
            (ours, true) if read == ours => Freshness::Stale,
            (ours, _) => vote_rules::freshness(read, ours),
        };
        worst = worst.max(found);
    });
    if let Err(CutShort) = looked {
        return worst.max(Freshness::Unknown);
    }
    let mut ranges = Vec::new();
    for scan in part.scans.iter().enumerate() {
        match cx.ledger.confirm(believed, scan, cx.owned(Some(cx.epoch_of(stamp))), reach) {
            Ok(Some(found)) => ranges.push(found),
            Ok(None) => worst = worst.max(Freshness::Different),
            Err(CutShort) => return worst.max(Freshness::Unknown),
        }
    }
    let has_read = !part.scans.is_empty() || part.items.iter().any(|item| item.read.is_some());
    if worst != Freshness::Current || !has_read {
        return worst;
    }
    match cx.may_vouch(Some(stamp.ts), claims.map(|claim| claim.key), &ranges, reach) {
        Ok(true) => Freshness::Current,
        Ok(false) => Freshness::Doubtful,
        Err(CutShort) => Freshness::Unknown,
    }
}
