//! Random histories of one hospital, three insurers, two patients, and a left and a right scan on one day.
//!
//! The checks know the true patient and service, which the decision is never told.

use std::collections::BTreeSet;
use std::iter::successors;

use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};

use super::{Fate, Fates, Verdict, decide, may_clash};
use crate::accounts::care::{Entry, Party, Service, Tag, digest};
use crate::{Day, Group};

const HISTORIES: u64 = 6_000;
const STEPS: usize = 18;
const PAYERS: [&str; 3] = ["m0", "m1", "m2"];

#[derive(Clone, Copy, Debug, PartialEq)]
enum Stage {
    Waiting,
    Denied,
    Paid,
}

#[derive(Clone, Debug)]
struct Bill {
    truth: (&'static str, &'static str),
    payer: &'static str,
    member: String,
    place: u8,
    /// What it states, with all that its earlier versions have.
    names: BTreeSet<String>,
    codes: BTreeSet<&'static str>,
    modifier: &'static str,
    follows: Option<usize>,
    replaces: Option<usize>,
    stage: Stage,
    is_void: bool,
    is_in_doubt: bool,
    /// The approved claims of its plan that it was accepted as a repeat of.
    repeats: Vec<usize>,
    /// How many claims there were when the one that it follows was withdrawn, if its insurer had been expelled.
    orphaned: Option<usize>,
}

impl Bill {
    fn plan(&self) -> (&str, &str) {
        (self.payer, &self.member)
    }
}

#[derive(Clone, Default)]
struct Ledger {
    bills: Vec<Bill>,
    entries: Vec<Entry>,
    expelled: Option<&'static str>,
}

impl Ledger {
    /// It, and then each claim that it follows.
    fn chain(&self, at: usize) -> Vec<usize> {
        successors(Some(at), |it| self.bills[*it].follows).collect()
    }

    fn entry_of(&self, at: usize) -> Entry {
        let Bill { payer, member, place, names, codes, modifier, follows, replaces, .. } =
            &self.bills[at];
        let mut entry = follows.map_or(Entry::new(1), |it| self.entries[it].clone());
        if let Some((earlier, service)) = follows.zip(entry.lines[0].last_mut()) {
            service.is_denied = self.bills[earlier].stage == Stage::Denied;
        }
        let taken = follows.iter().chain(replaces).flat_map(|it| &self.entries[*it].own().names);
        let party = Party {
            key: Tag::of(&at),
            number: at as u64,
            region: String::new(),
            payer: payer.to_string(),
            member: Tag::of(member),
            place: *place,
            names: names.iter().map(Tag::of).chain(taken.copied()).collect(),
        };
        let service = Service {
            at: 0,
            codes: codes.iter().map(|it| digest(it)).collect(),
            procedure: digest(payer),
            modifiers: [modifier].iter().filter(|it| !it.is_empty()).map(|it| digest(it)).collect(),
            days: (Day(20_300_101), Day(20_300_101)),
            billed: 100,
            is_a_sum: false,
            room: None,
            is_institutional: None,
            is_payable: true,
            is_denied: false,
        };
        entry.push(party, vec![service]);
        entry
    }

    /// Beside all that the records lead to: those that share a name, and those of a plan whose denial one rests on.
    fn verdict(&self, at: usize) -> Verdict {
        let fate = |it: &Bill| match it.is_void {
            true => Fate::Void,
            false => Fate::Ruled(vec![(it.stage == Stage::Denied).then_some(Group::Contractual)]),
        };
        let fates = Fates((0..at).map(|it| (Tag::of(&it), fate(&self.bills[it]))).collect());
        let own = &self.entries[at];
        let rests_on =
            |one: &Entry, plan: &Party| one.denials().any(|it| one.chain[it].has_the_plan_of(plan));
        let is_found = |it: &&Entry| {
            !it.own().names.is_disjoint(&own.own().names)
                || own.chain.iter().any(|plan| rests_on(it, plan))
                || rests_on(own, it.own())
        };
        let verdict = |other: &Entry| {
            let verdict = decide(own, other, &fates);
            assert!(may_clash(own, other) || verdict == Verdict::Clear, "{own:?}\n{other:?}");
            verdict
        };
        self.entries[..at].iter().filter(is_found).map(verdict).max().unwrap_or(Verdict::Clear)
    }

