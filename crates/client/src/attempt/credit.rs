//! Fitting a transaction's debits into the rounds of their accounts. See [`CreditLine`].

use std::mem::replace;
use std::sync::Arc;
use std::time::Duration;

use futures::future::{BoxFuture, try_join_all};
use futures::{join, try_join};
use ledgerline_protocol::{CreditLine, CreditRound, Draft, Entry, Fields, Key, Violation, Write};
use tokio::sync::MutexGuard;
use tokio::time::timeout;

use super::member::Member;
use super::options::Options;
use super::view::View;
use crate::error::{Error, Outage};
use crate::link::{Reading, total_of};
use crate::time::now;

/// A member that may not read an account cannot confirm an overdraft, and gives up after so many refusals.
const BLIND_TRIES: u32 = 5;

/// One transaction's debit of an account that has a credit limit.
pub(super) struct Debit {
    pub account: Key,
    amount: i128,
    line: CreditLine,
}

impl Debit {
    fn round(&self, entry: &Entry) -> Option<CreditRound> {
        let record = if let Entry::Record { value, .. } = entry { Fields::of(value) } else { None };
        self.line.open_round(record).filter(|round| self.amount <= round.budget())
    }

    /// What it would leave to be taken from an account that holds `balance`.
    pub fn headroom(&self, balance: i128) -> i128 {
        balance + self.line.limit - self.amount
    }

    /// Makes up a round for it, so that the rules can be applied to a `draft` which is not going to be sent.
    pub fn assume_cover(self, draft: &mut Draft) {
        let CreditLine { limit, round, debits, .. } = self.line;
        let begun = CreditRound { debited: self.amount, headroom: limit, limit };
        draft.writes.insert(round, Write::Put(begun.to_value()));
        draft.read(debits, &Entry::Absent);
    }
}

/// Leave to begin a round.
type Turn<'a> = Option<MutexGuard<'a, ()>>;

