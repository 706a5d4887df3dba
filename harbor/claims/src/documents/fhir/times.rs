//! When a Claim says that it was made.

use std::time::SystemTime;

use ledgerline_x12::{Effect, Remark};
use serde_json::Value;

use crate::model::made::Made;

/// A cancelled Claim keeps the `created` of whichever version it was made from.
pub(crate) fn made(claim: &Value) -> Made {
    let created = claim["created"].as_str().filter(|_| claim["status"] != "cancelled");
    let day = created.and_then(|it| it.get(..10)).filter(|it| crate::is_date(it));
    Made {
        set: None,
        created: created.and_then(milliseconds),
        day: day.and_then(|day| day.replace('-', "").parse().ok()),
        updated: claim["meta"]["lastUpdated"].as_str().and_then(milliseconds),
    }
}

/// A time that cannot be read would let an old correction undo a newer one.
pub(super) fn of_times(claim: &Value) -> Option<Remark> {
    let is_sound = |time: &Value, may_be_a_day: bool| {
        let is_read = |it: &str| milliseconds(it).is_some() || (may_be_a_day && crate::is_date(it));
        time.is_null() || time.as_str().is_some_and(is_read)
    };
    let times = [
        ("Claim.created", is_sound(&claim["created"], true)),
        ("Claim.meta.lastUpdated", is_sound(&claim["meta"]["lastUpdated"], false)),
    ];
    let (name, _) = times.into_iter().find(|(_, is_sound)| !is_sound)?;
    let why = "orders a claim's versions, so it must be such as 2030-01-31T09:30:00-05:00";
    Some(Remark::new(name, Effect::Refused(why)))
}

/// Since 1970, of a time such as `2030-01-31T09:30:00-05:00`.
fn milliseconds(time: &str) -> Option<u64> {
    let (local, zone) = time.split_at(time.rfind(['Z', '+', '-'])?);
    let local = humantime::parse_rfc3339(&format!("{local}Z")).ok()?;
    let local =
        u64::try_from(local.duration_since(SystemTime::UNIX_EPOCH).ok()?.as_millis()).ok()?;
    let Some((hours, minutes)) = zone[1..].split_once(':') else {
        return (zone == "Z").then_some(local);
    };
    let [hours, minutes] = [hours, minutes].map(|it| it.parse::<u8>().ok().map(u64::from));
    let offset = (hours? * 60 + minutes?) * 60_000;
    if zone.starts_with('-') { Some(local + offset) } else { local.checked_sub(offset) }
}
