//! What became of a transaction, and checking the proof of it.

use axum::Json;
use ledgerline_client::{
    Charter, Client, Disclosure, Entry, Header, Key, Proof, Verified, decrypt_parts,
};
use ledgerline_protocol::{ShardProof, Verifier, Write, decode};
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

use crate::forms::{self, Base64, Contents};
use crate::shared::{Shared, State};
use crate::{Body, Parameters, Problem, ProblemType};

/// What a verified proof says.
#[derive(Serialize, ToSchema)]
pub struct Committed {
    /// It is also the version of every record that the transaction put.
    id: String,
    author: String,
    #[schema(format = DateTime)]
    time: String,
    /// `votes`, which 2 leaked keys of one shard could forge, or `receipt`, which takes 4 of each.
    /// Keep a receipt for a dispute, and accept nothing else in one.
    #[schema(pattern = "^(votes|receipt)$")]
    kind: &'static str,
    shards: Vec<Signers>,
    /// What `/v1/outcome` and `/v1/receipt` take.
    header: Base64,
    /// What `/v1/verify` and `ledgerline verify` take. It holds no key, value or amount.
    proof: Base64,
}

/// Who vouches for the transaction in one shard.
#[derive(Serialize, ToSchema)]
struct Signers {
    shard: u16,
    region: String,
    /// The members whose replicas signed.
    operators: Vec<String>,
    /// In a receipt: the epoch whose seal holds the transaction.
    #[serde(skip_serializing_if = "Option::is_none")]
    sealed_in: Option<u64>,
}

impl Committed {
    pub(crate) fn new(charter: &Charter, proof: &Verified<Proof>) -> Committed {
        let header = &proof.header;
        // A seat may since have gone to someone who signed none of this.
        let then = charter.at(header.ts());
        let shards = proof.quorums().map(|(shard, shard_proof, signatures)| {
            let sealed_in = match shard_proof {
                ShardProof::Receipt(receipt) => Some(receipt.seal.report.epoch.0),
                ShardProof::Verdict(_) | ShardProof::Outcomes(_) | ShardProof::Format6(_) => None,
            };
            let operators = signatures.operators(shard, then).into_iter().map(Into::into).collect();
            let region = charter.shard(shard).region.clone();
            Signers { shard: shard.0, region, operators, sealed_in }
        });
        Committed {
            id: header.id().to_string(),
            author: charter.member(header.author()).name.clone(),
            time: forms::date(header.ts()),
            kind: proof.kind().name(),
            shards: shards.collect(),
            header: Base64::of(header),
            proof: Base64::of(&**proof),
        }
    }
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Inquiry {
    /// From a commit's answer, or from its `unknown` problem.
    header: Base64,
}

impl Inquiry {
    async fn header(&self, client: &Client) -> Result<Header, Problem> {
        let detail = "that is not the header of any transaction in this consortium";
        let stranger = || Problem::new(ProblemType::NotFound, detail);
        let header: Header = decode(&self.header.0).map_err(|_| stranger())?;
        header.check(&*client.charter_for(&header).await?).map_err(|_| stranger())?;
        Ok(header)
    }
}

/// What became of a transaction, for good.
#[derive(Serialize, ToSchema)]
pub struct Outcome {
    /// If not, it is aborted and never will be.
    committed: bool,
    #[serde(skip_serializing_if = "Option::is_none")]
    transaction: Option<Committed>,
}

impl Outcome {
    pub fn new(charter: &Charter, outcome: ledgerline_client::Outcome) -> Outcome {
        let transaction = match outcome {
            ledgerline_client::Outcome::Committed(proof) => Some(Committed::new(charter, &proof)),
            ledgerline_client::Outcome::Aborted => None,
        };
        Outcome { committed: transaction.is_some(), transaction }
    }
}

/// Learn what became of a transaction
///
/// If it is still undecided, this finishes it.
#[utoipa::path(post, path = "/v1/outcome", tag = "Proofs", request_body = Inquiry,
    responses((status = OK, description = "Its final outcome", body = Outcome)))]
pub async fn outcome(shared: State, Body(asked): Body<Inquiry>) -> Result<Json<Outcome>, Problem> {
    let outcome = shared.client.outcome(&asked.header(&shared.client).await?).await?;
    Ok(Json(Outcome::new(shared.client.charter(), outcome)))
}

/// Get a transaction's receipt
///
/// Like its outcome, but proved by the seal of every shard that it touched. For a new transaction
/// that takes a few seconds.
#[utoipa::path(post, path = "/v1/receipt", tag = "Proofs", request_body = Inquiry,
    responses((status = OK, description = "Its final outcome", body = Outcome)))]
pub async fn receipt(shared: State, Body(asked): Body<Inquiry>) -> Result<Json<Outcome>, Problem> {
    let outcome = shared.client.receipt(&asked.header(&shared.client).await?).await?;
    Ok(Json(Outcome::new(shared.client.charter(), outcome)))
}

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct Record {
    #[param(example = "rec/r0/ward-3/bed-1")]
    key: String,
}

