//! Rehearsing a change of tables on a trial cluster, whose keys are all at hand.

use std::collections::BTreeSet;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, bail};
use ledgerline_client::{Client, Error};
use ledgerline_protocol::{Charter, MemberId, Proposal, SecretKey, TableTerms, Terms, Violation};

use crate::charter::{
    amend, check_roles, difference, judge_change, now, pending_change, roles_granted_in,
    roles_named_in, title, with_any_line,
};
use crate::levels;
use crate::output::{say, write_file};
use crate::patience::patiently;

const PATIENCE: Duration = Duration::from_secs(60);

/// Beyond the least notice, for each attempt. A busy machine may miss the first.
const SPARE_EPOCHS: [u64; 3] = [2, 8, 30];

/// The next version, with the `tables` that were read from `file`.
fn terms_with(
    charter: &Charter,
    (tables, file): (&[TableTerms], &Path),
    spare_epochs: u64,
) -> anyhow::Result<Terms> {
    let from = charter.epoch_of(now()) + charter.notice_epochs() + spare_epochs;
    let terms = Terms { tables: tables.to_vec(), ..charter.successor(from) };
    judge_change(charter, &terms).map_err(|error| with_any_line(error, file))?;
    Ok(terms)
}

/// Refuses what `charter propose` would refuse of these tables. The roles are those that the charter names already.
pub fn check_tables(charter: &Charter, tables: (&[TableTerms], &Path)) -> anyhow::Result<()> {
    let roles = BTreeSet::from_iter(roles_named_in(charter.terms()).into_iter().map(|it| it.0));
    let roles = Vec::from_iter(roles.into_iter().map(String::from));
    check_grants(tables, &roles, |name| charter.member_named(name).is_some())?;
    terms_with(charter, tables, 0).map(drop)
}

/// A slip in a role would only leave members without their rights.
pub fn check_grants(
    (tables, file): (&[TableTerms], &Path),
    roles: &[String],
    is_member: impl Fn(&str) -> bool,
) -> anyhow::Result<()> {
    check_roles(roles_granted_in(tables, is_member), roles)
        .with_context(|| file.display().to_string())
}

/// Has enough voters sign a change to these tables, and commits it. It returns once that is in force, and is in the
/// charter's `file`.
#[tokio::main(flavor = "current_thread")]
pub async fn amend_tables<'a>(
    (charter, file): (Arc<Charter>, &Path),
    tables: (&[TableTerms], &Path),
    key_of: impl Fn(MemberId) -> &'a SecretKey,
) -> anyhow::Result<Arc<Charter>> {
    let author = key_of(charter.voters().next().expect("a charter has a voter"));
    let client = Client::connect_speaking(levels::spoken(), charter, author).await?;
    let charter = patiently(PATIENCE, async || client.newest_charter().await).await?;
    write_file(file, charter.to_toml())?;
    if let Some(pending) = pending_change(&charter, now()) {
        bail!(pending);
    }
    for spare_epochs in SPARE_EPOCHS {
        let mut proposal = Proposal::new(terms_with(&charter, tables, spare_epochs)?);
        let signers = charter.voters().take(charter.terms().threshold.into());
        signers.for_each(|voter| proposal.sign(key_of(voter)));
        let chain =
            match patiently(PATIENCE, async || amend(&client, &proposal, PATIENCE).await).await {
                Err(Error::Denied(Violation::Notice)) => continue,
                result => result?,
            };
        write_file(file, chain.to_toml())?;
        difference(Some(charter.terms()), chain.terms()).into_iter().try_for_each(say)?;
        // A client may stamp a transaction a little before the present.
        tokio::time::sleep(chain.begins().since(now()) + chain.timing().grace()).await;
        say(title(chain.terms()))?;
        return Ok(chain);
    }
    Err(Error::Denied(Violation::Notice).into())
}
