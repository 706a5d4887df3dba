//! What is left to the readers: the reading that a request is waiting for, done off the voting thread.
//!
//! An [`Errand`] waits in its member's [queue](super::dealing), and ends in a [`Report`]. The store may have changed by
//! then, so `state/words.rs` says how much of that can be believed.

use std::sync::{Arc, Weak};

use ledgerline_protocol::{
    Answer, Digest, Entry, Epoch, Key, Part, Refusal, Scan, Stamp, Timestamp, Version,
};

use super::Context;
use crate::io::Store;
use crate::safety::descriptor::Descriptor;
use crate::state::schema::{Need, Stored};
use crate::state::{Believed, Bill, Claim, Claims, CutShort, RangeReads, RangeWord, Survey, Word};

/// After so many errands whose findings were overtaken, the voting thread reads for itself.
pub(crate) const MOST_ERRANDS: u8 = 3;

/// What the driver has processors to spare for. While the store waits for its disk, readers do all that they can anyway.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Spare {
    #[default]
    Nothing,
    /// Ranges and feeds. To read a row itself costs an idle voting thread less than a further tick would.
    ForLongReads,
    ForAllReads,
}

/// Who is waiting for an errand.
#[derive(Clone, Copy)]
pub(crate) enum Asker {
    Part(Stamp),
    /// Each by its number among those that wait.
    Read(usize),
    Check(usize),
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Length {
    /// Some rows, by their keys. These wait for none of the other kind.
    Short,
    /// A range, or a page of a feed.
    Long,
    /// One of either kind that was cut short under the cap.
    Large,
}

/// What a reader says of a part or a check.
#[derive(Default)]
pub(crate) struct Words {
    pub keys: Option<Word>,
    pub ranges: Option<Box<RangeWord>>,
}

/// An answer, ready to be sent.
pub(crate) struct Built {
    pub digest: Digest,
    /// Unless only the digest is to be sent.
    pub answer: Option<Answer>,
    /// The keys that it discloses, if a log of reads is kept.
    pub keys: Vec<Key>,
}

/// What the store holds for a key, ready to be sent if the word on it is believed.
pub(crate) struct FoundRow {
    pub version: Version,
    pub word: Word,
    pub digest: Digest,
    /// Unless only the digest is to be sent.
    pub answer: Option<Answer>,
    /// Of its value.
    pub bytes: usize,
}

impl FoundRow {
    pub fn new((stored, word): (Option<Stored>, Word), full: bool) -> FoundRow {
        let bytes = stored.as_ref().map_or(0, Stored::value_bytes);
        let entry = stored.map_or(Entry::Absent, Entry::from);
        let (version, answer) = (entry.version(), Answer::Entry(entry));
        FoundRow { version, word, digest: answer.digest(), answer: full.then_some(answer), bytes }
    }
}

pub(crate) enum Report {
    Words(Words),
    Row(FoundRow),
    Answer(Built),
    CutShort,
    Refused(Refusal),
}

pub(crate) struct Errand {
    pub length: Length,
    /// How many keys it holds in memory while it waits.
    pub weight: usize,
    /// It is done again, without a cap, if it was cut short under one.
    pub work: Box<dyn Fn(&Bill) -> Report + Send>,
    pub(super) sent_at: Timestamp,
    /// How much had been written to the store by then.
    pub(super) written_bytes: usize,
}

impl Errand {
    pub fn new(
        length: Length,
        weight: usize,
        work: impl Fn(&Bill) -> Report + Send + 'static,
    ) -> Errand {
        Errand { length, weight, work: Box::new(work), sent_at: Timestamp::NEVER, written_bytes: 0 }
    }
}

impl<S: Store + ?Sized> Context<S> {
    /// Whether an errand is worth a later tick. Otherwise the voting thread does the reading itself.
    pub fn has_readers_for(&self, length: Length) -> bool {
        match (self.readers.spare, length) {
            (Spare::ForAllReads, _) | (Spare::ForLongReads, Length::Long) => true,
            _ => self.ledger.store().is_cold(),
        }
    }

