//! What is left to post after the loss of a shard, which takes every record's time, and perhaps payments that an 835
//! has reported. Only those 835s can tell.

use std::collections::{BTreeMap, BTreeSet};

use ledgerline_client::Client;
use ledgerline_x12::{Advice, Decision, Posted, Remittance};

use crate::Error;
use crate::store::listing::contracts;

/// 835s, by their insurer, hospital and payee's id.
pub(super) type Due = BTreeMap<[String; 3], Remittance>;

/// Takes what has been `posted` out of what is `due` for all time, and reverses what is posted and not due.
pub(super) fn subtract(due: Due, posted: Vec<Posted>, client: &Client) -> Result<Due, Error> {
    let (contracts, mut traces) = (contracts(client), BTreeSet::new());
    let mut all = Vec::from_iter(due);
    for posted in posted.into_iter().filter(|it| traces.insert(it.remittance.trace.clone())) {
        let mut own = contracts.iter().filter(|it| posted.is_between(&it.payer, &it.provider));
        let (Some(between), None) = (own.next(), own.next()) else {
            return Err(Error::OthersRemittance);
        };
        let mut remittance = posted.remittance;
        remittance.advices.iter_mut().for_each(invert);
        let payee = &remittance.payee;
        let payee = if payee.qualifier == "XX" { &payee.id } else { &between.provider };
        all.push(([&between.payer, &between.provider, payee].map(String::clone), remittance));
    }

    let sign = |it: &Advice| if it.decision == Decision::Reversal { -1 } else { 1 };
    let subject = |key: &[String; 3], it: &Advice| (key[..2].to_vec(), it.subject());
    let mut net = BTreeMap::<_, i64>::new();
    for (key, remittance) in &all {
        remittance
            .advices
            .iter()
            .for_each(|it| *net.entry(subject(key, it)).or_default() += sign(it));
    }
    let mut left = Due::new();
    for (key, mut remittance) in all {
        for advice in std::mem::take(&mut remittance.advices) {
            let net = net.entry(subject(&key, &advice)).or_default();
            if net.signum() == sign(&advice) {
                *net -= sign(&advice);
                let empty = || Remittance::clone(&remittance);
                left.entry(key.clone()).or_insert_with(empty).advices.push(advice);
            }
        }
    }
    left.values_mut().for_each(|it| it.advices.sort_by_key(sign));
    Ok(left)
}

/// Makes it the advice that takes it back.
fn invert(advice: &mut Advice) {
    advice.decision = match advice.decision {
        Decision::Reversal if advice.refunded > 0 => Decision::Corrected,
        Decision::Reversal => Decision::Processed,
        _ => Decision::Reversal,
    };
}
