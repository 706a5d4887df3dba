//! Going on past the claims that cannot be saved for now, so that one insurer stops no other's.

use std::collections::{BTreeMap, BTreeSet};

use ledgerline_client::Error::{AlreadyExists, BrokenRule, Conflict, Denied, Unavailable};
use ledgerline_client::Outage;

use crate::{ClaimId, Error};

/// For how many of one insurer's patients a file waits in vain. Each takes a whole timeout.
const PATIENTS: usize = 3;

/// What has got in the way of a file's claims so far. An insurer can keep any claim to itself in
/// conflict for as long as it likes, and a call whose time runs out may also end as an outage does.
#[derive(Debug, Default)]
pub struct Obstacles {
    /// By insurer, each with their region.
    contended: BTreeMap<String, BTreeSet<(String, String)>>,
    unreachable: BTreeSet<String>,
}

impl Obstacles {
    /// The error that this claim would most likely end in, if it is not worth the wait.
    pub fn check(&self, id: &ClaimId) -> Result<(), Error> {
        let patient = (id.region.clone(), id.patient.clone());
        match self.contended.get(&id.payer) {
            _ if self.unreachable.contains(&id.payer) => Err(Unavailable(Outage::TimedOut).into()),
            Some(all) if all.len() >= PATIENTS || all.contains(&patient) => Err(Conflict.into()),
            _ => Ok(()),
        }
    }

    pub fn learn(&mut self, id: &ClaimId, error: &Error) {
        let ClaimId { region, patient, payer, .. } = id.clone();
        if matches!(error, Error::Ledger(Conflict)) {
            self.contended.entry(payer).or_default().insert((region, patient));
        } else if Obstacles::is_outage(error) {
            self.unreachable.insert(payer);
        }
    }

    /// Of claims that were to be saved together. If they are to several insurers, nothing tells which got in the way.
    pub fn learn_of_all(&mut self, ids: &[&ClaimId], error: &Error) {
        if ids.iter().all(|id| id.payer == ids[0].payer) {
            self.learn(ids[0], error);
        }
    }

    /// Whether it says nothing about its claim, which may even have been saved.
    pub fn is_outage(error: &Error) -> bool {
        let Error::Ledger(error) = error else { return false };
        !matches!(error, Conflict | Denied(_) | BrokenRule { .. } | AlreadyExists { .. })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn claim(patient: usize, payer: &str) -> ClaimId {
        let key = format!("claim/r0/p{patient}/m7/{payer}/1");
        ClaimId::from_key(&key.into()).unwrap()
    }

    #[test]
    fn an_insurer_costs_a_file_a_few_timeouts_and_none_of_its_claims_to_another() {
        for (error, most) in [(Conflict, PATIENTS), (Unavailable(Outage::TimedOut), 1)] {
            let (mut obstacles, mut waits) = (Obstacles::default(), 0);
            for patient in (0..100).map(|it| it / 2) {
                if obstacles.check(&claim(patient, "m1")).is_ok() {
                    obstacles.learn(&claim(patient, "m1"), &error.clone().into());
                    waits += 1;
                }
                assert!(obstacles.check(&claim(patient, "m0")).is_ok());
            }
            assert_eq!(waits, most);
        }
    }

    #[test]
    fn claims_that_fail_together_count_against_their_insurer_only_if_they_have_one() {
        let (mut obstacles, error) = (Obstacles::default(), Conflict.into());
        obstacles.learn_of_all(&[&claim(1, "m0"), &claim(1, "m1")], &error);
        obstacles.learn_of_all(&[&claim(1, "m1"), &claim(2, "m1")], &error);
        assert_eq!(["m0", "m1"].map(|it| obstacles.check(&claim(1, it)).is_ok()), [true, false]);
    }
}
