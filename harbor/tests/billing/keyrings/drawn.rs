//! Random changes, losses and recoveries of two members' keys, with billing between every two, against a model.

use std::collections::BTreeSet;
use std::fs;

use rand::rngs::StdRng;
use rand::seq::SliceRandom;
use rand::{RngExt, SeedableRng};

use super::{SETTLE, bill, busy_desk, give_back, interrupted, key_path, opened, replace_keys};
use crate::billing::desk::Desk;

#[derive(Clone, Copy, Debug)]
enum Step {
    Rotate,
    ReplaceKey,
    LoseKeyring,
    RestoreBackup,
    RecoverAgain,
    Hold,
    Release,
    ReleaseUnnamed,
    ErasePatient,
    ErasePeriod,
}

/// Claim `n` is the only one of patient `n`.
#[derive(Default)]
struct Party {
    number: usize,
    held: BTreeSet<usize>,
    erased: BTreeSet<usize>,
    /// What the other party had erased when this one lost its keys.
    beyond_recovery: BTreeSet<usize>,
    backups: Vec<Vec<u8>>,
    /// An `--old-key` for each former key file.
    old_keys: String,
}

struct Run {
    desk: Desk,
    random: StdRng,
    claims: Vec<String>,
}

impl Run {
    fn bill(&mut self) {
        let (desk, number) = (&self.desk, self.claims.len());
        self.claims.push(format!("p{number}/m7/m0/1"));
        desk.said(&format!("claim enrol r0 p{}", number + 1));
        bill(desk, &self.claims[number], SETTLE);
        for it in [number, self.random.random_range(0..=number)] {
            let once = format!("--idempotency-key {it}");
            desk.said(&format!("claim refund claim/r0/{} 0.25 {once} --as m7", self.claims[it]));
            desk.said(&format!("txn add account/m0 -5 add account/m7 5 {once}"));
        }
        assert_eq!(desk.balance(), 80 * self.claims.len() as i64);
    }

    /// It may be cut short, and is then finished. Either way the copy from before it can no longer be changed.
    fn change(&mut self, member: &str, words: &str) {
        let desk = &self.desk;
        fs::copy(key_path(desk, &format!("{member}.keyring")), desk.folder.path().join("second"))
            .unwrap();
        match self.random.random() {
            true => interrupted(desk, member, words),
            false => drop(desk.said(&format!("keys {words} --as {member}"))),
        }
        desk.refuses(&format!("keys hold m1 --keyring second --as {member}"), "keyring");
        desk.said(&format!("keys publish --as {member}"));
    }

    async fn take(&mut self, step: Step, party: &mut Party, other: &Party) {
        let (member, patient) =
            (&format!("m{}", party.number), self.random.random_range(0..self.claims.len()));
        let keyring = key_path(&self.desk, &format!("{member}.keyring"));
        party.backups.push(fs::read(&keyring).unwrap());
        match step {
            Step::Rotate => self.change(member, "rotate --prepare"),
            Step::ReplaceKey => {
                replace_keys(&self.desk, [party.number, 6]).await;
                let old = key_path(&self.desk, &format!("old-{}", self.claims.len()));
                fs::copy(key_path(&self.desk, &format!("{member}.old")), &old).unwrap();
                party.old_keys += &format!(" --old-key {}", old.display());
                self.change(member, &format!("rotate --prepare{}", party.old_keys));
            }
            Step::LoseKeyring | Step::RestoreBackup => {
                fs::remove_file(&keyring).unwrap();
                if let Step::RestoreBackup = step {
                    fs::write(&keyring, &party.backups[patient % party.backups.len()]).unwrap();
                }
                self.desk.said(&format!(
                    "keys rotate --lost --own-erasures{} --as {member}",
                    party.old_keys
                ));
                give_back(&self.desk, member, &format!("m{}", other.number));
                party.beyond_recovery.extend(&other.erased);
            }
            Step::RecoverAgain => give_back(&self.desk, member, &format!("m{}", other.number)),
            Step::ReleaseUnnamed => self.change(member, "release --unnamed"),
            Step::Hold => {
                self.change(member, &format!("hold m0 p{patient}"));
                party.held.insert(patient);
            }
            Step::Release => {
                party
                    .held
                    .pop_first()
                    .inspect(|it| self.change(member, &format!("release m0 p{it}")));
            }
            Step::ErasePatient => {
                self.change(member, "rotate --prepare");
                let words = format!("forget --patient m0 p{patient} --without-waiting");
                if party.held.contains(&patient) {
                    return self
                        .desk
                        .refuses(&format!("keys {words} --as {member}"), "a hold covers");
                }
                self.change(member, &words);
                party.erased.insert(patient);
            }
            Step::ErasePeriod => {
                self.change(member, "rotate --prepare");
                self.change(member, "forget --before 2999-01-01 --without-waiting");
                party.erased.extend((0..self.claims.len()).filter(|it| !party.held.contains(it)));
            }
        }
    }

    fn check(&self, party: &Party) {
        for (number, name) in self.claims.iter().enumerate() {
            let opens = !opened(&self.desk, &format!("m{}", party.number), &[name]).is_empty();
            let is_right = match party.erased.contains(&number) {
                true => !opens,
                false => opens || party.beyond_recovery.contains(&number),
            };
            assert!(is_right, "whether m{} opens {name}: {opens}", party.number);
        }
    }
}

async fn run(seed: u64) {
    use Step::*;
    let mut run =
        Run { desk: busy_desk(), random: StdRng::seed_from_u64(seed), claims: Vec::new() };
    let mut parties = [0, 7].map(|number| Party { number, ..Party::default() });
    let mut steps = [LoseKeyring, RestoreBackup, Hold, ErasePatient].repeat(2);
    steps.extend([Rotate, ReplaceKey, Hold, Release, ErasePeriod]);
    steps.shuffle(&mut run.random);
    steps.extend([ReleaseUnnamed, RecoverAgain, ErasePeriod]);
    run.desk.said("claim enrol r0 p0");
    run.bill();
    for step in steps {
        parties.shuffle(&mut run.random);
        let [party, other] = &mut parties;
        println!("seed {seed}: m{} takes the step {step:?}", party.number);
        run.take(step, party, other).await;
        run.bill();
        parties.iter().for_each(|party| run.check(party));
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_history_in_which_a_backup_has_a_hold_that_was_released() {
    run(5).await;
}

/// `KEYRING_SEED` chooses another history.
#[tokio::test(flavor = "multi_thread")]
async fn what_is_held_opens_what_is_erased_does_not_and_money_moves_once() {
    run(std::env::var("KEYRING_SEED").map_or(1, |seed| seed.parse().unwrap())).await;
}
