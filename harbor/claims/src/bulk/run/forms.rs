//! What a run is asked, and what it tells. Every interface has the same JSON.

use ledgerline_client::Header;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::{Cents, ClaimId, Stage};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize, ToSchema)]
#[serde(rename_all = "lowercase", try_from = "String")]
pub enum Task {
    Adjudicate,
    Pay,
}

impl TryFrom<String> for Task {
    type Error = &'static str;

    fn try_from(word: String) -> Result<Task, &'static str> {
        match &*word {
            "adjudicate" => Ok(Task::Adjudicate),
            "pay" => Ok(Task::Pay),
            _ => Err("a run's task is `adjudicate` or `pay`"),
        }
    }
}

impl Task {
    /// That of the claims which wait for it.
    pub(super) fn stage(self) -> Stage {
        match self {
            Task::Adjudicate => Stage::Submitted,
            Task::Pay => Stage::Approved,
        }
    }

    /// Whether the result of one depends on the other's.
    pub(super) fn links(self, a: &ClaimId, b: &ClaimId) -> bool {
        self == Task::Adjudicate && (&a.region, &a.patient) == (&b.region, &b.patient)
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
#[serde(tag = "result", rename_all = "lowercase")]
pub enum Verdict {
    /// With what the insurer owes.
    Approved {
        cents: Cents,
    },
    Denied,
    Paid {
        cents: Cents,
    },
    /// It is still waiting.
    Skipped {
        reason: String,
    },
    /// Someone else has ruled on it, paid it or voided it since it was listed.
    Gone,
}

#[derive(Clone, Debug, Serialize)]
pub struct Handled {
    /// Its key.
    pub claim: String,
    #[serde(flatten)]
    pub verdict: Verdict,
}

/// Some claims that a run is done with.
#[derive(Debug, Serialize)]
pub struct Step {
    pub claims: Vec<Handled>,
    /// Those that saved them, and any whose outcome is unknown.
    #[serde(skip)]
    pub transactions: Vec<Header>,
    /// How many claims it is done with in all, and how many it has found so far.
    pub done: usize,
    pub listed: usize,
}

/// Payments, or rulings with what the insurer owes by them.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, ToSchema)]
pub struct Sum {
    pub claims: u64,
    pub cents: u64,
}

impl Sum {
    pub(super) fn add(&mut self, cents: Cents) {
        (self.claims, self.cents) = (self.claims + 1, self.cents + u64::from(cents));
    }
}

/// A run's control total.
#[derive(Clone, Debug, Default, Serialize, ToSchema)]
pub struct Total {
    /// What this run saved, by its own count.
    pub saved: Sum,
    /// How many of those are denials.
    pub denied: u64,
    /// Claims that are still waiting.
    pub skipped: u64,
    /// Claims that someone else dealt with first.
    pub gone: u64,
    /// All of this insurer's payments or rulings from `since` up to `before`, read back from the sealed ledger.
    pub ledger: Sum,
    /// The part of those that this run's transactions did not write.
    pub others: Sum,
    /// Whether `ledger` is exactly `saved` and `others`.
    pub agrees: bool,
    pub since: String,
    pub before: String,
    /// If it stopped at its limit: the `after` with which to go on.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub next: Option<String>,
}

impl Total {
    pub(super) fn count(&mut self, claim: &Handled) {
        match claim.verdict {
            Verdict::Approved { cents } | Verdict::Paid { cents } => self.saved.add(cents),
            Verdict::Denied => {
                self.saved.add(0);
                self.denied += 1;
            }
            Verdict::Skipped { .. } => self.skipped += 1,
            Verdict::Gone => self.gone += 1,
        }
    }
}
