//! What a proof shows to someone who has only files.

use std::fs;
use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, bail};
use ledgerline_client::Saved;
use ledgerline_harbor::Cents;
use ledgerline_protocol::{
    Charter, Contents, Part, Proof, Submission, Verifier, Write, decode, encode,
};
use ledgerline_transport::read_charter;

use crate::money::dollars;

/// Leaves the payment's files in `out`, and returns the command that checks them.
pub fn show(charter: &Charter, payment: &Saved<Cents>, out: &Path) -> anyhow::Result<String> {
    let [charter_path, proof_path, parts_path] =
        ["charter.toml", "payment.proof", "payment.parts"].map(|name| out.join(name));
    for (path, bytes) in [
        (&charter_path, charter.to_toml().into_bytes()),
        (&proof_path, encode(&*payment.expect_commit().proof)),
        (&parts_path, encode(&payment.expect_commit().sent)),
    ] {
        fs::write(path, bytes).with_context(|| format!("cannot write {}", path.display()))?;
    }

    let mut verifier = Verifier::new(Arc::new(read_charter(&charter_path)?), rand::random());
    let (proof, parts) = (fs::read(&proof_path)?, decode(&fs::read(&parts_path)?)?);
    check(&proof, &parts, &mut verifier)?;
    println!("{} is {} bytes, and names no patient and no", proof_path.display(), proof.len());
    println!("amount. Its signatures check out against the charter. Beside the parts, which the");
    println!("insurer shows to whom it likes, it proves these writes:");
    // The rows of indexes follow from these.
    let is_listed = |key| verifier.charter().locate(key).is_ok_and(|it| !it.is_derived());
    let writes = parts.parts.iter().flat_map(|(_, part)| part.writes());
    for (key, write) in writes.filter(|(key, _)| is_listed(key)) {
        match write {
            Write::Add(amount) => println!("  {:<48}adds {}", key.as_str(), dollars(*amount)),
            Write::Put(value) => println!("  {:<48}holds {} bytes", key.as_str(), value.len()),
            Write::Delete => println!("  {:<48}is deleted", key.as_str()),
        }
    }

    let mut tampered = proof.clone();
    tampered[proof.len() / 2] ^= 1;
    println!("\nWith one bit of the proof changed:");
    show_rejected(check(&tampered, &parts, &mut verifier))?;
    println!("With the amounts in the parts doubled:");
    show_rejected(check(&proof, &doubled(parts), &mut verifier))?;

    Ok(format!(
        "{} verify --charter {} {} --parts {}",
        std::env::args().next().unwrap_or("ledgerline".into()),
        charter_path.display(),
        proof_path.display(),
        parts_path.display(),
    ))
}

fn check(proof: &[u8], parts: &Submission, verifier: &mut Verifier) -> anyhow::Result<()> {
    let proof = decode::<Proof>(proof)?.verify(verifier)?;
    if parts.header != proof.header || !parts.is_whole() {
        bail!("these are not the parts that the replicas signed for");
    }
    Ok(())
}

fn show_rejected(checked: anyhow::Result<()>) -> anyhow::Result<()> {
    let Err(error) = checked else { bail!("a forgery was accepted") };
    println!("  rejected: {error}");
    Ok(())
}

fn doubled(mut parts: Submission) -> Submission {
    for (_, part) in &mut parts.parts {
        let mut contents = Contents::clone(part);
        for item in &mut contents.items {
            if let Some(Write::Add(amount)) = &mut item.write {
                *amount *= 2;
            }
        }
        *part = Arc::new(Part::new(contents));
    }
    parts
}
