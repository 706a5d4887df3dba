//! Who sends how much, and who is whose patient.

use anyhow::{Result, ensure};
use ledgerline_harbor::{HOSPITAL, INSURER};
use ledgerline_protocol::Charter;
use rand::distr::weighted::WeightedIndex;
use rand::rngs::Xoshiro256PlusPlus;
use rand::{Rng, RngExt, SeedableRng};

use super::Plan;
use crate::job::Member;

/// The five largest insurers' percentages. The others share the rest evenly.
const LARGEST_INSURERS: [f64; 5] = [16.0, 12.0, 12.0, 9.0, 8.0];
const HOSPITAL_ZIPF: f64 = 0.8;
/// Gives 1% of a million patients 24% of the claims.
const PATIENT_ZIPF: f64 = 0.7;

/// The members of one role. The honest ones have the workload's skew among themselves. The hostile
/// ones come on top, as counterparties only: if no one dealt with them, the table rules would leave
/// them nothing of anyone's to get in the way of.
struct Role {
    members: Vec<Member>,
    weights: WeightedIndex<f64>,
}

impl Role {
    fn new(weighted: impl Iterator<Item = (Member, f64)>) -> Result<Role> {
        let (members, weights): (Vec<_>, Vec<_>) = weighted.unzip();
        Ok(Role { members, weights: WeightedIndex::new(weights)? })
    }

    /// The hostile ones are among the small.
    fn insurers(honest: &[Member], hostile: &[Member]) -> Result<Role> {
        let others = honest.len().saturating_sub(LARGEST_INSURERS.len()).max(1);
        let rest = 100.0 - LARGEST_INSURERS.iter().sum::<f64>();
        let small = (rest / others as f64).min(LARGEST_INSURERS[4]);
        let weights = LARGEST_INSURERS.into_iter().chain(std::iter::repeat(small));
        let hostile = hostile.iter().map(|member| (*member, small));
        Role::new(honest.iter().copied().zip(weights).chain(hostile))
    }

    /// The hostile ones are of all sizes, evenly spaced by rank.
    fn hospitals(honest: &[Member], hostile: &[Member]) -> Result<Role> {
        let stride = honest.len() as f64 / hostile.len() as f64;
        let weigh = |(member, rank): (&Member, f64)| (*member, zipf(rank, HOSPITAL_ZIPF));
        let honest = honest.iter().zip((0..).map(f64::from));
        let hostile = hostile.iter().zip((0..).map(|n| (f64::from(n) + 0.5) * stride));
        Role::new(honest.chain(hostile).map(weigh))
    }

    fn draw(&self, random: &mut impl Rng) -> Member {
        self.members[random.sample(&self.weights)]
    }
}

fn zipf(rank_from_0: f64, exponent: f64) -> f64 {
    (rank_from_0 + 1.0).powf(-exponent)
}

pub(super) struct Population {
    insurers: Role,
    hospitals: Role,
    patients: WeightedIndex<f64>,
    regions: u16,
    seed: u64,
    /// Sorted.
    pub hostile: Vec<Member>,
}

impl Population {
    pub fn new(charter: &Charter, patients: u32, hostile: usize, seed: u64) -> Result<Population> {
        let members = &charter.terms().members;
        let with_role = |role: &str| -> Vec<Member> {
            (0..).zip(members).filter(|(_, terms)| terms.role == role).map(|(n, _)| n).collect()
        };
        let (mut insurers, mut hospitals) = (with_role(INSURER), with_role(HOSPITAL));
        ensure!(insurers.len() >= 2, "the Harbor workload needs at least 2 insurers");
        let among_insurers = (hostile * insurers.len()).div_ceil(members.len());
        let among_insurers = among_insurers.min(insurers.len() - 1);
        let among_hospitals = hostile - among_insurers;
        ensure!(hospitals.len() > among_hospitals, "the Harbor workload needs an honest hospital");
        let hostile_insurers = insurers.split_off(insurers.len() - among_insurers);
        let hostile_hospitals = hospitals.split_off(hospitals.len() - among_hospitals);
        let mut hostile = [&hostile_insurers[..], &hostile_hospitals[..]].concat();
        hostile.sort_unstable();
        Ok(Population {
            insurers: Role::insurers(&insurers, &hostile_insurers)?,
            hospitals: Role::hospitals(&hospitals, &hostile_hospitals)?,
            patients: WeightedIndex::new((0..patients).map(|n| zipf(n.into(), PATIENT_ZIPF)))?,
            regions: charter.regions().len() as u16,
            seed,
            hostile,
        })
    }

    pub fn is_honest(&self, member: Member) -> bool {
        self.hostile.binary_search(&member).is_err()
    }

    pub fn draw_hospital(&self, random: &mut impl Rng) -> Member {
        self.hospitals.draw(random)
    }

    pub fn draw_patient(&self, random: &mut impl Rng) -> u32 {
        random.sample(&self.patients) as u32
    }

    /// A patient's main plan, and a second one with another insurer, in another region if there is
    /// one. They follow from the seed, so a million patients need no table.
    pub fn plans(&self, patient: u32) -> (Plan, Plan) {
        let seed = self.seed.rotate_left(32) ^ u64::from(patient);
        let mut random = Xoshiro256PlusPlus::seed_from_u64(seed);
        let (region, payer) =
            (random.random_range(0..self.regions), self.insurers.draw(&mut random));
        let away = random.random_range(1..self.regions.max(2));
        let mut secondary = Plan { patient, region: (region + away) % self.regions, payer };
        while secondary.payer == payer {
            secondary.payer = self.insurers.draw(&mut random);
        }
        (Plan { patient, region, payer }, secondary)
    }

    /// Whether any honest insurer has a patient. With very few patients, none may.
    pub fn has_honest_payer(&self, patients: u32) -> bool {
        (0..patients).any(|patient| self.is_honest(self.plans(patient).0.payer))
    }
}
