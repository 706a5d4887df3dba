//! `ledgerline keys`: a member's keyring. `harbor/docs/keyrings.md` and `harbor/docs/privacy.md` are the guides.

pub mod steps;

use std::fs;
use std::path::PathBuf;

use anyhow::{Context, ensure};
use ledgerline_client::secrecy::{KeyringPlace, Locked};
use ledgerline_client::{Draft, Timestamp, VaultError, read_key};
use ledgerline_gateway::json::date;
use serde_json::json;

use self::steps::{not_saved, require_member, save, tell};
use super::member::Member;
use crate::output::{count, printable, write_private_file};

// `More` are the application's actions.
#[derive(clap::Args)]
pub struct Arguments<More: clap::Subcommand> {
    #[command(subcommand)]
    action: Action<More>,
}

#[derive(clap::Subcommand)]
enum Action<More: clap::Subcommand> {
    /// List your keys and your holds.
    Show,
    /// Add a secret to your keyring, and have everyone encrypt to it.
    Rotate {
        /// Only add it. Back the keyring up, give it to all your clients, and then run `keys publish`.
        #[arg(long)]
        prepare: bool,
        /// After your member's key has been replaced: take in the secret of the old file.
        #[arg(long, value_name = "FILE")]
        old_key: Vec<PathBuf>,
        /// Give up every secret that is not here. Other members can `give-back` what those opened.
        #[arg(long)]
        lost: bool,
        /// With an older copy and a new member key: the erasures since that copy were yours, and no thief's.
        #[arg(long, requires = "lost")]
        own_erasures: bool,
        #[command(flatten)]
        consent: Reopening,
    },
    /// Have everyone encrypt to the newest secret in your keyring.
    Publish,
    /// Write a file for a member that has lost its secrets, with all the keys that you have in common.
    GiveBack {
        #[arg(value_name = "MEMBER")]
        peer: String,
        file: PathBuf,
        /// Its key that is in use, as you have heard it from that member itself.
        #[arg(long, value_name = "KEY")]
        to: String,
    },
    /// Take in the keys that a member has given back.
    Recover {
        #[arg(value_name = "MEMBER")]
        peer: String,
        file: PathBuf,
        #[command(flatten)]
        consent: Reopening,
    },
    /// Accept that lost keys will not come back.
    GiveUp(GivenUp),
    #[command(flatten)]
    More(More),
}

#[derive(clap::Args, Default)]
struct Reopening {
    /// Go ahead although an erasure cannot be repeated, so that what it erased may open again. With `--lost`, set aside
    /// the erasures since this copy, as a thief's.
    #[arg(long)]
    may_reopen: bool,
}

#[derive(clap::Args)]
#[group(required = true, multiple = false)]
struct GivenUp {
    /// Count as erased whatever is lost of your dealings with this member, which has not given the keys back.
    #[arg(value_name = "MEMBER")]
    peer: Option<String>,
    /// Go on without your first key file. No earlier request is then known by its idempotency key, so one that is
    /// repeated IS SAVED AGAIN: first make sure that no program will. Place your holds again afterwards.
    #[arg(long)]
    first_key: bool,
}

pub fn failed(error: VaultError) -> anyhow::Error {
    match error {
        VaultError::Ledger(error) => error.into(),
        VaultError::Locked(why) => why.into(),
    }
}

pub async fn run<More: clap::Subcommand>(
    member: &Member,
    Arguments { action }: Arguments<More>,
    run_more: impl AsyncFnOnce(&Member, More) -> anyhow::Result<()>,
) -> anyhow::Result<()> {
    let (vault, place) = (member.client.vault(), KeyringPlace::of(&member.keyring));
    let _turn = place.take_turn()?;
    member.client.learn_charter(member.timeout).await?;
    vault.use_keyring(&member.keyring)?;
    ensure!(vault.encrypts(), "the charter must first be amended to have the table cipherkey");
    if vault.finish_saving(&place).await.map_err(not_saved)? {
        let words =
            "Finished a change that had been interrupted. Replace every other copy of the keyring.";
        tell(member, words.into(), json!({ "finished": true }))?;
    }
    match action {
        Action::Show => show(member).await,
        Action::Rotate { prepare, old_key, lost, own_erasures, consent } => {
            let old_keys = old_key.iter().map(read_key).collect::<Result<Vec<_>, _>>()?;
            let are_ours = (own_erasures || consent.may_reopen).then_some(own_erasures);
            let draft = vault.rotated(&old_keys, lost, are_ours).await.map_err(failed)?;
            save_recovery(member, draft, consent).await?;
            let path = member.keyring.display();
            let words =
                format!("Added a secret to {path}. Back it up, and give it to all your clients.");
            tell(member, words, json!({ "keyring": path.to_string() }))?;
            if prepare { Ok(()) } else { publish(member).await }
        }
        Action::Publish => publish(member).await,
        Action::GiveBack { peer, file, to } => {
            require_member(member, &peer)?;
            let is_theirs = vault.current(&peer).await?.to_string().eq_ignore_ascii_case(to.trim());
            ensure!(is_theirs, "that is not the key that {peer} has in use");
            write_private_file(&file, member.application.give_back(vault, &peer).await?)
        }
        Action::Recover { peer, file, consent } => {
            require_member(member, &peer)?;
            let given =
                fs::read(&file).with_context(|| format!("cannot read {}", file.display()))?;
            let recovered = vault.recovered(&peer, &given).await.map_err(failed);
            let (draft, keys) =
                recovered.with_context(|| format!("cannot take that in as {peer}'s"))?;
            save_recovery(member, draft, consent).await?;
            tell(
                member,
                format!("Recovered {}.", count(keys as u64, "key")),
                json!({ "recovered": keys }),
            )
        }
        Action::GiveUp(GivenUp { peer: Some(peer), .. }) => {
            require_member(member, &peer)?;
            let mut draft = vault.draft().await.map_err(failed)?;
            draft.keyring.stop_awaiting(&peer, &[]);
            save(member, &draft).await
        }
        Action::GiveUp(_) => {
            let draft = vault.without_first_key().await.map_err(failed)?;
            let draft = draft.context("the keyring lacks nothing that can be given up")?;
            save_recovery(member, draft, Reopening::default()).await
        }
        Action::More(action) => run_more(member, action).await,
    }
}

