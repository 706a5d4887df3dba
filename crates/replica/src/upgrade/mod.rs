//! Converting a stopped replica's folder from disk format 6. Only its log changes.
//!
//! No vote of that format counts in this one. So a folder is converted only when it is *drained*: all that its
//! replica may have helped to save is under a seal, which the new log keeps. `docs/operate/upgrading.md` has the steps,
//! and why nothing that was saved is lost.

mod exports;
mod format6;
mod rewrite;

use std::collections::BTreeMap;
use std::sync::Arc;

use ledgerline_protocol::{
    Charter, Decision, Epoch, Export, Header, Part, Proposal, PublicKey, ReplicaId, Seal, ShardId,
    SignedExport, Stamp, Timestamp, Verifier, decode_stored, encode,
};

use self::exports::Exports;
pub use self::exports::READY_FOLDERS;
use self::format6::Record;
pub use self::rewrite::{NewLog, OldFolder};
use crate::io::{Name, Store, WalRecord};
use crate::safety::finality::Decided;
use crate::safety::sign_gate::HardState;
use crate::safety::txn_state::Fact;
use crate::state::schema::{self, Metadata};

/// Why a folder cannot be converted.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Unfit {
    #[error(
        "the export in the name of {0} is not that replica's, or has a seal or a chain that is not \
         this consortium's. Leave it out"
    )]
    FalseExport(ReplicaId),
    #[error(
        "the folder is not drained: no seal covers {0} of its transactions. Give it a peer's export \
         with a later seal, or run the old build until they are sealed"
    )]
    Undrained(usize),
    #[error(
        "the folder is not drained: version {0} of the charter has committed, and its chain ends \
         before that. Give it a newer --charter, or a peer's export"
    )]
    ShortChain(u32),
    #[error(
        "the folder is not drained: a replica's key is being replaced, and epoch {0} is not sealed \
         yet. Give it a peer's export with a later seal, or run the old build until there is one"
    )]
    Rekeying(Epoch),
    #[error(
        "the exports show {ready} ready folders in shard {}, and every shard needs {READY_FOLDERS}. \
         Check every folder again with these exports, or run the old build again", shard.0
    )]
    TooFewReady { shard: ShardId, ready: usize },
    #[error(
        "a transaction has committed in epoch {0}, after the newest seal of these exports, so they \
         are from before the replicas last ran. Check every folder again"
    )]
    OldExports(Epoch),
    #[error("the export of {0} is from before the replicas last ran. Check every folder again")]
    StaleExport(ReplicaId),
}

/// A transaction that is prepared or committed in the old log.
pub struct Logged {
    pub header: Header,
    pub is_committed: bool,
    part: Option<Arc<Part>>,
    is_prepared: bool,
    is_aborted: bool,
}

/// One folder, as far as it has been read. Its store comes first, and then its log.
pub struct Upgrade {
    me: ReplicaId,
    key: PublicKey,
    exports: Exports,
    verifier: Verifier,
    /// What the store holds durably.
    applied: Epoch,
    /// Whether the store has the charter's next version.
    has_next_version: bool,
    /// Verified, and none before `applied`.
    seals: BTreeMap<Epoch, Seal>,
    logged: BTreeMap<Stamp, Logged>,
    hard: Option<format6::HardState>,
    is_damaged: bool,
}

impl Upgrade {
    /// For the replica `me` with this `key`. The `seed` must be secret and random.
    pub fn new(
        charter: Arc<Charter>,
        (me, key): (ReplicaId, PublicKey),
        exports: &[SignedExport],
        seed: [u8; 32],
    ) -> Result<Upgrade, Unfit> {
        let exports = Exports::verify(charter, me, exports, seed)?;
        let seals = exports.seal.iter().map(|seal| (seal.report.epoch, seal.clone())).collect();
        let verifier = Verifier::new(exports.charter.clone(), seed);
        let (applied, has_next_version, logged, hard, is_damaged) = Default::default();
        Ok(Upgrade {
            me,
            key,
            exports,
            verifier,
            applied,
            has_next_version,
            seals,
            logged,
            hard,
            is_damaged,
        })
    }

