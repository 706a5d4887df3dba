//! What is worked out once for each key that signs often: its point, and in time its table.

use std::fmt;
use std::sync::atomic::{AtomicU32, Ordering};
use std::sync::{Arc, OnceLock};

use curve25519_dalek::EdwardsPoint;
use curve25519_dalek::edwards::CompressedEdwardsY;
use foldhash::HashMap;
use ledgerline_curve::{Table, Width};

use crate::PublicKey;

/// A table costs what it saves on about a dozen signatures. A command that verifies one proof and
/// exits makes none.
pub const USES_WITHOUT_TABLE: u32 = 16;

/// The keys are fixed when it is made, so no sender can make it hold more than a table for each.
#[derive(Default)]
pub struct KnownKeys(HashMap<PublicKey, Arc<Known>>);

struct Known {
    point: EdwardsPoint,
    uses: AtomicU32,
    negated_table: OnceLock<Option<Table>>,
}

impl KnownKeys {
    /// Keys that an `earlier` set has too are shared with it, tables and all.
    pub fn new(keys: impl Iterator<Item = PublicKey>, earlier: Option<&KnownKeys>) -> KnownKeys {
        let fresh = |point| Known { point, uses: 0.into(), negated_table: OnceLock::new() };
        let known = |key| match earlier.and_then(|earlier| earlier.0.get(&key)) {
            Some(known) => Some((key, known.clone())),
            None => Some((key, Arc::new(fresh(decompress(key)?)))),
        };
        KnownKeys(keys.filter_map(known).collect())
    }

    /// Of any key that is a point, known or not.
    pub fn point(&self, key: PublicKey) -> Option<EdwardsPoint> {
        self.0.get(&key).map(|known| known.point).or_else(|| decompress(key))
    }

    /// The table of `-A`, for a known key that has been asked about often enough.
    pub fn negated_table(&self, key: PublicKey) -> Option<&Table> {
        let Known { point, uses, negated_table } = &**self.0.get(&key)?;
        if negated_table.get().is_none()
            && uses.fetch_add(1, Ordering::Relaxed) < USES_WITHOUT_TABLE
        {
            return None;
        }
        negated_table.get_or_init(|| Table::new(&-point, Width::Narrow)).as_ref()
    }
}

impl fmt::Debug for KnownKeys {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.debug_set().entries(self.0.keys()).finish()
    }
}

fn decompress(key: PublicKey) -> Option<EdwardsPoint> {
    CompressedEdwardsY(key.0).decompress()
}
