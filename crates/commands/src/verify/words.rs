//! What has been verified, in plain words. Keys and values are a stranger's, so they are escaped.

use ledgerline_client::ProofKind;
use ledgerline_gateway::json::date;
use ledgerline_protocol::format6::{Finality, Share};
use ledgerline_protocol::{
    Charter, Contradiction, Disclosed, Disclosure, Item, Proof, ShardId, ShardProof, Signatures,
    Value, Verified, Version, Write,
};

const SHOWN_BYTES: usize = 64;

pub fn proof(chain: &Charter, proof: &Verified<Proof>) -> Vec<String> {
    let header = &proof.header;
    // A seat may since have gone to someone who signed none of this.
    let charter = chain.at(header.ts());
    let author = charter.in_good_standing(header.author()).unwrap_or(chain.member(header.author()));
    let mut lines = vec![
        format!("The proof is valid: transaction {} is committed for good.", header.id()),
        format!(
            "Its author is {} ({}), and its time {}.",
            author.name,
            author.role,
            date(header.ts())
        ),
    ];
    for (id, shard_proof, signatures) in proof.quorums() {
        let did = match shard_proof {
            ShardProof::Verdict(_) => "agreed to commit it".to_owned(),
            ShardProof::Format6(Share::Confirmed) => "confirmed its commit".to_owned(),
            ShardProof::Format6(Share::Votes(_)) => "voted to commit it".to_owned(),
            ShardProof::Outcomes(_) | ShardProof::Format6(Share::Outcomes(_)) => {
                "saw its commit made final".to_owned()
            }
            ShardProof::Receipt(receipt) => {
                format!("sealed epoch {} with it inside", receipt.seal.report.epoch)
            }
        };
        lines.push(format!(
            "  In {}, {} {did}.",
            shard(charter, id),
            signers(charter, id, &signatures)
        ));
    }
    lines.push(format!("It is final because {}.", finality(charter, proof)));
    lines.push(kind(proof.kind()));
    lines
}

fn kind(kind: ProofKind) -> String {
    let keys = kind.keys_to_forge();
    match kind {
        ProofKind::Votes => format!(
            "It is a proof of votes. {keys} leaked keys of one shard could forge it, so for a dispute \
             keep its receipt: `ledgerline receipt`."
        ),
        ProofKind::Receipt => {
            format!("It is a receipt. To forge it takes {keys} keys of each shard.")
        }
    }
}

fn finality(charter: &Charter, proof: &Proof) -> String {
    let by =
        |id, signatures| format!("in {}, {}", shard(charter, id), signers(charter, id, signatures));
    let has = |is_of_kind: fn(&ShardProof) -> bool| proof.shards.iter().any(is_of_kind);
    match proof.format6_finality() {
        None if has(|it| matches!(it, ShardProof::Receipt(_))) => {
            "a seal holds only committed transactions".into()
        }
        None if has(|it| matches!(it, ShardProof::Outcomes(_))) => {
            "a replica signs an outcome only once it is final".into()
        }
        None if has(|it| matches!(it, ShardProof::Verdict(_))) => {
            "every shard has said yes, and a shard has only one verdict".into()
        }
        None | Some(Finality::Fast(_)) => {
            "all six replicas of every shard voted to commit it".into()
        }
        Some(Finality::Slow { view, confirmations, .. }) => {
            format!(
                "{} confirmed the commit in view {view}",
                by(proof.header.format6_log_shard(), confirmations)
            )
        }
        Some(Finality::Vouched { shard, outcomes, .. }) => {
            format!("{} saw the commit made final", by(*shard, outcomes))
        }
        Some(Finality::Sealed(receipt)) => {
            format!("{} sealed it", by(receipt.seal.report.shard, &receipt.seal.signatures))
        }
    }
}

const EXCERPTS: &str =
    "They are excerpts. They show all that it did with the keys below, and not what else it did.";

pub fn parts(charter: &Charter, submission: &Disclosure, full: bool) -> Vec<String> {
    let mut lines = vec!["The parts are the ones that were committed.".to_owned()];
    if submission.is_excerpt() {
        lines.push(EXCERPTS.to_owned());
    }
    let is_shown = |(_, part): &&(_, Disclosed)| !part.items.is_empty() || !part.scans.is_empty();
    for (id, part) in submission.parts.iter().filter(is_shown) {
        lines.push(format!("  In {}, it", shard(charter, *id)));
        lines.extend(part.items.iter().map(|item| format!("    {}", action(item, full))));
        let prefixes = part.scans.iter().map(|scan| scan.range.prefix.as_str().escape_debug());
        lines.extend(prefixes.map(|prefix| format!("    scanned under {prefix}")));
    }
    lines
}

fn action(item: &Item, full: bool) -> String {
    let key = item.key.as_str().escape_debug();
    match (&item.write, item.read) {
        (None, Some(Version::Absent)) => format!("found nothing at {key}"),
        (None, _) => format!("read {key}"),
        (Some(Write::Put(value)), Some(Version::Absent)) => {
            format!("created {key} as {}", quote(value, full))
        }
        (Some(Write::Put(value)), _) => format!("set {key} to {}", quote(value, full)),
        (Some(Write::Delete), _) => format!("deleted {key}"),
        (Some(Write::Add(amount @ ..0)), _) => format!("took {} from {key}", amount.unsigned_abs()),
        (Some(Write::Add(amount)), _) => format!("added {amount} to {key}"),
    }
}

fn quote(value: &Value, full: bool) -> String {
    match value.split_at_checked(SHOWN_BYTES) {
        Some((start, [_, ..])) if !full => {
            format!("\"{}\"... ({} bytes in all)", start.escape_ascii(), value.len())
        }
        _ => format!("\"{}\"", value.escape_ascii()),
    }
}

pub fn contradiction(charter: &Charter, contradiction: &Contradiction) -> Vec<String> {
    let liar = contradiction.accused();
    let operator = contradiction.operator(charter);
    vec![
        format!(
            "The contradiction is valid: replica {liar}, run by {operator}, signed both of these."
        ),
        format!("  {}", contradiction.first.statement),
        format!("  {}", contradiction.second.statement),
    ]
}

fn shard(charter: &Charter, id: ShardId) -> String {
    format!("shard {} (region {})", id.0, charter.shard(id).region)
}

fn signers(charter: &Charter, shard: ShardId, certificate: &Signatures) -> String {
    let operators = certificate.operators(shard, charter);
    format!("the {} replicas run by {}", operators.len(), operators.join(", "))
}
