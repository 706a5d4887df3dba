//! What is left to post after the loss of a shard, which takes every record's time, and perhaps payments that an 835
//! has reported. Only those 835s can tell.

use std::collections::{BTreeMap, BTreeSet};

use ledgerline_client::Client;
use ledgerline_x12::{Advice, Decision, Posted, Remittance};

use super::parties::stands_for;
use crate::store::listing::{contracts, is_insurer};
use crate::{ContractId, Directory, Error};

/// 835s, by their insurer, hospital and payee's id.
pub(super) type Due<A = Advice> = BTreeMap<[String; 3], Remittance<A>>;

/// Takes what has been `posted` out of what is `due` for all time, and reverses what is posted and not due.
pub(super) fn subtract(
    due: Due,
    posted: Vec<Posted>,
    client: &Client,
    directory: &Directory,
) -> Result<Due, Error> {
    let (contracts, mut traces, mut all) = (contracts(client), BTreeSet::new(), Vec::new());
    for posted in posted.into_iter().filter(|it| traces.insert(it.remittance.trace.clone())) {
        let between = parties_to(&posted, &contracts, client, directory)?;
        let payee = &posted.remittance.payee;
        let payee = if payee.qualifier == "XX" { &payee.id } else { &between.provider };
        all.push((
            [&between.payer, &between.provider, payee].map(String::clone),
            posted.remittance,
        ));
    }
    Ok(difference(due, all))
}

/// An envelope has only the start of a long name, so the rest of the 835 may have to tell.
fn parties_to<'a>(
    posted: &Posted,
    contracts: &'a [ContractId],
    client: &Client,
    directory: &Directory,
) -> Result<&'a ContractId, Error> {
    let Remittance { payer, payee, trace, .. } = &posted.remittance;
    let mut all =
        Vec::from_iter(contracts.iter().filter(|it| posted.is_between(&it.payer, &it.provider)));
    match all[..] {
        [] => return Err(Error::OthersRemittance),
        [_] => {}
        _ if is_insurer(client) => all.retain(|it| stands_for(payee, &it.provider, directory)),
        _ => all.retain(|it| stands_for(payer, &it.payer, directory)),
    }
    let [between] = all[..] else { return Err(Error::UnclearRemittance(trace.clone())) };
    Ok(between)
}

/// An advice and its reversal cancel out, unless that would keep a payment out of every 835's total.
fn difference(due: Due, mut posted: Vec<([String; 3], Remittance)>) -> Due {
    let sign = |it: &Advice| if it.decision == Decision::Reversal { -1 } else { 1 };
    let subject = |key: &[String; 3], it: &Advice| (key[..2].to_vec(), it.subject());
    let is_first = |it: &Advice| sign(it) > 0 && it.refunded == 0;
    let mut unreported = BTreeSet::from_iter(
        each(&due).filter(|it| is_first(it.1)).map(|(key, it)| subject(key, it)),
    );
    for (key, remittance) in &mut posted {
        for advice in &mut remittance.advices {
            if is_first(advice) {
                unreported.remove(&subject(key, advice));
            }
            invert(advice);
        }
    }
    let is_unreported = |key: &[String; 3], it: &Advice| unreported.contains(&subject(key, it));
    let mut net = BTreeMap::<_, i64>::new();
    let cancelling = each(&due).filter(|(key, it)| !(is_first(it) && is_unreported(key, it)));
    for (key, it) in cancelling.chain(each(posted.iter().map(|(key, it)| (key, it)))) {
        *net.entry(subject(key, it)).or_default() += sign(it);
    }
    let (mut left, mut untaken) = (Due::new(), unreported.clone());
    for (key, mut remittance) in due.into_iter().chain(posted) {
        for advice in std::mem::take(&mut remittance.advices) {
            if !(is_first(&advice) && untaken.remove(&subject(&key, &advice))) {
                let net = net.entry(subject(&key, &advice)).or_default();
                if net.signum() != sign(&advice) {
                    continue;
                }
                *net -= sign(&advice);
            }
            let empty = || Remittance::clone(&remittance);
            left.entry(key.clone()).or_insert_with(empty).advices.push(advice);
        }
    }

    // Where a refund has been lost, its claim is advised again in full, but has not been paid again.
    let undone = each(&left).filter(|(_, it)| sign(it) < 0 && it.refunded > 0);
    let undone = BTreeSet::from_iter(
        undone.map(|(key, it)| subject(key, &Advice { refunded: 0, ..it.clone() })),
    );
    for (key, Remittance { advices, .. }) in &mut left {
        for it in advices.iter_mut().filter(|it| is_first(it) && !is_unreported(key, it)) {
            if undone.contains(&subject(key, it)) {
                it.decision = Decision::Corrected;
            }
        }
        // Each reversal follows what it takes back, and comes before what takes its place.
        advices.sort_by_cached_key(|it| match it.decision {
            Decision::Reversal if is_unreported(key, it) => 2,
            Decision::Reversal => 0,
            _ if is_first(it) => 1,
            _ => 3,
        });
    }
    left
}

fn each<'a>(
    all: impl IntoIterator<Item = (&'a [String; 3], &'a Remittance)>,
) -> impl Iterator<Item = (&'a [String; 3], &'a Advice)> {
    all.into_iter().flat_map(|(key, it)| it.advices.iter().map(move |it| (key, it)))
}

/// Makes it the advice that takes it back.
fn invert(advice: &mut Advice) {
    advice.decision = match advice.decision {
        Decision::Reversal if advice.refunded > 0 => Decision::Corrected,
        Decision::Reversal => Decision::Processed,
        _ => Decision::Reversal,
    };
}

#[cfg(test)]
mod tests {
    use std::time::SystemTime;

    use Decision::{Corrected, Processed, Reversal};
    use ledgerline_x12::{Paid, Party, Service};

    use super::*;

    /// Of one claim, which was paid 1,000 cents.
    fn remittance(steps: &[(Decision, u32)]) -> ([String; 3], Remittance) {
        let service = Service { cents: 1_000, ..Service::default() };
        let advice = |&(decision, refunded)| Advice {
            decision,
            refunded,
            account: "A".into(),
            control_number: "1".into(),
            place: 1,
            facility: Default::default(),
            filing_indicator: String::new(),
            subscriber: Party::default(),
            dependant: None,
            member: "ada".into(),
            received: SystemTime::UNIX_EPOCH,
            services: vec![Paid {
                service: service.clone(),
                submitted: None,
                adjustments: Vec::new(),
            }],
        };
        let (payer, payee, trace) = Default::default();
        (
            Default::default(),
            Remittance { payer, payee, trace, advices: steps.iter().map(advice).collect() },
        )
    }

    #[test]
    fn a_difference_counts_a_payment_as_paid_only_if_no_posted_835_has() {
        let life = [(Processed, 0), (Reversal, 0), (Corrected, 20), (Reversal, 20)];
        for (due, posted, expected) in [
            (3, 0, &life[..3]),
            (4, 0, &life[..2]),
            (3, 1, &life[1..3]),
            (4, 3, &life[3..]),
            (3, 3, &[]),
            (1, 3, &[(Reversal, 20), (Corrected, 0)]),
            (0, 3, &[(Reversal, 20)]),
        ] {
            let all = || Due::from([remittance(&life[..due])]);
            let mut files = vec![remittance(&life[..posted])];
            let left = difference(all(), files.clone());
            let steps = Vec::from_iter(each(&left).map(|(_, it)| (it.decision, it.refunded)));
            assert_eq!(steps, expected, "{due} due, {posted} posted");
            files.extend(left);
            assert!(difference(all(), files).is_empty());
        }
    }
}
