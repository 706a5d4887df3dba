//! What goes wrong with a stopped replica's folder.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use rand::{Rng, RngExt};

/// A log's segments are longer than what is in them, so damage to one goes near its start.
const LOG_REACH_BYTES: u64 = 16 << 10;

pub(super) fn copy(from: &Path, to: &Path) -> io::Result<()> {
    fs::create_dir_all(to)?;
    for entry in fs::read_dir(from)? {
        let entry = entry?;
        let target = to.join(entry.file_name());
        if entry.file_type()?.is_dir() {
            copy(&entry.path(), &target)?;
        } else {
            fs::copy(entry.path(), target)?;
        }
    }
    Ok(())
}

/// Changes a byte in each of the log's segments, in each of the store's data files, or in both,
/// and says which. Hitting every file makes sure of hitting one that is in use.
pub(super) fn corrupt(folder: &Path, random: &mut impl Rng) -> io::Result<&'static str> {
    let mut log = files(&folder.join("log"), &["segment"])?;
    let mut store = files(&folder.join("store"), &["sst", "blob"])?;
    let what = match random.random_range(0..3) {
        0 if !store.is_empty() => {
            log.clear();
            "store"
        }
        1 if !store.is_empty() => "log and store",
        _ => {
            store.clear();
            "log"
        }
    };
    log.iter().try_for_each(|path| change_a_byte(path, LOG_REACH_BYTES, random))?;
    store.iter().try_for_each(|path| change_a_byte(path, u64::MAX, random))?;
    Ok(what)
}

fn files(folder: &Path, extensions: &[&str]) -> io::Result<Vec<PathBuf>> {
    let mut paths =
        fs::read_dir(folder)?.map(|entry| Ok(entry?.path())).collect::<io::Result<Vec<_>>>()?;
    paths.retain(|path| extensions.iter().any(|wanted| path.extension() == Some(wanted.as_ref())));
    paths.sort();
    Ok(paths)
}

fn change_a_byte(path: &Path, reach_bytes: u64, random: &mut impl Rng) -> io::Result<()> {
    let file = File::options().read(true).write(true).open(path)?;
    let length = file.metadata()?.len().min(reach_bytes);
    if length == 0 {
        return Ok(());
    }
    let (place, mut byte) = (random.random_range(0..length), [0]);
    file.read_exact_at(&mut byte, place)?;
    file.write_all_at(&[byte[0] ^ random.random_range(1..=u8::MAX)], place)
}
