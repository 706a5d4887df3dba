//! The table `mirror`, whose one row says whose mirror it is and how far it has got.

use ledgerline_client::{Charter, Client, Epoch};
use ledgerline_harbor::origin::loaded_before;
use ledgerline_sql::{Connection, Error, Owner, Progress, Table};
use serde::{Deserialize, Serialize};
use serde_json::json;

use crate::backlog::Backlog;

/// Raise it when a table, or the meaning of a column, changes. [`Place::establish`] converts the earlier ones.
const FORMAT: u32 = 3;

/// The same, with [`Place::renamed`] tables. A build that would use the member's own in their place must refuse it.
const FORMAT_RENAMED: u32 = 4;

/// What `format-3.sql` creates. A member may have given these names to things of its own.
const LATER_NAMES: [&str; 7] = [
    "later_claims",
    "writes",
    "receipts",
    "receipts_pending",
    "seals",
    "missed_receipts",
    "charter",
];

/// The tables whose changes it follows.
pub(crate) const FOLLOWED: [&str; 3] = ["status", "refund", "link"];

/// The tables that have times.
const TIMED: [&str; 5] = ["mirror", "claims", "rulings", "payments", "receipts"];

const MIRROR: Table = Table { name: "mirror", key: "member" };

const CREATE: &str = "
CREATE TABLE IF NOT EXISTS mirror (
    member        TEXT PRIMARY KEY,
    as_of         TIMESTAMPTZ NOT NULL,
    complete      BOOLEAN NOT NULL,
    balance_cents BIGINT,
    place         TEXT NOT NULL
)";

/// Every record that was written by the end of `epoch` is in the tables as it then stood, or is in `backlog`.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Place {
    format: u32,
    #[serde(flatten)]
    owner: Owner,
    epoch: u64,
    pub backlog: Backlog,
    /// The version of the charter for whose change of the member's rights everything was last loaded again.
    #[serde(default)]
    rights: u32,
    /// Those of the [`LATER_NAMES`] that were taken, so that the mirror's own have a prefix.
    #[serde(default)]
    renamed: Vec<String>,
}

impl Place {
    fn beginning(client: &Client) -> Place {
        let (backlog, renamed) = Default::default();
        Place { format: FORMAT, owner: Owner::of(client), epoch: 0, backlog, rights: 0, renamed }
    }

    /// Has `connection` use the names that this mirror's tables have.
    pub async fn learn_names(connection: &mut Connection) -> Result<(), Error> {
        let text = connection.text("SELECT place FROM mirror").await?.ok_or(Error::Format)?;
        connection.renamed = serde_json::from_str::<Place>(&text).or(Err(Error::Format))?.renamed;
        Ok(())
    }

    /// Loads everything again if the member's role or grants have changed, since feeds have left out what it
    /// could not read. So it does after a loader has been at work, which writes a claim's records without its status.
    pub fn follow_rights(&mut self, client: &Client, governing: &Charter) {
        let rights = |version: &Charter| {
            let role = version.in_good_standing(client.member()).map(|it| it.role.clone());
            let tables = version.terms().tables.iter().filter(|it| FOLLOWED.contains(&it.name()));
            (role, Vec::from_iter(tables.map(|it| it.read.clone())), loaded_before(version))
        };
        let mut unseen = governing.chain().take_while(|it| it.version() > self.rights);
        let is_change = |it: &&Charter| {
            let as_member = it.earlier().filter(|old| old.member_named(client.name()).is_some());
            as_member.is_some_and(|old| rights(old) != rights(it))
        };
        if let Some(changed) = unseen.find(is_change) {
            (self.rights, self.backlog) = (changed.version(), Backlog::default());
            self.backlog.add_since(client, governing.end_of(Epoch(0)));
        }
    }

    /// Creates the tables if there are none, and otherwise checks whose they are. Those of format 2 are
    /// extended, and every row is then loaded again over itself.
    pub async fn establish(connection: &mut Connection, client: &Client) -> Result<(), Error> {
        connection.begin_alone().await?;
        connection.create(CREATE).await?;
        let format = Place::lock(connection, client).await?.map(|place| place.format);
        // A mirror of format 2 has no `receipts`, so a table of that name is its user's.
        let has_receipts = format >= Some(FORMAT);
        for table in
            TIMED.into_iter().filter(|it| format.is_some() && (has_receipts || *it != "receipts"))
        {
            connection.retype_times(table, "").await?;
        }
        match format {
            Some(FORMAT..) => return connection.commit().await,
            Some(_) => {}
            None => create_schema(connection).await?,
        }
        let mut renamed = connection.names().await?;
        renamed.retain(|name| LATER_NAMES.contains(&name.as_str()));
        connection.renamed.clone_from(&renamed);
        connection.create(include_str!("../format-3.sql")).await?;
        let format = if renamed.is_empty() { FORMAT } else { FORMAT_RENAMED };
        let as_of = client.charter().end_of(Epoch(0));
        let progress = Progress { as_of, complete: false, records: 0 };
        let place = Place { format, renamed, ..Place::beginning(client) };
        place.commit(connection, Epoch(0), progress, None).await
    }

    /// Begins a transaction, and locks the row until its end. So two mirrors of one database take turns.
    pub async fn begin(
        connection: &mut Connection,
        client: &Client,
    ) -> Result<Option<Place>, Error> {
        connection.begin().await?;
        Ok(Place::lock(connection, client).await?.filter(|place| place.format >= FORMAT))
    }

    async fn lock(connection: &mut Connection, client: &Client) -> Result<Option<Place>, Error> {
        let locked = connection.text("UPDATE mirror SET member = member RETURNING place").await?;
        let Some(text) = locked else { return Ok(None) };
        let place = serde_json::from_str::<Place>(&text).ok();
        let place =
            place.filter(|it| (2..=FORMAT_RENAMED).contains(&it.format)).ok_or(Error::Format)?;
        place.owner.require(client)?;
        connection.renamed.clone_from(&place.renamed);
        Ok(Some(place))
    }

    pub fn epoch(&self) -> Epoch {
        Epoch(self.epoch)
    }

    /// Moves on to `epoch`, in the same transaction as the rows that were read there.
    pub async fn commit(
        self,
        connection: &mut Connection,
        epoch: Epoch,
        progress: Progress,
        balance: Option<i64>,
    ) -> Result<(), Error> {
        let row = json!({
            "member": self.owner.member,
            "as_of": humantime::format_rfc3339_micros(progress.as_of.date()).to_string(),
            "complete": progress.complete,
            "balance_cents": balance,
            "place": json!(Place { epoch: epoch.0, ..self }).to_string(),
        });
        connection.upsert(MIRROR, &[row]).await?;
        connection.commit().await
    }
}

/// The two databases have no arithmetic on dates in common, so a view does it for the queries that need it.
async fn create_schema(connection: &mut Connection) -> Result<(), Error> {
    let age = match connection.is_sqlite() {
        true => "(strftime('%s', as_of) - strftime('%s', submitted_at)) / 86400",
        false => "CAST(EXTRACT(DAY FROM as_of - submitted_at) AS INTEGER)",
    };
    connection.create(include_str!("../schema.sql")).await?;
    let view = format!(
        "CREATE VIEW open_claims AS SELECT claims.*, {age} AS age_days FROM claims, mirror
         WHERE stage IN ('submitted', 'approved')"
    );
    connection.run(&view).await
}
