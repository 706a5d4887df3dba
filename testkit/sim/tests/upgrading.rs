//! Converting one folder of disk format 6. Its log is written here byte by byte, as that release wrote it.
//! `harbor/tests/operators/format6.rs` converts a whole consortium that the release made.

#[path = "upgrading/steps.rs"]
mod steps;

use std::io;
use std::sync::Arc;

use ledgerline_protocol::Decision::{self, Abort, Commit};
use ledgerline_protocol::{
    Charter, Digest, Epoch, Export, MacKeys, Phase, ReplicaId, Seal, SealedIds, SecretKey, ShardId,
    SignedExport, Statement, Submission, Timestamp, encode,
};
use ledgerline_replica::{Log, NewLog, OldFolder, Recovery, Unfit, Upgrade};
use ledgerline_samples::{
    INSURER, TS, amendment, charter, key, next_terms, payment, proposal, replica, signatures,
    verifier,
};
use ledgerline_sim::MemoryStore;

const SHARD: ShardId = ShardId(0);

const VOTED_COMMIT: &[u8] = &[0, 0];
const VOTED_ABORT: &[u8] = &[0, 1, 5];
const HANDED_OVER: &[u8] = &[1];
const ACKED_COMMIT: &[u8] = &[2, 0, 0, 0, 0, 0, 0, 0, 0, 1, 0, 0];
const VOTED_LATE: &[u8] = &[4];

fn outcome(decision: Decision) -> [u8; 2] {
    [3, decision as u8]
}

/// The records of one transaction. Only the first has its header and its part.
fn facts(submission: &Submission, facts: &[&[u8]]) -> Vec<Vec<u8>> {
    let first = encode(&(0u8, 0u8, &submission.header, Some(&submission.parts[0].1)));
    let later = encode(&(0u8, 1u8, submission.header.stamp(), 0u8));
    let names = std::iter::once(&first).chain(std::iter::repeat(&later));
    names.zip(facts).map(|(name, fact)| [&name[..], fact].concat()).collect()
}

fn sealed(seal: &Seal) -> Vec<u8> {
    encode(&(1u8, seal))
}

fn hard_state(sealed: Epoch, stale: bool) -> Vec<u8> {
    let (position, closed, reported) = ((TS, 9u64), Epoch(7), sealed);
    let (fence, marked, seats_from) = (Timestamp(11), Timestamp(12), Timestamp(0));
    encode(&(2u8, position, closed, reported, sealed, fence, marked, stale, seats_from, [0u8; 13]))
}

fn founded(mut log: Vec<Vec<u8>>) -> Vec<Vec<u8>> {
    log.push(hard_state(Epoch(0), false));
    log
}

fn seal_of(epoch: Epoch, signers: usize) -> Seal {
    let report = SealedIds::new([payment().header.id()]).report(SHARD, epoch, Digest([3; 32]));
    Seal { report, signatures: signatures(SHARD, Statement::Report(report), signers) }
}

/// The seal of the payment's epoch.
fn seal() -> Seal {
    seal_of(charter().epoch_of(TS), 4)
}

fn me() -> ReplicaId {
    replica(0, 0)
}

fn key_of(replica: ReplicaId) -> SecretKey {
    key(&replica.to_string())
}

fn export(replica: ReplicaId, newest_seal: Option<Seal>, chain: &Charter) -> Export {
    let (consortium, version) = (chain.consortium(), chain.version());
    let (made_at, chain) = (later(), chain.to_toml());
    Export { consortium, replica, is_ready: true, made_at, newest_seal, version, chain }
}

/// After every replica has stopped.
fn later() -> Timestamp {
    charter().end_of(Epoch(1_000))
}

/// Every other replica is ready, and one of them has this seal.
fn exports(seal: Option<Seal>) -> Vec<SignedExport> {
    let of =
        |it| export(it, seal.clone().filter(|_| it == replica(0, 3)), charter()).sign(&key_of(it));
    charter().replicas().filter(|replica| *replica != me()).map(of).collect()
}

