//! Taking a claim back.
//!
//! Only a hospital can debit its own account, and only an insurer can change a deductible. So the
//! money goes back when the hospital voids or corrects, and the deductible when the insurer reverses.

use std::time::SystemTime;

use borsh::BorshSerialize;
use futures::future::BoxFuture;
use futures::try_join;
use ledgerline_client::secrecy::Locked;
use ledgerline_client::{Key, Transaction, Vault};
use ledgerline_x12::Room;

use super::operation::expect;
use super::paying::transfer;
use super::subjects::{about_one_claim, respelt};
use super::submitting::fetch_terms;
use crate::accounts::account::Account;
use crate::accounts::later::resting_on;
use crate::accounts::overlap::Change;
use crate::accounts::stored::CHECKS;
use crate::accounts::{numbers, records};
use crate::documents::shown::Shown;
use crate::model::days::{DAY, micros};
use crate::model::tables::is_expelled;
use crate::plans::Plan;
use crate::plans::deductible::deductible_in;
use crate::store::notes::Name;
use crate::store::source::{find, lineage, opened_claim, opened_lineage, require};
use crate::store::{bodies, origin};
use crate::{
    Cents, Claim, ClaimId, Day, Error, Line, Operation, Payment, REVISIONS, Record, Refunded,
    Response, Stage, Status, Story, Subject, Submit, Version, Voided,
};

const ERASED: &str = "the claim has been erased, so its correction must state the reference and each line's day again";

/// The hospital withdraws a claim for good. It gives back what it still holds of any payment, and
/// learns how much that is.
#[derive(Clone, Debug, BorshSerialize)]
pub struct Void {
    pub claim: ClaimId,
    pub note: Vec<u8>,
}

/// An operation that takes a claim back, and may so reopen its account's claims to later plans.
pub trait Amendment: Operation {
    /// As [`perform`](Operation::perform), with what the hospital is to be told of those claims.
    fn amend(
        &self,
        transaction: &Transaction,
    ) -> impl Future<Output = Result<(Self::Output, Vec<String>), Error>> + Send;
}

impl Operation for Void {
    const NAME: &str = "void";

    type Output = Cents;

    async fn perform(&self, transaction: &Transaction) -> Result<Cents, Error> {
        Ok(self.amend(transaction).await?.0)
    }
}

impl Amendment for Void {
    async fn amend(&self, transaction: &Transaction) -> Result<(Cents, Vec<String>), Error> {
        let id = &as_reopened(transaction, self.claim.stored(transaction.vault()).await?).await?;
        withdraw(transaction, id, None, &self.note).await
    }
}

/// The hospital voids a claim and submits another in its stead, to a plan in the same place.
///
/// That one keeps the reference and the dates that it does not restate.
#[derive(Clone, Debug, BorshSerialize)]
pub struct Correct {
    /// The id of the earlier claim, which has the same patient and insurer.
    pub replaces: u64,
    pub with: Submit,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Corrected {
    /// What went back to the insurer.
    pub returned: Cents,
    /// What the contract allows for the new bill.
    pub allowed: Cents,
}

impl Subject for Correct {
    fn hospital(&self) -> Option<&str> {
        self.with.hospital()
    }

    async fn respelt(&self, vault: Vault<'_>) -> Result<Option<Self>, Error> {
        let mut same = self.clone();
        same.replaces = respelt(&self.with.claim.numbered(self.replaces), vault).await?.id;
        same.with.claim = respelt(&self.with.claim, vault).await?;
        Ok(Some(same))
    }
}

impl Operation for Correct {
    const NAME: &str = "correct";

    type Output = Corrected;

