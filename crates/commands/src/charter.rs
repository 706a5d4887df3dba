//! `ledgerline charter`: founding a consortium, and changing it. `docs/operate/founding.md` is the guide.

mod clauses;
mod outline;
mod outlining;
mod quorum;
mod safety;

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use anyhow::{Context, bail, ensure};
use ledgerline_client::{Client, Error, Outage, snapshot_after};
use ledgerline_protocol::{
    Charter, CharterError, Level, MemberId, Party, Proposal, SecretKey, Terms, Timestamp,
    Violation, limits,
};
use ledgerline_transport::{read_charter, read_key};

pub(crate) use self::clauses::difference;
pub use self::clauses::time;
pub(crate) use self::outline::{check_roles, roles_granted_in, roles_named_in};
pub use self::safety::pending_change;
use crate::application::Application;
use crate::failure::{Exit, Failure};
use crate::levels;
use crate::output::{say, write_file};
use crate::patience::patiently;

/// How long each look at the replicas waits. The first is short, since the one that is being
/// replaced is often dead. Only a warning that outlasts them all is believed: it may be we who are slow.
const LOOKS_S: [u64; 4] = [1, 2, 4, 4];

#[derive(clap::Subcommand)]
pub enum Arguments {
    /// Print the outline that gives the newest charter in a file, to edit and propose.
    Outline {
        /// The charter in force. `charter fetch` brings it up to date.
        #[arg(long, value_name = "FILE")]
        charter: PathBuf,
    },
    /// Make a proposal from an outline and the members' public keys. It takes no secret.
    Propose {
        /// The whole consortium as it is to be, in TOML.
        outline: PathBuf,
        #[command(flatten)]
        current: Current,
        /// How long from now it is to take effect. A change must be signed and submitted before then.
        #[arg(long = "in", value_name = "TIME", value_parser = humantime::parse_duration)]
        delay: Duration,
        /// The proposal to write.
        #[arg(long, value_name = "FILE")]
        out: PathBuf,
    },
    /// Make a proposal that raises the level, once everyone has upgraded, and changes nothing else.
    Raise {
        /// The new level. `status` shows which the replicas speak.
        level: u16,
        /// The charter in force.
        #[arg(long, value_name = "FILE")]
        charter: PathBuf,
        /// How long from now it is to take effect. It must be signed and submitted before then.
        #[arg(long = "in", value_name = "TIME", value_parser = humantime::parse_duration)]
        delay: Duration,
        /// The proposal to write.
        #[arg(long, value_name = "FILE")]
        out: PathBuf,
    },
    /// Show what a proposal would change, and who has signed it.
    Diff {
        proposal: PathBuf,
        #[command(flatten)]
        current: Current,
    },
    /// Add a member's signature to a proposal's file.
    Sign {
        proposal: PathBuf,
        #[command(flatten)]
        current: Current,
        /// The member's secret key.
        #[arg(long, value_name = "FILE")]
        key: PathBuf,
        /// The fingerprint that `diff` printed for the terms that you read. No others are signed.
        #[arg(long, value_name = "HEX")]
        fingerprint: String,
        /// Sign even if a shard would lose its quorum, or its replicas cannot be reached.
        #[arg(long)]
        force: bool,
    },
    /// Turn a founding proposal that every member has signed into the charter.
    Found {
        /// Copies of one proposal. Their signatures are put together.
        #[arg(required = true)]
        proposals: Vec<PathBuf>,
        /// The charter to write.
        #[arg(long, value_name = "FILE")]
        out: PathBuf,
    },
    /// Commit a change that enough members have signed, and add it to the charter's file.
    Submit {
        /// Copies of one proposal. Their signatures are put together.
        #[arg(required = true)]
        proposals: Vec<PathBuf>,
        #[command(flatten)]
        member: Member,
        /// Submit even if a shard would lose its quorum.
        #[arg(long)]
        force: bool,
    },
    /// Add to the charter's file the changes that have been committed since it was written.
    Fetch(Member),
}