fn try_reading(log: &[Vec<u8>], exports: &[SignedExport]) -> Result<Upgrade, Unfit> {
    let mut upgrade =
        Upgrade::new(charter().clone(), (me(), key_of(me()).public()), exports, [7; 32])?;
    upgrade.read_store(&MemoryStore::default());
    log.iter().for_each(|record| upgrade.replay(record));
    Ok(upgrade)
}

fn read(log: &[Vec<u8>], exports: &[SignedExport]) -> Upgrade {
    try_reading(log, exports).unwrap()
}

/// A folder whose power goes after so many steps. Its log then loses what was not synced.
#[derive(Clone, Default)]
struct Folder {
    steps_left: usize,
    has_old_format: bool,
    has_new_format: bool,
    staged: Option<Vec<u8>>,
    log: Vec<Vec<u8>>,
    unsynced: Vec<Vec<u8>>,
}

impl Folder {
    fn of(log: &[Vec<u8>], steps_left: usize) -> Folder {
        Folder { steps_left, has_old_format: true, log: log.to_vec(), ..Folder::default() }
    }

    fn step(&mut self, change: impl FnOnce(&mut Folder)) -> io::Result<()> {
        self.steps_left = self.steps_left.checked_sub(1).ok_or(io::Error::other("no power"))?;
        change(self);
        Ok(())
    }
}

impl Log for &mut Folder {
    fn append(&mut self, _: Epoch, record: &[u8]) -> io::Result<()> {
        self.step(|it| it.unsynced.push(record.to_vec()))
    }

    fn sync(&mut self) -> io::Result<()> {
        self.step(|it| it.log.append(&mut it.unsynced))
    }

    fn prune(&mut self, _: Epoch) -> io::Result<()> {
        unreachable!("an upgrade prunes nothing")
    }

    fn clear(&mut self) -> io::Result<()> {
        self.step(|it| (it.log, it.unsynced) = Default::default())
    }
}

impl OldFolder for Folder {
    fn stage(&mut self, bytes: &[u8]) -> io::Result<()> {
        self.step(|it| it.staged = Some(bytes.to_vec()))
    }

    fn staged(&self) -> io::Result<Option<Vec<u8>>> {
        Ok(self.staged.clone())
    }

    fn unstage(&mut self) -> io::Result<()> {
        self.step(|it| it.staged = None)
    }

    fn claim_new_format(&mut self) -> io::Result<()> {
        self.step(|it| it.has_new_format = true)
    }

    fn disclaim_old_format(&mut self) -> io::Result<()> {
        self.step(|it| it.has_old_format = false)
    }

    fn open_log(&mut self) -> io::Result<impl Log> {
        Ok(self)
    }
}

fn written(log: NewLog) -> Vec<Vec<u8>> {
    let mut folder = Folder::of(&[], usize::MAX);
    log.write(&mut folder).unwrap();
    folder.log
}

fn holds(log: &[Vec<u8>], bytes: &[u8]) -> bool {
    log.iter().any(|record| record.windows(bytes.len()).any(|window| window == bytes))
}

fn holds_the_payment(log: &[Vec<u8>]) -> bool {
    holds(log, &encode(&(&payment().header, Some(&payment().parts[0].1))))
}

/// What a replica makes of a log, after its first tick.
fn phase_on(log: &[Vec<u8>]) -> Phase {
    let keys = Arc::new(MacKeys::new(charter().clone(), me(), &key_of(me())));
    let mut recovery = Recovery::new(keys, verifier(), MemoryStore::default(), 1);
    log.iter().for_each(|record| recovery.replay(record));
    let now = charter().end_of(Epoch(20));
    let mut replica = recovery.start(now);
    drop(replica.step(now).unwrap());
    replica.phase()
}

#[test]
fn a_folder_with_an_open_transaction_is_not_converted() {
    let committed = outcome(Commit);
    let open: [&[&[u8]]; 5] = [
        &[VOTED_COMMIT],
        &[HANDED_OVER],
        &[VOTED_ABORT, VOTED_LATE],
        &[VOTED_COMMIT, ACKED_COMMIT, &committed],
        &[&committed],
    ];
    for said in open {
        let mut log = founded(facts(&payment(), said));
        log.push(sealed(&seal_of(charter().epoch_of(TS) - 1, 4)));
        let upgrade = read(&log, &exports(None));
        assert_eq!(upgrade.convert(false).err(), Some(Unfit::Undrained(1)), "{said:?}");
        assert!(!upgrade.export(later()).is_ready);
    }
}