    async fn perform(&self, transaction: &Transaction) -> Result<Corrected, Error> {
        Ok(self.amend(transaction).await?.0)
    }
}

impl Amendment for Correct {
    async fn amend(&self, transaction: &Transaction) -> Result<(Corrected, Vec<String>), Error> {
        let (vault, id) = (transaction.vault(), self.with.claim.numbered(self.replaces));
        let named = id.stored(vault).await?;
        let (stored, story, (), _) = try_join!(
            as_reopened(transaction, named.clone()),
            Box::pin(Story::read(transaction, named.clone())),
            fetch_terms(transaction, &id),
            // So that its links take no round trip of their own.
            Box::pin(resting_on(transaction, &named)),
        )?;
        let earlier = opened_lineage(transaction, &stored).await?;
        earlier.iter().try_for_each(|it| it.record.require_not_lost())?;
        let with = self.with.keeping(&earlier[0].record);
        if earlier[0].record.unopened == Some(Locked::Erased)
            && (with.reference.is_none() || Shown::or_bare(&with.draft()).days.contains(&None))
        {
            return Err(Error::Refused(ERASED.into()));
        }
        let (entry, versions) =
            (with.draft(), Vec::from_iter(earlier.iter().rev().map(|it| &it.record)));
        let id = stored.clone().revealed(vault).await?;
        let account = Account::read(transaction, &id, &entry, &versions).await?.without(&id);
        if !account.is_empty() {
            account.admit(&Change::new(&entry, &versions, story.latest().ruled()))?;
        }
        let typed_at = with.mark.is_none().then(|| micros(transaction.client().now().date()));
        replace(transaction, &stored, &with, Claim { typed_at, ..entry }).await
    }
}

impl Submit {
    /// With the reference and the dates of the version that it has `replaced`, where it gives none.
    fn keeping(&self, replaced: &Claim) -> Submit {
        let mut kept = self.clone();
        kept.reference = kept.reference.or(replaced.reference.clone());
        // An 837 or a Claim says all that there is to say of its days.
        if Shown::read(&self.draft()).is_ok_and(|it| it.place.is_none()) {
            let shown = Shown::or_bare(replaced);
            for line in kept.lines.iter_mut().filter(|line| line.date.is_none()) {
                line.date =
                    date_of(&line.procedure, &self.lines, replaced, &shown).map(String::from);
            }
        }
        kept
    }
}

/// The one day that a claim gives this procedure, or all of its lines if it has no such. A range is none.
fn date_of(procedure: &str, corrected: &[Line], claim: &Claim, shown: &Shown) -> Option<Day> {
    let is_there = claim.lines.iter().any(|line| line.procedure == procedure);
    let lines = claim.lines.iter().zip(&shown.days);
    let mut all =
        lines.filter(|(line, _)| !is_there || line.procedure == procedure).map(|it| *it.1);
    let (first, last) = all.next()??;
    // A typed room's date is its first night, which says as much as a range that the `corrected` rooms still fill.
    let fills_them = |room| {
        let alike = (0..claim.lines.len())
            .filter(|at| (shown.rooms[*at], shown.days[*at]) == (Some(room), Some((first, last))));
        let nights = alike.map(|at| claim.lines[at].units.thousandths() / 1_000).sum::<u32>();
        let all = |lines: &[Line]| {
            let rooms = lines.iter().filter(|it| Room::named(&it.procedure) == Some(room));
            rooms.map(|it| u64::from(it.units.thousandths())).sum::<u64>()
        };
        all(corrected) == all(&claim.lines) && first.start() + DAY * nights > last.start()
    };
    let is_a_date = first == last
        || (is_there && (shown.place.is_none() || Room::named(procedure).is_some_and(fills_them)));
    (is_a_date && all.all(|it| it == Some((first, last)))).then_some(first)
}

/// Puts the `draft` of one claim in the place of another, once its account has admitted it.
pub(crate) async fn replace(
    transaction: &Transaction,
    id: &ClaimId,
    with: &Submit,
    draft: Claim,
) -> Result<(Corrected, Vec<String>), Error> {
    let id = id.stored(transaction.vault()).await?;
    let earlier = opened_lineage(transaction, &id).await?;
    let revision = earlier[0].record.revision;
    if revision >= REVISIONS {
        return Err(Error::Revisions);
    }
    let successor = with.claim.stored(transaction.vault()).await?.id;
    let ((returned, told), is_namesake, ()) = try_join!(
        withdraw(transaction, &id, Some(successor), &with.note),
        numbers::is_namesake(transaction, &draft, &earlier, &id.payer),
        fetch_terms(transaction, &id),
    )?;
    let claim = Claim { replaces: Some(id.id), revision: revision + 1, is_namesake, ..draft };
    Ok((Corrected { returned, allowed: with.file(transaction, claim, &earlier).await? }, told))
}

/// Gives what has gone back to the insurer, and what the hospital is to be told of the later claims that this reopens.
pub(crate) async fn withdraw(
    transaction: &Transaction,
    id: &ClaimId,
    replaced_by: Option<u64>,
    note: &[u8],
) -> Result<(Cents, Vec<String>), Error> {
    let id = &id.stored(transaction.vault()).await?;
    let key = id.claim_key();
    // Another transaction of its batch may have written it, which is no fault.
    if transaction.has_written(&key) && transaction.writes().iter().any(|it| it.0 == key) {
        let why = "a transaction cannot void or correct a claim that it has made or reopened, so take a claim to a \
            later plan before the one that it follows, or use two transactions";
        return Err(Error::Flawed(why.into()));
    }
    let (told, status, payment, refunded) = try_join!(
        reopen_after(transaction, id),
        find::<Status>(transaction, id.status_key()),
        find::<Payment>(transaction, id.payment_key()),
        find::<Refunded>(transaction, id.refund_key()),
    )?;
    if status.ok_or(Error::Missing(Claim::NAME))?.stage.is_void() {
        return Err(Error::Voided);
    }
    // An attempt that is going to be run again may see a refund, and not its payment.
    let refunded = refunded.map_or(0, |it| it.total);
    let returned = payment.map_or(0, |it| it.amount).saturating_sub(refunded);
    let (void, stage) = (Voided { returned, replaced_by, note: note.to_vec() }, Stage::Voided);
    bodies::create(transaction, id.void_key(), void.to_value()).await?;
    transaction.put(id.status_key(), Status { stage, note: Vec::new() }.to_value());
    records::note_key(transaction, id);
    transfer(transaction, &id.provider, &id.payer, returned);
    Ok((returned, told))
}

/// Reopens the claims that rest on the stored version `id`, which is being withdrawn. Gives what to tell the hospital.
fn reopen_after<'a>(
    transaction: &'a Transaction,
    id: &'a ClaimId,
) -> BoxFuture<'a, Result<Vec<String>, Error>> {
    Box::pin(async move {
        // Nothing leads from a claim to one that an earlier release stored after it.
        CHECKS.require(transaction).await?;
        let mut told = Vec::new();
        for later in resting_on(transaction, id).await? {
            let version = Version::read(transaction, later).await?;
            // A third plan's claim has been reopened with the second's.
            if version.void.is_some() {
                continue;
            }
            let name = format!("claim {} to {}", version.id.id, version.id.payer);
            // Its money is frozen, so its lines stay live.
            if is_expelled(transaction.client(), &version.id.payer) {
                told.push(format!(
                    "{name} rests on it, and stays as it is, since that insurer has been expelled"
                ));
                continue;
            }
            told.push(format!(
                "{name} rests on what this plan had left: it has given back any payment, and waits for its own \
                 correction or void"
            ));
            told.extend(reopen(transaction, &version).await.map_err(|error| match error {
                Error::Ledger(_) | Error::Locked(_) => error,
                _ => Error::Refused(format!(
                    "{name} rests on it, and cannot be reopened, so void that one first: {error}"
                )),
            })?);
        }
        Ok(told)
    })
}

