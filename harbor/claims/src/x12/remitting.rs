//! Remittances are made from the ledger's records, so either party can make them, and gets the same.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::ops::Range;
use std::time::SystemTime;

use ledgerline_client::{Charter, Key, Snapshot};
use ledgerline_x12::{
    Address, Adjustment, Advice, Advised, Claim, Decision, Paid, Party, Posted, Remittance, Service,
};
use parking_lot::Mutex;
use sha2::{Digest, Sha256};

use super::decisions::{Period, Step};
use super::parties;
use super::unposted::{Due, subtract};
use crate::accounts::numbers::account;
use crate::documents::x12::shown_by;
use crate::history::refunds::second_level;
use crate::store::origin;
use crate::{Cents, ClaimId, ContractId, Dated, Day, Directory, Error, Line, Reason, Version};

/// An 835, and what it comes to.
#[derive(Clone, Debug)]
pub struct Remitted {
    pub between: ContractId,
    pub advices: usize,
    pub cents: i64,
    pub text: String,
}

/// An 835 for each insurer and payee, of what was paid, denied, refunded or voided in `period`, which must be
/// over in `snapshot`. With `only`, it is of the claims to which that member is a party as well.
///
/// It remembers nothing, so it suits checking another party's 835s. Those to post come from [`Remit`](super::Remit).
pub async fn remittances(
    snapshot: &Snapshot,
    period: Range<SystemTime>,
    only: Option<&str>,
    directory: &Directory,
) -> Result<Vec<Remitted>, Error> {
    Ok(write_all(due(snapshot, period.clone(), only, directory).await?, period))
}

/// The same for all time up to `end`, but only of what differs from all the 835s that have been `posted`.
pub(super) async fn unposted(
    snapshot: &Snapshot,
    end: SystemTime,
    only: Option<&str>,
    directory: &Directory,
    posted: Vec<Posted>,
) -> Result<Vec<Remitted>, Error> {
    let due = due(snapshot, SystemTime::UNIX_EPOCH..end, only, directory).await?;
    let mut left = subtract(due, posted, snapshot.client(), directory)?;
    left.retain(|[payer, provider, _], _| only.is_none_or(|it| it == payer || it == provider));
    // No other 835 is of an empty period, so none has its trace number.
    Ok(write_all(left.into_iter().map(|(key, it)| (key, it.advised())).collect(), end..end))
}

async fn due<A: From<Advice> + Send>(
    snapshot: &Snapshot,
    period: Range<SystemTime>,
    only: Option<&str>,
    directory: &Directory,
) -> Result<Due<A>, Error> {
    snapshot.client().governing_charter().await?;
    let charter = snapshot.client().charter();
    let all = Mutex::new(BTreeMap::new());
    let keep = |version: &Version, earlier: &[_], step| {
        Entry::new(version, earlier, step, charter, directory).add_to(&mut all.lock())
    };
    Period::new(snapshot, period).decisions(only, &keep).await?;
    Ok(all.into_inner().into_iter().map(|(key, it)| (key, it.into_remittance())).collect())
}

/// An advice's place in its 835: by its time, its claim, what had been refunded, and whether it is a reversal.
type Place = (SystemTime, Key, Cents, bool);

/// All that is kept of an 835 until it is written. Its advices come in any order.
struct Draft<A> {
    /// Its payer and its payee, each as the first advice gives it that gives it most fully.
    parties: [(Place, Party); 2],
    advices: Vec<(Place, A)>,
}

impl<A> Draft<A> {
    fn into_remittance(mut self) -> Remittance<A> {
        let [(_, payer), (_, payee)] = self.parties;
        self.advices.sort_unstable_by(|one, other| one.0.cmp(&other.0));
        let advices = self.advices.into_iter().map(|it| it.1).collect();
        Remittance { payer, payee, trace: String::new(), advices }
    }
}

/// One advice, and whom it is between.
struct Entry {
    at: SystemTime,
    id: ClaimId,
    payer: Party,
    payee: Party,
    advice: Advice,
}

impl Entry {
    fn new(
        version: &Version,
        earlier: &[Dated<crate::Claim>],
        step: Step,
        charter: &Charter,
        directory: &Directory,
    ) -> Entry {
        // A correction is of its claim's account, unless an older build may have posted it by what it has itself. If it
        // has no reference, its ruling says which, since a reload changes its time.
        let advised =
            version.payment.as_ref().map(|it| it.at).or(version.response.as_ref().map(|it| it.at));
        let inherited = earlier.iter().filter(|_| match version.claim.record.reference {
            Some(_) => advised >= Some(second_level(charter)),
            None => version.ruling().is_some_and(|it| it.keeps_account),
        });
        let all =
            Vec::from_iter([&version.claim].into_iter().chain(inherited).map(|it| &it.record));
        let named = all.iter().find(|it| it.reference.is_some()).map(|named| {
            // One by hand keeps a reference without the document that says what it is.
            let is_source =
                |it: &&&crate::Claim| it.reference == named.reference && !it.document.is_empty();
            all.iter().filter(is_source).min_by_key(|it| it.mark.is_none()).unwrap_or(named)
        });
        let account = named.and_then(|it| account(it));
        // A claim that has been loaded from another consortium bears the time of its loading.
        let first = earlier.last().unwrap_or(&version.claim).at;
        let (id, billed) =
            (version.id.clone(), (first >= origin::loaded_before(charter)).then(|| Day::of(first)));
        let sent = sent(version);
        let before = || all[1..].iter().find_map(|it| shown_by(it).ok());
        let addressed = sent.clone().or_else(before);
        let payer = parties::payer(&id.payer, addressed.as_ref().map(|it| &it.payer), directory);
        let payee =
            parties::payee(&id.provider, addressed.as_ref().map(|it| &it.provider), directory);
        let advice = advice(version, sent, step, billed);
        let advice = Advice { account: account.unwrap_or(advice.account), ..advice };
        Entry { at: step.at, id, payer, payee, advice }
    }

