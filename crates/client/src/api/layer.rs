//! The writes of a transaction's pieces, each laid over those around it.

use std::collections::{BTreeMap, BTreeSet};
use std::iter::successors;
use std::mem::take;
use std::sync::{Arc, Weak};

use ledgerline_protocol::{Key, Value, Write};
use tokio::sync::RwLock;

use super::footprint::{Company, Footprint};
use crate::attempt::ReadWriteSet;
use crate::error::Error;

/// One write, as it was asked for.
pub(super) enum Step {
    Write(Write),
    Create(Value),
}

impl Step {
    fn footprint(&self, key: &Key) -> Footprint {
        Footprint::of_write(key, matches!(self, Step::Write(Write::Add(_))))
    }
}

type Steps = BTreeMap<Key, Vec<Step>>;

/// A place in [`Layers`].
pub(super) type LayerId = usize;

/// It is no piece, and writes straight to the attempt.
pub(super) const OUTERMOST: LayerId = 0;

#[derive(Default)]
struct Layer {
    outer: Option<LayerId>,
    /// What it has written, and the outer layer does not see yet.
    steps: Steps,
    /// From then on it stands for the outer layer, since work that it has started may go on.
    is_kept: bool,
    /// Its handle is gone, though pieces that it has started may be open.
    has_ended: bool,
    footprint: Footprint,
    /// What it has read itself, and what its pieces have read for it without writing it.
    own_reads: Footprint,
    /// The keys among those that a piece has written since. A later read excuses none, since other code may have made it.
    outdated: BTreeSet<Key>,
    /// Its place in the outer layer's company, while it is open.
    joined: Option<usize>,
    company: Company,
    /// While pieces run in turn: the one that is open directly within it, and its own writes that come after that one.
    within: Option<LayerId>,
    deferred: Steps,
    gate: Gate,
}

/// What a piece must hold in order to be open directly within a layer.
#[derive(Clone, Default)]
pub(super) struct Gate {
    /// While pieces run in turn, it is held by that piece, or by the layer's reads.
    pub turn: Arc<RwLock<()>>,
    /// It keeps the layer's own piece open.
    pub tenure: Option<Weak<dyn Send + Sync>>,
}

/// All the layers of one attempt.
pub(super) struct Layers {
    all: Vec<Layer>,
    /// The transaction's function has returned, so no more writes reach the attempt.
    pub is_finished: bool,
}

impl Layers {
    pub fn new() -> Layers {
        Layers { all: vec![Layer::default()], is_finished: false }
    }

    fn outwards(&self, id: LayerId) -> impl Iterator<Item = LayerId> {
        successors(Some(id), |it| self.all[*it].outer)
    }

    fn inwards(&self, from: Option<LayerId>) -> impl Iterator<Item = LayerId> {
        successors(from, |it| self.all[*it].within)
    }

    /// The layer for which `id` stands.
    pub fn live(&self, id: LayerId) -> LayerId {
        self.outwards(id).find(|it| !self.all[*it].is_kept).expect("the outermost is never kept")
    }

    pub fn gate(&mut self, id: LayerId) -> &mut Gate {
        let id = self.live(id);
        &mut self.all[id].gate
    }

    pub fn open(&mut self, outer: LayerId, has_turn: bool) -> LayerId {
        let (id, around) = (self.all.len(), &mut self.all[outer]);
        around.within = has_turn.then_some(id);
        let joined = Some(around.company.join());
        self.all.push(Layer { outer: Some(outer), joined, ..Layer::default() });
        id
    }

    /// Makes a piece's writes those of the layer around it, unless it is too late.
    pub fn keep(&mut self, id: LayerId, attempt: &mut ReadWriteSet) -> bool {
        self.all[id].is_kept = true;
        let (steps, mut reads) = (take(&mut self.all[id].steps), take(&mut self.all[id].own_reads));
        steps.keys().for_each(|key| reads.forget_read(key));
        self.apply_all(id, steps, attempt);
        let around = self.live(id);
        self.all[around].own_reads.absorb(reads);
        self.compare(id, attempt);
        // These are still to come, so whatever else uses their keys must follow them.
        let Layer { deferred, footprint, .. } = &mut self.all[id];
        deferred.iter().for_each(|(key, steps)| footprint.absorb(steps[0].footprint(key)));
        !self.is_finished
    }

