//! Terms that would make a valid charter, and that no member should agree to, or not unawares.

use std::collections::HashMap;
use std::net::SocketAddr;
use std::num::NonZeroU16;
use std::time::Duration;

use anyhow::{Context, bail, ensure};
use ledgerline_protocol::{Charter, CharterError, Kind, ShardId, Terms, Timestamp};

use super::clauses::time;

/// A shorter period would prune what snapshots, and the checks for lost rows, still need.
const LEAST_RETENTION: Duration = Duration::from_secs(60);

pub fn check(charter: &Charter, terms: &Terms) -> anyhow::Result<()> {
    check_threshold(charter, terms)?;
    check_addresses(terms)
}

fn retention(terms: &Terms) -> Duration {
    terms.timing.epoch() * terms.timing.retention_epochs
}

pub fn check_change(charter: &Charter, terms: &Terms) -> anyhow::Result<()> {
    ensure!(
        retention(terms) >= LEAST_RETENTION.min(retention(charter.terms())),
        "the retention period may not be cut to less than {} s",
        LEAST_RETENTION.as_secs()
    );
    Ok(())
}

/// Says which change has been committed and is yet to take effect, if one is.
pub fn pending_change(charter: &Charter, now: Timestamp) -> Option<String> {
    let (version, begins) = (charter.version(), charter.begins());
    (now < begins).then(|| {
        format!(
            "Version {version} takes effect at {}, and no other change can be submitted until then",
            time(begins)
        )
    })
}

/// Members sign only one proposal for each version, so none should be asked to sign one that can never be submitted.
pub fn check_time(charter: &Charter, terms: &Terms, now: Timestamp) -> anyhow::Result<()> {
    let Some(succession) = terms.succeeds else { return Ok(()) };
    let earliest = charter.epoch_of(now.max(charter.begins())) + charter.notice_epochs();
    if succession.from >= earliest {
        return Ok(());
    }
    let cause = pending_change(charter, now).unwrap_or("It must be submitted before then".into());
    bail!(
        "this change can never take effect at {}. {cause}. Propose it for a time after {}",
        time(terms.begins()),
        time(charter.end_of(earliest))
    )
}

pub fn warnings(charter: &Charter, terms: &Terms) -> impl Iterator<Item = String> {
    let raised = (terms.level > charter.level()).then(|| {
        format!("Warning: this cannot be undone. Every replica and client that does not speak {} will stop.", terms.level)
    });
    let [old, new] = [charter.terms(), terms].map(retention);
    let cut = (new < old).then(|| {
        let [old, new] = [old, new].map(humantime::format_duration);
        format!(
            "Warning: the retention period falls from {old} to {new}. Older receipts, outcomes and \
             feeds' cursors expire as soon as this takes effect."
        )
    });
    let added = terms.newborn().next().map(|_| {
        "Warning: a shard can never be removed, and every later change needs it running.".into()
    });
    let voters = (terms.voters != charter.terms().voters && !terms.voters.is_empty()).then(|| {
        format!(
            "Warning: any {} of the {} voters will be able to rewrite every right, and no other member will have a say.",
            terms.threshold,
            terms.voters.len()
        )
    });
    raised.into_iter().chain(cut).chain(added).chain(voters).chain(frozen_balances(charter, terms))
}

/// Only its owner can read a balance or take from it, so this cannot say how much is at stake.
fn frozen_balances(charter: &Charter, terms: &Terms) -> impl Iterator<Item = String> {
    let accounts = charter.terms().tables.iter().filter(|table| table.kind == Kind::ZeroSum);
    let accounts = Vec::from_iter(accounts.map(|table| table.name())).join(" and ");
    let has_accounts = !accounts.is_empty();
    let is_new = move |name: &&String| {
        let member = charter.member_named(name);
        has_accounts && member.is_some_and(|it| charter.in_good_standing(it).is_some())
    };
    terms.expelled.iter().filter(is_new).map(move |name| {
        let advice = match charter.terms().running_off.contains(name) {
            true => "Have it show that nothing is open, and that its balance is 0.",
            false => "To settle first, list it under `running_off` instead.",
        };
        format!(
            "Warning: expelling {name} freezes its balance in {accounts}, whatever it holds or owes. \
             Payments, refunds and voids that move money to or from it will fail. {advice}"
        )
    })
}

/// A charter may have been signed with a higher threshold than is now allowed. It can still be amended, urgently
/// perhaps, so long as that leaves the threshold no easier to block.
fn check_threshold(charter: &Charter, terms: &Terms) -> Result<(), CharterError> {
    let earlier = charter.terms();
    let is_no_worse = terms.succeeds.is_some()
        && terms.threshold == earlier.threshold
        && terms.voter_count() >= earlier.voter_count().max(usize::from(terms.threshold) + 1);
    match terms.require_safe_threshold() {
        Err(CharterError::HighThreshold { .. }) if is_no_worse => Ok(()),
        verdict => verdict,
    }
}

/// A replica that cannot be reached is its shard's one fault from the start.
fn check_addresses(terms: &Terms) -> anyhow::Result<()> {
    let mut taken = HashMap::new();
    for (shard, shard_terms) in (0..=u16::MAX).map(ShardId).zip(&terms.shards) {
        for (replica, seat) in shard.replicas().zip(&shard_terms.replicas) {
            let address = canonical(&seat.address).with_context(|| {
                let text = seat.address.escape_default();
                format!("the address of {replica}, \"{text}\", is not a host and a port that others can dial")
            })?;
            if let Some(other) = taken.insert(address, replica) {
                bail!("{other} and {replica} have the same address");
            }
        }
    }
    Ok(())
}

/// One spelling of an address. No name is looked up, since it may resolve only on the members' networks.
fn canonical(address: &str) -> Option<(String, NonZeroU16)> {
    let (host, port) = address.rsplit_once(':')?;
    let port = port.parse().ok()?;
    if let Ok(socket) = address.parse::<SocketAddr>() {
        return (!socket.ip().is_unspecified()).then(|| (socket.ip().to_string(), port));
    }
    let is_label = |label: &str| {
        !label.is_empty()
            && label.bytes().all(|it| it.is_ascii_alphanumeric() || b"-_".contains(&it))
    };
    let is_name = host.split('.').all(is_label) && host.bytes().any(|it| it.is_ascii_alphabetic());
    is_name.then(|| (host.to_ascii_lowercase(), port))
}