    fn add_to<A: From<Advice>>(self, all: &mut BTreeMap<[String; 3], Draft<A>>) {
        let Entry { at, id, payer, payee, advice } = self;
        let place = (at, id.claim_key(), advice.refunded, advice.decision == Decision::Reversal);
        let key = [id.payer, id.provider, payee.id.clone()];
        let given = [payer, payee].map(|it| (place.clone(), it));
        let draft =
            all.entry(key).or_insert_with(|| Draft { parties: given.clone(), advices: Vec::new() });
        for (kept, given) in draft.parties.iter_mut().zip(given) {
            let [old, new] =
                [&*kept, &given].map(|(place, it)| (parties::fullness(it), Reverse(place)));
            if new > old {
                *kept = given;
            }
        }
        draft.advices.push((place, advice.into()));
    }
}

fn write_all(all: Due<Advised>, period: Range<SystemTime>) -> Vec<Remitted> {
    let write = |([payer, provider, payee], mut remittance): ([String; 3], Remittance<Advised>)| {
        let [start, end] = [period.start, period.end].map(humantime::format_rfc3339);
        let digest = Sha256::digest(format!("{payer}/{provider}/{payee}/{start}/{end}"));
        remittance.trace = hex::encode_upper(&digest[..10]);
        let (from, to) = (Address::agreed(&payer), Address::agreed(&provider));
        let text =
            remittance.write(&from, &to, period.end, u32::from_be_bytes(digest.as_chunks().0[0]));
        let (advices, cents) = (remittance.advices.len(), remittance.total());
        Remitted { between: ContractId { payer, provider }, advices, cents, text }
    };
    all.into_iter().map(write).collect()
}

/// The 837 claim that the hospital sent, if it did and that shows what the claim bills. It gives the
/// patient's name, but their id is the ledger's.
fn sent(version: &Version) -> Option<Claim> {
    let record = &version.claim.record;
    let mut claim = shown_by(record).ok()?;
    claim.subscriber.id.clone_from(&version.id.patient);
    claim.dependant.iter_mut().for_each(|dependant| dependant.id.clear());
    (record.reference.as_ref() == Some(&claim.account)).then_some(claim)
}

/// A line with no date is of the day on which its claim was first `billed`.
fn advice(version: &Version, sent: Option<Claim>, step: Step, billed: Option<Day>) -> Advice {
    let (id, record) = (&version.id, &version.claim.record);
    let paid = |(place, (line, reductions)): (usize, (&Line, Vec<_>))| {
        let (mut service, submitted) = service(line, sent.as_ref().map(|it| &it.services[place]));
        service.date = service.date.or(billed.map(String::from));
        let adjustment = |(reason, cents): (Reason, _)| Adjustment {
            group: reason.group().code(),
            reason: reason.code().into(),
            cents,
        };
        Paid { service, submitted, adjustments: reductions.into_iter().map(adjustment).collect() }
    };
    let services =
        record.lines.iter().zip(version.all_reductions()).enumerate().map(paid).collect();
    let subscriber = sent.as_ref().map(|it| it.subscriber.clone());
    let subscriber = subscriber.unwrap_or_else(|| parties::named(&id.patient));
    let Claim { facility, filing_indicator, dependant, .. } = sent.unwrap_or_default();
    Advice {
        decision: step.decision,
        refunded: step.refunded,
        account: id.id.to_string(),
        control_number: id.id.to_string(),
        facility,
        place: record.place_in_order(),
        filing_indicator,
        subscriber,
        dependant,
        member: id.patient.clone(),
        received: version.claim.at,
        services,
    }
}

/// The ledger's line, and the 837's if that has another code.
fn service(line: &Line, sent: Option<&Service>) -> (Service, Option<Service>) {
    let Line { procedure, modifiers, units, billed: cents, date } = line.clone();
    let (thousandths, date) = (units.thousandths(), date.filter(|date| crate::is_date(date)));
    let submitted = sent.filter(|sent| sent.procedure != procedure).cloned();
    let mut service = sent.cloned().unwrap_or_default();
    if submitted.is_some() {
        service.qualifier.clear();
    }
    (Service { procedure, modifiers, cents, thousandths, date, ..service }, submitted)
}
