//! Drawing a whole run of the Harbor workload from its seed.

use std::collections::VecDeque;
use std::f64::consts::TAU;

use anyhow::{Result, ensure};
use foldhash::{HashMap, HashSet};
use ledgerline_harbor::account_key;
use ledgerline_protocol::{Charter, limits};
use rand::rngs::Xoshiro256PlusPlus;
use rand::{RngExt, SeedableRng};

use super::archive::tallies;
use super::population::Population;
use super::{Archive, Attack, Claim, Names, OldDocument, Plan, Record, Stage, Task, attack};
use crate::job::{Arrival, Job, Load, Member, Work};
use crate::pulse::Pulse;

/// The spread of documents' sizes: 1 in 100 is over 3.4 times the mean.
const DOCUMENT_SIGMA: f64 = 0.6;

/// Leaves room in a value for the fields beside the document, and for encryption.
const LARGEST_DOCUMENT_BYTES: usize = limits::VALUE_BYTES - 512;

/// The least time between a claim's stages. It is longer than a transaction is retried for, so a
/// stage never races the one before, and than sealing takes, so claims are read from the store.
const STAGE_LAG_US: u64 = 6_000_000;

#[derive(Clone, Debug)]
pub(crate) struct Workload {
    /// Honest transactions a second.
    pub rate: f64,
    pub surge: f64,
    pub duration_us: u64,
    pub seed: u64,
    pub patients: u32,
    pub document_bytes: u32,
    /// Claims that wait to be adjudicated at the start, whether or not the run gets to them.
    pub backlog: u32,
    pub archive: Archive,
    pub hostile_members: usize,
    pub hostile_percent: f64,
    pub hostile_burst: u64,
    pub attacks: Vec<Attack>,
    pub probes: bool,
    /// Each member's, if the consortium has them.
    pub pseudonyms: Vec<ledgerline_client::secrecy::Pseudonyms>,
}

impl Workload {
    /// `run` keeps this run's patients apart from those of earlier runs on the same cluster.
    pub fn draw(&self, charter: &Charter, run: u64) -> Result<Job> {
        let population = Population::new(charter, self.patients, self.hostile_members, self.seed)?;
        ensure!(population.has_honest_payer(self.patients), "there are too few patients");
        let names = Names::new(charter, run, self.pseudonyms.clone());
        let accounts = (0..).zip(&names.members);
        let accounts: Vec<_> =
            accounts.map(|(n, name)| (n, account_key(name).to_string())).collect();
        let (inherited, watched) = (accounts.clone(), accounts);
        let (seed, largest_bytes) = (self.seed, 4 * self.document_bytes as usize);
        let mut drawing = Drawing {
            workload: self,
            population: &population,
            random: Xoshiro256PlusPlus::seed_from_u64(self.seed),
            job: Job { names, seed, largest_bytes, inherited, watched, ..Job::default() },
            claims: 0,
            visits: HashMap::default(),
            plans: HashSet::default(),
            contracts: HashSet::default(),
            tallying: HashSet::default(),
            to_adjudicate: Queue::default(),
            to_pay: Queue::default(),
            to_coordinate: Queue::default(),
        };
        drawing.load_archive();
        for _ in 0..self.backlog {
            let claim = drawing.submitted();
            drawing.to_adjudicate.0.push_back((0, claim));
        }
        for due_us in self.pulse().arrivals(&mut drawing.random, self.rate) {
            drawing.arrive(due_us);
        }
        let Drawing { mut job, mut random, .. } = drawing;
        if self.hostile_members > 0 && self.hostile_percent > 0.0 {
            attack::add_attacks(&mut job, (charter, self), &population.hostile, &mut random)?;
        }
        if self.probes {
            let members = 0..charter.terms().members.len() as Member;
            let smallest = members.rev().find(|member| population.is_honest(*member));
            attack::add_probes(&mut job, charter, smallest.unwrap_or(0), self.duration_us);
        }
        job.arrivals.sort_by_key(|arrival| arrival.due_us);
        Ok(job)
    }

    pub(super) fn pulse(&self) -> Pulse {
        Pulse { duration_us: self.duration_us, surge: self.surge }
    }

    /// A run too short for the full lag still takes some claims through every stage.
    fn stage_lag_us(&self) -> u64 {
        (self.duration_us / 3).clamp(1_000_000, STAGE_LAG_US)
    }
}

/// Claims that wait for a stage, oldest first, each with the time from which it may have it.
#[derive(Default)]
struct Queue(VecDeque<(u64, Claim)>);

impl Queue {
    fn take(&mut self, now_us: u64) -> Option<Claim> {
        self.0.pop_front_if(|(ready_us, _)| *ready_us <= now_us).map(|(_, claim)| claim)
    }
}

struct Drawing<'a> {
    workload: &'a Workload,
    population: &'a Population,
    random: Xoshiro256PlusPlus,
    job: Job,
    claims: u64,
    visits: HashMap<(Plan, Member), u32>,
    plans: HashSet<Plan>,
    contracts: HashSet<(Member, Member)>,
    /// The members that have made a light call.
    tallying: HashSet<Member>,
    to_adjudicate: Queue,
    to_pay: Queue,
    to_coordinate: Queue,
}

