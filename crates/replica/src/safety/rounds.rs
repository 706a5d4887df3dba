//! **Invariant: in each round a replica acks or gives up, never both. It acks a round only with that round's
//! certificate, and gives one up only with the certificate of the round before.**
//!
//! Even rounds can decide only yes, and odd rounds only no. To give up a round is to vote in the next. If 4
//! replicas acked a round, any 4 include an honest one of them, so the next round has no certificate. Then
//! no honest replica gives up the one after that, and so on: a part has one verdict.
//!
//! A [`Rounds`] is synced, with its certificate, before any [`Claim`] that it has returned is signed.
//! `testkit/model` searches every run of six of them.

use borsh::{BorshDeserialize, BorshSerialize};
use ledgerline_protocol::Round;

/// The first round in which a replica acks only after the round's leader has.
pub const FIRST_LED_ROUND: Round = 3;

/// What a replica says of a part.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize,
)]
pub enum Claim {
    /// "I hold the part", in round 0. In any other, "I have given up the round before".
    Vote(Round),
    /// "I have this round's certificate, and will not give the round up."
    Ack(Round),
}

/// How far one replica has come with one part.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct Rounds {
    next: Round,
    cert: Option<Round>,
}

impl Rounds {
    /// The first round that it has neither acked nor given up.
    pub fn next(self) -> Round {
        self.next
    }

    /// The round of its newest certificate.
    pub fn cert(self) -> Option<Round> {
        self.cert
    }

    /// Whether it is in round 0 with no certificate. Only then may it vote yes.
    pub fn is_blank(self) -> bool {
        self == Rounds::default()
    }

    /// The one round that its certificate lets it give up. Round 0 takes none.
    pub fn after_cert(self) -> Round {
        self.cert.map_or(0, |round| round + 1)
    }

    /// Upon a certificate of `round`. Says whether that is now its newest.
    pub fn certify(&mut self, round: Round) -> bool {
        let is_newer = Some(round) > self.cert;
        if is_newer {
            self.cert = Some(round);
        }
        is_newer
    }

    /// Acks the round of its certificate, unless it has left that.
    pub fn ack(&mut self) -> Option<Claim> {
        let round = self.cert.filter(|round| self.next <= *round)?;
        self.next = round + 1;
        Some(Claim::Ack(round))
    }

    /// Gives up the round after its certificate, unless it has left that. It is safe at any time.
    pub fn give_up(&mut self) -> Option<Claim> {
        let round = self.after_cert();
        (self.next <= round).then(|| {
            self.next = round + 1;
            Claim::Vote(round + 1)
        })
    }

    /// At the end of a start it gives up the round after its certificate, whatever it may have said before.
    /// It cannot have acked that round in a quorum, or a hand-over would have brought a newer certificate.
    pub fn resume(&mut self) -> Claim {
        self.next = self.after_cert() + 1;
        Claim::Vote(self.next)
    }

    /// Whether `later` takes nothing back, and has left no round that its certificate does not reach.
    pub fn may_become(self, later: Rounds) -> bool {
        self.cert <= later.cert && (self.next..=later.after_cert() + 1).contains(&later.next)
    }
}

#[cfg(test)]
mod tests {
    use super::Claim::{Ack, Vote};
    use super::*;

    fn certified(round: Round) -> Rounds {
        let mut rounds = Rounds::default();
        assert!(rounds.certify(round));
        rounds
    }

    #[test]
    fn an_ack_takes_a_certificate_and_is_made_once() {
        assert_eq!(Rounds::default().ack(), None);
        for round in 0..4 {
            let mut rounds = certified(round);
            assert!(!rounds.is_blank());
            assert_eq!([rounds.ack(), rounds.ack()], [Some(Ack(round)), None]);
        }
    }

    #[test]
    fn a_round_that_was_given_up_is_not_acked() {
        let mut rounds = Rounds::default();
        for round in 0..4 {
            assert_eq!(rounds.give_up(), Some(Vote(round + 1)));
            assert!(rounds.certify(round));
            assert_eq!(rounds.ack(), None);
        }
    }

    #[test]
    fn only_the_round_after_the_certificate_is_given_up() {
        let mut rounds = Rounds::default();
        assert_eq!([rounds.give_up(), rounds.give_up()], [Some(Vote(1)), None]);
        assert!(rounds.certify(1));
        assert_eq!(rounds.ack(), Some(Ack(1)));
        assert_eq!([rounds.give_up(), rounds.give_up()], [Some(Vote(3)), None]);
    }

    #[test]
    fn an_older_certificate_changes_nothing() {
        let mut rounds = certified(2);
        assert!(!rounds.certify(2) && !rounds.certify(1));
        assert_eq!(rounds, certified(2));
    }

    #[test]
    fn a_start_leaves_no_round_open_that_an_earlier_one_may_have_left() {
        for (own, listed, vote) in
            [(None, None, 1), (None, Some(0), 2), (Some(2), Some(1), 4), (Some(0), Some(3), 5)]
        {
            let mut rounds = own.map_or(Rounds::default(), certified);
            listed.map(|round| rounds.certify(round));
            assert_eq!(rounds.resume(), Vote(vote));
            assert_eq!([rounds.ack(), rounds.give_up()], [None, None]);
        }
        let mut rounds = certified(0);
        assert_eq!((rounds.resume(), rounds.ack()), (Vote(2), None));
    }

    #[test]
    fn every_rule_leads_forwards_and_no_way_leads_back() {
        let rules: [fn(&mut Rounds); 5] = [
            |it| _ = it.certify(it.after_cert()),
            |it| _ = it.certify(it.after_cert() + 1),
            |it| _ = it.ack(),
            |it| _ = it.give_up(),
            |it| _ = it.resume(),
        ];
        let mut reached = vec![Rounds::default()];
        for _ in 0..5 {
            for before in std::mem::take(&mut reached) {
                for rule in rules {
                    let mut after = before;
                    rule(&mut after);
                    assert!(before.may_become(after), "{before:?} to {after:?}");
                    assert_eq!(after.may_become(before), after == before);
                    reached.push(after);
                }
            }
        }
        assert!(!Rounds::default().may_become(Rounds { next: 2, cert: None }));
    }
}