    fn void(&mut self, at: usize) {
        self.bills[at].is_void = true;
        for later in 0..self.bills.len() {
            if self.bills[later].follows == Some(at) && !self.bills[later].is_void {
                match self.expelled == Some(self.bills[later].payer) {
                    true => self.bills[later].orphaned = Some(self.bills.len()),
                    false => self.void(later),
                }
            }
        }
    }

    /// Saves it, unless it is refused. It must be no worse off than a lawful claim may be.
    fn file(&mut self, bill: Bill) -> Verdict {
        let (mut next, at) = (self.clone(), self.bills.len());
        bill.replaces.inspect(|it| next.void(*it));
        next.bills.push(bill);
        if next.chain(at).iter().any(|it| next.bills[*it].is_void) {
            return Verdict::Omits(String::new());
        }
        next.entries.push(next.entry_of(at));
        let verdict = next.verdict(at);
        let is_fair = next.worst_allowed(at).is_none_or(|worst| verdict <= worst);
        assert!(is_fair, "a lawful claim is held up, as {verdict:?}: {:#?}", next.bills);
        if verdict <= Verdict::InDoubt {
            next.bills[at].is_in_doubt = verdict == Verdict::InDoubt;
            *self = next;
        }
        verdict
    }

    /// The insurer sees only its own plan.
    fn pay(&mut self, at: usize, accepts_doubts: bool) {
        let own = &self.bills[at];
        let is_repeated = |it: &Bill| {
            (it.plan(), it.stage, it.is_void) == (own.plan(), Stage::Paid, false)
                && it.modifier.eq_ignore_ascii_case(own.modifier)
        };
        let repeats =
            Vec::from_iter((0..self.bills.len()).filter(|it| is_repeated(&self.bills[*it])));
        if accepts_doubts || (!own.is_in_doubt && repeats.is_empty()) {
            (self.bills[at].stage, self.bills[at].repeats) = (Stage::Paid, repeats);
        }
    }

    fn names_along(&self, at: usize) -> BTreeSet<&String> {
        self.chain(at).into_iter().flat_map(|it| &self.bills[it].names).collect()
    }

    /// `None` if it may be refused. It may be in doubt only beside a live claim that began at another insurer.
    fn worst_allowed(&self, at: usize) -> Option<Verdict> {
        let (bills, own, chain) = (&self.bills, &self.bills[at], self.chain(at));
        let stands = |it: &usize| !bills[*it].is_void && bills[*it].stage != Stage::Denied;
        let live = Vec::from_iter((0..at).filter(stands).filter(|it| !chain.contains(it)));
        let every = Vec::from_iter(live.iter().chain([&at]).flat_map(|it| self.chain(*it)));
        if every.iter().any(|it| bills[*it].is_void) {
            return None;
        }
        // A copy that waits is for the first plan's insurer to hold.
        let is_beside = |first: &Bill| {
            (own.place, first.stage) == (2, Stage::Paid)
                && live.iter().all(|it| (bills[*it].place, bills[*it].plan()) == (1, first.plan()))
        };
        if live.is_empty() || own.follows.is_some_and(|it| is_beside(&bills[it])) {
            return Some(Verdict::Clear);
        }
        // An outside plan, a missing modifier or a further name leaves too little to tell two services apart.
        let is_unclear = |it: &usize| {
            usize::from(bills[*it].place) != self.chain(*it).len()
                || bills[*it].modifier.is_empty()
                || bills[*it].follows.is_some_and(|first| {
                    self.entries[first].own().names != self.entries[*it].own().names
                })
        };
        if live.iter().any(|it| bills[*it].truth == own.truth) || every.iter().any(is_unclear) {
            return None;
        }
        let began_at = |it: usize| self.chain(it).pop().map(|first| bills[first].payer);
        let has_one_insurer = live.iter().all(|it| began_at(*it) == began_at(at));
        Some(if has_one_insurer { Verdict::Clear } else { Verdict::InDoubt })
    }

