//! `ledgerline verify`: checks a proof, or evidence of lying, with nothing but the charter.

mod words;

use std::fs::File;
use std::io::{self, Read, Write};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, ensure};
use borsh::BorshDeserialize;
use ledgerline_protocol::{Charter, Contradiction, Proof, Submission, Verifier, decode, limits};
use ledgerline_transport::read_charter;

#[derive(clap::Args)]
pub struct Arguments {
    /// The consortium's charter. A proof means only as much as this copy of it can be trusted.
    #[arg(long, value_name = "FILE")]
    charter: PathBuf,

    /// The commit proof.
    #[arg(required_unless_present = "contradiction")]
    proof: Option<PathBuf>,

    /// The author's copy of the transaction, to check against the proof and show.
    #[arg(long, value_name = "FILE")]
    parts: Option<PathBuf>,

    /// Show long values in full.
    #[arg(long, requires = "parts")]
    full: bool,

    /// Instead of a proof, check evidence that a replica signed two things that cannot both be true.
    #[arg(long, value_name = "FILE", conflicts_with_all = ["proof", "parts"])]
    contradiction: Option<PathBuf>,
}

/// Prints nothing unless everything checks out, so that no part of a forgery is ever called valid.
pub fn run(arguments: Arguments) -> anyhow::Result<()> {
    let charter = Arc::new(read_charter(&arguments.charter)?);
    let mut verifier = Verifier::new(Arc::clone(&charter), rand::random());
    let mut lines = Vec::new();
    if let Some(path) = &arguments.contradiction {
        let contradiction: Contradiction = read(path, "contradiction", &charter)?;
        contradiction.verify(&mut verifier).context("the contradiction is not valid")?;
        lines.extend(words::contradiction(&charter, &contradiction));
    }
    if let Some(path) = &arguments.proof {
        let proof: Proof = read(path, "proof", &charter)?;
        let proof = proof.verify(&mut verifier).context("the proof is not valid")?;
        lines.extend(words::proof(&charter, &proof));
        if let Some(path) = &arguments.parts {
            let submission: Submission = read(path, "set of parts", &charter)?;
            ensure!(submission.header == proof.header, "the parts are of another transaction");
            ensure!(submission.is_whole(), "the parts are not the ones that were committed");
            lines.extend(words::parts(&charter, &submission, arguments.full));
        }
    }
    Ok(writeln!(io::stdout(), "{}", lines.join("\n"))?)
}

fn read<T: BorshDeserialize>(path: &Path, what: &str, charter: &Charter) -> anyhow::Result<T> {
    let longest = (limits::FRAME_BYTES * charter.shards().len()) as u64;
    let mut bytes = Vec::new();
    File::open(path)
        .and_then(|file| file.take(longest).read_to_end(&mut bytes))
        .with_context(|| format!("cannot read {}", path.display()))?;
    decode(&bytes).with_context(|| format!("{} is not a {what}", path.display()))
}
