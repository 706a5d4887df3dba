//! What a caller can choose about one transaction.

use std::time::Duration;

use ledgerline_protocol::Key;

use crate::time::TIMEOUT;

/// How to run one transaction.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Options {
    /// Of all of a member's transactions with the same key, at most one is ever saved, whichever
    /// clients run them and however they crash. The others end in [`AlreadySaved`](crate::Error::AlreadySaved) if they
    /// have the same `request`, and in [`KeyReused`](crate::Error::KeyReused) if not.
    pub idempotency_key: Option<Vec<u8>>,
    /// What the idempotency key stands for, in any form: the closure's arguments, say. It may be
    /// left out if the closure reads nothing, and is then what the closure writes.
    pub request: Option<Vec<u8>>,
    /// By when it ends. Nothing is sent in the last 40%, so that what was sent is decided in time.
    /// Only a shard without its quorum is waited for longer, until the last 20%.
    pub timeout: Duration,
    /// Lets it commit as one transaction with the other calls that this client has queued for this
    /// key, so that the key is no longer limited to one update for each commit.
    ///
    /// The calls run in turn, and each sees the writes of those before it. Each gets its own result
    /// once the batch is saved, with the batch's proof and parts. Those show the others' writes too, unless
    /// they [concern](crate::Transaction::concerns) other parties. If none is queued, it goes by itself at once.
    pub batch_on: Option<Key>,
    /// Has the replicas vote even if it writes nothing, so that there is a proof of what it read.
    /// It then takes locks, as a writer does.
    pub prove: bool,
    /// Sends even a transaction that breaks the rules, to show that the replicas enforce them.
    pub skip_local_checks: bool,
}

impl Default for Options {
    fn default() -> Options {
        Options {
            idempotency_key: None,
            request: None,
            timeout: TIMEOUT,
            batch_on: None,
            prove: false,
            skip_local_checks: false,
        }
    }
}

impl Options {
    pub fn idempotent(key: impl Into<Vec<u8>>) -> Options {
        Options { idempotency_key: Some(key.into()), ..Options::default() }
    }

    /// An idempotency key that is given as text. An HTTP header drops the spaces and the quotes around its value, so
    /// text that has any would be another key at a gateway.
    pub fn key_of_text(text: &str) -> Result<&[u8], &'static str> {
        let is_quoted = text.strip_prefix('"').is_some_and(|rest| rest.ends_with('"'));
        match text {
            "" => Err("the idempotency key is empty"),
            _ if is_quoted || text.trim_ascii() != text => {
                Err("an idempotency key must not be in quotes, nor begin or end with a space")
            }
            _ => Ok(text.as_bytes()),
        }
    }

    pub fn with_request(self, request: impl Into<Vec<u8>>) -> Options {
        Options { request: Some(request.into()), ..self }
    }

    pub fn batched(key: impl Into<Key>) -> Options {
        Options { batch_on: Some(key.into()), ..Options::default() }
    }
}