/// Find the transaction that last wrote a record
#[utoipa::path(get, path = "/v1/provenance", tag = "Proofs", params(Record),
    responses((status = OK, description = "The writer, with its proof", body = Committed)))]
pub async fn provenance(
    shared: State,
    Parameters(mut record): Parameters<Record>,
) -> Result<Json<Committed>, Problem> {
    shared.as_stored(vec![&mut record.key]).await?;
    let (client, key) = (&shared.client, Key::from(record.key));
    let Entry::Record { stamp, .. } = client.entry(&key).await? else {
        return Err(Problem::new(ProblemType::NotFound, "the key holds no record").about(&key));
    };
    let proof = client.provenance(&key, stamp).await?;
    Ok(Json(Committed::new(client.charter(), &proof)))
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Exhibit {
    proof: Base64,
    /// The author's copy of the transaction, to check against the proof.
    parts: Option<Base64>,
}

/// Nothing of an exhibit is shown unless all of it is valid.
#[derive(Default, Serialize, ToSchema)]
pub struct Verdict {
    valid: bool,
    /// Why not.
    #[serde(skip_serializing_if = "Option::is_none")]
    reason: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    transaction: Option<Committed>,
    /// What the parts prove that it wrote.
    #[serde(skip_serializing_if = "Option::is_none")]
    writes: Option<Vec<Written>>,
    /// It is there, and true, if the parts are excerpts. The transaction may then have written any other keys too.
    #[serde(skip_serializing_if = "Option::is_none")]
    excerpt: Option<bool>,
    /// The parts as anyone can check them, if they were given encrypted.
    #[serde(skip_serializing_if = "Option::is_none")]
    parts: Option<Base64>,
}

#[derive(Serialize, ToSchema)]
#[serde(tag = "op", rename_all = "lowercase")]
enum Written {
    Put { key: String, value: Contents },
    Delete { key: String },
    Add { key: String, amount: i64 },
}

/// Check a proof or a receipt
///
/// It asks no replica, unless the proof is under a later charter than the gateway has.
#[utoipa::path(post, path = "/v1/verify", tag = "Proofs", request_body = Exhibit,
    responses((status = OK, description = "Whether it is valid", body = Verdict)))]
pub async fn verify(shared: State, Body(exhibit): Body<Exhibit>) -> Result<Json<Verdict>, Problem> {
    let client = &shared.client;
    if decode::<Proof>(&exhibit.proof.0).is_ok_and(|it| it.header.is_ahead_of(client.charter())) {
        client.newest_charter().await?;
    }
    let mut verifier = Verifier::new(client.charter().clone(), rand::random());
    Ok(Json(exhibit.judge(&mut verifier, shared.as_ref()).unwrap_or_else(Verdict::invalid)))
}

impl Exhibit {
    fn judge(&self, verifier: &mut Verifier, shared: &Shared) -> Result<Verdict, String> {
        let proof: Proof = decode(&self.proof.0).map_err(|_| "it is not a proof")?;
        let proof = proof.verify(verifier).map_err(|invalid| invalid.to_string())?;
        let keys = shared.client.vault().keys();
        let decrypt =
            |it: &Base64| decrypt_parts(&shared.parts_key, keys.keyring(), &proof.header, &it.0);
        let decrypted = self.parts.as_ref().and_then(decrypt).map(Base64);
        let parts = decrypted.as_ref().or(self.parts.as_ref()).map(|parts| {
            decode::<Disclosure>(&parts.0)
                .ok()
                .filter(|submission| submission.is_of(&proof.header))
                .ok_or("the parts are not the ones that were committed")
        });
        let verdict = Verdict::valid(verifier.charter(), &proof, parts.transpose()?.as_ref());
        Ok(verdict.with_parts(decrypted))
    }
}

impl Verdict {
    /// The `parts` must have been checked against the proof.
    pub fn valid(
        charter: &Charter,
        proof: &Verified<Proof>,
        parts: Option<&Disclosure>,
    ) -> Verdict {
        let transaction = Some(Committed::new(charter, proof));
        let excerpt = parts.is_some_and(Disclosure::is_excerpt).then_some(true);
        Verdict {
            valid: true,
            transaction,
            writes: parts.map(writes_in),
            excerpt,
            ..Verdict::default()
        }
    }

    pub fn with_parts(self, parts: Option<Base64>) -> Verdict {
        Verdict { parts, ..self }
    }

    pub fn invalid(reason: String) -> Verdict {
        Verdict { reason: Some(reason), ..Verdict::default() }
    }
}

fn writes_in(submission: &Disclosure) -> Vec<Written> {
    let written = |(key, write): (&Key, &Write)| match write {
        Write::Put(value) => Written::Put { key: key.to_string(), value: value.into() },
        Write::Delete => Written::Delete { key: key.to_string() },
        Write::Add(amount) => Written::Add { key: key.to_string(), amount: *amount },
    };
    submission.writes().map(written).collect()
}