    /// Whether a person has accepted a doubt about two claims, or the hospital has called them two services.
    fn was_told(&self, one: usize, other: usize) -> bool {
        let (a, b) = (&self.bills[one], &self.bills[other]);
        let are_two = a.plan() == b.plan()
            && !a.modifier.eq_ignore_ascii_case(b.modifier)
            && (a.follows.is_none() || a.follows != b.follows);
        ![a.stage, b.stage].contains(&Stage::Denied)
            && (self.bills[one.max(other)].is_in_doubt
                || a.repeats.contains(&other)
                || b.repeats.contains(&one)
                || are_two)
    }

    /// Whether two claims have been paid for one service, though the hospital's words showed that.
    fn are_paid_twice(&self, x: usize, y: usize) -> bool {
        let (bills, xs, ys) = (&self.bills, self.chain(x), self.chain(y));
        let pairs = || xs.iter().flat_map(|a| ys.iter().map(move |b| (*a, *b)));
        let is_paid = |it: usize| bills[it].stage == Stage::Paid && !bills[it].is_void;
        let seat = |it: usize| (bills[it].plan(), bills[it].place);
        let can_be_known = pairs().any(|(a, b)| !bills[a].codes.is_disjoint(&bills[b].codes))
            && (pairs().any(|(a, b)| seat(a) == seat(b))
                || !self.names_along(x).is_disjoint(&self.names_along(y)));
        // One was filed while the other's primary still stood, and what an expelled insurer has paid is frozen.
        let is_frozen = |a: usize, b: usize| bills[a].orphaned.is_some_and(|count| b < count);
        let is_excused = |(a, b)| {
            is_frozen(a, b)
                || is_frozen(b, a)
                || (!ys.contains(&a) && !xs.contains(&b) && self.was_told(a, b))
        };
        is_paid(x)
            && is_paid(y)
            && bills[x].truth == bills[y].truth
            && !xs.contains(&y)
            && !ys.contains(&x)
            && can_be_known
            && !pairs().any(is_excused)
    }
}

/// How one history's hospital spells its claims.
struct Office {
    dice: StdRng,
    truths: &'static [(&'static str, &'static str)],
    has_one_id: bool,
    has_own_code: bool,
    /// How often it sends a FHIR Claim, and uses a patient's second account.
    shares: [f64; 2],
}

impl Office {
    fn new(seed: u64) -> Office {
        const TRUTHS: [&[(&str, &str)]; 3] =
            [&[("ada", "LT")], &[("ada", "LT"), ("ada", "RT")], &[("ada", "LT"), ("bob", "LT")]];
        let mut dice = StdRng::seed_from_u64(seed);
        Office {
            truths: TRUTHS.choose(&mut dice).unwrap(),
            has_one_id: dice.random(),
            has_own_code: dice.random_bool(0.2),
            shares: [&[0.0, 0.3, 1.0][..], &[0.0, 0.5]].map(|it| *it.choose(&mut dice).unwrap()),
            dice,
        }
    }

    fn pick<T: Copy>(&mut self, all: &[T]) -> T {
        *all.choose(&mut self.dice).unwrap()
    }

