//! What the database's commands ask of the application that is built into the same program.

use std::collections::BTreeMap;

use futures::future::LocalBoxFuture;
use ledgerline_client::secrecy::Secret;
use ledgerline_client::{Draft, Vault, VaultError};
use ledgerline_protocol::{Charter, Entry, Key, TableTerms, Terms, Timestamp, Value};

/// An error of the ledger's must come as itself, since it decides the exit code and whether to try again.
pub type Answer<'a, T> = LocalBoxFuture<'a, anyhow::Result<T>>;

/// Gives what a key holds in the data that is being exported.
pub type Exported<'a> = &'a dyn Fn(&Key) -> anyhow::Result<Entry>;

/// What an application knows of its own tables, and the database does not. It is asked in every consortium, so it
/// must leave other tables alone.
pub trait Application: Sync {
    // Keys and records.

    /// A key or a prefix as the ledger has it, given what a user typed.
    fn stored_key<'a>(&self, vault: Vault<'a>, key: &'a str) -> Answer<'a, Key>;

    /// A record's body, decrypted with the member's keys.
    fn open<'a>(
        &self,
        vault: Vault<'a>,
        key: &'a Key,
        value: &'a [u8],
    ) -> LocalBoxFuture<'a, Result<Vec<u8>, VaultError>>;

    /// The same, with a secret that a party has disclosed.
    fn open_with(&self, secret: &Secret, key: &Key, value: &[u8]) -> Option<Vec<u8>>;

    // Exports.

    /// Whether these terms have its tables, and not others of the same names. Only then is it asked to annotate.
    fn has_tables(&self, terms: &Terms) -> bool;

    /// A row to export just after this record, for what its loading would lose.
    fn annotation(
        &self,
        key: &Key,
        value: &Value,
        written: Timestamp,
        data: Exported,
    ) -> anyhow::Result<Option<(Key, Value)>>;

    /// Whether `key` is the annotation of a record in `data`, and so is written anew with that.
    fn is_annotation(&self, key: &Key, data: Exported) -> anyhow::Result<bool>;

    // Charters.

    /// The roles of an outline that lists none.
    fn roles(&self) -> Vec<String>;

    /// An outline's `own` tables, with the application's.
    fn tables(&self, choices: Choices, own: Vec<TableTerms>) -> anyhow::Result<Tables>;

    /// Refuses terms that the database would adopt, but that would harm the application.
    fn check_terms(&self, current: Option<&Charter>, terms: &Terms) -> anyhow::Result<()>;

    /// What `status` should say of the charter.
    fn warning(&self, charter: &Charter) -> Option<String>;

    // Keyrings and erasure.

    /// What to give a member that has lost its secrets: all the keys that it has in common with this one.
    fn give_back<'a>(&self, vault: Vault<'a>, peer: &'a str) -> Answer<'a, Vec<u8>>;

    /// Takes out of a keyring's `draft` whatever it should not have regained, such as the keys of what was erased.
    fn check_recovery<'a>(&self, vault: Vault<'a>, draft: &'a mut Draft) -> Answer<'a, Recovery>;

    /// How many holds on erasure are in force that the keyring cannot name.
    fn count_nameless_holds<'a>(&self, vault: Vault<'a>) -> Answer<'a, usize>;
}

/// What an outline says of the application.
pub struct Choices {
    /// Whether the consortium is to have its tables.
    pub is_wanted: bool,
    pub has_pseudonyms: bool,
    pub has_auditors: bool,
    /// The credit limits of its accounts, by role or by name.
    pub credit: BTreeMap<String, u64>,
}

pub struct Tables {
    /// These come first, in this order.
    pub leading: Vec<TableTerms>,
    /// Each of these keeps its place in the current charter, or else comes last.
    pub added: Vec<TableTerms>,
}

/// What is amiss after a keyring has regained keys.
pub struct Recovery {
    /// Whether something that was erased may open again.
    pub may_reopen: bool,
    /// Whether the member cannot work without a key of pseudonyms.
    pub needs_pseudonyms: bool,
    pub warnings: Vec<&'static str>,
}
