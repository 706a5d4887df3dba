//! The quota: how much each member may have undecided here, for each shard that its transactions name.
//!
//! A part counts against its author in the pool of every shard in its header. So parts that wait for a dead
//! shard fill only that shard's pool, and what all shards together can leave for one to answer is bounded too.

use std::collections::VecDeque;
use std::mem::take;

use ledgerline_protocol::{Header, MemberId, ShardId, Timestamp};
use smallvec::SmallVec;

use super::by_member::ByMember;
use super::limits::{
    EARNED_QUOTA_BYTES, HELD_PER_FREE, LEAST_SHARED_ROOM_BYTES, OWN_QUOTA_BYTES, OWN_ROOM_BYTES,
    SHARED_QUOTA_BYTES, SMALL_PART_BYTES,
};

/// The sizes of a pool's three tiers, in bytes. The first is for each member.
#[derive(Clone, Copy, Default)]
pub(super) struct Sizes {
    pub own: usize,
    pub earned: usize,
    pub shared: usize,
}

impl Sizes {
    pub const HOME: Sizes =
        Sizes { own: OWN_QUOTA_BYTES, earned: EARNED_QUOTA_BYTES, shared: SHARED_QUOTA_BYTES };

    /// Of the pool for another of so many `shards`. It shares at most half of what ours does, and so cannot fill ours.
    pub const fn foreign(shards: usize) -> Sizes {
        let among = if shards > 5 { shards - 1 } else { 4 };
        let Sizes { own, earned, shared } = Sizes::HOME;
        Sizes { own: own / 4, earned: earned / (shards - 1), shared: 2 * shared / among }
    }
}

/// What one part has taken of its author's quota.
#[derive(Default)]
pub(super) struct Permit {
    bytes: usize,
    grants: SmallVec<[(ShardId, Tier); 4]>,
}

impl Permit {
    pub fn is_held(&self) -> bool {
        !self.grants.is_empty()
    }
}

/// A part is counted in the first of these that it fits in.
#[derive(Clone, Copy)]
enum Tier {
    Own,
    Earned,
    Shared,
    /// The one part that a member may have beyond those, so that no crowd can keep out a large one.
    Extra,
}

/// One member's, or all members' together.
#[derive(Clone, Copy, Default)]
struct Account {
    /// By [`Tier`].
    held_bytes: [usize; 4],
    /// Those in memory that needed no finisher.
    commits: usize,
}

#[derive(Default)]
struct Pool {
    sizes: Sizes,
    all: Account,
    members: ByMember<Account>,
}

impl Pool {
    fn tier_for(&self, member: MemberId, bytes: usize) -> Option<Tier> {
        let (Sizes { own, earned, shared }, account) = (self.sizes, self.members.get(member));
        [Tier::Own, Tier::Earned, Tier::Shared, Tier::Extra].into_iter().find(|tier| {
            let [held, by_all] =
                [account, self.all].map(|it| it.held_bytes[*tier as usize] + bytes);
            match tier {
                Tier::Own => held <= own,
                // A commit earns at most one part, which doubles a newcomer's quota in each round trip.
                Tier::Earned => {
                    let each = SMALL_PART_BYTES.min(earned / self.all.commits.max(1));
                    held <= each * account.commits && by_all <= earned
                }
                Tier::Shared => held <= HELD_PER_FREE * shared.saturating_sub(by_all),
                // The largest of all take shared room, which junk must leave to what commits.
                Tier::Extra => {
                    let has_room =
                        self.all.held_bytes.iter().sum::<usize>() < LEAST_SHARED_ROOM_BYTES / 4;
                    held == bytes && (bytes <= OWN_ROOM_BYTES || has_room)
                }
            }
        })
    }

    fn change(&mut self, member: MemberId, change: impl Fn(&mut Account)) {
        change(&mut self.all);
        change(self.members.get_mut(member));
    }
}

fn counted(weight: usize) -> usize {
    weight.max(SMALL_PART_BYTES)
}

pub(super) struct Quota {
    home: ShardId,
    /// By shard.
    pools: Vec<Pool>,
    /// The permits of abandoned parts, and when each comes back.
    retained: VecDeque<(Timestamp, MemberId, Permit)>,
    /// Whether any permit has come back, or been earned, since this was last cleared.
    pub has_grown: bool,
}

impl Quota {
    pub fn new(home: ShardId, shards: usize) -> Quota {
        let mut quota =
            Quota { home, pools: Vec::new(), retained: VecDeque::new(), has_grown: false };
        quota.grow_to(shards);
        quota
    }

    pub fn grow_to(&mut self, shards: usize) {
        self.pools.resize_with(shards, Pool::default);
        for (shard, pool) in self.pools.iter_mut().enumerate() {
            pool.sizes = match shard == usize::from(self.home.0) {
                true => Sizes::HOME,
                false => Sizes::foreign(shards),
            };
        }
    }

    fn pool(&mut self, shard: ShardId) -> &mut Pool {
        // The log may name a shard whose link the folder has lost.
        if usize::from(shard.0) >= self.pools.len() {
            self.grow_to(usize::from(shard.0) + 1);
        }
        &mut self.pools[usize::from(shard.0)]
    }

    fn release_retained(&mut self, now: Timestamp) {
        while let Some((_, author, mut permit)) = self.retained.pop_front_if(|it| it.0 <= now) {
            self.release(author, &mut permit, |_| true);
        }
    }

    /// When the next retained permit comes back.
    pub fn next_release(&self) -> Timestamp {
        self.retained.front().map_or(Timestamp::NEVER, |it| it.0)
    }

