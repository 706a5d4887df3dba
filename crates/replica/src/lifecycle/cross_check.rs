//! Holding what the witnesses have handed over against what the other shards have committed.
//!
//! Each of their replicas lists the commits that touch our shard, after our newest seal. One liar can make up a commit
//! or leave it out, so we go by what two list.

use std::collections::BTreeMap;
use std::time::Duration;

use ledgerline_protocol::quorum::{FAULTS, VOUCH, VOUCH_SEALED};
use ledgerline_protocol::{
    CommitsPage, CommitsQuery, Epoch, Level, ReplicaId, Reply, Request, Seat, ShardId,
    SharedCommit, Stamp, Subject, Tag, Tally, Timestamp,
};

use super::lacking::Comparison;
use super::revival::Concern;
use crate::context::Context;
use crate::io::BySeat;
use crate::table::Table;

const ASK_AGAIN_AFTER: Duration = Duration::from_millis(500);

/// How long the last list is waited for, which may be a liar's and have no end.
const PATIENCE: Duration = Duration::from_secs(2);

/// A replica counts as silent once it has given no page for this long, or if its build cannot give one.
const SILENT_AFTER: Duration = Duration::from_secs(10);

/// The most that are kept of what one replica lists and we lack.
const MOST_LACKING: usize = 1 << 16;

pub(super) struct CrossCheck {
    tag: Tag,
    query: CommitsQuery,
    shards: BTreeMap<ShardId, Canvass>,
}

/// What one shard has said.
#[derive(Default)]
struct Canvass {
    lists: BySeat<List>,
    /// What we lacked when it was listed, and by whom.
    lacking: BTreeMap<SharedCommit, Tally<()>>,
    /// When the last list that is whole ended.
    ended_at: Timestamp,
}

#[derive(Default)]
struct List {
    stage: Stage,
    ask_at: Timestamp,
    silent_at: Timestamp,
    lacking: usize,
}

#[derive(Clone, Copy, Default, PartialEq)]
enum Stage {
    /// A shard that is down cannot raise the level, so we ask whoever says that its build can decode the question.
    #[default]
    AskingLevels,
    From(Stamp),
    /// With the newest epoch that it knows us to have sealed.
    Whole(Epoch),
}

impl List {
    fn sealed(&self) -> Option<Epoch> {
        if let Stage::Whole(sealed) = self.stage { Some(sealed) } else { None }
    }
}

impl Canvass {
    fn count(&self, counts: impl Fn(&List) -> bool) -> usize {
        Seat::all().filter(|seat| counts(&self.lists[*seat])).count()
    }

    /// Whether each replica has ended its list or is silent, but for one that may be lying. The lists that lack the
    /// most end first, so no number of them will do.
    fn is_over(&self, now: Timestamp) -> bool {
        let awaited = self.count(|list| list.sealed().is_none() && now < list.silent_at);
        awaited == 0 || awaited <= FAULTS && now >= self.ended_at + PATIENCE
    }

    /// Three lists include two honest ones, and a shard that is being revived itself has no more.
    fn has_answered(&self, now: Timestamp) -> bool {
        self.is_over(now) && self.count(|list| list.sealed().is_some()) >= VOUCH_SEALED
    }

    fn take_page(&mut self, cx: &Context, table: &Table, seat: Seat, page: CommitsPage) {
        let list = &mut self.lists[seat];
        let is_in_order = page.commits.is_sorted() && page.next.is_none_or(|it| it > page.from);
        if list.stage != Stage::From(page.from) || !is_in_order {
            return;
        }
        let mut comparison = Comparison::default();
        for commit in page.commits {
            if list.lacking < MOST_LACKING && !comparison.will_commit(cx, table, commit.stamp) {
                list.lacking += 1;
                self.lacking.entry(commit).or_default().insert(seat, ());
            }
        }
        list.stage = page.next.map_or(Stage::Whole(page.sealed), Stage::From);
        (list.ask_at, list.silent_at) = (cx.now, cx.now + SILENT_AFTER);
        if page.next.is_none() {
            self.ended_at = cx.now;
        }
    }