#[test]
fn what_a_liar_can_cause_keeps_no_folder_from_being_converted() {
    let aborted = outcome(Abort);
    let harmless: [&[&[u8]]; 3] =
        [&[VOTED_ABORT], &[VOTED_ABORT, ACKED_COMMIT], &[VOTED_COMMIT, &aborted]];
    for said in harmless {
        let upgrade = read(&founded(facts(&payment(), said)), &exports(None));
        assert!(upgrade.export(later()).is_ready, "{said:?}");
        assert!(!holds_the_payment(&written(upgrade.convert(false).unwrap())));
    }
}

#[test]
fn a_commit_that_the_store_lacks_is_kept_with_its_part_and_its_seal() {
    let mut log = facts(&payment(), &[VOTED_COMMIT, &outcome(Commit)]);
    log.extend([sealed(&seal()), hard_state(seal().report.epoch, false)]);
    let new = written(read(&log, &exports(None)).convert(false).unwrap());
    assert!(holds_the_payment(&new) && holds(&new, &encode(&seal())));
    assert!(holds(&new, &encode(&(Epoch(7), seal().report.epoch, Timestamp(11), Timestamp(12)))));
}

#[test]
fn a_peers_seal_drains_a_folder_and_is_kept() {
    let upgrade = read(&founded(facts(&payment(), &[VOTED_COMMIT])), &exports(Some(seal())));
    assert!(upgrade.export(later()).is_ready);
    assert!(holds(&written(upgrade.convert(false).unwrap()), &encode(&seal())));
}

#[test]
fn a_seal_that_is_false_or_of_another_shard_drains_no_folder() {
    let (mut log, unsigned) = (founded(facts(&payment(), &[VOTED_COMMIT])), seal_of(Epoch(9), 3));
    let refusal = try_reading(&log, &exports(Some(unsigned.clone()))).err();
    assert_eq!(refusal, Some(Unfit::FalseExport(replica(0, 3))));

    let report = SealedIds::new([]).report(ShardId(1), Epoch(9), Digest::default());
    let foreign = Seal { report, signatures: signatures(ShardId(1), Statement::Report(report), 4) };
    log.extend([sealed(&unsigned), sealed(&foreign)]);
    assert_eq!(read(&log, &exports(Some(foreign))).check_drained(), Err(Unfit::Undrained(1)));
}

#[test]
fn every_shard_needs_five_ready_folders_by_their_own_word() {
    let convert_without = |left_out: &[ReplicaId], log: &[Vec<u8>]| {
        let mut exports = exports(None);
        exports.retain(|it| !left_out.contains(&it.export.replica));
        exports.extend(exports.clone());
        exports.push(export(me(), None, charter()).sign(&key_of(me())));
        let unready =
            |it: &_| Export { is_ready: false, ..export(*it, None, charter()) }.sign(&key_of(*it));
        exports.extend(left_out.iter().map(unready));
        read(log, &exports).convert(false).err()
    };
    let too_few = |shard| Some(Unfit::TooFewReady { shard: ShardId(shard), ready: 4 });
    let sound = founded(Vec::new());
    assert_eq!(convert_without(&[replica(0, 1), replica(1, 1)], &sound), None);
    assert_eq!(convert_without(&[replica(0, 1), replica(0, 2)], &sound), too_few(0));
    assert_eq!(convert_without(&[replica(1, 1), replica(1, 2)], &sound), too_few(1));
    assert_eq!(convert_without(&[replica(0, 1)], &[]), too_few(0));

    let forged = export(replica(0, 1), None, charter()).sign(&key_of(replica(0, 2)));
    assert_eq!(try_reading(&sound, &[forged]).err(), Some(Unfit::FalseExport(replica(0, 1))));
}

