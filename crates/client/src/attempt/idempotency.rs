//! Saving a request at most once.
//!
//! A transaction with an idempotency key also creates a record that is named after the key, in a
//! write-once table, so two of them cannot both be saved. The record holds a digest of the request,
//! which tells a repeat from another request that came with the same key. If the request is the transaction's
//! writes, then a second digest says which of them it created.

use ledgerline_protocol::{Charter, Digest, Hasher, IDEMPOTENCY_TABLE, Key, Value, Write, encode};

use super::options::Options;
use super::read_write_set::ReadWriteSet;
use super::twins::twins;
use crate::error::Error;

const LOADED: &str = "import-";

pub(crate) struct Idempotency {
    /// The record's key.
    pub record: Key,
    /// Salts the digest. Replicas see only its hash, so they cannot test guesses at the request.
    secret: Vec<u8>,
    /// The digest of the request, if the caller stated one.
    stated: Option<Digest>,
}

pub(crate) fn idempotency_record(member: &str, key: &[u8]) -> Key {
    let hash = Hasher::new("idempotency key").with(key).finish();
    format!("{IDEMPOTENCY_TABLE}/{member}/{hash}").into()
}

impl Idempotency {
    pub fn of(options: &Options, member: &str) -> Option<Idempotency> {
        let secret = options.idempotency_key.clone()?;
        let record = idempotency_record(member, &secret);
        let stated = options.request.as_ref().map(|request| digest(&secret, request));
        Some(Idempotency { record, secret, stated })
    }

    pub fn stands_for(&self, request: &[u8]) -> bool {
        self.stated == Some(digest(&self.secret, request))
    }

    /// Fills in the record, once the closure has run.
    ///
    /// What a closure writes may depend on what it reads, which its own first run may have changed.
    /// So only if it reads nothing, and runs to its end, can its writes stand for the request.
    /// Otherwise there is nothing to tell a repeat by: the record is left out, and the call fails
    /// for its own reason.
    pub fn fill_in(
        &self,
        rw_set: &mut ReadWriteSet,
        succeeded: bool,
        charter: &Charter,
        attempt: u32,
    ) {
        rw_set.created.remove(&self.record);
        rw_set.writes.remove(&self.record);
        let is_unstated = rw_set.has_read() && rw_set.failed_write.is_none();
        if self.stated.is_none() && (!succeeded || is_unstated) {
            if succeeded {
                rw_set.failed_write = Some(Error::RequestUnstated);
            }
            return rw_set.assumed_absent.retain(|key| *key != self.record);
        }
        let of_writes = digest(&self.secret, &encode(&rw_set.writes));
        let request = self.stated.unwrap_or(of_writes);
        let mut value = request.0.to_vec();
        if request == of_writes {
            value.extend(digest(&self.secret, &encode(&rw_set.created)).0);
        }
        let write = Write::Put(value.into());
        if succeeded {
            let stored = rw_set.writes.iter().filter(|(_, write)| **write != Write::Delete);
            for twin in twins(charter, &self.record, stored.map(|(key, _)| key), attempt) {
                rw_set.assumed_absent.push(twin.clone());
                rw_set.writes.insert(twin, write.clone());
            }
        }
        rw_set.writes.insert(self.record.clone(), write);
    }

    /// Whether an earlier run of this request may have deleted something, and so have had no twin there. Unless the
    /// request is its writes, that run may have written quite otherwise.
    pub fn may_have_deleted(&self, rw_set: &ReadWriteSet) -> bool {
        // Only then does the record have its second digest.
        let is_its_writes = matches!(rw_set.writes.get(&self.record), Some(Write::Put(it)) if it.len() > size_of::<Digest>());
        !is_its_writes || rw_set.writes.values().any(|it| *it == Write::Delete)
    }

    /// Whether the record that an earlier transaction `saved` is of the same request as this one.
    ///
    /// A create has done all that a put asks for, but a put has not checked what a create would.
    pub fn is_repeat(&self, rw_set: &ReadWriteSet, saved: Value) -> bool {
        let Some(Write::Put(ours)) = rw_set.writes.get(&self.record) else { return false };
        let Some(((request, created), (earlier, created_earlier))) =
            ours.split_first_chunk().zip(saved.split_first_chunk())
        else {
            return false;
        };
        let is_spelling = |it: &Vec<u8>| digest(&self.secret, it).0 == *earlier;
        let is_moot = rw_set.created.is_empty() || created.is_empty() || created_earlier.is_empty();
        (request == earlier || rw_set.spellings.iter().any(is_spelling))
            && (is_moot || created == created_earlier)
    }
}

/// The key that is saved with an idempotency key's `record` when that is loaded from another consortium. It shows
/// that the record's writer is not the request's transaction. `None` for any other record.
pub fn loaded_mark(record: &str) -> Option<Key> {
    let (member, hash) =
        record.strip_prefix(IDEMPOTENCY_TABLE)?.strip_prefix('/')?.split_once('/')?;
    let is_hash =
        hash.len() == 2 * size_of::<Digest>() && hash.bytes().all(|it| it.is_ascii_hexdigit());
    is_hash.then(|| format!("{IDEMPOTENCY_TABLE}/{member}/{LOADED}{hash}").into())
}

/// The idempotency key's record of which this is a [twin](twins), if it is one.
pub fn twinned_record(twin: &str) -> Option<Key> {
    let (record, _) = twin.rsplit_once('.')?;
    loaded_mark(record).map(|_| record.into())
}

pub fn is_loaded_mark(key: &str) -> bool {
    let record = key.rsplit_once(LOADED).map(|(folder, hash)| [folder, hash].concat());
    record.and_then(|it| loaded_mark(&it)).is_some_and(|mark| mark.as_str() == key)
}

fn digest(secret: &[u8], request: &[u8]) -> Digest {
    Hasher::new("request").with(secret).with(request).finish()
}