    /// The longest chain, which the folder must keep before it is converted.
    pub fn charter(&self) -> &Arc<Charter> {
        &self.exports.charter
    }

    /// A store that cannot be read counts as an empty one, as it does for a replica.
    pub fn read_store(&mut self, store: &impl Store) {
        let metadata = store.get(None, &schema::start(schema::METADATA));
        let metadata = metadata.and_then(|row| decode_stored::<Metadata>(&row).ok());
        if let Some(epoch) = metadata.and_then(|it| self.keep_seal(it.seal?)) {
            self.applied = epoch;
        }
        let next = Proposal::key(self.charter().version().saturating_add(1));
        self.has_next_version =
            store.get(None, &schema::keyed(schema::DATA, next.as_str())).is_some();
    }

    /// Takes the old log's next record.
    pub fn replay(&mut self, record: &[u8]) {
        match Record::decode(record) {
            None => self.log_is_damaged(),
            Some(Record::HardState(hard)) => self.hard = Some(hard),
            Some(Record::Sealed(seal)) if seal.report.epoch <= self.applied => {}
            Some(Record::Sealed(seal)) => _ = self.keep_seal(seal),
            Some(Record::Transaction { name, part, fact }) => self.absorb(name, part, fact),
        }
    }

    /// Takes the next record of a log that is converted already. No vote of the old format is open in it, so it
    /// is still ready if it was then.
    pub fn replay_converted(&mut self, record: &[u8]) {
        match decode_stored(record) {
            Err(_) => self.log_is_damaged(),
            Ok(WalRecord::HardState(new)) => {
                let hard = self.hard.get_or_insert_default();
                (hard.sealed, hard.fence) = (new.sealed, new.fence);
                hard.stale = new.stale || !new.has_past;
            }
            Ok(WalRecord::Sealed(seal)) => _ = self.keep_seal(seal),
            Ok(WalRecord::Transaction { .. } | WalRecord::Batch { .. } | WalRecord::Frozen(..)) => {
            }
        }
    }

    pub fn log_is_damaged(&mut self) {
        self.is_damaged = true;
    }

    fn keep_seal(&mut self, seal: Seal) -> Option<Epoch> {
        let seal =
            seal.verify(&mut self.verifier).ok().filter(|it| it.report.shard == self.me.shard)?;
        let epoch = seal.report.epoch;
        self.seals.insert(epoch, seal.into_inner());
        Some(epoch)
    }

    fn absorb(&mut self, name: format6::Name, part: Option<Arc<Part>>, fact: format6::Fact) {
        let logged = match name {
            format6::Name::Stamp(stamp) => self.logged.get_mut(&stamp),
            format6::Name::Header(header) if self.epoch_of(&header) <= self.applied => None,
            format6::Name::Header(header) => {
                let (stamp, (part, is_prepared, is_committed, is_aborted)) =
                    (header.stamp(), Default::default());
                let blank = Logged { header, part, is_prepared, is_committed, is_aborted };
                Some(self.logged.entry(stamp).or_insert(blank))
            }
        };
        let Some(logged) = logged else { return };
        logged.is_prepared |= fact.prepares();
        logged.is_committed |= matches!(fact, format6::Fact::Outcome(Decision::Commit));
        logged.is_aborted |= matches!(fact, format6::Fact::Outcome(Decision::Abort));
        logged.part = part.or(logged.part.take()).filter(|_| !logged.is_aborted);
    }

    fn epoch_of(&self, header: &Header) -> Epoch {
        self.charter().epoch_of(header.ts())
    }

    /// The newest epoch that it has a verified seal of, its own or a peer's.
    pub fn sealed(&self) -> Epoch {
        self.seals.keys().next_back().copied().unwrap_or_default()
    }

    /// What is prepared or committed, and under no seal. A liar can cause all else, which binds no one.
    pub fn open(&self) -> impl Iterator<Item = &Logged> {
        let binds = |it: &&Logged| it.is_committed || it.is_prepared && !it.is_aborted;
        self.logged.values().filter(binds).filter(|it| self.epoch_of(&it.header) > self.sealed())
    }

    fn commits(&self) -> impl Iterator<Item = &Logged> {
        self.logged.values().filter(|logged| logged.is_committed)
    }

