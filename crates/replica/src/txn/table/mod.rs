//! The transactions in memory. Handlers find them by hash, and epochs walk them in serial order.

pub(super) mod entry;
pub(super) mod spill;

use std::collections::BTreeSet;
use std::ops::{Index, RangeBounds};

use foldhash::HashMap;
use ledgerline_protocol::Stamp;

use crate::txn::Transaction;

#[derive(Default)]
pub(crate) struct Table {
    by_stamp: HashMap<Stamp, Box<Transaction>>,
    order: BTreeSet<Stamp>,
}

impl Table {
    pub fn len(&self) -> usize {
        self.order.len()
    }

    pub fn first(&self) -> Option<Stamp> {
        self.order.first().copied()
    }

    pub fn get(&self, stamp: &Stamp) -> Option<&Transaction> {
        self.by_stamp.get(stamp).map(|transaction| &**transaction)
    }

    pub fn get_mut(&mut self, stamp: &Stamp) -> Option<&mut Transaction> {
        self.by_stamp.get_mut(stamp).map(|transaction| &mut **transaction)
    }

    pub fn get_or_add(
        &mut self,
        stamp: Stamp,
        new: impl FnOnce() -> Transaction,
    ) -> &mut Transaction {
        self.by_stamp.entry(stamp).or_insert_with(|| {
            self.order.insert(stamp);
            Box::new(new())
        })
    }

    pub fn remove(&mut self, stamp: &Stamp) -> Option<Box<Transaction>> {
        self.order.remove(stamp);
        self.by_stamp.remove(stamp)
    }

    pub fn range(
        &self,
        stamps: impl RangeBounds<Stamp>,
    ) -> impl Iterator<Item = (&Stamp, &Transaction)> {
        self.order.range(stamps).map(|stamp| (stamp, &self[stamp]))
    }
}

impl Index<&Stamp> for Table {
    type Output = Transaction;

    fn index(&self, stamp: &Stamp) -> &Transaction {
        &self.by_stamp[stamp]
    }
}