#[test]
fn a_converted_replica_counts_as_a_lost_disk_only_if_its_old_log_did() {
    let phase =
        |log: &[Vec<u8>]| phase_on(&written(read(log, &exports(None)).convert(false).unwrap()));
    let sound = hard_state(Epoch(0), false);
    assert_eq!(phase(std::slice::from_ref(&sound)), Phase::Starting);
    let unsound: [&[Vec<u8>]; 4] =
        [&[], &[hard_state(Epoch(0), true)], &[sound, vec![9]], &[hard_state(Epoch(2), false)]];
    for log in unsound {
        assert_eq!(phase(log), Phase::Rejoining);
        assert!(!read(log, &[]).export(later()).is_ready);
    }
}

/// Four voted for the payment, and only one of them has its seal. Another has been rolled back, and the third
/// lies. If ours forgot both the seal and the commit, five could start without it and seal that epoch again.
#[test]
fn dropping_what_is_open_keeps_the_newest_seal_and_every_commit_under_it() {
    let later = proposal(next_terms()).submission(INSURER, charter().end_of(Epoch(9)));
    let mut log = founded(facts(&payment(), &[VOTED_COMMIT, &outcome(Commit)]));
    log.extend(facts(&later, &[VOTED_COMMIT]));
    let upgrade = read(&log, &exports(Some(seal())));
    assert_eq!(upgrade.convert(false).err(), Some(Unfit::Undrained(1)));
    let new = written(upgrade.convert(true).unwrap());
    assert!(holds_the_payment(&new) && holds(&new, &encode(&seal())));
    assert!(!holds(&new, &encode(&later.header)));
    assert_eq!(phase_on(&new), Phase::Rejoining);
}

#[test]
fn nothing_is_dropped_without_five_exports_or_if_it_is_known_to_be_saved() {
    let prepared = founded(facts(&payment(), &[VOTED_COMMIT]));
    let refusal = read(&prepared, &exports(None)[1..]).convert(true).err();
    assert_eq!(refusal, Some(Unfit::TooFewReady { shard: SHARD, ready: 4 }));
    let saved = founded(facts(&payment(), &[VOTED_COMMIT, &outcome(Commit)]));
    let refusal = read(&saved, &exports(None)).convert(true).err();
    assert_eq!(refusal, Some(Unfit::OldExports(charter().epoch_of(TS))));
}

#[test]
fn a_change_of_keys_is_open_until_it_is_in_the_chain_and_its_time_has_a_seal() {
    let change = proposal(next_terms());
    let mut log = founded(facts(&change.submission(INSURER, TS), &[&outcome(Commit)]));
    log.push(sealed(&seal()));
    assert_eq!(read(&log, &[]).convert(true).err(), Some(Unfit::ShortChain(2)));

    let chain = charter().amended(amendment(change)).unwrap();
    let (peer, first) = (replica(0, 1), chain.epoch_of(chain.begins()));
    let export = export(peer, Some(seal_of(first - 1, 4)), &chain).sign(&key_of(peer));
    assert_eq!(read(&log, &[export]).convert(true).err(), Some(Unfit::Rekeying(first)));
}

#[test]
fn a_power_cut_at_any_step_of_an_upgrade_leaves_the_old_log_or_leads_to_the_new() {
    let mut old = founded(facts(&payment(), &[VOTED_COMMIT, &outcome(Commit)]));
    old.push(sealed(&seal()));
    let convert = || read(&old, &exports(None)).convert(false).unwrap();
    let new = written(convert());
    assert!(holds_the_payment(&new));
    for steps in 0.. {
        let mut folder = Folder::of(&old, steps);
        let has_ended = convert().write(&mut folder).is_ok();
        (folder.steps_left, folder.unsynced) = (usize::MAX, Vec::new());
        if !folder.has_new_format {
            assert!(folder.has_old_format && folder.log == old, "after {steps} steps");
            continue;
        }
        if folder.has_old_format {
            NewLog::finish(&mut folder).unwrap();
        }
        assert!(folder.log == new && folder.staged.is_none(), "after {steps} steps");
        if has_ended {
            break;
        }
    }
}
