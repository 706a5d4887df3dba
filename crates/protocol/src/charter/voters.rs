//! **Invariant: a link has the signatures of a threshold of the voters of the version before it, and of no one else.
//! Where a charter names its voters, no half of them can amend it, and no tenth of them, or any one, can prevent that.**

use std::collections::HashSet;

use super::{Charter, CharterError, Level, Terms};
use crate::{MemberId, MemberTerms};

impl Terms {
    /// The members who may sign the next version.
    pub fn voting_members(&self) -> impl Iterator<Item = (MemberId, &MemberTerms)> {
        (0..=u16::MAX).map(MemberId).zip(&self.members).filter(|(_, it)| self.lets_vote(it))
    }

    pub fn voter_count(&self) -> usize {
        self.voting_members().count()
    }

    fn lets_vote(&self, MemberTerms { name, .. }: &MemberTerms) -> bool {
        !self.expelled.contains(name) && (self.voters.is_empty() || self.voters.contains(name))
    }

    /// Any minority may be dishonest, and a tenth may be absent or frozen. Terms that name no voters are valid without
    /// this, since some were signed before it. So for those it is the tools that ask.
    pub fn require_safe_threshold(&self) -> Result<(), CharterError> {
        let (voters, threshold) = (self.voter_count(), usize::from(self.threshold));
        let (least, most) = (voters / 2 + 1, voters.saturating_sub((voters / 10).max(1)));
        if least > most {
            Err(CharterError::FewVoters)
        } else if threshold < least {
            Err(CharterError::LowThreshold { threshold, voters, least, most })
        } else if threshold > most {
            Err(CharterError::HighThreshold { threshold, voters, least, most })
        } else {
            Ok(())
        }
    }
}

impl Charter {
    /// Whether a member's signature counts on the next version.
    pub fn is_voter(&self, member: MemberId) -> bool {
        self.in_good_standing(member).is_some_and(|it| self.terms.lets_vote(it))
    }

    pub fn voters(&self) -> impl Iterator<Item = MemberId> {
        self.terms.voting_members().map(|(member, _)| member)
    }

    pub(super) fn check_voters(&self) -> Result<(), CharterError> {
        if self.terms.voters.is_empty() {
            return Ok(());
        }
        if self.level() < Level::THIRD {
            return Err(CharterError::VotersTooSoon);
        }
        let mut seen = HashSet::new();
        for name in &self.terms.voters {
            if self.member_named(name).and_then(|it| self.in_good_standing(it)).is_none() {
                return Err(CharterError::UnknownVoter(name.clone()));
            }
            if !seen.insert(name) {
                return Err(CharterError::RepeatedName(name.clone()));
            }
        }
        self.terms.require_safe_threshold()
    }
}
