//! What a workload asks of the members, and how that is shared out among generators.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::hash::{BuildHasher, Hash, Hasher};
use std::mem::discriminant;

use borsh::{BorshDeserialize, BorshSerialize};
use foldhash::fast::FixedState;
use ledgerline_adversary::{Misbehaviour, Raid};
use ledgerline_history::Operation;
use serde::{Deserialize, Serialize};

use crate::harbor::{Names, OldDocument, Record, Task};
use crate::traffic::updates_hot_record;

/// A member's place in the charter.
pub(crate) type Member = u16;

/// A whole workload, or one generator's share of it.
#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct Job {
    pub names: Names,
    /// Seeds the contents of Harbor's documents.
    pub seed: u64,
    /// About the size of the largest values, by which reading them back is paced.
    pub largest_bytes: usize,
    /// Whether calls that are queued for a deductible, or for the hot record, may share a transaction.
    pub batches: bool,
    /// Whether each call that moves money has an idempotency key.
    pub idempotency_keys: bool,
    /// Keys that an earlier run may have written, each with a member that may read it.
    pub inherited: Vec<(Member, String)>,
    /// Keys to read back even if nothing is known to have written them.
    pub watched: Vec<(Member, String)>,
    pub loads: Vec<(Member, Load)>,
    /// In order of `due_us`.
    pub arrivals: Vec<Arrival>,
    pub raids: Vec<Raiding>,
    /// By their ids, the arrivals that are left out of the main figures. No generator needs these.
    #[serde(skip)]
    pub apart: BTreeMap<u64, Apart>,
    /// The replicas that lie, by name.
    pub liars: Vec<String>,
}

/// Why an arrival is reported apart. In snake case, each is a key of the results.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, BorshSerialize, BorshDeserialize,
)]
#[serde(rename_all = "snake_case")]
pub enum Apart {
    /// It updates the one hot record.
    HotRecord,
    /// It reads the balance of the one busy account.
    BalanceRead,
    /// It touches a key that is stranded.
    Stranded,
    /// It writes the key that raids are aimed at.
    VictimWrite,
    /// It writes a value of the largest size, to the shard that raids are aimed at.
    LargeWrite,
}

/// One member's part in a raid, from the start of the run.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Raiding {
    pub member: Member,
    pub raid: Raid,
    pub targets: Vec<String>,
    pub per_s: f64,
    pub burst: u64,
    pub until_us: u64,
}

/// Something that is written before the clock starts.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) enum Load {
    Harbor(Record),
    Old(OldDocument),
    Trace { key: String, size: usize },
}

impl Load {
    pub fn round(&self) -> u8 {
        if let Load::Harbor(record) = self { record.round() } else { 0 }
    }

