//! What the ledger remembers of each change of a keyring. It outlasts every copy of the file.

use serde::{Deserialize, Serialize};

use crate::{Fingerprint, Keyring, Names};

/// One change, as its write-once record has it.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(default)]
pub struct Revision {
    pub edition: u64,
    /// The name of the [draft](crate::KeyringPlace::write_draft) that is this edition.
    pub draft: String,
    /// The editions after this one, if any, may be a thief's.
    pub disowns_after: Option<u64>,
    /// Whether a later one has said so of this one.
    #[serde(skip)]
    pub is_disowned: bool,
    pub pseudonyms: Option<Fingerprint>,
    /// Of [`Names::digest_keys`]. It is empty while one of them is missing.
    pub digest_keys: Vec<Fingerprint>,
    pub remembers_since: u64,
    /// What the application has noted, under the digest key.
    #[serde(with = "hex")]
    note: Vec<u8>,
}

impl Revision {
    /// Without a digest key it has no note.
    pub fn of(keyring: &Keyring, draft: String, note: Option<Vec<u8>>) -> Revision {
        let (edition, names) = (keyring.edition, keyring.names().cloned().unwrap_or_default());
        let all = names.digest_keys().filter(|_| names.private.is_some());
        let note = names.private.as_ref().zip(note);
        Revision {
            edition,
            draft,
            disowns_after: None,
            is_disowned: false,
            pseudonyms: names.pseudonyms.as_ref().map(|key| key.fingerprint()),
            digest_keys: all.map(|key| key.fingerprint()).collect(),
            remembers_since: names.remembers_since,
            note: note.map_or(Vec::new(), |(key, note)| key.encrypt(&place(edition), note)),
        }
    }

    /// What is no such record says nothing.
    pub fn decode(bytes: &[u8]) -> Revision {
        serde_json::from_slice(bytes).unwrap_or_default()
    }

    pub fn encode(&self) -> Vec<u8> {
        serde_json::to_vec(self).expect("it has no maps")
    }
}

fn place(edition: u64) -> String {
    format!("keyring {edition}")
}

/// Oldest first.
#[derive(Clone, Debug, Default)]
pub struct History(Vec<Revision>);

impl History {
    pub fn push(&mut self, revision: Revision) {
        revision.disowns_after.into_iter().for_each(|edition| self.disown_after(edition));
        self.0.push(revision);
    }

    pub fn disown_after(&mut self, edition: u64) {
        for later in self.0.iter_mut().filter(|it| it.edition > edition) {
            (later.is_disowned, later.pseudonyms, later.digest_keys) = (true, None, Vec::new());
        }
    }

    pub fn last(&self) -> Option<&Revision> {
        self.0.last()
    }

    /// Which pseudonym key the member last had.
    pub fn pseudonyms(&self) -> Option<Fingerprint> {
        self.0.iter().rev().find_map(|it| it.pseudonyms)
    }

    /// The last revision at which it had all its digest keys.
    pub fn last_with_digest_keys(&self) -> Option<&Revision> {
        self.0.iter().rfind(|it| !it.digest_keys.is_empty())
    }

    /// Those that these `names` open, each with its revision.
    pub fn notes(&self, names: &Names) -> Vec<(&Revision, Vec<u8>)> {
        let open = |it: &Revision| {
            names.digest_keys().find_map(|key| key.open(&place(it.edition), &it.note))
        };
        self.0.iter().filter_map(|it| Some((it, open(it)?))).collect()
    }
}
