//! `aP + bQ` on Ed25519's curve, for points that are used so often that a table of their multiples
//! pays. It is several times quicker than curve25519-dalek, whose answers it must match exactly.
//!
//! It takes a time that depends on its input, so **it must never be given a secret**. It needs
//! AVX-512 IFMA: on any other processor no [`Table`] can be made. `journal/curve.md` has the
//! measurements that called for it.

#[cfg(not(target_arch = "x86_64"))]
mod elsewhere;
#[cfg(target_arch = "x86_64")]
mod ifma;

use curve25519_dalek::Scalar;
#[cfg(not(target_arch = "x86_64"))]
pub use elsewhere::{Table, is_supported, sums};
#[cfg(target_arch = "x86_64")]
pub use ifma::{Table, is_supported, sums};

/// `aP + bQ`, as `[(a, P), (b, Q)]`.
pub type Sum<'a> = [(Scalar, &'a Table); 2];

/// How many bits of a scalar one entry of a [`Table`] stands for.
#[derive(Clone, Copy, Debug)]
pub enum Width {
    /// A table of 64 KiB, and 64 additions for each multiple.
    Narrow = 4,
    /// A table of 512 KiB, and 32 additions.
    Wide = 8,
}
