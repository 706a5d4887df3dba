//! Agreeing on a decision when the votes are not final.

pub(crate) mod appeal;
pub(crate) mod equivocation;
pub(crate) mod fallback;