    pub fn end(&mut self, id: LayerId) {
        self.all[id].has_ended = true;
    }

    /// Ends a piece, once those that it has started have ended.
    pub fn close(&mut self, id: LayerId, attempt: &mut ReadWriteSet) {
        if let Some(outer) = self.compare(id, attempt) {
            self.all[outer].company.leave();
            (self.all[id].joined, self.all[outer].within) = (None, None);
            self.apply_deferred(outer, attempt);
        }
    }

    /// Compares what is new in an open piece with all that has happened around it since it was opened. Returns the
    /// layer around it.
    fn compare(&mut self, id: LayerId, attempt: &mut ReadWriteSet) -> Option<LayerId> {
        let (outer, joined) = self.all[id].outer.zip(self.all[id].joined)?;
        let footprint = take(&mut self.all[id].footprint);
        attempt.pieces.clashed |= self.all[outer].company.clashes(id, joined, &footprint);
        attempt.pieces.wrote.extend(footprint.written().cloned());
        self.take_in(outer, footprint, Some(id));
        Some(outer)
    }

    /// Ends the pieces that the transaction's function has left open, innermost first.
    pub fn finish(&mut self, attempt: &mut ReadWriteSet) {
        (0..self.all.len()).rev().for_each(|id| self.close(id, attempt));
        self.is_finished = true;
    }

    pub fn note_read(&mut self, id: LayerId, read: Footprint, attempt: &mut ReadWriteSet) {
        let live = self.live(id);
        if self.is_near_pieces(id) {
            self.prepare_for(live, &read, attempt);
            self.take_in(live, read.clone(), Some(live));
        }
        self.all[live].own_reads.absorb(read);
    }

    fn prepare_for(&mut self, id: LayerId, next: &Footprint, attempt: &mut ReadWriteSet) {
        self.require_unbroken(id, next, attempt);
        self.start_later(id, next, attempt);
    }

    /// A piece whose `next` step is its first to meet those that have ended beside it might as well have been opened
    /// after them.
    fn start_later(&mut self, id: LayerId, next: &Footprint, attempt: &mut ReadWriteSet) {
        let Layer { outer, joined, footprint, company, .. } = &self.all[id];
        let Some((outer, joined)) = outer.zip(*joined) else { return };
        let around = &self.all[outer].company;
        if !attempt.pieces.clashed
            && company.is_empty()
            && let Some(now) = around.rejoin(joined)
            && around.clashes(id, joined, next)
        {
            attempt.pieces.clashed = around.clashes(id, joined, footprint);
            self.all[id].joined = Some(now);
        }
    }

    /// A piece may have waited for a write that was put after it, and would then go on from a wrong value. That does no
    /// harm outside one that was dropped.
    fn require_unbroken(&self, id: LayerId, next: &Footprint, attempt: &mut ReadWriteSet) {
        let layers = self.outwards(id).map(|it| &self.all[it]);
        let around = layers.take_while(|it| it.is_kept || !it.has_ended).filter_map(|it| it.outer);
        let mut deferred = around.flat_map(|it| &self.all[it].deferred);
        if deferred.any(|(key, steps)| steps[0].footprint(key).clashes(next)) {
            attempt.failed_write.get_or_insert(Error::Interleaved);
        }
    }

    /// A write cannot wait for the piece whose turn it is. It comes before that piece if it can, and otherwise after.
    pub fn write(&mut self, id: LayerId, key: Key, step: Step, attempt: &mut ReadWriteSet) {
        let id = self.live(id);
        if self.is_near_pieces(id) {
            let footprint = step.footprint(&key);
            self.prepare_for(id, &footprint, attempt);
            let Layer { within, deferred, .. } = &self.all[id];
            let comes_after = !deferred.is_empty()
                || self.inwards(*within).any(|it| self.all[it].footprint.clashes(&footprint));
            self.take_in(id, footprint, within.is_none().then_some(id));
            if comes_after {
                return self.all[id].deferred.entry(key).or_default().push(step);
            }
        }
        self.require_current(id, &key, &step, attempt);
        self.apply(id, key, step, attempt);
    }

