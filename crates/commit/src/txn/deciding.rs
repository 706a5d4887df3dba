//! Finding the outcome in what replicas seem to have said, verifying just enough to be sure of it,
//! and announcing it.

use ledgerline_protocol::{Decision, Evidence, Request, ShardId, Verdict, Verifier};

use super::participant::Participant;
use super::{Announcements, Coordinator};
use crate::context::Context;

/// What an outcome rests on. A number is a participant's place.
#[derive(Clone, Copy)]
pub(super) enum Ground {
    /// From every shard.
    Yes,
    No(usize),
    Vouched(usize, Decision),
    Sealed(usize, Decision),
}

impl Ground {
    pub fn decision(self) -> Decision {
        match self {
            Ground::Yes => Decision::Commit,
            Ground::No(_) => Decision::Abort,
            Ground::Vouched(_, decision) | Ground::Sealed(_, decision) => decision,
        }
    }
}

impl Coordinator {
    pub(super) fn review(&mut self, context: &Context) {
        self.participants.iter_mut().for_each(|participant| participant.review(context));
    }

    /// Verdicts come before outcomes, since they have MACs, and make the proof too.
    pub(super) fn seeming_ground(&mut self, context: &Context) -> Option<Ground> {
        self.review(context);
        if self.outcome.is_some() || !self.is_of_known_charter(context) {
            return None;
        }
        let tallies = || self.participants.iter().map(|it| &it.tally).enumerate();
        let verdicts = || tallies().map(|(_, tally)| tally.seeming_verdict());
        let sealed =
            || tallies().find_map(|(place, it)| Some(Ground::Sealed(place, it.receipt()?.0)));
        let no = || verdicts().position(|it| it == Some(Decision::Abort)).map(Ground::No);
        let yes = || verdicts().all(|it| it == Some(Decision::Commit)).then_some(Ground::Yes);
        let vouched = || {
            tallies().find_map(|(place, it)| Some(Ground::Vouched(place, it.seeming_outcome()?)))
        };
        sealed().or_else(no).or_else(yes).or_else(vouched)
    }

    /// The shards whose verdicts `ground` consists of.
    fn deciders(&self, ground: Ground) -> &[Participant] {
        match ground {
            Ground::Yes => &self.participants,
            Ground::No(place) => &self.participants[place..=place],
            Ground::Vouched(..) | Ground::Sealed(..) => &[],
        }
    }

    pub(super) fn expect_for(&self, ground: Ground, verifier: &mut Verifier) {
        self.deciders(ground).iter().for_each(|it| it.tally.expect_verdict(verifier));
        if let Ground::Vouched(place, decision) = ground {
            self.participants[place].tally.expect_outcome(decision, verifier);
        }
    }

    fn verify(&mut self, ground: Ground, verifier: &mut Verifier) -> bool {
        self.expect_for(ground, verifier);
        verifier.verify_expected();
        match ground {
            Ground::Yes => {
                // Every shard is tried, so that all their liars are found out at once.
                let results =
                    self.participants.iter_mut().map(|it| it.tally.verify_verdict(verifier));
                results.filter(|is_good| !is_good).count() == 0
            }
            Ground::No(place) => self.participants[place].tally.verify_verdict(verifier),
            Ground::Vouched(place, decision) => {
                self.participants[place].tally.verify_outcome(decision, verifier)
            }
            Ground::Sealed(..) => true,
        }
    }

    /// Says whether it has just found the outcome. A pass that does not discards a seat's
    /// signatures, so this ends.
    pub(super) fn decide(
        &mut self,
        announcements: &mut Announcements,
        context: &mut Context,
    ) -> bool {
        while let Some(ground) = self.seeming_ground(context) {
            if self.verify(ground, context.verifier) {
                self.outcome = Some(ground);
                if self.only.is_none() {
                    self.announce(ground, announcements, context);
                }
                return true;
            }
        }
        false
    }

    /// The signatures behind a verified `ground`, but for the verdict of the shard that they are `for_shard`.
    pub(super) fn evidence(&self, ground: Ground, for_shard: Option<ShardId>) -> Evidence {
        match ground {
            Ground::Yes | Ground::No(_) => {
                let others =
                    self.deciders(ground).iter().filter(|it| Some(it.shard()) != for_shard);
                let verdict =
                    |it: &Participant| Verdict::clone(it.tally.verdict().expect("it is verified"));
                Evidence::Verdicts(others.map(|it| (it.shard(), verdict(it))).collect())
            }
            Ground::Vouched(place, _) => {
                let tally = &self.participants[place].tally;
                let (decision, outcomes) = tally.vouched().expect("they are verified").clone();
                Evidence::Vouched { shard: tally.shard, decision, outcomes }
            }
            Ground::Sealed(place, _) => {
                let (_, receipt) =
                    self.participants[place].tally.receipt().expect("it is verified");
                Evidence::Sealed(Box::new(receipt.clone()))
            }
        }
    }

    /// Tells each shard what it does not know by itself: under MACs, unless some are missing or in doubt.
    fn announce(&self, ground: Ground, announcements: &mut Announcements, context: &mut Context) {
        let (deciders, mut has_relayed) = (self.deciders(ground), false);
        let unfit = Vec::from_iter(deciders.iter().filter(|it| !it.tally.can_relay()));
        for shard in self.header.shards() {
            let header = || self.header.clone();
            let others = || deciders.iter().filter(move |it| it.shard() != shard);
            if deciders.is_empty() || unfit.iter().any(|it| it.shard() != shard) {
                let evidence = self.evidence(ground, Some(shard));
                for to in shard.replicas() {
                    context
                        .send(to, Request::Decide { header: header(), evidence: evidence.clone() });
                }
            } else if others().next().is_some() {
                has_relayed = true;
                for to in shard.replicas() {
                    let verdicts = others().filter_map(|it| it.tally.relayed(to)).collect();
                    context.send(to, Request::DecideRelayed { header: header(), verdicts });
                }
            }
        }
        if has_relayed {
            let verdicts =
                deciders.iter().filter_map(|it| Some((it.shard(), it.tally.verdict()?.clone())));
            announcements.keep(self.header.clone(), verdicts.collect(), context.now);
        }
    }
}