    fn draw(&mut self, ledger: &Ledger, replaces: Option<usize>) -> Option<Bill> {
        let (bills, old) = (&ledger.bills, replaces.map(|it| &ledger.bills[it]));
        let payer = old.map_or_else(|| self.pick(&PAYERS), |it| it.payer);
        let can_follow = |it: &usize| {
            !bills[*it].is_void
                && bills[*it].stage != Stage::Waiting
                && bills[*it].place < old.map_or(3, |it| it.place)
                && old.is_none_or(|old| old.truth == bills[*it].truth)
                && ledger.chain(*it).iter().all(|it| bills[*it].payer != payer)
        };
        let ruled = Vec::from_iter((0..bills.len()).filter(can_follow));
        let follows = ruled.choose(&mut self.dice).copied().filter(|_| self.dice.random_bool(0.65));
        let place = match (old, follows.map(|it| bills[it].place + 1)) {
            (Some(old), _) => old.place,
            (None, Some(next)) => self.pick(&[next, next, next, 3]),
            (None, None) => self.pick(&[1, 1, 1, 1, 2, 2, 3]),
        };
        let known = old.or(follows.map(|it| &bills[it])).map(|it| it.truth);
        let truth @ (who, side) = known.unwrap_or_else(|| self.pick(self.truths));
        let member = if self.has_one_id { who.into() } else { format!("{who}-{payer}") };
        let is_resource = self.dice.random_bool(self.shares[0]);
        let mut names = old.map_or(BTreeSet::new(), |it| it.names.clone());
        match is_resource {
            true => names.extend([format!("{}/{who}", self.pick(&["id", "mrn"])), member.clone()]),
            false if self.dice.random_bool(self.shares[1]) => names.extend([format!("of {who}")]),
            false => names.extend(["the family's account".into()]),
        }
        let mut codes =
            BTreeSet::from([if self.has_own_code && payer == "m0" { "MRI" } else { "73721" }]);
        codes.extend(is_resource.then_some("73721"));
        let lower = if side == "LT" { "lt" } else { "rt" };
        let modifier = self.pick(&[side, side, side, lower, ""]);
        let (is_void, is_in_doubt, repeats, orphaned) = Default::default();
        (ledger.expelled != Some(payer)).then_some(Bill {
            truth,
            payer,
            member,
            place,
            names,
            codes,
            modifier,
            follows,
            replaces,
            stage: Stage::Waiting,
            is_void,
            is_in_doubt,
            repeats,
            orphaned,
        })
    }

    /// Gives the verdict, if it has filed a claim.
    fn act(&mut self, ledger: &mut Ledger) -> Option<Verdict> {
        let is_open = |it: &usize| {
            !ledger.bills[*it].is_void && ledger.expelled != Some(ledger.bills[*it].payer)
        };
        let open = Vec::from_iter((0..ledger.bills.len()).filter(is_open));
        let any = open.choose(&mut self.dice).copied();
        let waiting = any.filter(|it| ledger.bills[*it].stage == Stage::Waiting);
        match self.dice.random_range(0..100) {
            0..30 => return self.draw(ledger, None).map(|it| ledger.file(it)),
            30..42 => return self.draw(ledger, Some(any?)).map(|it| ledger.file(it)),
            42..75 => ledger.pay(waiting?, self.dice.random_bool(0.15)),
            75..93 => ledger.bills[waiting?].stage = Stage::Denied,
            93..98 => ledger.void(any?),
            _ => ledger.expelled = ledger.expelled.or(Some(self.pick(&PAYERS))),
        }
        None
    }
}

#[test]
fn no_service_is_paid_twice_in_silence_and_no_lawful_claim_is_held_up() {
    let mut kinds = Vec::new();
    for seed in 0..HISTORIES {
        let (mut office, mut ledger) = (Office::new(seed), Ledger::default());
        for _ in 0..STEPS {
            let kind = office.act(&mut ledger).map(|it| std::mem::discriminant(&it));
            kinds.extend(kind.filter(|it| !kinds.contains(it)));
            // As a run would, if it came now.
            let mut settled = ledger.clone();
            for at in 0..ledger.bills.len() {
                if ledger.bills[at].stage == Stage::Waiting && !ledger.bills[at].is_void {
                    settled.pay(at, false);
                }
            }
            for (x, y) in (0..ledger.bills.len()).flat_map(|x| (0..x).map(move |y| (x, y))) {
                assert!(
                    !settled.are_paid_twice(x, y),
                    "{seed}: {y} and {x} of {:#?}",
                    settled.bills
                );
            }
        }
    }
    assert_eq!(kinds.len(), 6, "some verdict was never given");
}