impl Drawing<'_> {
    fn arrive(&mut self, due_us: u64) {
        let Archive { documents, old_percent, light_percent, .. } = self.workload.archive;
        // A run without them draws nothing here, so that its seed gives the same claims.
        let both_percent = old_percent + light_percent;
        let (member, work) = if both_percent > 0.0 && self.random.random_bool(both_percent / 100.0)
        {
            let is_old = self.random.random_bool(old_percent / both_percent);
            let document = is_old.then(|| OldDocument(self.random.random_range(0..documents)));
            (self.light_caller(), Work::Light(document))
        } else {
            let task = self.next_task(due_us);
            (task.author(), Work::Harbor(task))
        };
        let id = self.job.arrivals.len() as u64 + 1;
        self.job.arrivals.push(Arrival { id, due_us, member, work, misbehave: None });
    }

    fn load_archive(&mut self) {
        let Archive { documents, loaded, .. } = self.workload.archive;
        let members = 0..self.job.names.members.len() as Member;
        let honest = Vec::from_iter(members.filter(|member| self.population.is_honest(*member)));
        let loads = (loaded..documents).map(|number| Load::Old(OldDocument(number)));
        self.job.loads.extend(honest.into_iter().cycle().zip(loads));
    }

    fn light_caller(&mut self) -> Member {
        let member = loop {
            let member = self.population.draw_hospital(&mut self.random);
            if self.population.is_honest(member) {
                break member;
            }
        };
        if self.tallying.insert(member) {
            self.job.watched.extend(tallies(&self.job.names, member).map(|key| (member, key)));
        }
        member
    }

    fn next_task(&mut self, due_us: u64) -> Task {
        let ready_us = due_us + self.workload.stage_lag_us();
        let (claim, stage) = match self.random.random_range(0..100) {
            0..40 => (self.submit(ready_us), Stage::Submit { bytes: self.document_bytes() }),
            40..75 => {
                let claim = self.to_adjudicate.take(due_us).unwrap_or_else(|| self.submitted());
                self.to_pay.0.push_back((ready_us, claim));
                self.to_coordinate.0.push_back((ready_us, claim));
                (claim, Stage::Adjudicate { bytes: self.document_bytes() })
            }
            75..95 => (self.to_pay.take(due_us).unwrap_or_else(|| self.approved()), Stage::Pay),
            _ => {
                let claim = self.to_coordinate.take(due_us).unwrap_or_else(|| self.approved());
                let (_, secondary) = self.population.plans(claim.plan.patient);
                self.load_plan(secondary);
                (claim, Stage::Coordinate { secondary })
            }
        };
        Task { claim, stage }
    }

    /// The next claim of an honest hospital. Those of hostile ones that are drawn on the way are
    /// loaded beforehand, and those to hostile insurers are never taken further.
    fn submit(&mut self, ready_us: u64) -> Claim {
        loop {
            let claim = self.new_claim();
            let timed = self.population.is_honest(claim.provider);
            let pursued = self.population.is_honest(claim.plan.payer);
            if pursued {
                self.to_adjudicate.0.push_back((ready_us, claim));
            }
            if timed {
                self.load_terms(claim);
                return claim;
            }
            if pursued {
                self.load_submitted(claim);
            }
        }
    }

    /// A claim from the backlog, submitted before the run.
    fn submitted(&mut self) -> Claim {
        let claim = self.new_claim_to_honest_payer();
        self.load_submitted(claim);
        claim
    }

    /// A claim from the backlog, submitted and approved before the run.
    fn approved(&mut self) -> Claim {
        let (claim, bytes) = (self.submitted(), self.document_bytes());
        self.load(claim.plan.payer, Record::Approval { claim, bytes });
        claim
    }

    fn new_claim_to_honest_payer(&mut self) -> Claim {
        loop {
            let claim = self.new_claim();
            if self.population.is_honest(claim.plan.payer) {
                return claim;
            }
        }
    }

    fn new_claim(&mut self) -> Claim {
        self.claims += 1;
        let (plan, _) = self.population.plans(self.population.draw_patient(&mut self.random));
        let provider = self.population.draw_hospital(&mut self.random);
        let visit = *self.visits.entry((plan, provider)).and_modify(|it| *it += 1).or_default();
        Claim { id: self.claims, plan, provider, visit }
    }

    fn load_submitted(&mut self, claim: Claim) {
        self.load_terms(claim);
        let bytes = self.document_bytes();
        self.load(claim.provider, Record::Claim { claim, bytes });
    }

    fn load_terms(&mut self, claim: Claim) {
        let (payer, provider) = (claim.plan.payer, claim.provider);
        self.load_plan(claim.plan);
        if self.contracts.insert((payer, provider)) {
            let key = self.job.names.contract(payer, provider).key();
            self.job.inherited.push((payer, key.to_string()));
            self.load(payer, Record::Offer { payer, provider });
            self.load(provider, Record::Acceptance { payer, provider });
        }
    }

    fn load_plan(&mut self, plan: Plan) {
        if self.plans.insert(plan) {
            self.load(plan.payer, Record::Plan(plan));
        }
    }

    fn load(&mut self, member: Member, record: Record) {
        self.job.loads.push((member, Load::Harbor(record)));
    }

    /// Log-normal, by the Box-Muller transform.
    fn document_bytes(&mut self) -> u32 {
        let (radius, angle) = (1.0 - self.random.random::<f64>(), self.random.random::<f64>());
        let normal = (-2.0 * radius.ln()).sqrt() * (TAU * angle).cos();
        let factor = (DOCUMENT_SIGMA * normal - DOCUMENT_SIGMA.powi(2) / 2.0).exp();
        (f64::from(self.workload.document_bytes) * factor).min(LARGEST_DOCUMENT_BYTES as f64) as u32
    }
}
