//! What is done to, and looked for in, a stopped replica's folder.

use std::collections::BTreeSet;
use std::fs;
use std::path::{Path, PathBuf};

use anyhow::Result;
use rand::RngExt;
use rand::rngs::StdRng;

const FLIPS_PER_FILE: usize = 16;

fn files(folder: &Path) -> Result<Vec<PathBuf>> {
    let mut found = Vec::new();
    for entry in fs::read_dir(folder)? {
        let path = entry?.path();
        found.extend(if path.is_dir() { files(&path)? } else { vec![path] });
    }
    found.sort();
    Ok(found)
}

pub fn copy(from: &Path, to: &Path) -> Result<()> {
    for file in files(from)? {
        let copy = to.join(file.strip_prefix(from)?);
        fs::create_dir_all(copy.parent().unwrap_or(to))?;
        fs::copy(file, copy)?;
    }
    Ok(())
}

/// Flips bits in about half of the files, short of the zeros that pad their ends.
pub fn corrupt(folder: &Path, random: &mut StdRng) -> Result<()> {
    for file in files(folder)? {
        let mut bytes = fs::read(&file)?;
        let last_used = bytes.iter().rposition(|&byte| byte != 0);
        let Some(last_used) = last_used.filter(|_| random.random()) else { continue };
        for _ in 0..FLIPS_PER_FILE {
            bytes[random.random_range(0..=last_used)] ^= 1 << random.random_range(0..8);
        }
        fs::write(file, bytes)?;
    }
    Ok(())
}

/// The regions named by anything in the files that looks like a regional key.
pub fn regions_found(folder: &Path) -> Result<BTreeSet<String>> {
    let mut regions = BTreeSet::new();
    for file in files(folder)? {
        for window in fs::read(file)?.windows(7) {
            if let [b'r', b'e', b'c', b'/', b'r', digit @ b'0'..=b'9', b'/']
            | [b'n', b'c', b'e', b'/', b'r', digit @ b'0'..=b'9', b'/'] = window
            {
                regions.insert(format!("r{}", char::from(*digit)));
            }
        }
    }
    Ok(regions)
}
