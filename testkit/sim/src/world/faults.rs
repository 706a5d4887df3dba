//! What can go wrong with a replica.

use ledgerline_adversary::{Liar, LiarKind};
use ledgerline_protocol::ReplicaId;
use ledgerline_replica::{Change, RevivalMark, Store, Witnesses};

use super::settle::is_record_row;
use crate::disk::MemoryLog;
use crate::node::Node;
use crate::{DiskImage, MemoryStore, World, ms};

impl World {
    /// Makes `replica` its shard's one faulty replica: nothing is checked of it, and a script may
    /// speak and sign for it. Its honest instance runs on.
    pub fn corrupt(&mut self, replica: ReplicaId) {
        self.auditor.count_as_faulty(replica, self.now);
    }

    /// Corrupts `replica` and stops its instance, so that it says only what the script sends.
    pub fn take_over(&mut self, replica: ReplicaId) {
        self.corrupt(replica);
        self.crash(replica);
    }

    /// Corrupts `replica`, and wraps its instance in a liar.
    pub fn lie(&mut self, replica: ReplicaId, kind: LiarKind) {
        self.note(|| format!("{replica} lies: {kind}"));
        self.corrupt(replica);
        let (key, seed) = (self.secret_key(replica), self.dice.seed());
        self.node_mut(replica).liar =
            Some(Liar::new(kind, self.charter.clone(), replica, &key, seed));
    }

    /// Starts `replica` from its disk, unless it is running.
    pub fn start(&mut self, replica: ReplicaId) {
        if self.node(replica).process.is_none() {
            self.note(|| format!("{replica} starts"));
            self.start_node(self.index_of(replica));
            self.hint(replica, true);
        }
    }

    pub(super) fn start_node(&mut self, index: usize) {
        let verifier = self.verdicts.verifier(&self.nodes[index].charter);
        self.nodes[index].start(self.now, verifier, self.dice.seed());
    }

    /// Cuts its power. All that it had not synced or flushed is lost.
    pub fn crash(&mut self, replica: ReplicaId) {
        self.note(|| format!("{replica} loses power"));
        self.node_mut(replica).crash(|_| 0);
        self.seeds_taken.remove(&replica);
        self.hint(replica, false);
    }

    /// Cuts its power. Some of what it had not synced or flushed survives.
    pub fn crash_untidily(&mut self, replica: ReplicaId) {
        self.note(|| format!("{replica} loses power, and some unsynced writes"));
        let mut dice = self.dice.fork();
        self.node_mut(replica).crash(|unsynced| dice.within(0..=unsynced));
        self.hint(replica, false);
    }

    /// Ends its process. All that it had written survives.
    pub fn kill(&mut self, replica: ReplicaId) {
        self.note(|| format!("{replica} is killed"));
        self.node_mut(replica).crash(|unsynced| unsynced);
        self.hint(replica, false);
    }

    /// Runs until it has sent all that need not wait for its next sync, and cuts its power then.
    pub fn crash_in_next_sync(&mut self, replica: ReplicaId) {
        self.node_mut(replica).syncs_slowly = true;
        self.run_until(|world| world.node(replica).awaits_disk());
        self.node_mut(replica).syncs_slowly = false;
        self.crash(replica);
    }

    pub fn restart(&mut self, replica: ReplicaId) {
        self.crash(replica);
        self.start(replica);
    }

    pub fn pause(&mut self, replica: ReplicaId) {
        self.set_paused(replica, true);
    }

    pub fn resume(&mut self, replica: ReplicaId) {
        self.set_paused(replica, false);
    }

    /// Its readers go on working, but it hears nothing from them.
    pub fn hold_reports(&mut self, replica: ReplicaId) {
        let process = self.node_mut(replica).process.as_mut().expect("it is running");
        process.planes.held_reports.get_or_insert_default();
    }

    pub fn held_reports(&self, replica: ReplicaId) -> usize {
        let process = self.node(replica).process.as_ref().expect("it is running");
        process.planes.held_reports.as_ref().map_or(0, Vec::len)
    }

    pub fn release_reports(&mut self, replica: ReplicaId) {
        let now = self.now;
        let node = self.node_mut(replica);
        node.process.as_mut().expect("it is running").planes.release_reports(now);
        node.set_alarm(now);
    }