#[derive(clap::Args)]
pub struct Current {
    /// The charter in force. Leave it out when founding.
    #[arg(long, value_name = "FILE")]
    charter: Option<PathBuf>,
}

#[derive(clap::Args)]
pub struct Member {
    /// The charter in force.
    #[arg(long, value_name = "FILE")]
    charter: PathBuf,
    /// Any member's secret key.
    #[arg(long, value_name = "FILE")]
    key: PathBuf,
    /// How long to keep trying through conflicts and outages.
    #[arg(long, value_name = "TIME", env = "LEDGERLINE_TIMEOUT")]
    #[arg(default_value = "10s", value_parser = humantime::parse_duration)]
    timeout: Duration,
}

#[tokio::main(flavor = "current_thread")]
pub async fn run(arguments: Arguments, application: &dyn Application) -> anyhow::Result<()> {
    match arguments {
        Arguments::Outline { charter } => {
            let charter = read_charter(charter)?;
            let outline = outlining::write(&charter, application)?;
            Ok(say(format!("# {}\n{}", title(charter.terms()), outline.trim_end()))?)
        }
        Arguments::Propose { outline, current, delay, out } => {
            propose(&outline, &current, delay, &out, application)
        }
        Arguments::Raise { level, charter, delay, out } => {
            raise(Level(level), charter, delay, &out, application)
        }
        Arguments::Diff { proposal, current } => diff(&read(&proposal)?, &current, application),
        Arguments::Sign { proposal, current, key, fingerprint, force } => {
            sign(&proposal, &current, &key, &fingerprint, force, application).await
        }
        Arguments::Found { proposals, out } => found(gather(&proposals)?, &out),
        Arguments::Submit { proposals, member, force } => {
            submit(&gather(&proposals)?, &member, force).await
        }
        Arguments::Fetch(member) => member.fetch().await,
    }
}

impl Current {
    fn read(&self) -> anyhow::Result<Option<Charter>> {
        Ok(self.charter.as_ref().map(read_charter).transpose()?)
    }

    /// The charter whose members are to sign `terms`, provided that the terms could be adopted.
    fn judge(&self, terms: &Terms, application: &dyn Application) -> anyhow::Result<Arc<Charter>> {
        levels::spoken().require(terms.level)?;
        let current = self.read()?;
        application.check_terms(current.as_ref(), terms)?;
        let Some(charter) = current else {
            ensure!(terms.succeeds.is_none(), "this changes a charter. Name that with --charter");
            ensure!(!terms.level.is_first(), "level 1 is too old to found a consortium at");
            terms.require_effect(None)?;
            return Ok(Arc::new(Charter::new(terms.clone())?));
        };
        judge_change(&charter, terms)?;
        Ok(Arc::new(charter))
    }
}

pub(crate) fn judge_change(charter: &Charter, terms: &Terms) -> anyhow::Result<()> {
    charter.admits(terms)?;
    safety::check_change(charter, terms)?;
    Ok(terms.require_effect(Some(charter))?)
}

impl Member {
    /// A client that has the newest chain.
    async fn connect(&self) -> anyhow::Result<Client> {
        let (charter, key) = (Arc::new(read_charter(&self.charter)?), read_key(&self.key)?);
        let client = Client::connect_speaking(levels::spoken(), charter, &key).await?;
        client.keep_charter_in(&self.charter);
        patiently(self.timeout, async || client.newest_charter().await).await?;
        Ok(client)
    }

    async fn fetch(&self) -> anyhow::Result<()> {
        let (charter, key) = (Arc::new(read_charter(&self.charter)?), read_key(&self.key)?);
        // A member that has been given a new key has no other with which to fetch the change that says so.
        if charter.holder(&key.public()).is_none() {
            let fetch =
                async || Client::fetch_charter(levels::spoken(), charter.clone(), &key).await;
            return match patiently(self.timeout, fetch).await {
                Err(Error::Unavailable(Outage::Rejected(_))) => Err(Error::Stranger.into()),
                chain => self.keep(&*chain?),
            };
        }
        let client = self.connect().await?;
        self.keep(client.charter())?;
        if let Err(frozen) = client.require_unfrozen().await {
            tracing::warn!("{frozen}");
        }
        Ok(())
    }

