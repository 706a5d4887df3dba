//! Who a command acts as, and how long it keeps trying.

use std::collections::BTreeSet;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use futures::future::try_join_all;
use ledgerline_client::{
    Charter, Client, Epoch, Error, Explanation, FileError, Key, Options, SecretKey, ShardId,
    Timestamp, Violation, read_charter, read_key,
};

use crate::application::Application;
use crate::failure::Failure;
use crate::files::DEVELOPMENT_CHARTER;
use crate::keyring::KeyringFile;
use crate::patience::patiently;

const DEVELOPMENT_MEMBER: &str = "m0";

#[derive(clap::Args)]
#[command(next_help_heading = "Options of every member's command")]
pub struct Membership {
    /// The consortium's charter. The default is where `ledgerline dev` puts it.
    #[arg(long, global = true, value_name = "FILE", env = "LEDGERLINE_CHARTER")]
    #[arg(default_value = DEVELOPMENT_CHARTER)]
    charter: PathBuf,

    /// The member's secret key.
    #[arg(long = "key", global = true, value_name = "FILE", env = "LEDGERLINE_KEY")]
    #[arg(hide_env_values = true)]
    key_file: Option<PathBuf>,

    #[command(flatten)]
    keyring: KeyringFile,

    /// Without --key: use keys/MEMBER.key, beside the charter [default: m0]
    #[arg(long = "as", global = true, value_name = "MEMBER", env = "LEDGERLINE_MEMBER")]
    member: Option<String>,

    /// How long to keep trying through conflicts and outages.
    #[arg(long, global = true, value_name = "TIME", env = "LEDGERLINE_TIMEOUT")]
    #[arg(default_value = "10s", value_parser = humantime::parse_duration)]
    timeout: Duration,

    /// Print one JSON object a line, errors included.
    #[arg(long, global = true)]
    pub json: bool,

    /// Print to standard error each attempt, the time of its phases, and the slowest replica.
    #[arg(long, global = true)]
    pub explain: bool,
}

impl Membership {
    pub async fn connect(&self, application: &'static dyn Application) -> anyhow::Result<Member> {
        let charter = Arc::new(read_charter(&self.charter).map_err(|error| {
            let advice = if self.charter.exists() {
"--charter takes the file that `charter found` or `charter fetch` wrote, not an outline or a proposal."
} else { "Start `ledgerline dev` in this folder, or name a charter with --charter." };
            advised(error, advice)
        })?);
        let name = self.member.as_deref().unwrap_or(DEVELOPMENT_MEMBER);
        let beside = self.charter.with_file_name("keys").join(format!("{name}.key"));
        let key_file = self.key_file.as_ref().unwrap_or(&beside);
        let key = read_key(key_file).map_err(|error| {
            advised(error, "Name a member's key with --key, or a development member with --as.")
        })?;
        let client = Client::connect_speaking(crate::levels::spoken(), charter, &key).await?;
        client.keep_charter_in(&self.charter);
        if self.explain {
            client.time_replies();
        }
        if self.member.is_some() && client.name() != name {
            let failure = Failure::other(format!("the key is {}'s, not {name}'s", client.name()));
            return Err(failure.advise("Leave out --as, or --key and LEDGERLINE_KEY.").into());
        }
        let keyring = self.keyring.give(&client, key_file)?;
        Ok(Member { application, client, key, keyring, timeout: self.timeout, json: self.json })
    }
}

fn table_of(key: &str) -> &str {
    key.split('/').next().unwrap_or_default()
}

fn advised(error: FileError, advice: &str) -> Failure {
    Failure::other(error.to_string()).advise(advice)
}

pub struct Member {
    pub application: &'static dyn Application,
    pub client: Client,
    pub key: SecretKey,
    pub keyring: PathBuf,
    pub timeout: Duration,
    pub json: bool,
}

impl Member {
    pub fn charter(&self) -> &Charter {
        self.client.charter()
    }

    pub fn options(&self) -> Options {
        Options { timeout: self.timeout, ..Options::default() }
    }

    pub async fn patiently<T>(
        &self,
        call: impl AsyncFnMut() -> Result<T, Error>,
    ) -> Result<T, Error> {
        patiently(self.timeout, call).await
    }

    /// A key or a prefix as the ledger has it, so that a patient's id that is typed reaches no replica.
    pub async fn stored(&self, key: &str) -> anyhow::Result<Key> {
        let hide = async || match self.application.stored_key(self.client.vault(), key).await {
            Ok(stored) => Ok(Ok(stored)),
            Err(error) => error.downcast::<Error>().map_or_else(|other| Ok(Err(other)), Err),
        };
        self.patiently(hide).await.map_err(|error| self.explain(error, [key]))?
    }

    /// The shards that can hold a key under any of `prefixes`.
    pub fn shards_under(&self, prefixes: &[String]) -> Result<Vec<ShardId>, Error> {
        let mut shards = BTreeSet::new();
        for prefix in prefixes {
            shards.extend(self.charter().scope(prefix)?.shards);
        }
        Ok(shards.into_iter().collect())
    }

