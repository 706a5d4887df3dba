//! The levels that this process speaks. Tests have it play another build, which `ledgerline-replica` cannot.

use std::sync::OnceLock;

use ledgerline_protocol::Levels;

static PLAYED: OnceLock<Levels> = OnceLock::new();

pub fn play(levels: Levels) {
    PLAYED.get_or_init(|| levels);
}

pub fn spoken() -> Levels {
    PLAYED.get().copied().unwrap_or(Levels::BUILT)
}
