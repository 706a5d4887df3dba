//! Keeping the pages of a scan to one moment, though the gateway remembers nothing.
//!
//! A page that has more after it adds its moment to `scanned.through`, which the caller sends back as `after`.

use ledgerline_client::{Epoch, KeyRange, RangeRead, Snapshot, limits};
use ledgerline_protocol::scan_version;

use crate::extract::malformed;
use crate::{Problem, ProblemType};

/// No key has an empty segment. The space sorts first, so a release that takes it all for a key goes on at the same place.
const BEFORE_MOMENT: &str = " //";

pub(crate) enum PageMoment {
    Snapshot(Epoch),
    /// A first page, of what was then the present. It is of any moment at which its range has this `version`.
    Present {
        version: String,
        after: Option<String>,
    },
}

/// The key in a bound, without any moment.
pub(crate) fn key_in(bound: &str) -> &str {
    bound.split_once(BEFORE_MOMENT).map_or(bound, |(key, _)| key)
}

impl PageMoment {
    pub fn of(page: &RangeRead, epoch: Option<Epoch>) -> PageMoment {
        let present = || PageMoment::Present {
            version: scan_version(&page.rows).to_string(),
            after: page.range.after.as_ref().map(ToString::to_string),
        };
        epoch.map_or_else(present, PageMoment::Snapshot)
    }

    pub fn add_to(&self, through: &mut String) {
        let moment = match self {
            PageMoment::Snapshot(epoch) => epoch.0.to_string(),
            PageMoment::Present { version, after } => {
                format!("{version}/{}", after.as_deref().unwrap_or_default())
            }
        };
        through.extend([BEFORE_MOMENT, &moment]);
    }

    pub fn named_by(after: &str) -> Result<Option<PageMoment>, Problem> {
        let Some((_, moment)) = after.split_once(BEFORE_MOMENT) else { return Ok(None) };
        let unknown = |_| malformed("\"after\" is neither a key nor a page's \"scanned.through\"");
        Ok(Some(match moment.split_once('/') {
            None => PageMoment::Snapshot(Epoch(moment.parse().map_err(unknown)?)),
            Some((version, after)) => PageMoment::Present {
                version: version.into(),
                after: (!after.is_empty()).then(|| after.into()),
            },
        }))
    }

    pub fn epoch(&self) -> Option<Epoch> {
        match self {
            PageMoment::Snapshot(epoch) => Some(*epoch),
            PageMoment::Present { .. } => None,
        }
    }

    /// Fails unless a first page, which the range `rest` follows, is the same in `snapshot`.
    pub async fn confirm(&self, rest: &KeyRange, snapshot: &Snapshot) -> Result<(), Problem> {
        let PageMoment::Present { version, after } = self else { return Ok(()) };
        let (after, through) = (after.as_deref().map(Into::into), rest.after.clone());
        let first = KeyRange { prefix: rest.prefix.clone(), after, through };
        let found = snapshot.read_range(first, limits::SCAN_ROWS).await?;
        if !found.more && scan_version(&found.rows).to_string() == *version {
            return Ok(());
        }
        let detail = "the first page has changed. Scan again from the start, with an \"epoch\" from /v1/snapshot";
        Err(Problem::new(ProblemType::Conflict, detail).about(&rest.prefix))
    }
}