    /// A pool that has no permit for a part of this `weight`. It is our own only if no other is full.
    pub fn full_pool(&mut self, header: &Header, weight: usize, now: Timestamp) -> Option<ShardId> {
        self.release_retained(now);
        let (author, bytes, home) = (header.author(), counted(weight), self.home);
        let full = header.shards().filter(|it| self.pool(*it).tier_for(author, bytes).is_none());
        full.min_by_key(|it| *it == home)
    }

    /// Those of a member's that are in memory, and needed no finisher.
    pub fn commits(&mut self, member: MemberId) -> usize {
        self.pool(self.home).members.get(member).commits
    }

    /// A permit for a part of this `weight`, unless one of its author's quotas is full.
    pub fn acquire(&mut self, header: &Header, weight: usize, now: Timestamp) -> Option<Permit> {
        self.release_retained(now);
        let (author, bytes) = (header.author(), counted(weight));
        let grant = |shard| Some((shard, self.pool(shard).tier_for(author, bytes)?));
        let permit = Permit { bytes, grants: header.shards().map(grant).collect::<Option<_>>()? };
        for (shard, tier) in &permit.grants {
            self.pool(*shard).change(author, |it| it.held_bytes[*tier as usize] += bytes);
        }
        Some(permit)
    }

    /// Gives back what a permit has in the pools of `these` shards.
    pub fn release(
        &mut self,
        author: MemberId,
        permit: &mut Permit,
        these: impl Fn(ShardId) -> bool,
    ) {
        permit.grants.retain(|(shard, tier)| {
            let goes_back = these(*shard);
            if goes_back {
                self.has_grown = true;
                self.pool(*shard)
                    .change(author, |it| it.held_bytes[*tier as usize] -= permit.bytes);
            }
            !goes_back
        });
    }

    /// Gives a permit back, but only at that time.
    pub fn release_at(&mut self, author: MemberId, permit: &mut Permit, at: Timestamp) {
        if permit.is_held() {
            self.retained.push_back((at, author, take(permit)));
        }
    }

    /// A commit earns quota for as long as it `is_in_memory`.
    pub fn note_commit(&mut self, header: &Header, is_in_memory: bool) {
        self.has_grown = true;
        for shard in header.shards() {
            self.pool(shard).change(header.author(), |it| match is_in_memory {
                true => it.commits += 1,
                false => it.commits -= 1,
            });
        }
    }
}

#[cfg(test)]
mod tests {
    use std::iter;
    use std::time::Duration;

    use ledgerline_protocol::Digest;
    use ledgerline_samples::{TS, charter};

    use super::*;
    use crate::admit::most_undecided;

    fn naming(member: u16, shards: &[u16]) -> Header {
        let parts = shards.iter().map(|shard| (ShardId(*shard), Digest::default())).collect();
        Header::new(charter().name_at(TS), MemberId(member), TS, parts, Digest::default())
    }

    /// Takes permits for small parts until one is refused.
    fn fill(quota: &mut Quota, member: u16, shards: &[u16]) -> Vec<Permit> {
        let header = naming(member, shards);
        iter::from_fn(|| quota.acquire(&header, 0, TS)).take(100_000).collect()
    }

    fn filled_by_a_crowd() -> Quota {
        let mut quota = Quota::new(ShardId(0), 16);
        let held: usize = (100..202).map(|member| fill(&mut quota, member, &[0]).len()).sum();
        assert!((4_200..=most_undecided(102, 0)).contains(&held), "{held}");
        quota
    }

    #[test]
    fn a_full_quota_for_one_shard_leaves_the_others_open() {
        let mut quota = Quota::new(ShardId(0), 8);
        let held = [&[0, 1][..], &[0, 2], &[0]].map(|shards| fill(&mut quota, 0, shards).len());
        assert_eq!(held, [575, 575, 863]);
    }

    #[test]
    fn a_crowd_leaves_a_member_one_large_part_and_its_own_quota_beside_that() {
        let mut quota = filled_by_a_crowd();
        let mut large = || quota.acquire(&naming(0, &[0]), OWN_ROOM_BYTES, TS).is_some();
        assert_eq!([large(), large()], [true, false]);
        assert_eq!(fill(&mut quota, 0, &[0]).len(), 16);
    }

    #[test]
    fn a_crowd_leaves_a_member_what_its_commits_in_memory_have_earned() {
        let mut quota = filled_by_a_crowd();
        // Once the commits have earned more than there is, each gets an equal share.
        let steps = [(0, 1_000, true, 1_017), (100, 5_784, true, 517), (0, 1_000, false, 17)];
        for (member, commits, is_in_memory, parts) in steps {
            (0..commits).for_each(|_| quota.note_commit(&naming(member, &[0]), is_in_memory));
            let mut permits = fill(&mut quota, 0, &[0]);
            assert_eq!(permits.len(), parts);
            permits.iter_mut().for_each(|it| quota.release(MemberId(0), it, |_| true));
        }
    }

    #[test]
    fn members_that_each_outdo_all_before_them_earn_no_more_than_the_sum() {
        let (mut quota, mut held) = (Quota::new(ShardId(0), 1), 0);
        for member in 0..6 {
            (0..4_000 << member).for_each(|_| quota.note_commit(&naming(member, &[0]), true));
            held += fill(&mut quota, member, &[0]).len();
        }
        assert!((5_900..=most_undecided(6, usize::MAX)).contains(&held), "{held}");
    }

    #[test]
    fn a_retained_permit_comes_back_at_its_time() {
        let (mut quota, header) = (Quota::new(ShardId(0), 1), naming(0, &[0]));
        let later = TS + Duration::from_millis(500);
        for mut permit in fill(&mut quota, 0, &[0]) {
            quota.release_at(header.author(), &mut permit, later);
        }
        assert!(quota.acquire(&header, 0, TS).is_none());
        assert!(quota.acquire(&header, 0, later).is_some());
    }
}