    fn keep(&self, charter: &Charter) -> anyhow::Result<()> {
        say(title(charter.terms()))?;
        write_file(&self.charter, charter.to_toml())
    }
}

pub(crate) fn now() -> Timestamp {
    SystemTime::now().into()
}

fn propose(
    outline: &Path,
    current: &Current,
    delay: Duration,
    out: &Path,
    application: &dyn Application,
) -> anyhow::Result<()> {
    let begins = now() + delay;
    let earlier = current.read()?;
    let mut terms = outline::read(outline, begins, earlier.as_ref(), application)?;
    if let Some(charter) = earlier {
        let Terms { consortium, version, succeeds, level, births, founded, .. } =
            successor(&charter, delay)?;
        ensure!(
            terms.level <= level,
            "the charter is at {level}, and only `charter raise` changes that"
        );
        terms = Terms { consortium, version, succeeds, level, births, founded, ..terms };
        let added = terms.shards.split_off(charter.shards().len().min(terms.shards.len()));
        added.into_iter().for_each(|shard| terms.add_shard(shard));
    }
    let charter = current.judge(&terms, application).map_err(|it| with_any_line(it, outline))?;
    write_proposal(&charter, terms, out)
}

fn raise(
    level: Level,
    charter: PathBuf,
    delay: Duration,
    out: &Path,
    application: &dyn Application,
) -> anyhow::Result<()> {
    let unchanged = successor(&read_charter(&charter)?, delay)?;
    ensure!(level > unchanged.level, "the charter is at {} already", unchanged.level);
    let terms = Terms { level, ..unchanged };
    let charter = Current { charter: Some(charter) }.judge(&terms, application)?;
    write_proposal(&charter, terms, out)
}

fn successor(charter: &Charter, delay: Duration) -> anyhow::Result<Terms> {
    let days = limits::CHARTER_NOTICE_DAYS;
    ensure!(delay <= Duration::from_hours(24 * days), "--in may be {days} days at most");
    Ok(charter.successor(charter.epoch_of(now() + delay)))
}

fn write_proposal(charter: &Charter, terms: Terms, out: &Path) -> anyhow::Result<()> {
    safety::check(charter, &terms)?;
    safety::check_time(charter, &terms, now())?;
    say(title(&terms))?;
    safety::warnings(charter, &terms).try_for_each(say)?;
    pending_change(charter, now()).iter().try_for_each(|it| say(format!("Warning: {it}.")))?;
    write_file(out, Proposal::new(terms).to_toml())
}

/// If the mistake is in one of the tables in the file at `path`, says on which line.
pub fn with_line(error: CharterError, path: &Path) -> anyhow::Error {
    match ledgerline_input::read_text(path).ok().and_then(|text| error.line_in(&text)) {
        Some(line) => anyhow::Error::from(error).context(format!("{}:{line}", path.display())),
        None => error.into(),
    }
}

pub(crate) fn with_any_line(error: anyhow::Error, path: &Path) -> anyhow::Error {
    error.downcast().map_or_else(|other| other, |error| with_line(error, path))
}

fn diff(
    proposal: &Proposal,
    current: &Current,
    application: &dyn Application,
) -> anyhow::Result<()> {
    let charter = current.judge(&proposal.terms, application)?;
    let old = current.charter.is_some().then(|| charter.terms());
    say(title(&proposal.terms))?;
    difference(old, &proposal.terms).into_iter().try_for_each(say)?;
    safety::warnings(&charter, &proposal.terms).try_for_each(say)?;
    if let Err(too_late) = safety::check_time(&charter, &proposal.terms, now()) {
        say(format!("Warning: {too_late}."))?;
    }
    say(signatures(proposal, &charter)?)?;
    Ok(())
}

