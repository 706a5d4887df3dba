//! What must hold in every state.

use ledgerline_protocol::quorum::OVERLAP;
use ledgerline_replica::Claim::{self, Ack, Vote};

use super::bounds::{Flaw, Shard};
use super::quorums::{Quorums, Statement};
use super::replica::Replica;
use super::{Process, State};

pub const TWO_VERDICTS: &str = "a part has two verdicts";
pub const UNFOUNDED: &str = "a part has the verdict yes without 4 yes votes";
pub const RIVALS: &str = "two parts that conflict both have the verdict yes";
pub const MISSED: &str = "a seal or a cleared reader misses a part that has the verdict yes";
pub const STUCK: &str = "four honest replicas reach no verdict";

impl Shard {
    fn is_acked(&self, quorums: Quorums, first: u32) -> bool {
        (first..self.rounds).step_by(2).any(|round| quorums.has(Statement::Part(Ack(round))))
    }

    fn is_yes(&self, quorums: Quorums) -> bool {
        self.is_acked(quorums, 0) || self.rounds == 0 && quorums.has(Statement::Part(Vote(0)))
    }

    pub(super) fn is_no(&self, quorums: Quorums) -> bool {
        self.is_acked(quorums, 1)
            || self.has(Flaw::NoVotesAreFinal) && quorums.has(Statement::Part(Vote(1)))
    }

    pub(super) fn broken_promise(&self, state: &State) -> Option<&'static str> {
        self.broken_by(state.quorums).or_else(|| self.is_stuck(state).then_some(STUCK))
    }

    pub(super) fn broken_by(&self, quorums: Quorums) -> Option<&'static str> {
        let against_a_yes = [
            (self.is_no(quorums), TWO_VERDICTS),
            (!quorums.has(Statement::Part(Vote(0))), UNFOUNDED),
            (quorums.has(Statement::Rival), RIVALS),
            (quorums.has(Statement::Omits), MISSED),
        ];
        let broken = against_a_yes.into_iter().find(|(is_so, _)| *is_so && self.is_yes(quorums));
        broken.map(|(_, promise)| promise)
    }

    /// Any four that serve must come to a verdict by themselves, even if they all lose power first.
    fn is_stuck(&self, state: &State) -> bool {
        let serving = (0..self.honest()).filter(|seat| self.serves(state, Process::Seat(*seat)));
        let serving: u32 = serving.map(|seat| 1 << seat).sum();
        let is_four = |set: &u32| set & !serving == 0 && set.count_ones() as usize == OVERLAP;
        self.rounds > 0
            && (0..=serving).filter(is_four).any(|set| {
                let mut members = (0..self.honest()).filter(|seat| set & 1 << seat != 0);
                let four = [(); OVERLAP]
                    .map(|()| state.seats[members.next().expect("it has four")].replica);
                let restarted = four.map(|replica| {
                    let mut replica = Replica { said: None, ..replica };
                    replica.resume(self);
                    replica
                });
                !self.decide(four) || !self.decide(restarted)
            })
    }

    /// They show each other their certificates, repeat what they last said, and let one wait end.
    fn decide(&self, mut four: [Replica; OVERLAP]) -> bool {
        let all_say = |four: &[Replica], claim: Claim| four.iter().all(|it| it.said == Some(claim));
        let ack = |four: &mut [Replica], round| {
            four.iter_mut().for_each(|replica| _ = replica.ack(round, self));
            all_say(four, Ack(round))
        };
        let newest = four.iter().filter_map(|replica| replica.rounds.cert()).max();
        if newest.is_some_and(|round| ack(&mut four, round)) {
            return true;
        }
        four.iter_mut().for_each(|replica| _ = replica.give_up(newest, self));
        let round = newest.map_or(1, |round| round + 2);
        all_say(&four, Vote(round)) && ack(&mut four, round)
    }
}
