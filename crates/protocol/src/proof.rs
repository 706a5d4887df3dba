//! The commit proof: what "saved" means.

use std::io::{self, Read, Write};

use borsh::{BorshDeserialize, BorshSerialize};

use crate::encoding::{at_most, with_tag};
use crate::limits::SHARDS;
use crate::{
    Decision, Header, Invalid, Receipt, ShardId, Signatures, Statement, Verdict, Verified,
    Verifier, format6,
};

/// Shows anyone who has the charter that a transaction is committed for good.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Proof {
    pub header: Header,
    /// A quorum's signatures from every touched shard, in the header's order.
    #[borsh(deserialize_with = "at_most::<SHARDS, _>")]
    pub shards: Vec<ShardProof>,
    pub(crate) finality: Option<format6::Finality>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum ShardProof {
    /// The shard said yes.
    Verdict(Verdict),
    /// A quorum knew the outcome, which it may have learned without a verdict of its own.
    Outcomes(Signatures),
    Receipt(Box<Receipt>),
    /// Found only in stored proofs.
    Format6(format6::Share),
}

/// The first byte of each encoding. The other bytes below 4 are those of [`format6::Share`].
mod tag {
    pub const RECEIPT: u8 = 1;
    pub const VERDICT: u8 = 4;
    pub const OUTCOMES: u8 = 5;
}

impl BorshSerialize for ShardProof {
    fn serialize<W: Write>(&self, writer: &mut W) -> io::Result<()> {
        match self {
            ShardProof::Verdict(verdict) => (tag::VERDICT, verdict).serialize(writer),
            ShardProof::Outcomes(outcomes) => (tag::OUTCOMES, outcomes).serialize(writer),
            ShardProof::Receipt(receipt) => (tag::RECEIPT, receipt).serialize(writer),
            ShardProof::Format6(share) => share.serialize(writer),
        }
    }
}

impl BorshDeserialize for ShardProof {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        match u8::deserialize_reader(reader)? {
            tag::VERDICT => Verdict::deserialize_reader(reader).map(ShardProof::Verdict),
            tag::OUTCOMES => Signatures::deserialize_reader(reader).map(ShardProof::Outcomes),
            tag::RECEIPT => Box::deserialize_reader(reader).map(ShardProof::Receipt),
            other => with_tag(other, reader).map(ShardProof::Format6),
        }
    }
}

impl ShardProof {
    /// Checks that `shard` is for the commit.
    pub(crate) fn check(
        &self,
        header: &Header,
        shard: ShardId,
        verifier: &mut Verifier,
    ) -> Result<(), Invalid> {
        let (stamp, decision) = (header.stamp(), Decision::Commit);
        match self {
            ShardProof::Verdict(verdict) if verdict.decision() == decision => {
                verdict.check(shard, stamp, verifier)
            }
            ShardProof::Outcomes(outcomes) => {
                outcomes.verify_quorum(shard, Statement::Outcome { stamp, decision }, verifier)
            }
            ShardProof::Receipt(receipt) if receipt.seal.report.shard == shard => {
                let sealed = receipt.verify(header, verifier)?.decision();
                (sealed == decision).then_some(()).ok_or(Invalid::Mismatch)
            }
            _ => Err(Invalid::Mismatch),
        }
    }
}

impl Proof {
    pub fn new(header: Header, shards: Vec<ShardProof>) -> Proof {
        Proof { header, shards, finality: None }
    }

    pub fn verify(self, verifier: &mut Verifier) -> Result<Verified<Proof>, Invalid> {
        let header = &self.header;
        header.check(verifier.charter())?;
        if self.shards.len() != header.shards().len() {
            return Err(Invalid::Mismatch);
        }
        if format6::is_its_form(&self) {
            format6::check_proof(&self, verifier)?;
        } else {
            let mut shares = header.shards().zip(&self.shards);
            shares.try_for_each(|(shard, share)| share.check(header, shard, verifier))?;
        }
        Ok(Verified(self))
    }
}

impl Verified<Proof> {
    /// Each touched shard, with its share of the proof and the quorum that signed that.
    pub fn quorums(&self) -> impl Iterator<Item = (ShardId, &ShardProof, Signatures)> {
        self.header.shards().zip(&self.shards).map(|(shard, share)| {
            let signatures = match share {
                ShardProof::Verdict(verdict) => verdict.acks.clone(),
                ShardProof::Outcomes(outcomes) => outcomes.clone(),
                ShardProof::Receipt(receipt) => receipt.seal.signatures.clone(),
                ShardProof::Format6(share) => share.signers(self),
            };
            (shard, share, signatures)
        })
    }
}