    /// A layer's own write may rest on its read, and would then undo what a piece has written since. Adds undo nothing.
    fn require_current(&self, id: LayerId, key: &Key, step: &Step, attempt: &mut ReadWriteSet) {
        if self.all[id].outdated.contains(key) && !matches!(step, Step::Write(Write::Add(_))) {
            attempt.failed_write.get_or_insert(Error::Interleaved);
        }
    }

    fn is_near_pieces(&self, id: LayerId) -> bool {
        id != OUTERMOST || !self.all[id].company.is_empty()
    }

    /// Open pieces are compared with it, unless it is `by` no one.
    fn take_in(&mut self, id: LayerId, footprint: Footprint, by: Option<LayerId>) {
        if let Some(by) = by {
            self.all[id].company.note(by, by != id, &footprint);
        }
        if id != OUTERMOST {
            self.all[id].footprint.absorb(footprint);
        }
    }

    fn apply(&mut self, id: LayerId, key: Key, step: Step, attempt: &mut ReadWriteSet) {
        match (id, step) {
            (OUTERMOST, _) if self.is_finished => {}
            (OUTERMOST, Step::Write(write)) => attempt.write(key, write),
            (OUTERMOST, Step::Create(value)) => attempt.create(key, value),
            (_, step) => self.all[id].steps.entry(key).or_default().push(step),
        }
    }

    /// Applies writes of the layer `by`. If that has been kept, they are a piece's.
    fn apply_all(&mut self, by: LayerId, all: Steps, attempt: &mut ReadWriteSet) {
        let id = self.live(by);
        for (key, steps) in all {
            if id != by && self.all[id].own_reads.has_read(&key) {
                self.all[id].outdated.insert(key.clone());
            }
            for step in steps {
                if id == by {
                    self.require_current(id, &key, &step, attempt);
                }
                self.apply(id, key.clone(), step, attempt);
            }
        }
    }

    fn apply_deferred(&mut self, id: LayerId, attempt: &mut ReadWriteSet) {
        let deferred = take(&mut self.all[id].deferred);
        self.apply_all(id, deferred, attempt);
    }

    /// The writes that a layer sees beyond the attempt's own, latest first.
    fn seen_by(&self, id: LayerId) -> impl Iterator<Item = &Steps> {
        let around = self.outwards(id).map(|it| &self.all[it].steps);
        [&self.all[self.live(id)].deferred].into_iter().chain(around)
    }

    /// What has been written to `key`, as a layer sees it.
    pub fn written(&self, id: LayerId, key: &Key, attempt: &ReadWriteSet) -> Option<Write> {
        let seen = Vec::from_iter(self.seen_by(id).filter_map(|steps| steps.get(key)));
        seen.into_iter().rev().flatten().fold(attempt.writes.get(key).cloned(), |before, step| {
            Some(match (before, step) {
                (Some(Write::Add(sum)), Step::Write(Write::Add(amount))) => {
                    Write::Add(sum.saturating_add(*amount))
                }
                (_, Step::Write(write)) => write.clone(),
                (_, Step::Create(value)) => Write::Put(value.clone()),
            })
        })
    }

    /// The same for all the keys that are `wanted`, in their order.
    pub fn written_to(
        &self,
        id: LayerId,
        wanted: impl Fn(&Key) -> bool,
        attempt: &ReadWriteSet,
    ) -> Vec<(Key, Write)> {
        let keys = attempt.writes.keys().chain(self.seen_by(id).flat_map(Steps::keys));
        let keys = BTreeSet::from_iter(keys.filter(|it| wanted(it)));
        let with_write = |key: &Key| Some((key.clone(), self.written(id, key, attempt)?));
        keys.into_iter().filter_map(with_write).collect()
    }
}