impl Member {
    /// Has each debit join its account's round, or begin a new one. If it `recalls`, it goes by the rounds
    /// that are cached. `refusals` counts the earlier attempts for which the replicas found no cover. Keep
    /// the result until the draft is decided.
    pub(super) async fn cover(
        self: &Arc<Self>,
        draft: &mut Draft,
        reading: &Reading,
        recalls: bool,
        refusals: u32,
    ) -> Result<Turn<'_>, Error> {
        let (mut turn, debits) = (None, self.debits(draft));
        let rounds = Vec::from_iter(
            debits.iter().map(|it| self.round_entry(&it.line.round, reading, recalls)),
        );
        let rounds = try_join_all(rounds).await?;
        for (debit, mut entry) in debits.into_iter().zip(rounds) {
            let cover = async {
                let mut joins = self.has_room(&debit, &entry, reading, refusals).await?;
                if !joins && turn.is_none() {
                    let taken = self.take_round_turn(reading).await?;
                    let before = replace(
                        &mut entry,
                        self.round_entry(&debit.line.round, reading, false).await?,
                    );
                    joins = entry != before && debit.round(&entry).is_some();
                    turn = (!joins).then_some(taken);
                }
                if joins {
                    draft.read(debit.line.round, &entry);
                    return Ok(());
                }
                Box::pin(self.begin_round(draft, debit, reading, refusals)).await
            };
            // Boxed, so that a call with no debit does not carry it.
            Box::pin(cover).await?;
        }
        Ok(turn)
    }

    /// Whether a debit seems to fit its account's round, after so much has been `added` to the account.
    pub(super) fn fits_round(&self, debit: &Debit, added: i128) -> bool {
        let entry = self.cache.last_seen(&debit.line.round).unwrap_or(Entry::Absent);
        debit.round(&entry).is_some_and(|round| debit.amount - added <= round.budget())
    }

    async fn take_round_turn(&self, reading: &Reading) -> Result<MutexGuard<'_, ()>, Error> {
        if let Ok(turn) = self.round_turn.try_lock() {
            return Ok(turn);
        }
        reading.waits_for_rivals();
        timeout(reading.deadline.since(now()), self.round_turn.lock())
            .await
            .or(Err(Error::Conflict))
    }

    /// Those of another member's account are going to be denied, and are left out.
    pub(super) fn debits(&self, draft: &Draft) -> Vec<Debit> {
        let charter = self.link.charter().at(self.link.now());
        let debit = |(account, write): (&Key, &Write)| {
            let Write::Add(amount @ ..0) = write else { return None };
            let me = charter.in_good_standing(self.link.member)?;
            let line =
                charter.locate(account).ok().filter(|it| it.may_write(me))?.credit_line(charter)?;
            Some(Debit { account: account.clone(), amount: -i128::from(*amount), line })
        };
        draft.writes.iter().filter_map(debit).collect()
    }

    async fn has_room(
        &self,
        debit: &Debit,
        entry: &Entry,
        reading: &Reading,
        refusals: u32,
    ) -> Result<bool, Error> {
        Ok(match (debit.round(entry), refusals) {
            (Some(_), 0) => true,
            // It may have been refused in a round that is over.
            (Some(round), 1) => {
                let debited =
                    total_of(&self.link.read_entry(debit.line.debits.clone(), reading).await?);
                debited - round.debited + debit.amount <= round.budget() / 2
            }
            _ => false,
        })
    }

    /// Rounds seldom change, and most accounts never leave their first, which has no record. So a
    /// first attempt asks no one, and leaves it to the vote to say if it was wrong.
    async fn round_entry(
        &self,
        key: &Key,
        reading: &Reading,
        recalls: bool,
    ) -> Result<Entry, Error> {
        if recalls {
            return Ok(self.cache.last_seen(key).unwrap_or(Entry::Absent));
        }
        let entry = self.link.read_entry(key.clone(), reading).await?;
        self.cache.confirm(key, &entry);
        Ok(entry)
    }

    /// Boxed, because it is a transaction within the making of another.
    fn confirmed<'a>(self: &'a Arc<Self>, key: &'a Key) -> BoxFuture<'a, Result<Entry, Error>> {
        let read = move |view: Arc<View>| async move { view.entry(key.clone()).await };
        Box::pin(async move { Ok(self.transact(&Options::default(), read).await?.value) })
    }

    /// The balance is not among the transaction's reads, so credits do not conflict with it. Voters check
    /// only that the account holds at least what the round states.
    async fn begin_round(
        self: &Arc<Self>,
        draft: &mut Draft,
        debit: Debit,
        reading: &Reading,
        refusals: u32,
    ) -> Result<(), Error> {
        // The call's own read is left to end by itself, since only then does it say whether rivals held it up.
        let (debited, credited) = join!(
            self.link.read_entry(debit.line.debits.clone(), reading),
            timeout(reading.deadline.since(now()), self.sealed_credits(&debit))
        );
        let (debited, credited) = (debited?, credited.or(Err(Outage::TimedOut))?);
        let sure = credited.map(|credited| debit.headroom(credited - total_of(&debited)));
        let headroom = match sure {
            Ok(headroom @ 0..) => headroom,
            _ => self.unsealed_headroom(&debit, reading, refusals).await?,
        };
        // Its order of magnitude lets debits run side by side, where 0 would not.
        let digits = headroom.checked_ilog10().filter(|_| debit.line.hides_balance);
        let headroom = digits.map_or(headroom, |digits| 10_i128.pow(digits));
        let Debit { amount, line: CreditLine { limit, round, debits, .. }, .. } = debit;
        let begun = CreditRound { debited: total_of(&debited) + amount, headroom, limit };
        draft.writes.insert(round, Write::Put(begun.to_value()));
        draft.read(debits, &debited);
        Ok(())
    }

    /// All that had been paid into the account by its shard's newest seal. Every replica has that, whereas a
    /// payer can keep them from agreeing on anything newer.
    async fn sealed_credits(&self, debit: &Debit) -> Result<i128, Error> {
        let shard = self.link.placing().locate(&debit.account)?.shard;
        let Some(report) = self.link.newest_report(shard).await? else { return Ok(0) };
        let sealed = Reading::outside_call(Some(report.epoch));
        let read = |key: &Key| self.link.read_entry(key.clone(), &sealed);
        let (balance, debited) = try_join!(read(&debit.account), read(&debit.line.debits))?;
        Ok(total_of(&balance) + total_of(&debited))
    }

    /// For a debit that needs credits which are not yet sealed. It is below 0, which has the debit denied,
    /// only by a balance that is confirmed. If payers hold that up, or voters may lack some of its credits,
    /// or this member may not read it, it is 0: that asks them for no more than this debit takes.
    async fn unsealed_headroom(
        self: &Arc<Self>,
        debit: &Debit,
        reading: &Reading,
        refusals: u32,
    ) -> Result<i128, Error> {
        // Twice refused, it is most likely an overdraft, which only the balance can show.
        let patience = match refusals {
            0 | 1 => self.link.charter().timing().grace() * (1 + refusals),
            _ => Duration::MAX,
        };
        // The balance is read in a transaction of its own, which knows no deadline.
        let patience = patience.min(reading.deadline.since(now()));
        let headroom = match timeout(patience, self.confirmed(&debit.account)).await {
            Err(_) | Ok(Err(Error::Conflict)) => {
                reading.waits_for_rivals();
                0
            }
            Ok(Err(Error::Denied(Violation::MayNotRead))) if refusals < BLIND_TRIES => 0,
            Ok(balance) => debit.headroom(total_of(&balance?)),
        };
        Ok(if refusals == 0 { headroom } else { headroom.min(0) })
    }
}
