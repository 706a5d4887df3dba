//! What a change of a member's rights means for its feeds.
//!
//! Replicas cut a page by the grants of the moment, and a right that is lost may come back. So a feed with no right
//! left keeps its place. One with some left goes on, and ends if it is given more, since it has passed those changes.

use std::time::Duration;

use ledgerline_protocol::{Charter, Epoch, MemberId, Readable, Refusal, Timestamp, Violation};

use super::cursor::Narrowed;
use crate::error::{Error, Expiry};

/// One member's rights to one prefix, through all versions of a charter.
pub(super) struct FeedRights<'a> {
    pub chain: &'a Charter,
    pub member: MemberId,
    pub prefix: &'a str,
}

impl FeedRights<'_> {
    fn under(&self, version: &Charter) -> Readable {
        let granted = version.scope(self.prefix).ok().zip(version.in_good_standing(self.member));
        granted.map(|(scope, member)| scope.readable_by(member)).unwrap_or_default()
    }

    fn are_narrowed(&self, version: &Charter) -> bool {
        let left = self.under(version);
        version.chain().any(|earlier| !left.includes(&self.under(earlier)))
    }

    /// How far a replica's clock may be from a time that others have told.
    fn doubt(&self) -> Duration {
        2 * self.chain.timing().skew()
    }

    /// The versions from the one that governs `since` through `last`.
    fn versions<'a>(
        &self,
        since: Timestamp,
        last: &'a Charter,
    ) -> impl Iterator<Item = &'a Charter> {
        let first = self.chain.at(since).version();
        last.chain().take_while(move |it| it.version() >= first)
    }

    /// Whether they are the same in every version that can have cut a page which was `asked` for after this time.
    pub fn are_settled(&self, asked: Timestamp) -> bool {
        self.versions(asked - self.doubt(), self.chain).skip(1).all(|it| {
            let (newest, other) = (self.under(self.chain), self.under(it));
            newest.includes(&other) && other.includes(&newest)
        })
    }

    /// Fails if a page that `came` at this time leaves out keys that the member could read at any time `since` then.
    pub fn require_kept(&self, since: Timestamp, came: Timestamp) -> Result<(), Error> {
        let version = self.chain.at(came);
        let mut earlier = self.versions(since, version).skip(1);
        let are_kept = earlier.all(|it| self.under(version).includes(&self.under(it)));
        are_kept.then_some(()).ok_or(Error::Expired(Expiry::Grants))
    }

    /// Checks a page that was `asked` for after one time, and `came` before another. If it passes, it lacks nothing for
    /// a withdrawn right that the member had at the second.
    pub fn check_page(&self, asked: Timestamp, came: Timestamp) -> Result<(), Error> {
        let (version, doubt) = (self.chain.at(came), self.doubt());
        let rights = self.under(version);
        if rights.is_empty() && self.are_narrowed(version) {
            return Err(Violation::MayNotRead.into());
        }
        let mut in_question = self.versions(asked - doubt, self.chain.at(came + doubt));
        match in_question.any(|it| self.are_narrowed(it) && !self.under(it).includes(&rights)) {
            true => Err(Refusal::NotReady.into()),
            false => Ok(()),
        }
    }

    /// For a cursor with no note. One that has `reached` a time of narrowed rights at level 1 is taken to have moved
    /// then, as those of that level's last build may have.
    pub fn presume(&self, reached: impl Iterator<Item = Epoch>) -> Narrowed {
        let time = |it: Epoch| self.chain.end_of(it.max(Epoch(1)) - 1) - Duration::from_micros(1);
        let is_presumed = |it: &Charter| it.level().is_first() && self.are_narrowed(it);
        reached.map(time).filter(|it| is_presumed(self.chain.at(*it))).max()
    }

    /// Takes in a page that `came` at this time. `narrowed` is when the feed last had one under narrowed rights.
    pub fn pass(&self, came: Timestamp, narrowed: &mut Narrowed) -> Result<(), Error> {
        let version = self.chain.at(came);
        let passed = narrowed.filter(|then| *then < came).map(|it| self.under(self.chain.at(it)));
        if passed.is_some_and(|passed| !passed.includes(&self.under(version))) {
            return Err(Error::Expired(Expiry::Rights));
        }
        if self.are_narrowed(version) {
            *narrowed = Some(came).max(*narrowed);
        }
        Ok(())
    }
}
