//! One shard's operators take the steps of an upgrade in a drawn order, with repeats and power cuts.

use aws_lc_rs::signature::Ed25519KeyPair;
use ledgerline_protocol::Signature;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::*;

struct Shard {
    folders: Vec<Folder>,
    /// What each operator has been sent, by seat. No export is ever deleted.
    exports: Vec<Vec<Option<SignedExport>>>,
    /// Each step takes an epoch.
    now: Epoch,
    /// Of the newest payment that was saved.
    paid: Epoch,
}

fn seat(number: usize) -> ReplicaId {
    SHARD.replicas().nth(number).unwrap()
}

/// Signed as the old build signed it, with no viewpoint.
fn old_seal(epoch: Epoch) -> Seal {
    let mut seal = seal_of(epoch, 4);
    for Signature { seat, batch, path } in &mut seal.signatures.0 {
        let signer = SHARD.replica(*seat);
        (batch.root, batch.count, batch.viewpoint) =
            (Statement::Report(seal.report).digest(), 1, None);
        (path.index, path.siblings) = Default::default();
        let pair = Ed25519KeyPair::from_seed_unchecked(key_of(signer).expose_seed()).unwrap();
        let message = batch.message(charter().consortium(), signer);
        batch.ed25519.copy_from_slice(pair.sign(&message.0).as_ref());
    }
    seal
}

impl Shard {
    fn new() -> Shard {
        let folders = vec![Folder::of(&founded(Vec::new()), 0); 6];
        Shard { folders, exports: vec![vec![None; 6]; 6], now: Epoch(10), paid: Epoch(0) }
    }

    fn tick(&mut self) -> Timestamp {
        self.now = self.now + 1;
        charter().end_of(self.now - 1)
    }

    /// The old build saves a payment, if it has five folders. The first so many of them `seal` it.
    fn run_old_build(&mut self, seal: usize) {
        let payment = proposal(next_terms()).submission(INSURER, self.tick());
        let old = Vec::from_iter(self.folders.iter_mut().filter(|it| !it.has_new_format));
        if old.len() < 5 {
            return;
        }
        self.paid = self.now;
        for (number, folder) in old.into_iter().enumerate() {
            folder.log.extend(facts(&payment, &[VOTED_COMMIT]));
            folder.log.extend((number < seal).then(|| sealed(&old_seal(self.now))));
        }
    }

    /// The other shards are always ready.
    fn read(&self, number: usize, has_exports: bool) -> Upgrade {
        let others = charter().replicas().filter(|it| it.shard != SHARD);
        let others = others.map(|it| export(it, None, charter()).sign(&key_of(it)));
        let ours = self.exports[number].iter().flatten().cloned();
        let exports = if has_exports { Vec::from_iter(ours.chain(others)) } else { Vec::new() };
        let (me, folder) = ((seat(number), key_of(seat(number)).public()), &self.folders[number]);
        let mut upgrade = Upgrade::new(charter().clone(), me, &exports, [7; 32]).unwrap();
        let replay =
            if folder.has_new_format { Upgrade::replay_converted } else { Upgrade::replay };
        folder.log.iter().for_each(|record| replay(&mut upgrade, record));
        upgrade
    }

    /// The export reaches the operators whose bits are set in `sent_to`.
    fn check(&mut self, number: usize, has_exports: bool, sent_to: u8) {
        let (now, folder) = (self.tick(), &self.folders[number]);
        if folder.has_old_format && folder.has_new_format {
            return;
        }
        let export = self.read(number, has_exports).export(now).sign(&key_of(seat(number)));
        for operator in (0..6).filter(|it| sent_to >> it & 1 == 1) {
            self.exports[operator][number] = Some(export.clone());
        }
    }

    fn convert(&mut self, number: usize, drops_open: bool, steps: usize) {
        let is_old = !self.folders[number].has_new_format;
        let log = is_old.then(|| self.read(number, true).convert(drops_open));
        let folder = &mut self.folders[number];
        (folder.steps_left, folder.unsynced) = (steps, Vec::new());
        match log {
            Some(Ok(log)) => drop(log.write(folder)),
            None if folder.has_old_format => drop(NewLog::finish(folder)),
            _ => {}
        }
    }

    fn follow_the_guide(&mut self) {
        for has_exports in [false, true] {
            (0..6).for_each(|number| self.check(number, has_exports, u8::MAX));
            (0..6).for_each(|number| self.convert(number, false, usize::MAX));
        }
    }

    fn converted(&self) -> usize {
        self.folders.iter().filter(|it| !it.has_old_format).count()
    }
}

#[test]
fn no_order_of_the_steps_loses_a_payment_or_strands_the_shard() {
    for seed in 0..60 {
        let (mut dice, mut shard) = (ChaCha8Rng::seed_from_u64(seed), Shard::new());
        for _ in 0..8 {
            let (step, share) = (dice.random_range(0..3), [0.5, 1.0][dice.random_range(0..2)]);
            if step == 0 {
                shard.run_old_build([0, 1, 4, 6][dice.random_range(0..4)]);
                continue;
            }
            for number in Vec::from_iter((0..6).filter(|_| dice.random_bool(share))) {
                match (step, dice.random_bool(0.8)) {
                    (1, true) => shard.check(number, dice.random(), u8::MAX),
                    (1, false) => shard.check(number, dice.random(), dice.random()),
                    (_, true) => shard.convert(number, dice.random(), usize::MAX),
                    (_, false) => shard.convert(number, dice.random(), dice.random_range(0..8)),
                }
            }
        }
        shard.follow_the_guide();
        if shard.converted() < 6 {
            shard.run_old_build(6);
            shard.follow_the_guide();
        }
        assert_eq!(shard.converted(), 6, "seed {seed}");
        let keepers = (0..6).filter(|it| shard.read(*it, false).sealed() >= shard.paid);
        assert!(keepers.count() >= 5, "seed {seed}: a saved payment is under no seal");
    }
}

#[test]
fn one_set_of_exports_converts_every_folder_or_none() {
    let mut shard = Shard::new();
    shard.run_old_build(4);
    for (has_exports, converted) in [(false, 0), (true, 6)] {
        (0..6).for_each(|number| shard.check(number, has_exports, u8::MAX));
        (0..6).for_each(|number| shard.convert(number, false, usize::MAX));
        assert_eq!(shard.converted(), converted);
    }
}
