//! What a task has to work with during one step.

use std::time::Duration;

use ledgerline_protocol::quorum::{BLOCKING, OVERLAP, REPLICAS, VOUCH};
use ledgerline_protocol::{Refusal, ReplicaId, Request, Timestamp, Verifier};

use crate::health::HealthRecords;
use crate::priorities::Priorities;

/// How soon replicas that say they are not ready are asked again. They have answered, so backing off
/// would spare them little, and would outlast a lease that they had lost only for a moment.
pub(crate) const NOT_READY_FOR: Duration = Duration::from_millis(100);

pub(crate) struct Context<'a> {
    pub now: Timestamp,
    pub health: &'a mut HealthRecords,
    pub priorities: &'a mut Priorities,
    pub verifier: &'a mut Verifier,
    pub requests: &'a mut Vec<(ReplicaId, Request)>,
}

impl Context<'_> {
    pub fn send(&mut self, to: ReplicaId, request: Request) {
        self.requests.push((to, request));
    }
}

/// The things that enough of one shard's replicas said to include an honest one.
pub(crate) fn vouched<T: Copy + PartialEq>(said: [Option<T>; REPLICAS]) -> impl Iterator<Item = T> {
    let support = move |word: &T| said.iter().flatten().filter(|other| *other == word).count();
    said.into_iter().flatten().filter(move |word| support(word) >= VOUCH)
}

/// Whether enough replicas gave a refusal for it to say anything of their shard. Beside two that are not
/// ready there is still a quorum, so that is no outage.
pub(crate) fn is_telling(refusal: Refusal, said: &[Option<Refusal>; REPLICAS]) -> bool {
    support(refusal, said) >= if refusal == Refusal::NotReady { BLOCKING } else { VOUCH }
}

fn support(refusal: Refusal, said: &[Option<Refusal>; REPLICAS]) -> usize {
    said.iter().filter(|it| **it == Some(refusal)).count()
}

/// The refusals of a question that are to be believed. One that says not to ask again takes four, since the
/// liar can join a replica that has missed a change of the charter, or has had to copy its data.
pub(crate) fn believed_refusals(
    said: [Option<Refusal>; REPLICAS],
) -> impl Iterator<Item = Refusal> {
    said.into_iter().flatten().filter(move |refusal| {
        let is_final = matches!(refusal, Refusal::Denied(_) | Refusal::Invalid | Refusal::NotKept);
        if is_final { support(*refusal, &said) >= OVERLAP } else { is_telling(*refusal, &said) }
    })
}
