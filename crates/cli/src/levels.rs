//! The levels that this process speaks. Tests have it play the next build, which `ledgerline-replica` cannot.

use std::sync::OnceLock;

use ledgerline_protocol::Levels;

static PLAYED: OnceLock<Levels> = OnceLock::new();

pub fn play_the_next_build() {
    PLAYED.get_or_init(|| Levels::WITH_TRIAL);
}

pub fn spoken() -> Levels {
    PLAYED.get().copied().unwrap_or(Levels::BUILT)
}