async fn reopen(transaction: &Transaction, version: &Version) -> Result<Vec<String>, Error> {
    version.claim.record.require_not_lost()?;
    let Claim { lines, place, reference, mark, typed_at, document, .. } =
        version.claim.record.clone();
    // It keeps its place among the hospital's entries.
    let typed_at = mark.is_none().then(|| typed_at.unwrap_or(micros(version.claim.at)));
    let claim = version.id.numbered(Name::of_all(&("reopened", version.id.id)).id());
    // With nothing left, the replicas let no ruling on it pay.
    let (left, after) = (Some(vec![0; lines.len()]), Some(Vec::new()));
    let with =
        Submit { place, left, after, reference, mark, document, ..Submit::new(claim, lines) };
    let copy = Claim { is_reopened: true, typed_at, ..with.draft() };
    Ok(replace(transaction, &version.id, &with, copy).await?.1)
}

/// The copy that stands for the stored claim `id`, if that has been reopened. Its hospital did not choose that number.
async fn as_reopened(transaction: &Transaction, mut id: ClaimId) -> Result<ClaimId, Error> {
    while let Some(next) =
        find::<Voided>(transaction, id.void_key()).await?.and_then(|it| it.replaced_by)
    {
        match opened_claim(transaction, &id.numbered(next)).await {
            Ok(copy) if copy.record.is_reopened => id.id = next,
            Err(error @ Error::Ledger(_)) => return Err(error),
            _ => break,
        }
    }
    Ok(id)
}

