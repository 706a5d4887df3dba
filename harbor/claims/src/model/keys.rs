//! What Harbor's records are called. Insurers, hospitals and regions go by their charter names.

use borsh::BorshSerialize;
use ledgerline_client::Key;
use sha2::{Digest, Sha256};

use crate::OfferNumber;

/// Those that have one key for each claim.
const TABLES: [&str; 6] = ["claim", "status", "response", "payment", "refund", "void"];

/// A patient's plan with one insurer.
#[derive(Clone, Debug, PartialEq, Eq, Hash, BorshSerialize)]
pub struct CoverageId {
    pub region: String,
    pub patient: String,
    pub payer: String,
}

impl CoverageId {
    pub fn coverage_key(&self) -> Key {
        self.key("coverage")
    }

    pub fn deductible_key(&self) -> Key {
        self.key("deductible")
    }

    /// The SHA-256 of its coverage's key, in hex. It names the plan outside its region.
    pub fn digest(&self) -> String {
        hex::encode(Sha256::digest(self.coverage_key().as_str()))
    }

    fn key(&self, table: &str) -> Key {
        let CoverageId { region, patient, payer } = self;
        format!("{table}/{region}/{patient}/{payer}").into()
    }
}

/// The agreement between one insurer and one hospital.
#[derive(Clone, Debug, PartialEq, Eq, Hash, BorshSerialize)]
pub struct ContractId {
    pub payer: String,
    pub provider: String,
}

impl ContractId {
    pub fn key(&self) -> Key {
        format!("contract/{}/{}", self.payer, self.provider).into()
    }

    pub fn offer_key(&self, number: OfferNumber) -> Key {
        format!("offer/{}/{}/{number}", self.payer, self.provider).into()
    }
}

/// One hospital's bill to one insurer.
#[derive(Clone, Debug, PartialEq, Eq, Hash, BorshSerialize)]
pub struct ClaimId {
    pub region: String,
    pub patient: String,
    pub provider: String,
    pub payer: String,
    /// Chosen by the hospital.
    pub id: u64,
}

impl ClaimId {
    /// The claim that the key of a claim, or of its status, response, payment, refund or void, is about.
    pub fn from_key(key: &Key) -> Option<ClaimId> {
        let segments: Vec<&str> = key.as_str().split('/').collect();
        let [table, region, patient, provider, payer, id] = segments[..] else { return None };
        let [region, patient, provider, payer] =
            [region, patient, provider, payer].map(str::to_owned);
        let claim = ClaimId { region, patient, provider, payer, id: id.parse().ok()? };
        let is_ours = TABLES.contains(&table);
        // "07" parses too, and would pass for claim 7.
        (is_ours && claim.key(table) == *key).then_some(claim)
    }

    /// The claim that a link is about, and its secondary insurer.
    pub fn from_link_key(key: &Key) -> Option<(ClaimId, &str)> {
        let segments: Vec<&str> = key.as_str().split('/').collect();
        let ["link", region, patient, secondary, provider, payer, id] = segments[..] else {
            return None;
        };
        let claim = format!("claim/{region}/{patient}/{provider}/{payer}/{id}");
        Some((ClaimId::from_key(&claim.into())?, secondary))
    }

    /// Those of all its records but links, its own first.
    pub(crate) fn keys(&self) -> [Key; 6] {
        TABLES.map(|table| self.key(table))
    }

    pub fn claim_key(&self) -> Key {
        self.key("claim")
    }

    /// That of a `table`'s keys for all its patient's claims between the same members.
    pub(crate) fn prefix(&self, table: &str) -> Key {
        let ClaimId { region, patient, provider, payer, .. } = self;
        format!("{table}/{region}/{patient}/{provider}/{payer}/").into()
    }

    pub fn status_key(&self) -> Key {
        self.key("status")
    }

    pub fn response_key(&self) -> Key {
        self.key("response")
    }

    pub fn payment_key(&self) -> Key {
        self.key("payment")
    }

    pub fn refund_key(&self) -> Key {
        self.key("refund")
    }

    pub fn void_key(&self) -> Key {
        self.key("void")
    }

    /// Another claim for the same patient, between the same members.
    pub fn numbered(&self, id: u64) -> ClaimId {
        ClaimId { id, ..self.clone() }
    }

    /// The secondary insurer comes early in the key, so that it can scan a patient's links to it.
    pub fn link_key(&self, secondary: &str) -> Key {
        let ClaimId { region, patient, provider, payer, id } = self;
        format!("link/{region}/{patient}/{secondary}/{provider}/{payer}/{id}").into()
    }

    pub fn coverage(&self) -> CoverageId {
        let (region, patient) = (self.region.clone(), self.patient.clone());
        CoverageId { region, patient, payer: self.payer.clone() }
    }

    pub fn contract(&self) -> ContractId {
        ContractId { payer: self.payer.clone(), provider: self.provider.clone() }
    }

    fn key(&self, table: &str) -> Key {
        let ClaimId { region, patient, provider, payer, id } = self;
        format!("{table}/{region}/{patient}/{provider}/{payer}/{id}").into()
    }
}

/// A member's running balance with the exchange, in cents. All balances together sum to 0.
pub fn account_key(member: &str) -> Key {
    format!("account/{member}").into()
}
