//! A member that is running off has no new claims. The replicas cannot tell a correction of old care from new care in
//! its place, so the hospital refuses to send that, and the insurer doubts it.

use std::time::SystemTime;

use ledgerline_client::{Charter, Client};

use crate::documents::shown::Shown;
use crate::{Claim, ClaimId, Dated, Day, Line};

/// Since when a member has been running off, if it is.
fn since(client: &Client, name: &str) -> Option<SystemTime> {
    let is_so =
        |it: &&Charter| it.member_named(name).is_some_and(|member| it.is_running_off(member));
    Some(client.charter().at(client.now()).chain().take_while(is_so).last()?.begins().date())
}

/// Says how a claim's `own` version, which was made `at` that time, brings in care after a party began to run off. The
/// `earlier` ones are newest first.
pub(super) fn new_care(
    client: &Client,
    id: &ClaimId,
    (own, at): (&Claim, SystemTime),
    earlier: &[Dated<Claim>],
) -> Option<String> {
    let first = earlier.last()?;
    let last_day = |claim: &Claim| {
        let days = Shown::or_bare(claim).days.into_iter();
        days.map(|it| it.map_or(Day::of(first.at), |(_, last)| last)).max()
    };
    [&id.payer, &id.provider].into_iter().find_map(|name| {
        let since = since(client, name).filter(|it| *it <= at)?;
        let before = &earlier.iter().find(|it| it.at < since).unwrap_or(first).record;
        let day = last_day(own)?;
        let is_kept = |code| Line::procedures(&before.lines).any(|it| it == code);
        let accounts = own.reference.as_ref().zip(before.reference.as_ref());
        let how = if day >= Day::of(since) && Some(day) > last_day(before) {
            format!("adds care on {day}")
        } else if accounts.is_some_and(|it| it.0 != it.1)
            && !Line::procedures(&own.lines).any(is_kept)
        {
            "keeps neither its claim's account number nor any of its procedures".into()
        } else {
            return None;
        };
        Some(format!("{name} is running off and has no new claims, but this correction {how}"))
    })
}
