//! What an operator tells the others of a stopped replica's folder, before they upgrade.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{
    Charter, ConsortiumId, Digest, Ed25519, Hasher, ReplicaId, Scheme, Seal, SecretKey,
    SignedMessage, Timestamp,
};

/// A file, and never a message. Its chain and its seal prove themselves. Only `is_ready` and `made_at` take trust.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct Export {
    pub consortium: ConsortiumId,
    pub replica: ReplicaId,
    /// The folder is drained, and its log is neither empty, damaged nor stale.
    pub is_ready: bool,
    /// It says nothing of what its replica has voted for since.
    pub made_at: Timestamp,
    pub newest_seal: Option<Seal>,
    /// The last version in `chain`, so that only a longer one need be read.
    pub version: u32,
    /// As in a charter's file.
    pub chain: String,
}

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct SignedExport {
    pub export: Export,
    signature: [u8; 64],
}

impl Export {
    fn message(&self) -> Digest {
        Hasher::new("ledgerline upgrade").with(self).finish()
    }

    pub fn sign(self, key: &SecretKey) -> SignedExport {
        SignedExport { signature: key.sign(self.message()), export: self }
    }
}

impl SignedExport {
    /// Whether it is by the key that the newest version of `charter` gives its replica.
    pub fn is_authentic(&self, charter: &Charter) -> bool {
        let SignedExport { export, signature } = self;
        export.consortium == charter.consortium() && charter.has_shard(export.replica.shard) && {
            let (key, message) = (charter.replica(export.replica).key, export.message());
            Ed25519::new([0; 32]).all_valid(&[SignedMessage {
                key,
                message,
                signature: *signature,
            }])
        }
    }
}