    pub fn bytes(&self) -> usize {
        match self {
            Load::Harbor(record) => record.bytes(),
            Load::Old(document) => document.bytes() as usize,
            Load::Trace { size, .. } => *size,
        }
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Arrival {
    pub id: u64,
    pub due_us: u64,
    pub member: Member,
    pub work: Work,
    pub misbehave: Option<Misbehaviour>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) enum Work {
    Harbor(Task),
    Trace(Vec<Vec<Operation>>),
    /// Get in the way of whoever else uses this key, as far as the rules allow.
    Contend(String),
    /// Move one unit between two counters, after reading this document if there is one.
    Light(Option<OldDocument>),
}

impl Arrival {
    /// Where a member runs several clients, arrivals that agree on this go to the same one, as a
    /// member would route each patient's claims to one of its servers.
    fn affinity(&self) -> u64 {
        match &self.work {
            Work::Harbor(task) => task.claim.plan.patient.into(),
            Work::Trace(steps) if updates_hot_record(steps) => 0,
            Work::Trace(_) | Work::Contend(_) | Work::Light(_) => self.id,
        }
    }
}

impl Job {
    /// Every member that needs a client.
    pub fn members(&self) -> BTreeSet<Member> {
        let readers = self.inherited.iter().chain(&self.watched).map(|(member, _)| *member);
        let loaders = self.loads.iter().map(|(member, _)| *member);
        readers.chain(loaders).chain(self.arrivals.iter().map(|arrival| arrival.member)).collect()
    }

    /// The members that misbehave at least once.
    pub fn hostile(&self) -> BTreeSet<Member> {
        let misbehaving = self.arrivals.iter().filter(|arrival| arrival.misbehave.is_some());
        let raiders = self.raids.iter().map(|raiding| raiding.member);
        misbehaving.map(|arrival| arrival.member).chain(raiders).collect()
    }

    /// Tells whether two hosts have drawn the same job.
    pub fn digest(&self) -> u64 {
        let mut hasher = FixedState::default().build_hasher();
        (self.largest_bytes, self.loads.len(), self.raids.len()).hash(&mut hasher);
        for arrival in &self.arrivals {
            let misbehave = arrival.misbehave.as_ref().map(discriminant);
            (arrival.due_us, arrival.member, arrival.affinity(), misbehave).hash(&mut hasher);
        }
        hasher.finish()
    }

    /// Cuts the job into at least `wanted` slices of about equal traffic, if it has enough to go
    /// round, and into more if they would otherwise hold over `most_clients` each.
    pub fn split(self, wanted: usize, most_clients: usize) -> Vec<Job> {
        let homes = self.homes(wanted, most_clients);
        let count = homes.values().flatten().max().map_or(1, |last| last + 1);
        let empty = |number| Job {
            names: self.names.clone(),
            seed: self.seed.rotate_left(32) ^ number,
            largest_bytes: self.largest_bytes,
            liars: self.liars.clone(),
            batches: self.batches,
            idempotency_keys: self.idempotency_keys,
            ..Job::default()
        };
        let mut slices: Vec<Job> = (0..count as u64).map(empty).collect();
        let home = |member: Member, affinity: u64| {
            let homes = &homes[&member];
            homes[affinity as usize % homes.len()]
        };
        for (turn, item) in (0..).zip(self.inherited) {
            slices[home(item.0, turn)].inherited.push(item);
        }
        for (turn, item) in (0..).zip(self.watched) {
            slices[home(item.0, turn)].watched.push(item);
        }
        for (turn, item) in (0..).zip(self.loads) {
            slices[home(item.0, turn)].loads.push(item);
        }
        for arrival in self.arrivals {
            slices[home(arrival.member, arrival.affinity())].arrivals.push(arrival);
        }
        for (turn, raiding) in self.raids.into_iter().enumerate() {
            slices[turn % count].raids.push(raiding);
        }
        slices
    }

    /// The slices in which each member has a client: heaviest first, each to the lightest slice.
    fn homes(&self, wanted: usize, most_clients: usize) -> BTreeMap<Member, Vec<usize>> {
        let mut traffic: BTreeMap<Member, usize> =
            self.members().into_iter().map(|member| (member, 0)).collect();
        for arrival in &self.arrivals {
            *traffic.entry(arrival.member).or_default() += 1;
        }
        // A large member's transactions share their writes, so one slice can take more of them.
        let most_for_one = (3 * self.arrivals.len()).div_ceil(2 * wanted).max(1);
        let mut clients = Vec::new();
        for (member, traffic) in traffic {
            let count = traffic.div_ceil(most_for_one).max(1);
            clients.extend(std::iter::repeat_n((traffic / count, member), count));
        }
        clients.sort_by_key(|client| Reverse(*client));

        let mut slices = vec![(0, 0); wanted.max(clients.len().div_ceil(most_clients))];
        let mut homes = BTreeMap::<Member, Vec<usize>>::new();
        for (traffic, member) in clients {
            let open = slices.iter_mut().enumerate().filter(|(_, slice)| slice.1 < most_clients);
            let (number, slice) = open.min_by_key(|(_, slice)| **slice).expect("there is room");
            *slice = (slice.0 + traffic, slice.1 + 1);
            homes.entry(member).or_default().push(number);
        }
        homes
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn job(traffic: &[u64]) -> Job {
        let members = (0..).zip(traffic).flat_map(|(member, n)| (0..*n).map(move |_| member));
        let arrival = |(id, member)| Arrival {
            id,
            due_us: id,
            member,
            work: Work::Trace(vec![]),
            misbehave: None,
        };
        Job { arrivals: (0..).zip(members).map(arrival).collect(), ..Job::default() }
    }

    fn sizes(slices: &[Job]) -> Vec<usize> {
        slices.iter().map(|slice| slice.arrivals.len()).collect()
    }

    #[test]
    fn a_heavy_member_is_spread_and_light_ones_are_not() {
        let slices = job(&[200, 50, 50, 25, 25, 25, 25]).split(4, 100);
        assert_eq!(sizes(&slices), [100; 4]);
        let clients = |member| slices.iter().filter(|s| s.members().contains(&member)).count();
        assert_eq!((0..7).map(clients).collect::<Vec<_>>(), [2, 1, 1, 1, 1, 1, 1]);
        assert!(slices.iter().all(|slice| slice.arrivals.is_sorted_by_key(|a| a.due_us)));
    }

    #[test]
    fn no_slice_holds_more_clients_than_it_has_descriptors_for() {
        let slices = job(&[90, 1, 1, 1, 1, 1, 1, 1, 1, 1]).split(1, 4);
        assert_eq!(sizes(&slices).iter().sum::<usize>(), 99);
        assert!(slices.iter().all(|slice| slice.members().len() <= 4));
    }

    #[test]
    fn no_generator_is_started_for_nothing() {
        assert_eq!(sizes(&job(&[1, 1]).split(8, 100)), [1, 1]);
        assert_eq!(sizes(&job(&[]).split(8, 100)), [0]);
    }
}
