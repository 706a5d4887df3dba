//! `ledgerline verify`: checks a proof, or evidence of lying, with nothing but the charter.

pub mod words;

use std::fs::File;
use std::io::Read;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, ensure};
use borsh::BorshDeserialize;
use ledgerline_client::decrypt_parts;
use ledgerline_client::secrecy::{Keyring, Secret};
use ledgerline_gateway::json::{Base64, Lie, Verdict};
use ledgerline_protocol::{
    Charter, Contradiction, Disclosure, Header, Key, Proof, ProofKind, Verifier, Write, decode,
    limits,
};
use ledgerline_transport::{read_charter, read_key};
use serde_json::json;

use crate::application::Application;
use crate::files::DEVELOPMENT_CHARTER;
use crate::keyring::{KeyringFile, parse_secret};
use crate::output::{ascii_json, say, say_json};

#[derive(clap::Args)]
pub struct Arguments {
    /// The consortium's charter. A proof means only as much as this copy of it can be trusted.
    #[arg(long, value_name = "FILE", env = "LEDGERLINE_CHARTER")]
    #[arg(default_value = DEVELOPMENT_CHARTER)]
    charter: PathBuf,

    /// The commit proof.
    #[arg(required_unless_present = "contradiction")]
    proof: Option<PathBuf>,

    /// The author's copy of the transaction, to check against the proof and show.
    #[arg(long, value_name = "FILE")]
    parts: Option<PathBuf>,

    /// The member's key, if its gateway encrypted the parts. With --json, they are printed decrypted.
    #[arg(long, value_name = "FILE", requires = "parts")]
    decrypt_with: Option<PathBuf>,

    #[command(flatten)]
    keyring: KeyringFile,

    /// Show the one body in the parts that this opens. `claim disclose` prints it.
    #[arg(long, value_name = "SECRET", requires = "parts", value_parser = parse_secret)]
    open: Option<Secret>,

    /// Accept only a receipt, as you should in a dispute. Two leaked keys can forge any other proof.
    #[arg(long, conflicts_with = "contradiction")]
    receipt: bool,

    /// Show long values in full.
    #[arg(long, requires = "parts")]
    full: bool,

    /// Instead of a proof, check evidence that a replica signed two things that cannot both be true.
    #[arg(long, value_name = "FILE", conflicts_with_all = ["proof", "parts"])]
    contradiction: Option<PathBuf>,

    /// Print the verdict as JSON.
    #[arg(long)]
    json: bool,
}

/// Prints nothing of what it checks unless everything checks out, so that no part of a forgery is
/// ever called valid.
pub fn run(arguments: Arguments, application: &dyn Application) -> anyhow::Result<()> {
    let charter = Arc::new(read_charter(&arguments.charter)?);
    let mut verifier = Verifier::new(charter, rand::random());
    let verdict = match (&arguments.contradiction, &arguments.proof) {
        (Some(path), _) => check_contradiction(path, &arguments, &mut verifier),
        (None, Some(path)) => check_proof(path, &arguments, &mut verifier, application),
        (None, None) => unreachable!("the command line has one or the other"),
    };
    if let (Err(error), true) = (&verdict, arguments.json) {
        say_json(&Verdict::invalid(format!("{error:#}")))?;
    }
    Ok(say(verdict?)?)
}

fn check_contradiction(
    path: &Path,
    arguments: &Arguments,
    verifier: &mut Verifier,
) -> anyhow::Result<String> {
    let contradiction: Contradiction = read(path, "contradiction", verifier.charter())?;
    let liar = contradiction.verify(verifier).context("the contradiction is not valid")?;
    let charter = verifier.charter();
    if !arguments.json {
        return Ok(words::contradiction(charter, &contradiction).join("\n"));
    }
    let (operator, evidence) = (contradiction.operator(charter), Lie::new(&contradiction));
    Ok(ascii_json(&json!({
        "valid": true, "replica": liar.to_string(), "operator": operator, "evidence": evidence,
    })))
}

fn check_proof(
    path: &Path,
    arguments: &Arguments,
    verifier: &mut Verifier,
    application: &dyn Application,
) -> anyhow::Result<String> {
    let proof: Proof = read(path, "proof", verifier.charter())?;
    let proof = proof.verify(verifier).context("the proof is not valid")?;
    let suffices = !arguments.receipt || proof.kind() == ProofKind::Receipt;
    ensure!(suffices, "it is a proof of votes, and not a receipt");
    let charter = verifier.charter();
    let parts = arguments.parts.as_ref().map(|path| match &arguments.decrypt_with {
        Some(key) => {
            let author = &charter.member(proof.header.author()).name;
            let keyring = Keyring::read(&arguments.keyring.path(key), author)?;
            decrypt(&read_bytes(path, charter)?, &proof.header, key, &keyring)
        }
        None => read(path, "set of parts", charter),
    });
    let parts: Option<Disclosure> = parts.transpose()?;
    if let Some(parts) = &parts {
        ensure!(parts.header == proof.header, "the parts are of another transaction");
        ensure!(parts.is_of(&proof.header), "the parts are not the ones that were committed");
    }
    let opened = arguments.open.as_ref().zip(parts.as_ref());
    let opened = opened.map(|(secret, parts)| open(parts, secret, application)).transpose()?;
    if arguments.json {
        let decrypted = arguments.decrypt_with.as_ref().and(parts.as_ref()).map(Base64::of);
        let verdict = Verdict::valid(charter, &proof, parts.as_ref()).with_parts(decrypted);
        let Some((key, body)) = opened else { return Ok(ascii_json(&verdict)) };
        let mut verdict = json!(verdict);
        verdict["opened"] = json!({ "key": key.as_str(), "base64": Base64(body) });
        return Ok(ascii_json(&verdict));
    }
    let mut lines = words::proof(charter, &proof);
    lines.extend(parts.iter().flat_map(|parts| words::parts(charter, parts, arguments.full)));
    lines.extend(opened.map(|(key, body)| {
        format!("The secret opens {}: \"{}\"", key.as_str().escape_debug(), body.escape_ascii())
    }));
    Ok(lines.join("\n"))
}

fn open(
    parts: &Disclosure,
    secret: &Secret,
    application: &dyn Application,
) -> anyhow::Result<(Key, Vec<u8>)> {
    let opened = parts.writes().find_map(|(key, write)| {
        let Write::Put(value) = write else { return None };
        Some((key.clone(), application.open_with(secret, key, value)?))
    });
    opened.context("that secret opens nothing in the parts")
}

fn decrypt(
    parts: &[u8],
    header: &Header,
    key: &Path,
    keyring: &Keyring,
) -> anyhow::Result<Disclosure> {
    let parts = decrypt_parts(&read_key(key)?.parts_key(), keyring, header, parts);
    Ok(decode(&parts.context("that key did not encrypt these parts, for this transaction")?)?)
}

pub fn read<T: BorshDeserialize>(path: &Path, what: &str, charter: &Charter) -> anyhow::Result<T> {
    let bytes = read_bytes(path, charter)?;
    decode(&bytes).with_context(|| format!("{} is not a {what}", path.display()))
}

fn read_bytes(path: &Path, charter: &Charter) -> anyhow::Result<Vec<u8>> {
    let longest = (limits::FRAME_BYTES * charter.shards().len()) as u64;
    let mut bytes = Vec::new();
    File::open(path)
        .and_then(|file| file.take(longest).read_to_end(&mut bytes))
        .with_context(|| format!("cannot read {}", path.display()))?;
    Ok(bytes)
}
