//! Writes each target's seeds into a folder of its name, where libFuzzer looks for them.

use std::path::PathBuf;
use std::{env, fs, io};

use ledgerline_fuzz::{CHARTER, CLAIMS, MESSAGE, NAMES, PROOF, VOTE_LOG, X12};

fn main() -> io::Result<()> {
    let corpus = env::args_os().nth(1).ok_or_else(|| io::Error::other("name a folder"))?;
    for target in [CHARTER, CLAIMS, MESSAGE, NAMES, PROOF, VOTE_LOG, X12] {
        let folder = PathBuf::from(&corpus).join(target.name);
        fs::create_dir_all(&folder)?;
        for (number, seed) in (target.seeds)().into_iter().enumerate() {
            fs::write(folder.join(format!("seed-{number}")), seed)?;
        }
    }
    Ok(())
}
