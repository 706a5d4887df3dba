//! What recent reads have shown that saves a check some of its work.
//!
//! Most readers read records that have not changed for seconds. If those were sealed before the reader
//! began, it takes effect at its beginning, and any quorum that has since found them to be the newest
//! confirms it. The 2 that answered the read are among them.
//!
//! "Before" and "since" go by the session's tags, and by no clock.

use std::collections::{BTreeMap, VecDeque};

use ledgerline_protocol::quorum::VOUCH;
use ledgerline_protocol::{
    Charter, Check, Epoch, Key, Quiet, Seat, ShardId, Tag, Tally, Timestamp, Version, Viewpoint,
};

/// A check that comes later than so many other reads has to ask four replicas itself.
const KEPT: usize = 512;

/// The replicas that gave one version of a key as the newest, and held no write of it.
pub(crate) struct QuietRead {
    pub tag: Tag,
    pub asked_at: Timestamp,
    pub shard: ShardId,
    pub key: Key,
    pub version: Version,
    pub answers: Tally<Quiet>,
}

#[derive(Default)]
pub(crate) struct QuietReads {
    /// Each of these has the newest tag that had been given out when it came.
    reads: VecDeque<(Tag, QuietRead)>,
    /// The newest epoch that a shard is known to have sealed, and the one that was known before.
    sealed: BTreeMap<ShardId, [(Tag, Epoch); 2]>,
}

impl QuietReads {
    pub fn note(&mut self, read: QuietRead, last_tag: Tag) {
        let known = self.sealed.entry(read.shard).or_default();
        let sealed = read.answers.by(|quiet| Some(quiet.sealed));
        if let Some(epoch) = sealed.reached_by(VOUCH).filter(|it| *it > known[0].1) {
            *known = [(last_tag, epoch), known[0]];
        }
        if self.reads.len() == KEPT {
            self.reads.pop_front();
        }
        self.reads.push_back((last_tag, read));
    }

    /// A time for `check` that all its shards were known to have sealed before any tag `after` that
    /// one was given out, if it read only records that are as old.
    pub fn sealed_time(&self, check: &Check, after: Tag, charter: &Charter) -> Option<Timestamp> {
        let (mut newest, mut sealed) = (Timestamp::default(), None::<Epoch>);
        for (key, version) in &check.reads {
            let Version::Written(stamp) = version else { return None };
            let known = self.sealed.get(&charter.locate(key).ok()?.shard)?;
            let (_, epoch) = *known.iter().find(|(learned, _)| *learned <= after)?;
            (newest, sealed) =
                (newest.max(stamp.ts), Some(sealed.map_or(epoch, |it| it.min(epoch))));
        }
        let has_only_records = check.scans.is_empty() && check.counters.is_empty();
        (has_only_records && charter.epoch_of(newest) <= sealed?).then_some(newest)
    }

    /// When the first of the reads that [`clearances`](Self::clearances) could count was sent.
    pub fn first_asked(&self, check: &Check, after: Tag) -> Timestamp {
        let reads = self.since(after).filter(|read| check.keys().any(|key| *key == read.key));
        reads.map(|read| read.asked_at).min().unwrap_or(Timestamp::NEVER)
    }

    fn since(&self, after: Tag) -> impl Iterator<Item = &QuietRead> + Clone {
        let recent = self.reads.iter().rev().take_while(move |(ended, _)| *ended > after);
        recent.map(|(_, read)| read).filter(move |read| read.tag > after)
    }

    /// The replicas that found all of one shard's sealed `check` quiet, in reads that began `after` a
    /// tag. Answers make one clearance only if they were given from one viewpoint.
    pub fn clearances(&self, shard: ShardId, check: &Check, after: Tag) -> Tally<Viewpoint> {
        // The key may have been read from the shard's parent.
        let recent = self.since(after).filter(|read| read.shard == shard);
        let clearance = |seat| {
            let mut viewpoints = check.reads.iter().map(|(key, version)| {
                let mut reads =
                    recent.clone().filter(|it| it.version == *version && it.key == *key);
                reads.find_map(|read| Some(read.answers.get(seat)?.viewpoint))
            });
            let first = viewpoints.next()??;
            viewpoints.all(|other| other == Some(first)).then_some((seat, first))
        };
        Seat::all().filter(|_| check.is_sealed).filter_map(clearance).collect()
    }
}