    /// The time by the replicas' clocks.
    pub async fn now(&self) -> Result<Timestamp, Error> {
        Ok(self.client.present_within(self.timeout).await?.time())
    }

    /// Waits until `shards` have sealed all that was saved before now, and returns an epoch that
    /// they have all sealed.
    pub async fn sealed(&self, shards: &[ShardId]) -> Result<Epoch, Error> {
        self.client.learn_charter(self.timeout).await?;
        let wanted = self.patiently(async || self.client.await_close().await).await?;
        let each = || shards.iter().map(|shard| self.client.expect_sealed(*shard, wanted));
        let epochs = self.patiently(async || try_join_all(each()).await).await?;
        Ok(epochs.into_iter().min().unwrap_or_default())
    }

    /// If the error is a denial, adds the rules of the tables that `keys` are in, or of those among them that it blames.
    pub fn explain<'a>(
        &self,
        error: impl Into<anyhow::Error>,
        keys: impl IntoIterator<Item = &'a str>,
    ) -> anyhow::Error {
        let error = error.into();
        match error.downcast_ref::<Error>() {
            Some(denial @ Error::Denied(violation)) => {
                let mut keys = Vec::from_iter(keys);
                let culprit = Explanation::current().and_then(|it| it.culprit(denial));
                let blamed = culprit.map(|it| it.keys).unwrap_or_default();
                let is_blamed =
                    |key: &&str| blamed.iter().any(|it| table_of(it.as_str()) == table_of(key));
                if keys.iter().any(is_blamed) {
                    keys.retain(is_blamed);
                }
                Failure::of(&error).advise(self.rules(*violation, keys)).into()
            }
            _ => error,
        }
    }

    /// The same for an operation that writes `key`. The wrong party is often stopped sooner, at some other key that
    /// it may not read, and needs to hear who may write this one.
    pub fn explain_write(&self, error: anyhow::Error, key: &str) -> anyhow::Error {
        match error.downcast_ref::<Error>() {
            Some(Error::Denied(Violation::MayNotRead)) => {
                Failure::of(&error).advise(self.rules(Violation::MayNotWrite, [key])).into()
            }
            _ => self.explain(error, [key]),
        }
    }

    fn rules<'a>(&self, violation: Violation, keys: impl IntoIterator<Item = &'a str>) -> String {
        let named: Vec<&str> = keys.into_iter().map(table_of).collect();
        let charter = self.charter().at(self.client.now());
        let tables = &charter.terms().tables;
        let used = tables.iter().filter(|table| {
            table.pattern.split_once('/').is_some_and(|(name, _)| named.contains(&name))
        });
        let lines: Vec<String> = match violation {
            Violation::UnknownTable => {
                let patterns = tables.iter().map(|table| format!("  {}", table.pattern));
                ["A key has one of these forms:".to_owned()].into_iter().chain(patterns).collect()
            }
            Violation::UnknownRegion => {
                let regions: Vec<&str> = charter.regions().collect();
                vec![format!("The regions are {}.", regions.join(", "))]
            }
            Violation::BadKey => {
                used.map(|table| format!("The pattern is {}.", table.pattern)).collect()
            }
            Violation::BadRange => used
                .map(|table| {
                    if table.kind.is_counter() {
                        return "Counters cannot be scanned: `get` each by its key.".into();
                    }
                    let group = table.group.join("}, {");
                    format!("The pattern is {}, and a prefix must name {{{group}}}.", table.pattern)
                })
                .collect(),
            Violation::MayNotRead | Violation::MayNotWrite => {
                let role = self.client.role().unwrap_or("the future member");
                let grants = used.map(|table| {
                    let (verb, grants) = match violation {
                        Violation::MayNotRead => ("read", &table.read),
                        _ => ("written", &table.write),
                    };
                    format!("{} is {verb} by: {}.", table.pattern, grants.join(", "))
                });
                grants.chain([format!("You are {role} {}.", self.client.name())]).collect()
            }
            Violation::RealName => {
                vec!["`claim reference INSURER PATIENT` prints a patient's pseudonym.".into()]
            }
            Violation::WriteOnce => vec!["Use `put --create`, or `create` in a txn.".into()],
            Violation::WrongKind => vec!["Change a counter with `txn add KEY AMOUNT`.".into()],
            Violation::Unbalanced => vec!["Take from one account what you add to another.".into()],
            Violation::Fields => used
                .map(|table| {
                    let fields = table.fields.iter().map(|(name, of)| format!("{name}=<{of}>"));
                    format!("{} begins with: {}", table.pattern, Vec::from_iter(fields).join(" "))
                })
                .collect(),
            Violation::Transfer
            | Violation::Unquoted
            | Violation::Derived
            | Violation::CreditLimit => {
                vec!["docs/build/rules.md explains the rules that tables declare.".into()]
            }
            Violation::Frozen => Vec::new(),
            _ => vec!["docs/reference/limits.md has the limits.".into()],
        };
        lines.join("\n")
    }
}