async fn sign(
    path: &Path,
    current: &Current,
    key: &Path,
    fingerprint: &str,
    force: bool,
    application: &dyn Application,
) -> anyhow::Result<()> {
    let (mut proposal, key) = (read(path)?, read_key(key)?);
    // It ends a sentence of `diff`, so it is often copied with the full stop.
    let as_read = fingerprint.trim().trim_end_matches('.');
    let is_as_read = as_read.eq_ignore_ascii_case(&proposal.terms.digest().to_string());
    ensure!(is_as_read, "these are not the terms with that fingerprint. Read them with `diff`");
    let charter = current.judge(&proposal.terms, application)?;
    safety::check(&charter, &proposal.terms)?;
    safety::check_time(&charter, &proposal.terms, now())?;
    let is_member = matches!(charter.party(&key.public()), Some(Party::Member(_)));
    ensure!(is_member, "the key is not that of a member who may sign this");
    proposal.sign(&key);
    let signed = signatures(&proposal, &charter)?;
    if quorum::is_at_stake(&charter, &proposal.terms) {
        let client = Client::connect_speaking(levels::spoken(), charter.clone(), &key).await?;
        guard_quorums(&client, &charter, &proposal.terms, &key, force).await?;
    }
    say(format!("{}\n{signed}", title(&proposal.terms)))?;
    write_file(path, proposal.to_toml())
}

/// A founder's signature is also its proof that it holds its key, so only the expelled are left out.
fn found(proposal: Proposal, out: &Path) -> anyhow::Result<()> {
    levels::spoken().require(proposal.terms.level)?;
    let charter = Charter::new(proposal.terms.clone())?;
    let signers = proposal.signers(&charter)?;
    let missing: Vec<_> = founders(&charter).filter(|member| !signers.contains(member)).collect();
    ensure!(missing.is_empty(), "it still lacks the signatures of {}", names(&charter, &missing));
    ensure!(!out.exists(), "{} exists already", out.display());
    say(title(charter.terms()))?;
    write_file(out, charter.to_toml())
}

fn founders(charter: &Charter) -> impl Iterator<Item = MemberId> {
    let members = (0..=u16::MAX).take(charter.terms().members.len()).map(MemberId);
    members.filter(|member| charter.in_good_standing(*member).is_some())
}

async fn submit(proposal: &Proposal, member: &Member, force: bool) -> anyhow::Result<()> {
    levels::spoken().require(proposal.terms.level)?;
    let client = member.connect().await?;
    let charter = client.charter();
    if charter.chain().all(|version| *version.terms() != proposal.terms) {
        proposal.check(charter)?;
        if let Some(pending) = pending_change(charter, client.now()) {
            return Err(Failure::new(Exit::Denied, format!("not saved. {pending}")).into());
        }
        let key = read_key(&member.key)?;
        guard_quorums(&client, charter, &proposal.terms, &key, force).await.map_err(|error| {
            let detail = format!("it was not sent, though an earlier attempt may count: {error}");
            Failure::new(Exit::Unknown, detail)
        })?;
    }
    let mut obstacle = None;
    let attempt = async || {
        let result = amend(&client, proposal, member.timeout).await;
        if let Err(Error::Unavailable(outage @ (Outage::Succession | Outage::Level))) = result {
            obstacle = Some(outage);
        }
        result
    };
    let chain =
        patiently(member.timeout, attempt).await.map_err(|error| explain(error, obstacle))?;
    member.keep(&chain).map_err(|error| Failure::after_saving(&error, None).into())
}

/// The notice may have run out only because replicas had an `obstacle` for as long as it lasted.
fn explain(error: Error, obstacle: Option<Outage>) -> anyhow::Error {
    match (error, obstacle) {
        (Error::Denied(Violation::Notice), Some(obstacle)) => {
            let detail =
                format!("not saved: {obstacle}. Mend that, and propose it again for a later time");
            Failure::new(Exit::Denied, detail).into()
        }
        (error @ Error::Denied(Violation::FrozenSigner), _) => {
            let detail = format!(
                "{error}. Have other members sign it too. If too few voters are left, all of them must sign, and it must \
                 replace the frozen keys that make up the threshold"
            );
            Failure::new(Exit::Denied, detail).into()
        }
        (error @ Error::Denied(Violation::FrozenVoters), _) => {
            let detail = format!(
                "{error}. Name other voters, or replace the keys that `status` shows as frozen"
            );
            Failure::new(Exit::Denied, detail).into()
        }
        (error @ Error::Denied(_), _) => Failure::new(Exit::Denied, error.to_string()).into(),
        (error, obstacle) => {
            let cause = obstacle.map_or(error, Error::from);
            let detail = format!("it may have been saved, so submit it again: {cause}");
            Failure::new(Exit::Unknown, detail).into()
        }
    }
}

