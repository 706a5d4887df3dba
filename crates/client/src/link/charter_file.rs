//! Keeping a charter's file up to date. It is the next client's only root of trust, and one that has missed several
//! replacements names keys that no longer answer for anything.

use std::error::Error;
use std::fs::{self, File};
use std::io::Write;
use std::os::unix::fs::{MetadataExt, fchown};
use std::path::Path;

use ledgerline_protocol::Charter;
use ledgerline_transport::read_charter;
use tempfile::NamedTempFile;

/// Adds a verified `chain` to the file at `path`, if what is there is the beginning of it. No call fails for this.
pub(super) fn extend(path: &Path, chain: &Charter) {
    if let Err(error) = try_to_extend(path, chain) {
        let (path, version) = (path.display(), chain.version());
        tracing::warn!(%path, version, %error, "cannot save the newer charter: run `ledgerline charter fetch`");
    }
}

fn try_to_extend(path: &Path, chain: &Charter) -> Result<(), Box<dyn Error>> {
    let path = fs::canonicalize(path)?;
    let (old, folder) = (path.metadata()?, path.with_file_name(""));
    if !old.is_file() {
        return Err("it is not a plain file".into());
    }
    // Another client may have come further, or someone may have put another consortium's there.
    let kept = read_charter(&path)?;
    if chain.chain().skip(1).all(|it| it.terms() != kept.terms()) {
        return Ok(());
    }
    let mut draft = NamedTempFile::new_in(&folder)?;
    draft.write_all(chain.to_toml().as_bytes())?;
    fchown(&draft, Some(old.uid()), Some(old.gid()))?;
    draft.as_file().set_permissions(old.permissions())?;
    draft.as_file().sync_all()?;
    draft.persist(&path)?;
    Ok(File::open(folder)?.sync_all()?)
}