    fn concerns(&self, cx: &Context, table: &Table, shard: ShardId) -> Vec<Concern> {
        let mut comparison = Comparison::default();
        let vouched = self.lacking.iter().filter(|(_, by)| by.len() >= VOUCH).map(|it| *it.0);
        let commits =
            Vec::from_iter(vouched.filter(|it| !comparison.will_commit(cx, table, it.stamp)));
        let are_more = self.count(|list| list.lacking == MOST_LACKING) >= VOUCH;
        let sealed = Seat::all().filter_map(|seat| Some((seat, self.lists[seat].sealed()?)));
        let sealed = Tally::from_iter(sealed).reached_by(VOUCH).filter(|it| *it > cx.sealed());
        let concerns = [
            (!self.has_answered(cx.now)).then_some(Concern::Unchecked { shard }),
            sealed.map(|epoch| Concern::LaterSeal { shard, epoch }),
            (are_more || !commits.is_empty()).then_some(Concern::Missing {
                shard,
                commits,
                are_more,
            }),
        ];
        concerns.into_iter().flatten().collect()
    }
}

impl CrossCheck {
    /// We have the witnesses' hand-overs, and all that their newest seal covers.
    pub fn begin(cx: &mut Context) -> CrossCheck {
        let first = cx.charter.first_epoch(cx.me.shard).max(cx.sealed() + 1);
        let until = cx.clock + cx.charter.timing().skew();
        let query = CommitsQuery { from: cx.stamps(first, first).start, until };
        let is_other = |it: &ShardId| *it != cx.me.shard && cx.charter.born_at(*it) <= until;
        let canvass = || {
            let mut canvass = Canvass::default();
            Seat::all().for_each(|seat| canvass.lists[seat].silent_at = cx.now + SILENT_AFTER);
            canvass
        };
        let shards = cx.charter.shards().filter(is_other).map(|it| (it, canvass())).collect();
        CrossCheck { tag: cx.fresh_nonce(), query, shards }
    }

    /// Asks for what is due, and names a shard that has yet to answer. With `spares_the_silent` it names no silent one.
    pub fn step(&mut self, cx: &mut Context, spares_the_silent: bool) -> Option<ShardId> {
        let (tag, now) = (self.tag, cx.now);
        for (shard, canvass) in self.shards.iter_mut().filter(|it| !it.1.has_answered(now)) {
            for replica in shard.replicas() {
                let list = &mut canvass.lists[replica.seat];
                let request = match list.stage {
                    Stage::AskingLevels => Request::Health { tag },
                    Stage::From(from) => {
                        Request::Commits { tag, query: CommitsQuery { from, ..self.query } }
                    }
                    Stage::Whole(_) => continue,
                };
                if now >= list.ask_at {
                    list.ask_at = now + ASK_AGAIN_AFTER;
                    cx.effects.send(replica.into(), request.into());
                }
            }
        }
        let is_over = |it: &Canvass| it.has_answered(now) || spares_the_silent && it.is_over(now);
        self.shards.iter().find(|(_, canvass)| !is_over(canvass)).map(|(shard, _)| *shard)
    }

    pub fn waive(&mut self) {
        self.shards.clear();
    }

    pub fn awaits(&self, reply: &Reply) -> bool {
        reply.subject() == Some(Subject::Tag(self.tag))
    }

    pub fn on_reply(&mut self, cx: &Context, table: &Table, from: ReplicaId, reply: Reply) {
        let Some(canvass) = self.shards.get_mut(&from.shard) else { return };
        let list = &mut canvass.lists[from.seat];
        match reply {
            Reply::Health { health, .. } if list.stage == Stage::AskingLevels => {
                list.silent_at = cx.now;
                if health.levels.newest >= Level::THIRD {
                    (list.stage, list.ask_at) = (Stage::From(self.query.from), cx.now);
                    list.silent_at = cx.now + SILENT_AFTER;
                }
            }
            Reply::Commits { page, .. } => canvass.take_page(cx, table, from.seat, *page),
            _ => {}
        }
    }

    /// By what we hold now.
    pub fn concerns(&self, cx: &Context, table: &Table) -> Vec<Concern> {
        self.shards.iter().flat_map(|(shard, it)| it.concerns(cx, table, *shard)).collect()
    }
}