    /// What may be believed of a word on some `claims` that are made for a `time`, as [`Self::may_vouch`] takes that.
    pub fn believe_keys<'a>(
        &self,
        word: Option<Word>,
        time: Option<Timestamp>,
        claims: impl Iterator<Item = Claim<'a>>,
    ) -> Believed<'static> {
        let word = word.filter(|_| self.ledger.has_writes_after(self.watermark_for(time)));
        word.map(|word| self.ledger.believe_keys(word, claims)).unwrap_or_default()
    }

    /// The same for all the `words` on a request, whose ranges have the rows that are ours in an `epoch`.
    pub fn believe<'a>(
        &self,
        words: &'a Words,
        (time, epoch): (Option<Timestamp>, Epoch),
        request: &impl Claims,
    ) -> Believed<'a> {
        let keys = self.believe_keys(words.keys, time, request.claims());
        self.believe_ranges(keys, words, (request.scans(), epoch))
    }

    /// The same for a part, with all else that one look at each of its keys can tell.
    pub fn survey<'a>(
        &self,
        words: &'a Words,
        surveyed @ (stamp, part, _): (Stamp, &Part, &Descriptor),
    ) -> Survey<'a> {
        let is_recent = self.ledger.has_writes_after(self.watermark_for(Some(stamp.ts)));
        let Survey { locks, believed } =
            if is_recent { self.ledger.survey(surveyed, words.keys) } else { Survey::default() };
        let scans = (&part.scans[..], self.epoch_of(stamp));
        Survey { locks, believed: self.believe_ranges(believed, words, scans) }
    }

    fn believe_ranges<'a>(
        &self,
        keys: Believed<'a>,
        words: &'a Words,
        (scans, epoch): (&[Scan], Epoch),
    ) -> Believed<'a> {
        let Some(word) = &words.ranges else { return keys };
        self.ledger.believe_ranges(keys, word, (scans, self.owned(Some(epoch))))
    }

    /// The errand that a request should wait for, if what is `believed` of it leaves something to load.
    pub fn errand_for<R: Claims>(
        &self,
        request: &Arc<R>,
        epoch: Epoch,
        believed: Believed,
    ) -> Option<Errand> {
        let (scans, ledger) = (request.scans(), &self.ledger);
        let scans_wait =
            !scans.is_empty() && !believed.has_ranges() && self.has_readers_for(Length::Long);
        let reads =
            scans_wait.then(|| ledger.range_reads(scans, self.owned(Some(epoch)))).flatten();
        let is_missing = |claim: Claim| !ledger.is_at_hand(claim.key, Need::Outline, usize::MAX);
        let keys_wait = || {
            self.has_readers_for(Length::Short) && believed.rest(request.claims()).any(is_missing)
        };
        if reads.is_none() && !keys_wait() {
            return None;
        }
        let length = if reads.is_some() { Length::Long } else { Length::Short };
        let weight = 1 + reads.as_ref().map_or(0, RangeReads::commits);
        let (rows, charter, shard) =
            (ledger.sealed_rows().clone(), self.charter.clone(), self.me.shard);
        // A part that has ended must not stay in memory for its errand's sake.
        let request = Arc::downgrade(request);
        let look = move |bill: &Bill| {
            let Some(request) = Weak::upgrade(&request) else { return Ok(Words::default()) };
            let keys = Some(rows.look(request.claims(), bill)?);
            let ranges = reads
                .as_ref()
                .map(|it| it.run(request.scans(), charter.owned_in(epoch, shard), bill));
            Ok(Words { keys, ranges: ranges.transpose()?.map(Box::new) })
        };
        let work =
            move |bill: &Bill| look(bill).map_or_else(|CutShort| Report::CutShort, Report::Words);
        Some(Errand::new(length, weight, work))
    }
}
