//! Listings that go on a page at a time, between writes, splits, changed grants, freezes, restarts and long pauses,
//! beside a liar in each shard. The model is the list of all writes.
//!
//! **A listing gives exactly what its member could read at its seal, or fails for one of the stated reasons.**
//!
//! `LEDGERLINE_DRAWS` runs more seeds, and `LEDGERLINE_SEED` names the first.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use ledgerline_protocol::{Entry, Phase, ReplicaId, Value};
use ledgerline_sim::Dice;

use crate::*;

const READERS: [MemberId; 3] = [MemberId(5), MemberId(6), MemberId(7)];
const NAMES: [&str; 6] = ["m5", "m6", "m7", "m5-", "m50", "m4"];
const PREFIXES: [&str; 6] = ["mail", "mail", "mail/3", "mail-box", "tally", "memo"];
const GRANTS: [&[&str]; 4] = [&["{to}"], &["{from}"], &["{to}", "{from}"], &["anyone"]];
const LIARS: [&str; 5] = ["forge", "stale", "silent", "slow", "restless"];
const STEPS: usize = 60;

#[derive(Clone, Debug, PartialEq)]
enum Held {
    Value(Value),
    Total(i128),
}

struct Listing {
    member: MemberId,
    prefix: &'static str,
    seal: Epoch,
    grants: &'static [&'static str],
    places: VecDeque<(ShardId, Option<Key>)>,
    /// What the model says that it has yet to give.
    due: BTreeMap<Key, Held>,
    /// The replicas that have restarted since its seal.
    restarted: BTreeSet<ReplicaId>,
}

struct Run {
    world: World,
    dice: Dice,
    writes: Vec<(Timestamp, Key, Write)>,
    /// Who may read `mail` at present.
    grants: &'static [&'static str],
    frozen: Option<MemberId>,
    listings: Vec<Listing>,
    finished: usize,
}

impl Run {
    fn new(seed: u64) -> Run {
        let (mut world, mut dice) =
            (World::new(Setup { seed, shards: 2, ..setup() }), Dice::new(!seed));
        for shard in [0, 1] {
            let liar = ledgerline_sim::replica(shard, dice.within(0..=5));
            world.lie(liar, dice.pick(&LIARS).parse().unwrap());
        }
        let (writes, frozen, listings, finished) = Default::default();
        Run { world, dice, writes, grants: GRANTS[0], frozen, listings, finished }
    }

    fn shards(&self) -> Vec<ShardId> {
        self.world.charter().placing_at(self.world.now()).shards().collect()
    }

    fn draw_write(&mut self) -> (Key, Write) {
        let (id, to) = (self.dice.within(0..=30), self.dice.pick(&NAMES));
        let put = match self.dice.chance(0.8) {
            true => Write::Put(self.dice.seed().to_string().as_str().into()),
            false => Write::Delete,
        };
        let (key, write) = match self.dice.within(1..=6) {
            1 => (format!("tally/{id}/{to}"), Write::Add(self.dice.within(1..=9) as i64)),
            2 => (format!("memo/{id}/{to}"), put),
            3 => (format!("mail-box/{to}/{id}"), put),
            _ => (format!("mail/{id}/{to}/{}", self.dice.pick(&NAMES)), put),
        };
        (key.into(), write)
    }

    fn write(&mut self) {
        let writes = BTreeMap::from_iter((0..100).map(|_| self.draw_write()));
        let ts = commit(&mut self.world, writes.clone());
        self.writes.extend(writes.into_iter().map(|(key, write)| (ts, key, write)));
        self.world.run_for(ms(50));
    }

    fn may_read(&self, member: MemberId, key: &str) -> bool {
        let (name, segments) = (format!("m{}", member.0), Vec::from_iter(key.split('/')));
        match segments[..] {
            ["mail", _, to, from] => self.grants.iter().any(|grant| match *grant {
                "{to}" => to == name,
                "{from}" => from == name,
                _ => true,
            }),
            ["mail-box", to, _] | [_, _, to] => to == name,
            _ => unreachable!(),
        }
    }

    /// It may be read after any number of later writes.
    fn begin(&mut self) {
        let (member, prefix) = (self.dice.pick(&READERS), self.dice.pick(&PREFIXES));
        let (seal, mut due) = (seal(&mut self.world), BTreeMap::new());
        let is_wanted =
            |key: &str| key.starts_with(&format!("{prefix}/")) && self.may_read(member, key);
        for (_, key, write) in self.writes.iter().filter(|(_, key, _)| is_wanted(key.as_str())) {
            let total = if let Some(Held::Total(total)) = due.remove(key) { total } else { 0 };
            match write {
                Write::Put(value) => due.insert(key.clone(), Held::Value(value.clone())),
                Write::Add(amount) => {
                    due.insert(key.clone(), Held::Total(total + i128::from(*amount)))
                }
                Write::Delete => None,
            };
        }
        let shards = self.world.charter().placing_in(seal).scope(prefix).unwrap().shards;
        for shard in &shards {
            let held = read(&mut self.world, member, query(seal, *shard, prefix, None, 0));
            assert!(held.is_ok() || self.frozen == Some(member), "{held:?}");
        }
        let places = shards.into_iter().map(|shard| (shard, None)).collect();
        let (grants, restarted) = (self.grants, BTreeSet::new());
        self.listings.push(Listing { member, prefix, seal, grants, places, due, restarted });
    }

