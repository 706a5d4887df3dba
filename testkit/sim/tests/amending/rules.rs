//! **Invariant: a write commits only if the charter at its timestamp allows it, by its choices, by the body that it
//! replaces and by that timestamp. Any write that is allowed can commit, and the index has a row for each record.**

use std::collections::BTreeMap;

use ledgerline_commit::Breadth;
use ledgerline_protocol::{Answer, Draft, Entry, Key, KeyRange, TableTerms, Timestamp, Write};

use crate::*;

const TABLE: &str = r#"
[[tables]]
pattern = "auth/{region}/{group}"
kind = "record"
region = "region"
group = ["group"]
read = ["anyone"]
write = ["anyone"]
fields = { state = "m | x", expires = "number" }
changes = { state = ["-> m", "m -> m", "m -> x", "x -> m"] }
indexes = { by_state = "{state}" }

[tables.rules]
"only m1 rewrites the note" = "if exists old and author != 'm1' then body = old.body"
"in time" = "if state != 'm' then now < expires"
"#;

/// In the order in which they are declared, which is not that of the index.
const STATES: [&str; 6] = ["m", "x", "a", "z", "n", "b"];

/// A replica has a short value at hand, the digest of a longer one, and only the outline of the longest.
const BODY_BYTES: [usize; 5] = [0, 1, 200, 300, 5_000];

const FROZEN_LATER: MemberId = MemberId(7);
const AUTHORS: [MemberId; 4] = [MemberId(1), MemberId(2), MemberId(2), FROZEN_LATER];

#[derive(Clone, Debug)]
struct Record {
    state: usize,
    expires: u64,
    body: String,
}

impl Record {
    fn value(&self) -> String {
        format!("state={} expires={}\n{}", STATES[self.state], self.expires, self.body)
    }
}

/// What one version of the charter allows. State 0 leads to every other, and every other back to it.
#[derive(Clone, Copy)]
struct Version {
    begins: Timestamp,
    states: usize,
    is_open_to_all: bool,
}

struct Model {
    versions: Vec<Version>,
    records: BTreeMap<Key, Record>,
    is_frozen: bool,
}

impl Model {
    fn allows(&self, author: MemberId, ts: Timestamp, key: &Key, new: &Record) -> bool {
        let version = self.versions.iter().rfind(|it| it.begins <= ts).unwrap();
        let old = self.records.get(key);
        (version.is_open_to_all || key.as_str().ends_with(&format!("/m{}", author.0)))
            && new.state < version.states
            && (new.state == 0 || old.is_some_and(|it| it.state == 0))
            && (new.state == 0 || ts.0 / 1_000_000 < new.expires)
            && (author.0 == 1 || old.is_none_or(|it| it.body == new.body))
    }
}

struct Run {
    world: World,
    dice: Dice,
    model: Model,
    /// How many writes of an appended choice have committed, and how many false quotes were tried.
    appended: usize,
    forgeries: usize,
}

impl Run {
    fn draw(&mut self, key: &Key) -> Record {
        let (dice, old) = (&mut self.dice, self.model.records.get(key));
        let states = self.model.versions.last().unwrap().states;
        let other = dice.pick(&["p", "q"]).repeat(dice.pick(&BODY_BYTES));
        Record {
            state: if dice.chance(0.4) { 0 } else { dice.index(STATES.len().min(states + 1)) },
            expires: self.world.now().0 / 1_000_000 + dice.pick(&[0, 1, 1, 60]),
            body: old.filter(|_| dice.chance(0.7)).map_or(other, |it| it.body.clone()),
        }
    }

    fn write(&mut self) {
        let key = Key::from(format!("auth/r{}/m{}", self.dice.index(2), self.dice.within(1..=3)));
        let (author, new) = (self.dice.pick(&AUTHORS), self.draw(&key));
        let Run { world, dice, model, .. } = self;
        let (found, mut draft) = (world.get(BYSTANDER, key.clone()), Draft::default());
        let held = if let Entry::Record { value, .. } = &found { Some(&**value) } else { None };
        assert_eq!(held, model.records.get(&key).map(Record::value).as_ref().map(String::as_bytes));
        draft.read(key.clone(), &found);
        draft.writes.insert(key.clone(), Write::Put(new.value().into()));
        let is_frozen = author == FROZEN_LATER && model.is_frozen;

        let mut has_committed = false;
        eventually(world, |world| {
            let submission = world.build_at(author, &draft, world.now() + dice.up_to(ms(200)));
            let is_allowed = model.allows(author, submission.header.ts(), &key, &new);
            assert_eq!(submission.check(world.charter()).is_ok(), is_allowed, "{key} {new:?}");
            has_committed = matches!(world.commit(&submission), Done::Committed { .. });
            assert!(!has_committed || is_allowed && !is_frozen, "{key} {new:?}");
            has_committed || !is_allowed || is_frozen
        });
        if has_committed {
            self.appended += usize::from(new.state >= 2);
            model.records.insert(key, new);
        } else if let Some(old) = model.records.get(&key).filter(|old| old.body != new.body) {
            // It claims that the record had the new body already.
            draft.held.insert(key, Record { body: new.body, ..old.clone() }.value().into());
            let submission = world.build(author, &draft);
            self.forgeries += usize::from(submission.check(world.charter()).is_ok());
            assert!(!matches!(world.commit(&submission), Done::Committed { .. }));
        }
    }

