//! Saving a request at most once.
//!
//! A transaction with an idempotency key also creates a record that is named after the key, in a
//! write-once table, so two of them cannot both be saved. The record holds a digest of the request,
//! which tells a repeat from another request that came with the same key.

use ledgerline_protocol::{Hasher, IDEMPOTENCY_TABLE, Key, Value, Write, encode};

use super::options::Options;
use super::read_write_set::ReadWriteSet;
use crate::error::Error;

pub(crate) struct Idempotency {
    /// The record's key.
    pub record: Key,
    /// Salts the digest. Replicas see only its hash, so they cannot test guesses at the request.
    secret: Vec<u8>,
    /// The digest of the request, if the caller stated one.
    stated: Option<Value>,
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

    /// Fills in the record, once the closure has run.
    ///
    /// What a closure writes may depend on what it reads, which its own first run may have changed.
    /// So only if it reads nothing, and runs to its end, can its writes stand for the request.
    /// Otherwise there is nothing to tell a repeat by: the record is left out, and the call fails
    /// for its own reason.
    pub fn fill_in(&self, rw_set: &mut ReadWriteSet, succeeded: bool) {
        rw_set.writes.remove(&self.record);
        let is_unstated = rw_set.has_read() && rw_set.failed_write.is_none();
        if self.stated.is_none() && (!succeeded || is_unstated) {
            if succeeded {
                rw_set.failed_write = Some(Error::RequestUnstated);
            }
            return rw_set.assumed_absent.retain(|key| *key != self.record);
        }
        let of_writes = || digest(&self.secret, &encode(&rw_set.writes));
        let value = self.stated.clone().unwrap_or_else(of_writes);
        rw_set.writes.insert(self.record.clone(), Write::Put(value));
    }

    /// Whether the record that an earlier transaction `saved` is of the same request as this one.
    pub fn is_repeat(&self, rw_set: &ReadWriteSet, saved: Value) -> bool {
        rw_set.writes.get(&self.record) == Some(&Write::Put(saved))
    }
}

fn digest(secret: &[u8], request: &[u8]) -> Value {
    Hasher::new("request").with(secret).with(request).finish().0.to_vec().into()
}
