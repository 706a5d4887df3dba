//! The Harbor workload: claims that are submitted, adjudicated, paid and coordinated.
//!
//! A schedule holds only numbers, so that millions of arrivals are small. Keys and documents are
//! made from them when they are due.

mod archive;
mod attack;
mod population;
mod schedule;
mod targets;
#[cfg(test)]
mod tests;
mod writing;

use ledgerline_client::secrecy::Pseudonyms;
use ledgerline_harbor::{ClaimId, ContractId, CoverageId, account_key};
use ledgerline_protocol::{Charter, Key};
use serde::{Deserialize, Serialize};

use crate::job::Member;
pub(crate) use archive::{Archive, OldDocument, light_call};
pub use attack::Attack;
pub(crate) use schedule::Workload;
pub(crate) use writing::pay_again;

/// A patient's plan with one insurer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct Plan {
    pub patient: u32,
    pub region: u16,
    pub payer: Member,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct Claim {
    pub id: u64,
    pub plan: Plan,
    pub provider: Member,
    /// How many claims the plan has had from this hospital before. No two of them are for one service.
    pub visit: u32,
}

/// One timed transaction.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Task {
    pub claim: Claim,
    pub stage: Stage,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) enum Stage {
    Submit { bytes: u32 },
    Adjudicate { bytes: u32 },
    Pay,
    Coordinate { secondary: Plan },
}

impl Task {
    fn author(&self) -> Member {
        match self.stage {
            Stage::Submit { .. } => self.claim.provider,
            _ => self.claim.plan.payer,
        }
    }

    pub fn counterparty(&self) -> Member {
        match self.stage {
            Stage::Submit { .. } => self.claim.plan.payer,
            Stage::Adjudicate { .. } | Stage::Pay => self.claim.provider,
            Stage::Coordinate { secondary } => secondary.payer,
        }
    }

    /// If it moves money, a text that tells it from every other task of any run.
    pub fn transfer(&self, names: &Names) -> Option<String> {
        let to = match self.stage {
            Stage::Pay | Stage::Coordinate { .. } => self.counterparty(),
            Stage::Submit { .. } | Stage::Adjudicate { .. } => return None,
        };
        Some(format!("{:x}-{}-{to}", names.run, self.claim.id))
    }

    /// Whether any of its records is in the child of a split.
    pub fn is_moved(&self, charter: &Charter, names: &Names) -> bool {
        let is_moved = |key: &Key| {
            charter.locate(key).is_ok_and(|it| charter.ancestor_of(it.shard) != it.shard)
        };
        !charter.terms().splits.is_empty() && self.groups(names).iter().any(is_moved)
    }

    /// One key of each group that it uses.
    fn groups(&self, names: &Names) -> Vec<Key> {
        let Claim { plan, provider, .. } = self.claim;
        let accounts = [plan.payer, self.counterparty()].map(|it| account_key(names.member(it)));
        let mut keys = vec![names.stored_plan(plan).coverage_key()];
        match self.stage {
            Stage::Pay | Stage::Coordinate { .. } => keys.extend(accounts),
            _ => keys.push(names.contract(plan.payer, provider).key()),
        }
        if let Stage::Coordinate { secondary } = self.stage {
            keys.push(names.stored_plan(secondary).coverage_key());
        }
        keys
    }
}

/// What must be there before the run.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) enum Record {
    /// Its coverage and its deductible.
    Plan(Plan),
    Offer {
        payer: Member,
        provider: Member,
    },
    Acceptance {
        payer: Member,
        provider: Member,
    },
    /// A claim and its first status.
    Claim {
        claim: Claim,
        bytes: u32,
    },
    /// A claim's response, and the status that goes with it.
    Approval {
        claim: Claim,
        bytes: u32,
    },
}

impl Record {
    /// The rules let each be written only after those of the rounds before it.
    pub const ROUNDS: u8 = 4;

    pub fn round(&self) -> u8 {
        match self {
            Record::Plan(_) | Record::Offer { .. } => 0,
            Record::Acceptance { .. } => 1,
            Record::Claim { .. } => 2,
            Record::Approval { .. } => 3,
        }
    }
}

/// Turns a schedule's numbers into the names in keys.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Names {
    run: u64,
    members: Vec<String>,
    regions: Vec<String>,
    /// By member, if the consortium has pseudonyms. They stand in for the hospitals that make references, and serve the audit.
    pseudonyms: Vec<Pseudonyms>,
}

impl Names {
    fn new(charter: &Charter, run: u64, pseudonyms: Vec<Pseudonyms>) -> Names {
        let members = charter.terms().members.iter().map(|member| member.name.clone()).collect();
        Names { run, members, pseudonyms, regions: charter.regions().map(String::from).collect() }
    }

    fn member(&self, member: Member) -> &str {
        &self.members[usize::from(member)]
    }

    fn plan(&self, plan: Plan) -> CoverageId {
        CoverageId {
            region: self.regions[usize::from(plan.region)].clone(),
            // The run comes last, so that its keys fall among those of earlier runs.
            patient: format!("p{}-{}", plan.patient, self.run),
            payer: self.member(plan.payer).into(),
        }
    }

    /// As the ledger has it.
    fn stored_plan(&self, plan: Plan) -> CoverageId {
        let (id, key) = (self.plan(plan), self.pseudonyms.get(usize::from(plan.payer)));
        CoverageId {
            patient: key.and_then(|key| key.hide(&id.patient)).unwrap_or(id.patient),
            ..id
        }
    }

    /// Whether the key of a claim's record is one of this run's.
    pub fn is_of_this_run(&self, key: &Key) -> bool {
        let Some(ClaimId { patient, payer, .. }) = ClaimId::from_key(key) else { return false };
        let key = self.members.iter().zip(&self.pseudonyms).find(|(name, _)| **name == payer);
        let patient = key.and_then(|(_, key)| key.reveal(&patient)).unwrap_or(patient);
        patient.rsplit_once('-').is_some_and(|(_, run)| run.parse() == Ok(self.run))
    }

    fn contract(&self, payer: Member, provider: Member) -> ContractId {
        ContractId { payer: self.member(payer).into(), provider: self.member(provider).into() }
    }

    fn claim(&self, claim: Claim) -> ClaimId {
        let CoverageId { region, patient, payer } = self.plan(claim.plan);
        ClaimId {
            region,
            patient,
            provider: self.member(claim.provider).into(),
            payer,
            id: claim.id,
        }
    }
}