    /// The one error that a listing's next page must end in, if any.
    fn required_failure(&self, listing: &Listing) -> Option<ReadError> {
        let is_kept = |grant| self.grants == ["anyone"] || self.grants.contains(grant);
        let is_narrowed =
            listing.prefix.split('/').next() == Some("mail") && !listing.grants.iter().all(is_kept);
        match self.frozen == Some(listing.member) {
            true => Some(denied(Violation::Frozen)),
            false => is_narrowed.then_some(denied(Violation::MayNotRead)),
        }
    }

    fn page(&mut self) {
        if self.listings.is_empty() {
            return self.begin();
        }
        let place = self.dice.within(1..=self.listings.len() as u64) as usize - 1;
        let mut listing = self.listings.swap_remove(place);
        let (shard, after) = listing.places.pop_front().unwrap();
        let query =
            query(listing.seal, shard, listing.prefix, after, self.dice.within(1..=40) as u32);
        let page = read(&mut self.world, listing.member, query);
        let restarts = listing.restarted.iter().filter(|it| it.shard == shard).count();
        let page = match (page, self.required_failure(&listing)) {
            (Ok(page), None) => page,
            (Err(error), Some(required)) if error == required => return,
            // Fewer than three honest replicas still have the seal, or fewer than four can deny it.
            (Err(NOT_KEPT | ReadError::Unavailable), required)
                if restarts > 2 || restarts > 1 && required.is_some() =>
            {
                return;
            }
            (page, required) => {
                panic!("{page:?} in place of {required:?}, after {restarts} restarts")
            }
        };
        for row in &page.rows {
            let held = match &row.entry {
                Entry::Record { value, .. } => Held::Value(value.clone()),
                Entry::Counter { total, .. } => Held::Total(*total),
                Entry::Absent => panic!("{} is listed as absent", row.key),
            };
            assert_eq!(Some(held), listing.due.remove(&row.key), "{}", row.key);
        }
        if page.more {
            listing.places.push_back((shard, Some(page.rows.last().unwrap().key.clone())));
        }
        if listing.places.is_empty() {
            assert_eq!(listing.due, BTreeMap::new(), "a listing has ended without these");
            self.finished += 1;
        } else {
            self.listings.push(listing);
        }
    }

    fn until_serving(&mut self) {
        let replicas = Vec::from_iter(self.shards().into_iter().flat_map(ShardId::replicas));
        let serves =
            |world: &World, it| world.is_faulty(it) || world.phase(it) == Some(Phase::Serving);
        self.world.run_until(|world| replicas.iter().all(|it| serves(world, *it)));
        self.world.run_for(ms(3_000));
    }

    fn restart(&mut self) {
        let shard = self.dice.pick(&self.shards());
        let mut honest = Vec::from_iter(shard.replicas().filter(|it| !self.world.is_faulty(*it)));
        if self.dice.chance(0.85) {
            honest = vec![self.dice.pick(&honest)];
        }
        honest.iter().for_each(|it| self.world.crash(*it));
        honest.iter().for_each(|it| self.world.start(*it));
        self.listings.iter_mut().for_each(|it| it.restarted.extend(&honest));
        self.until_serving();
    }

    fn split(&mut self) {
        if self.shards().len() < 4 {
            let parent = self.dice.pick(&self.shards());
            amend(&mut self.world, |terms| _ = World::split_in(terms, parent));
            self.until_serving();
        }
    }

    fn change_grants(&mut self) {
        let grants = self.dice.pick(&GRANTS);
        amend(&mut self.world, |terms| {
            terms.tables[MAIL].read = grants.iter().map(ToString::to_string).collect();
        });
        self.grants = grants;
    }

    fn freeze(&mut self) {
        if self.frozen.is_none() {
            freeze(&mut self.world, *self.frozen.insert(READERS[2]));
        }
    }

    /// Longer than a snapshot that no one holds would last.
    fn pause(&mut self) {
        self.world.run_for(ms(70_000));
    }
}

fn run(seed: u64) -> usize {
    println!("seed {seed}");
    let mut run = Run::new(seed);
    (0..3).for_each(|_| run.write());
    let steps = [
        (24, Run::page as fn(&mut Run)),
        (10, Run::begin),
        (10, Run::write),
        (4, Run::restart),
        (3, Run::change_grants),
        (2, Run::split),
        (1, Run::freeze),
        (1, Run::pause),
    ];
    for _ in 0..STEPS {
        run.dice.weighted(&steps)(&mut run);
    }
    while !run.listings.is_empty() {
        run.page();
    }
    run.finished
}

#[test]
fn a_listing_is_of_one_moment_or_fails_whatever_else_happens() {
    let number = |name, usual| std::env::var(name).map_or(usual, |it| it.parse().unwrap());
    let (first, draws) = (number("LEDGERLINE_SEED", 0), number("LEDGERLINE_DRAWS", 6));
    let finished: usize = (first..first + draws).map(run).sum();
    println!("{finished} listings were finished");
    assert!(finished as u64 >= draws, "only {finished} listings were finished");
}