    fn set_paused(&mut self, replica: ReplicaId, paused: bool) {
        let now = self.now;
        let node = self.node_mut(replica);
        if let Some(process) = node.process.as_mut().filter(|process| process.paused != paused) {
            process.paused = paused;
            node.set_alarm(now);
            self.note(|| format!("{replica} {}", if paused { "pauses" } else { "resumes" }));
        }
    }

    /// Sets its clock so far ahead of the true time. As in the server, a step back by over a
    /// second restarts it.
    pub fn set_clock(&mut self, replica: ReplicaId, offset_ms: i64) {
        self.note(|| format!("{replica}'s clock is {offset_ms} ms ahead"));
        let now = self.now;
        let node = self.node_mut(replica);
        node.clock.offset_us = offset_ms * 1_000;
        node.set_alarm(now);
        let step_back =
            node.process.as_ref().map(|process| process.told.since(node.clock.read(now)));
        if step_back > Some(ms(1_000)) {
            node.crash(|unsynced| unsynced);
            self.start(replica);
        }
    }

    /// Crashes `replica`, and empties its disk.
    pub fn wipe(&mut self, replica: ReplicaId) {
        self.note(|| format!("{replica} is wiped"));
        self.install(replica, self.empty_disk());
    }

    pub fn empty_disk(&self) -> DiskImage {
        DiskImage { log: MemoryLog::new(&self.hardware), store: MemoryStore::default() }
    }

    /// What its disk would hold if it lost power now.
    pub fn disk_image(&self, replica: ReplicaId) -> DiskImage {
        let Node { log, store, .. } = self.node(replica);
        let mut image = DiskImage { log: log.clone(), store: store.duplicate() };
        image.log.lose_power(0);
        image.store.lose_power(0);
        image
    }

    /// Crashes `replica`, and puts back an earlier disk.
    pub fn roll_back(&mut self, replica: ReplicaId, image: &DiskImage) {
        self.note(|| format!("{replica} is rolled back"));
        self.install(replica, image.clone());
    }

    /// Crashes `replica`, and gives it an earlier store and no log, as a backup has.
    pub fn restore(&mut self, replica: ReplicaId, image: &DiskImage) {
        self.note(|| format!("{replica} is restored from a backup"));
        self.install(replica, DiskImage { log: self.empty_disk().log, ..image.clone() });
    }

    fn install(&mut self, replica: ReplicaId, image: DiskImage) {
        self.crash(replica);
        self.lose_seeds_of(replica);
        self.change_disk(self.index_of(replica), image);
    }

    pub(super) fn change_disk(&mut self, index: usize, image: DiskImage) {
        let node = &mut self.nodes[index];
        (node.log, node.store, node.charter) = (image.log, image.store, node.installed.clone());
        node.revival_mark = None;
        self.distrust_log(index);
    }

    /// What its operator does after the loss of three disks: stops it, and marks its folder.
    pub fn mark_for_revival(
        &mut self,
        replica: ReplicaId,
        witnesses: Witnesses,
        is_forced: bool,
    ) -> RevivalMark {
        let made_at = self.node(replica).clock.read(self.now);
        let mark = RevivalMark { witnesses, made_at, is_forced };
        self.leave_mark(replica, mark);
        mark
    }

    pub fn leave_mark(&mut self, replica: ReplicaId, mark: RevivalMark) {
        self.kill(replica);
        self.note(|| format!("{replica} has {mark:?}"));
        self.node_mut(replica).revival_mark = Some(mark);
    }

    /// Crashes `replica`, and takes from its disk the links of the charter that it has stored.
    pub fn lose_links(&mut self, replica: ReplicaId) {
        self.crash(replica);
        let node = self.node_mut(replica);
        node.charter = node.installed.clone();
    }

    fn distrust_log(&mut self, index: usize) {
        self.disks_changed += 1;
        (self.nodes[index].disk, self.nodes[index].is_sound) = (self.disks_changed, false);
    }

    /// Crashes `replica`, and damages its log somewhere, in a way that the log detects.
    pub fn damage_log(&mut self, replica: ReplicaId) {
        self.note(|| format!("{replica}'s log is damaged"));
        self.crash(replica);
        let at = self.dice.index(self.node(replica).log.len() + 1);
        self.distrust_log(self.index_of(replica));
        self.node_mut(replica).log.damage(at);
    }