    /// Writes go on while it is pending, so that some are stamped on either side of its beginning.
    fn amend(&mut self) {
        let (dice, last) = (&mut self.dice, *self.model.versions.last().unwrap());
        let states = STATES.len().min(last.states + dice.index(3));
        let is_open_to_all = dice.chance(0.7);
        let split = (shards(&self.world).len() < 3 && dice.chance(0.5)).then(|| dice.index(2));
        let edit = |terms: &mut Terms| {
            let table = terms.tables.last_mut().unwrap();
            table.write = vec![if is_open_to_all { "anyone" } else { "{group}" }.into()];
            table.fields.insert("state".into(), STATES[..states].join(" | "));
            let ways = STATES[last.states..states].iter();
            let ways = ways.flat_map(|it| [format!("m -> {it}"), format!("{it} -> m")]);
            table.changes.get_mut("state").unwrap().extend(ways);
            split.inspect(|it| _ = World::split_in(terms, ShardId(*it as u16)));
        };
        eventually(&mut self.world, |world| amend(world, &[0, 1, 2, 3, 4], edit).is_ok());
        let begins = self.world.charter().begins();
        self.model.versions.push(Version { begins, states, is_open_to_all });
        while split.is_none() && self.world.now() < begins + ms(300) {
            self.write();
            self.world.run_for(ms(150));
        }
        until_all_follow(&mut self.world);
    }

    fn restart(&mut self) {
        restart(&mut self.world, &mut self.dice);
    }

    fn freeze(&mut self) {
        freeze_everywhere(&mut self.world, FROZEN_LATER);
        self.model.is_frozen = true;
    }

    /// Long enough for the records to reach the store.
    fn rest(&mut self) {
        self.world.run_for(ms(5_000));
    }

    fn compare_index(&mut self) {
        let mut listed = Vec::new();
        for shard in shards(&self.world) {
            let range = KeyRange::prefix(format!("auth.by_state/{}/", shard.0)).into();
            let query = Query { target: Target::Range { range, limit: 100 }, at: None };
            let done = self.world.read(BYSTANDER, query, Breadth::Wide);
            let Done::Read(Ok(Answer::Rows { rows, .. })) = done else { panic!("{done:?}") };
            let place = |key: &Key| key.as_str().splitn(3, '/').last().unwrap().to_owned();
            let places = Vec::from_iter(rows.iter().map(|row| place(&row.key)));
            assert!(places.is_sorted());
            listed.extend(places);
        }
        let place = |(key, it): (&Key, &Record)| key.as_str().replace("auth", STATES[it.state]);
        let mut expected = Vec::from_iter(self.model.records.iter().map(place));
        listed.sort();
        expected.sort();
        assert_eq!(listed, expected);
    }
}

fn run(seed: u64) -> [usize; 2] {
    let tables = TableTerms::from_toml(TABLE).unwrap();
    let (mut world, mut dice) = world_with_liars(Setup { seed, tables, ..setup(2) });
    for replica in world.charter().clone().replicas() {
        world.set_clock(replica, dice.within(0..=200) as i64 - 100);
    }
    let versions = vec![Version { begins: Timestamp(0), states: 2, is_open_to_all: true }];
    let model = Model { versions, records: BTreeMap::new(), is_frozen: false };
    let mut run = Run { world, dice, model, appended: 0, forgeries: 0 };
    let steps =
        [(4, Run::amend as fn(&mut Run)), (2, Run::restart), (2, Run::rest), (1, Run::freeze)];
    for _ in 0..8 {
        (0..12).for_each(|_| run.write());
        run.dice.weighted(&steps)(&mut run);
        run.compare_index();
    }
    run.world.settle();
    [run.appended, run.forgeries]
}

#[test]
fn just_the_writes_that_choices_bodies_and_timestamps_allow_are_committed() {
    let counts = seeds().map(run).fold([0, 0], |sum, it| [sum[0] + it[0], sum[1] + it[1]]);
    assert!(counts.iter().all(|it| *it > 0), "{counts:?}");
}

#[test]
fn an_author_cannot_backdate_a_write_by_more_than_seconds_even_after_an_outage() {
    for (seed, is_down) in seeds().flat_map(|seed| [(seed, false), (seed, true)]) {
        let tables = TableTerms::from_toml(TABLE).unwrap();
        let (mut world, _) = world_with_liars(Setup { seed, tables, ..setup(1) });
        let (key, expires) = (Key::from("auth/r0/m1"), world.now().0 / 1_000_000 + 30);
        let prepare = |world: &mut World, state| {
            let (found, mut draft) = (world.get(BYSTANDER, key.clone()), Draft::default());
            let value = Record { state, expires, body: String::new() }.value();
            draft.read(key.clone(), &found);
            draft.writes.insert(key.clone(), Write::Put(value.into()));
            draft
        };
        eventually(&mut world, |world| {
            let draft = prepare(world, 0);
            let submission = world.build(MemberId(1), &draft);
            matches!(world.commit(&submission), Done::Committed { .. })
        });
        let (used, last_moment) = (prepare(&mut world, 1), Timestamp(expires * 1_000_000 - 1));
        let backdated = world.build_at(MemberId(1), &used, last_moment);
        assert_eq!(backdated.check(world.charter()), Ok(()));

        let stopped = Vec::from_iter(ShardId(0).replicas().filter(|_| is_down));
        stopped.iter().for_each(|it| world.crash_untidily(*it));
        world.run_for(last_moment.since(world.now()) + ms(4_000));
        stopped.iter().for_each(|it| world.start(*it));
        assert!(!matches!(world.commit(&backdated), Done::Committed { .. }));
        world.settle();
        assert_eq!(prepare(&mut world, 1).reads, used.reads);
    }
}
