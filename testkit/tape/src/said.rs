//! What a replica has said, in brief, so that a replay can be compared with its recording.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use ledgerline_protocol::{
    Address, Digest, Epoch, Hasher, Message, Peer, ReplicaId, Reply, Stamp, Statement, Step, Tag,
    Timestamp,
};
use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub(crate) enum Topic {
    /// Whether it voted yes.
    Vote(Stamp),
    /// The digest of its answer to a read.
    Answer(Address, Tag),
    /// The digest of its own report on an epoch, which covers the commits and all that they wrote.
    Seal(Epoch),
    /// The digest of what it asked its peers for.
    Page(Tag),
}

const FEW: u64 = 3;

pub(crate) type Word = (Topic, u64);

fn brief(Digest(bytes): Digest) -> u64 {
    u64::from_le_bytes(*bytes.first_chunk().expect("a digest has more than 8 bytes"))
}

/// What the replica `me` says by sending these.
pub(crate) fn words(me: ReplicaId, messages: &[(Address, Message)]) -> Vec<Word> {
    let (mut words, witness) = (Vec::new(), me.peers().next().map(Address::Replica));
    for (to, message) in messages {
        match message {
            Message::Reply(Reply::Answer { tag, digest, .. }) => {
                words.push((Topic::Answer(*to, *tag), brief(*digest)));
            }
            Message::Peer(message) => match &**message {
                Peer::Batch(batch) if Some(*to) == witness => {
                    let votes = batch.said.iter().filter(|it| it.step == Step::Vote);
                    words.extend(votes.map(|it| (Topic::Vote(it.stamp), u64::from(it.round == 0))));
                }
                Peer::Report(signed) => {
                    if let Statement::Report(report) = signed.statement {
                        words.push((Topic::Seal(report.epoch), brief(report.digest())));
                    }
                }
                Peer::WantPage { tag, query, .. } => {
                    words
                        .push((Topic::Page(*tag), brief(Hasher::new("page").with(query).finish())));
                }
                _ => {}
            },
            _ => {}
        }
    }
    words
}

/// The word on each topic, and when it was first spoken of.
#[derive(Default)]
pub(crate) struct Said(BTreeMap<Topic, (u64, Timestamp)>);

impl Said {
    /// The first word counts, except that a report may be corrected.
    pub fn note(&mut self, now: Timestamp, words: Vec<Word>) {
        for (topic, word) in words {
            let (kept, _) = self.0.entry(topic).or_insert((word, now));
            if matches!(topic, Topic::Seal(_)) {
                *kept = word;
            }
        }
    }

    pub fn on(&self, topic: Topic) -> Option<u64> {
        self.0.get(&topic).map(|(word, _)| *word)
    }

    /// Compares a `replay` with this recording, on the topics of one `kind` that either spoke of by `then`.
    pub fn compare(&self, replay: &Said, kind: fn(&Topic) -> bool, then: Timestamp) -> Agreement {
        let mut topics = Vec::from_iter(self.0.iter().chain(&replay.0));
        topics.retain(|(topic, (_, at))| kind(topic) && *at <= then);
        topics.sort_by_key(|(topic, _)| **topic);
        topics.dedup_by_key(|(topic, _)| **topic);
        let mut agreement = Agreement::default();
        for (topic, _) in topics {
            match (self.on(*topic), replay.on(*topic)) {
                (None, _) => agreement.extra += 1,
                (_, None) => agreement.missing += 1,
                (recorded, replayed) if recorded == replayed => agreement.same += 1,
                _ => agreement.other += 1,
            }
        }
        agreement
    }
}

/// On how many topics a replay said the same as its recording, something else, nothing, or more.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Agreement {
    pub same: u64,
    pub other: u64,
    pub missing: u64,
    pub extra: u64,
}

impl Agreement {
    /// A replica's own messages, and what its other threads have done, reach it a tick sooner or later than they did.
    /// That can change a few votes and answers. To say more is no fault: a quicker build votes on parts whose verdict
    /// came first in the recording, and pays for that.
    pub fn is_close(self) -> bool {
        self.other + self.missing <= FEW.max(self.same / 100)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_word_that_either_side_lacks_counts_unless_it_came_late() {
        let said = |words: &[(u64, u64, u64)]| {
            let mut said = Said::default();
            for (at, tag, word) in words {
                said.note(Timestamp(*at), vec![(Topic::Page(*tag), *word)]);
            }
            said
        };
        let ours = said(&[(1, 1, 7), (1, 2, 7), (1, 3, 7), (5, 4, 7), (9, 6, 7)]);
        let theirs = said(&[(1, 1, 7), (1, 2, 8), (6, 4, 7), (1, 5, 7)]);
        let agreement = ours.compare(&theirs, |_| true, Timestamp(5));
        assert_eq!(agreement, Agreement { same: 2, other: 1, missing: 1, extra: 1 });
    }
}
