//! The way in to the vector code. All of that is safe Rust, but may run only on a processor that
//! has its instructions, which is what the two `unsafe` calls here vouch for.

mod field;
mod lanes;
mod point;
mod table;
#[cfg(test)]
mod tests;

use curve25519_dalek::EdwardsPoint;
use curve25519_dalek::edwards::CompressedEdwardsY;

use crate::{Sum, Width};

/// Whether this processor can make tables.
pub fn is_supported() -> bool {
    is_x86_feature_detected!("avx512f") && is_x86_feature_detected!("avx512ifma")
}

/// Multiples of one point.
pub struct Table(table::Rows);

impl Table {
    /// Nothing, unless the processor [is supported](is_supported).
    #[expect(unsafe_code)]
    pub fn new(point: &EdwardsPoint, width: Width) -> Option<Table> {
        // SAFETY: the processor has the instructions.
        is_supported().then(|| Table(unsafe { table::Rows::new(point.compress(), width) }))
    }
}

/// The canonical encoding of each sum. They share one inversion, so ask for many at once.
#[expect(unsafe_code)]
pub fn sums(sums: &[Sum]) -> Vec<CompressedEdwardsY> {
    if sums.is_empty() {
        return Vec::new();
    }
    // SAFETY: there is a table, so the processor has the instructions.
    unsafe { table::sums(sums) }
}