/// When it is too late to submit a change, an earlier attempt may still be undecided. No replica that
/// voted for that seals the change's first epoch without knowing, so the denial waits for those seals.
pub(crate) async fn amend(
    client: &Client,
    proposal: &Proposal,
    patience: Duration,
) -> Result<Arc<Charter>, Error> {
    let result = client.amend(proposal).await;
    let charter = client.charter();
    let first = charter.epoch_of(proposal.terms.begins());
    let latest_ts = client.now() + charter.timing().horizon();
    let is_late = first < charter.epoch_of(latest_ts) + charter.notice_epochs();
    if is_late && matches!(result, Err(Error::Denied(Violation::Notice))) {
        let sealed = snapshot_after(client, charter.end_of(first).date());
        tokio::time::timeout(patience, sealed).await.or(Err(Outage::TimedOut))??;
        return client.amend(proposal).await;
    }
    result
}

async fn guard_quorums(
    client: &Client,
    charter: &Charter,
    terms: &Terms,
    key: &SecretKey,
    force: bool,
) -> anyhow::Result<()> {
    if !quorum::is_at_stake(charter, terms) {
        return Ok(());
    }
    let mut warnings = Vec::new();
    for patience in LOOKS_S.map(Duration::from_secs) {
        warnings = quorum::warnings(charter, terms, &client.status(patience).await);
        warnings.extend(quorum::of_adding(terms, key, patience)?);
        if warnings.is_empty() {
            return Ok(());
        }
    }
    if !force {
        bail!("{}. Mend or replace that first, or use --force", warnings.join("; "));
    }
    warnings.iter().for_each(|warning| eprintln!("warning: {warning}"));
    Ok(())
}

/// Members read the fingerprint to each other, to be sure that they have the same terms.
pub(crate) fn title(terms: &Terms) -> String {
    let begins = time(terms.begins().max(terms.founded));
    format!(
        "Version {}, in force from {begins}, has the fingerprint {}.",
        terms.version,
        terms.digest()
    )
}

fn signatures(proposal: &Proposal, charter: &Charter) -> anyhow::Result<String> {
    let (signers, terms) = (proposal.signers(charter)?, charter.terms());
    let needed = if proposal.terms.succeeds.is_some() {
        terms.threshold.into()
    } else {
        founders(charter).count()
    };
    let names = if signers.is_empty() { "no one".into() } else { names(charter, &signers) };
    Ok(format!("Signed by {names}: {} of the {needed} that it takes.", signers.len()))
}

fn names(charter: &Charter, members: &[MemberId]) -> String {
    Vec::from_iter(members.iter().map(|member| charter.member(*member).name.as_str())).join(", ")
}

fn read(path: &Path) -> anyhow::Result<Proposal> {
    let read = || anyhow::Ok(Proposal::from_toml(&ledgerline_input::read_text(path)?)?);
    read().with_context(|| format!("cannot read the proposal {}", path.display()))
}

fn gather(paths: &[PathBuf]) -> anyhow::Result<Proposal> {
    let (first, others) = paths.split_first().context("name a proposal")?;
    let mut all = read(first)?;
    for path in others {
        let copy = read(path)?;
        ensure!(
            copy.terms == all.terms,
            "{} has other terms than {}",
            path.display(),
            first.display()
        );
        for signature in copy.signatures {
            if !all.signatures.iter().any(|other| other.key == signature.key) {
                all.signatures.push(signature);
            }
        }
    }
    Ok(all)
}
