//! Keeping a charter's file up to date. It is the next client's only root of trust, and one that has missed several
//! replacements names keys that no longer answer for anything.

use std::error::Error;
use std::fs;
use std::path::Path;

use ledgerline_files::{Keeping, Readers, Target};
use ledgerline_protocol::Charter;
use ledgerline_transport::read_charter;

/// Adds a verified `chain` to the file at `path`, if what is there is the beginning of it. No call fails for this.
pub(super) fn extend(path: &Path, chain: &Charter) {
    if let Err(error) = try_to_extend(path, chain) {
        let (path, version) = (path.display(), chain.version());
        tracing::warn!(%path, version, %error, "cannot save the newer charter: run `ledgerline charter fetch`");
    }
}

fn try_to_extend(path: &Path, chain: &Charter) -> Result<(), Box<dyn Error>> {
    let path = fs::canonicalize(path)?;
    let target = Target::at(&path, Readers::All)?.keeping(Keeping::EveryReader);
    // Another client may have come further, or someone may have put another consortium's there.
    let kept = read_charter(&path)?;
    if chain.chain().skip(1).all(|it| it.terms() != kept.terms()) {
        return Ok(());
    }
    Ok(target.replace(chain.to_toml().as_bytes())?)
}