    /// Every change to the charter must be in the chain, and a change of keys needs a seal of its new time.
    fn check_charter(&self) -> Result<(), Unfit> {
        let charter = self.charter();
        let records = self.commits().filter_map(|it| it.part.as_ref()?.charter_record());
        let mut changes = records.filter_map(Proposal::from_record);
        if self.has_next_version || changes.any(|(_, it)| it.terms.version > charter.version()) {
            return Err(Unfit::ShortChain(charter.version() + 1));
        }
        let rekeyed = charter.epoch_of(charter.rekeyed_at());
        (self.sealed() >= rekeyed).then_some(()).ok_or(Unfit::Rekeying(rekeyed))
    }

    pub fn check_drained(&self) -> Result<(), Unfit> {
        self.check_charter()?;
        match self.open().count() {
            0 => Ok(()),
            open => Err(Unfit::Undrained(open)),
        }
    }

    /// Whether the log holds all that this key has said. A successor that never finished a start has only
    /// its predecessor's. One that has pruned up to a seal must be able to show that seal.
    pub fn is_sound(&self) -> bool {
        let seated_at = self.charter().admitted(&self.key);
        let is_whole = |hard: format6::HardState| {
            !hard.stale && Some(hard.fence) >= seated_at && hard.sealed <= self.sealed()
        };
        let is_seated = self.charter().replica(self.me).key == self.key;
        is_seated && !self.is_damaged && self.hard.is_some_and(is_whole)
    }

    fn is_ready(&self) -> bool {
        self.is_sound() && self.check_drained().is_ok()
    }

    /// A time at which this replica was still running.
    fn ran_until(&self) -> Timestamp {
        let closed = self.charter().end_of(self.hard.unwrap_or_default().closed);
        self.open().map(|it| it.header.ts()).fold(closed, Timestamp::max)
    }

    pub fn export(&self, now: Timestamp) -> Export {
        Export {
            consortium: self.charter().consortium(),
            replica: self.me,
            is_ready: self.is_ready(),
            made_at: now,
            newest_seal: self.seals.values().next_back().cloned(),
            version: self.charter().version(),
            chain: self.charter().to_toml(),
        }
    }

    /// The new log, if this folder is drained and every shard has enough that are ready. If it `drops_open`
    /// transactions, the others' exports must show that none of those was saved.
    pub fn convert(&self, drops_open: bool) -> Result<NewLog, Unfit> {
        match self.check_drained() {
            Err(Unfit::Undrained(_)) if drops_open => {}
            drained => drained?,
        }
        self.exports.check_ready(self.me, self.is_ready(), self.ran_until())?;
        if let Some(saved) = self.open().find(|logged| logged.is_committed) {
            return Err(Unfit::OldExports(self.epoch_of(&saved.header)));
        }
        Ok(self.new_log())
    }

    /// Each seal follows its commits. A replay applies what it can at each hard state, so one follows each seal.
    fn new_log(&self) -> NewLog {
        let (old, is_founded) = (self.hard.unwrap_or_default(), self.is_ready());
        let sealed = old.sealed.max(self.sealed());
        let hard = HardState {
            closed: old.closed.max(sealed),
            sealed,
            fence: old.fence,
            marked_through: old.marked_through,
            seats_from: old.seats_from,
            has_past: is_founded,
            stale: !is_founded,
            ..HardState::default()
        };
        let hard = (sealed + 1, encode(&WalRecord::HardState(Box::new(hard))));
        let (mut records, mut commits) = (vec![hard.clone()], self.commits().peekable());
        for (epoch, seal) in &self.seals {
            while let Some(commit) = commits.next_if(|it| self.epoch_of(&it.header) <= *epoch) {
                records.push((self.epoch_of(&commit.header), encode(&commit.to_record())));
            }
            records.extend([(*epoch, encode(&WalRecord::Sealed(seal.clone()))), hard.clone()]);
        }
        NewLog(records)
    }
}

impl Logged {
    fn to_record(&self) -> WalRecord {
        WalRecord::Transaction {
            name: Name::Header(self.header.clone()),
            part: self.part.clone(),
            fact: Fact::outcome(Decided::by_old_log(self.header.stamp())),
            cited: None,
        }
    }
}