/// The insurer closes a voided claim. What it took of the deductible is returned, and restored to the
/// enrolment that it was taken from.
///
/// Adjudicating a correction does this for the claims that it replaces.
#[derive(Clone, Debug, BorshSerialize)]
pub struct Reverse {
    pub claim: ClaimId,
}

impl Operation for Reverse {
    const NAME: &str = "reverse";

    type Output = Cents;

    fn batch_on(&self) -> Option<Key> {
        Some(self.claim.coverage().deductible_key())
    }

    async fn perform(&self, transaction: &Transaction) -> Result<Cents, Error> {
        let id = &self.claim.stored(transaction.vault()).await?;
        let coverage = id.coverage();
        let (status, mut plan, mut lineage) = try_join!(
            require::<Status>(transaction, id.status_key()),
            Plan::read(transaction, &coverage),
            lineage(transaction, id),
        )?;
        expect(&status, Stage::Voided)?;
        origin::restore_times(transaction, id, &mut lineage).await?;
        let billed = lineage[lineage.len() - 1].at;
        let reversal = reverse_from(transaction, Some(id.clone()), plan.as_mut(), billed).await?;
        reversal.save(transaction);
        plan.filter(|_| reversal.restored > 0).inspect(|plan| plan.save(transaction));
        Ok(reversal.restored)
    }
}

/// Voided claims, and what they have given back of the deductible.
pub(crate) struct Reversal {
    claims: Vec<ClaimId>,
    restored: Cents,
}

impl Reversal {
    pub fn save(&self, transaction: &Transaction) {
        let reversed = Status { stage: Stage::Reversed, note: Vec::new() };
        self.claims.iter().for_each(|id| transaction.put(id.status_key(), reversed.to_value()));
    }
}

/// Gives a `plan` back what the `last` of a voided claim's versions took of its deductibles, and those that it
/// replaced, of which the first was `billed` then. It writes nothing.
pub(crate) async fn reverse_from(
    transaction: &Transaction,
    last: Option<ClaimId>,
    mut plan: Option<&mut Plan>,
    billed: SystemTime,
) -> Result<Reversal, Error> {
    let (mut claims, mut taken, mut next): (_, Cents, _) = (Vec::new(), 0, last);
    while let Some(id) = next {
        let (claim, status, response) = try_join!(
            require::<Claim>(transaction, id.claim_key()),
            require::<Status>(transaction, id.status_key()),
            find::<Response>(transaction, id.response_key()),
        )?;
        if status.stage != Stage::Voided {
            break;
        }
        let shows = deductible_in(response);
        taken =
            taken.saturating_add(plan.as_mut().map_or(shows, |it| it.restore(&id, shows, billed)));
        next = claim.replaces.map(|earlier| id.numbered(earlier));
        claims.push(id);
    }
    Ok(Reversal { claims, restored: taken })
}

about_one_claim!(Reverse, Void);