/// Saves a draft that may have regained keys, and warns of what is still amiss.
async fn save_recovery(
    member: &Member,
    mut draft: Draft,
    consent: Reopening,
) -> anyhow::Result<()> {
    let vault = member.client.vault();
    ensure!(
        consent.may_reopen || !draft.disowns_erasures(),
        "nothing is changed: since this copy, something has been erased. Add --own-erasures if you \
         did that, or --may-reopen if a thief may have"
    );
    let checked = member.application.check_recovery(vault, &mut draft).await?;
    // By itself, the second flag would set aside the erasures that can be repeated.
    let keeps_others = draft.is_outdated() && !draft.disowns_changes();
    let flags = if keeps_others { "--own-erasures --may-reopen" } else { "--may-reopen" };
    ensure!(
        consent.may_reopen || !checked.may_reopen,
        "nothing is changed: this brings back keys under which you may have erased something, and the ledger cannot \
         repeat that. Add {flags}, and then repeat any erasure or hold of yours"
    );
    save(member, &draft).await?;
    vault.keep_gifts().await?;
    let [before, after] =
        [draft.before.keyring(), &draft.keyring].map(|it| it.names().cloned().unwrap_or_default());
    if after.private.is_none() || vault.digest_keys().await == Err(Locked::NoDigestKey.into()) {
        tracing::warn!("{}", Locked::NoDigestKey);
    }
    if after.pseudonyms.is_none() && checked.needs_pseudonyms {
        tracing::warn!("{}", Locked::NoPseudonymKey);
    }
    if before.pseudonyms.is_some() && before.pseudonyms != after.pseudonyms {
        tracing::warn!(
            "your first pseudonyms are back, so repeat any enrolment that was made or ended without them, and \
             `give-back` to any hospital that had its first offer meanwhile"
        );
    }
    if draft.disowns_changes() {
        tracing::warn!(
            "the erasures and releases since this copy may be a thief's, so repeat any that were yours"
        );
    }
    checked.warnings.iter().for_each(|warning| tracing::warn!("{warning}"));
    Ok(())
}

async fn publish(member: &Member) -> anyhow::Result<()> {
    let vault = member.client.vault();
    let key = vault.publish(&member.key).await.map_err(failed)?;
    tell(member, format!("Published {key}."), json!({ "published": key }))
}

async fn show(member: &Member) -> anyhow::Result<()> {
    let (vault, keys) = (member.client.vault(), member.client.vault().keys());
    let retired = vault.retired().await?.into_iter().map(|(key, at)| (key, Some::<Timestamp>(at)));
    for (key, retired) in retired.chain([(vault.current(member.client.name()).await?, None)]) {
        let secret = match keys.holds(&key) {
            true if key == vault.identity() => "in the key file",
            true => "in the keyring",
            false if keys.keyring().gone.contains(&key) => "gone",
            false => "missing",
        };
        let retired = retired.map(date);
        let state = retired.as_ref().map_or("in use".into(), |at| format!("retired {at}"));
        let json = json!({ "key": key, "retired": retired, "secret": secret });
        tell(member, format!("{key}  {state}, {secret}"), json)?;
    }
    let hold =
        |it: &String| tell(member, format!("hold on {}", printable(it)), json!({ "hold": it }));
    keys.keyring().holds.iter().try_for_each(hold)?;
    let nameless = member.application.count_nameless_holds(vault).await?;
    if nameless == 0 {
        return Ok(());
    }
    let words = format!("{} from a lost keyring, still in force", count(nameless as u64, "hold"));
    tell(member, words, json!({ "nameless_holds": nameless }))
}
