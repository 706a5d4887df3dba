//! The writes of a piece of a transaction, laid over those around it.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, OnceLock, Weak};

use ledgerline_protocol::{Key, Value, Write};
use parking_lot::Mutex;
use tokio::sync::RwLock;

use super::footprint::{Company, Footprint};

/// One write, as it was asked for.
pub(super) enum Step {
    Write(Write),
    Create(Value),
}

/// How deep in an attempt a [`Transaction`] is.
#[derive(Default)]
pub(super) struct Layer {
    /// The outermost has none, and writes straight to the attempt.
    pub outer: Option<Arc<Layer>>,
    /// What it has written, and the outer layer does not see yet.
    pub steps: Mutex<BTreeMap<Key, Vec<Step>>>,
    /// From then on it stands for the outer layer, since work that it has started may go on.
    pub is_kept: AtomicBool,
    pub footprint: Mutex<Footprint>,
    /// The layers that are open directly within it, while pieces run in turn.
    pub within: Mutex<Vec<Weak<Layer>>>,
    /// What keeps its piece among the outer layer's company. The pieces within it hold that too.
    pub tenure: OnceLock<Weak<dyn Send + Sync>>,
    pub company: Mutex<Company>,
    /// While pieces run in turn, it is held by the one that is open directly within this layer, or by its reads.
    pub turn: Arc<RwLock<()>>,
}

impl Layer {
    pub fn live(self: &Arc<Layer>) -> &Arc<Layer> {
        match &self.outer {
            Some(outer) if self.is_kept.load(Ordering::SeqCst) => outer.live(),
            _ => self,
        }
    }

    /// A put or a delete here replaces what open pieces have written to `key` so far. Returns that, in order.
    pub fn supersede(&self, key: &Key) -> Vec<Step> {
        let mut replaced = Vec::new();
        for layer in Vec::from_iter(self.within.lock().iter().filter_map(Weak::upgrade)) {
            replaced.extend(layer.steps.lock().remove(key).unwrap_or_default());
            replaced.extend(layer.supersede(key));
        }
        replaced
    }

    pub fn note(&self, footprint: Footprint) {
        self.company.lock().note(&footprint);
        if self.outer.is_some() {
            self.footprint.lock().absorb(footprint);
        }
    }

    /// Lays what this layer and those around it have written to `key` over the attempt's own write.
    pub fn written(&self, key: &Key, attempts: Option<Write>) -> Option<Write> {
        let Some(outer) = &self.outer else { return attempts };
        let before = outer.written(key, attempts);
        self.steps.lock().get(key).into_iter().flatten().fold(before, |before, step| {
            Some(match (before, step) {
                (Some(Write::Add(sum)), Step::Write(Write::Add(amount))) => {
                    Write::Add(sum.saturating_add(*amount))
                }
                (_, Step::Write(write)) => write.clone(),
                (_, Step::Create(value)) => Write::Put(value.clone()),
            })
        })
    }
}