    /// Has its disk say that it can take only so much more, until it next loses power.
    pub fn leave_room(&mut self, replica: ReplicaId, bytes: u64) {
        self.node(replica).store.leave_room(bytes, 0);
    }

    /// As if its store were a volume of its own, from which a seed has to be copied.
    pub fn leave_room_for_seeds(&mut self, replica: ReplicaId, has_room: bool) {
        self.node(replica).store.leave_room_for_seeds(has_room);
    }

    /// Leaves its disk only what is kept for transactions that add no data.
    pub fn leave_only_the_reserve(&mut self, replica: ReplicaId) {
        self.leave_of_the_reserve(replica, 16 << 20);
    }

    pub fn leave_of_the_reserve(&mut self, replica: ReplicaId, bytes: u64) {
        self.node(replica).store.leave_room(bytes, 16 << 20);
    }

    /// Gives every disk room without end.
    pub fn make_room(&mut self) {
        self.nodes.iter().for_each(|node| node.store.make_room());
    }

    /// Has its store say that its reserve is spent, and that only so much of the slack is left.
    pub fn leave_only_slack(&mut self, replica: ReplicaId, bytes: u64) {
        self.node(replica).store.spend(bytes);
    }

    /// Crashes `replica`, and gives it an empty store, as its server does once it has found damage.
    pub fn set_store_aside(&mut self, replica: ReplicaId) {
        self.crash(replica);
        self.node_mut(replica).store = Default::default();
    }

    /// Crashes `replica`, and damages its store in a way that the store detects.
    pub fn damage_store(&mut self, replica: ReplicaId) {
        self.crash(replica);
        self.damage_store_in_use(replica);
    }

    pub fn damage_store_in_use(&mut self, replica: ReplicaId) {
        self.note(|| format!("{replica}'s store is damaged"));
        self.node(replica).store.damage();
    }

    /// Whether its store has failed. Until its next tick it does not know, and still says that it serves.
    pub fn has_failed_store(&self, replica: ReplicaId) -> bool {
        self.node(replica).store.check().is_err()
    }

    /// Silently puts back a row that [`stored_row`](Self::stored_row) has given.
    pub fn put_back_row(&mut self, replica: ReplicaId, key: &str, row: &[u8]) {
        self.note(|| format!("{replica}'s store has an old row for {key}"));
        let is_it = |name: &[u8]| name == format!("d{key}").as_bytes();
        assert!(self.node(replica).store.alter(is_it, |bytes| *bytes = row.to_vec()));
    }

    /// Silently gives a faulty replica's store that row for a key, or none.
    pub fn set_row(&mut self, replica: ReplicaId, key: &str, row: Option<Vec<u8>>) {
        assert!(self.is_faulty(replica), "its store would be found to be wrong");
        let key = format!("d{key}").into_bytes();
        let change = match row {
            Some(value) => Change::Put { key, value },
            None => Change::Delete { key },
        };
        self.node(replica).store.clone().write(vec![change]);
    }

    /// Silently takes from a faulty replica's store every row whose name has a `prefix`.
    pub fn lose_rows(&mut self, replica: ReplicaId, prefix: &[u8]) {
        assert!(self.is_faulty(replica), "its store would be found to be wrong");
        let all = Change::DeleteRange { from: prefix.to_vec(), before: [prefix, &[0xff]].concat() };
        self.node(replica).store.clone().write(vec![all]);
    }

    /// Silently flips a bit in the middle of the row with that `name`.
    pub fn alter_row(&mut self, replica: ReplicaId, name: &[u8]) {
        let flip = |bytes: &mut Vec<u8>| {
            let middle = bytes.len() / 2;
            bytes[middle] ^= 1;
        };
        assert!(self.node(replica).store.alter(|other| other == name, flip));
    }

    /// Flips a bit of a record in its store, which nothing detects. Returns false if it has no
    /// record, or is corrupt already.
    pub fn corrupt_store(&mut self, replica: ReplicaId) -> bool {
        // Another bit each time, or an old snapshot could vouch for a new corruption.
        let (store, bit) = (&self.node(replica).store, self.bits_flipped % 8);
        let changed = !store.is_tainted(|_| true) && store.corrupt(is_record_row, bit);
        if changed {
            self.bits_flipped += 1;
            self.note(|| format!("{replica}'s store is silently corrupted"));
        }
        changed
    }
}
