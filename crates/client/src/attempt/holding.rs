//! The secrets that a client holds, for its [`Vault`](crate::Vault).

use std::collections::HashMap;
use std::path::PathBuf;
use std::sync::{Arc, OnceLock};
use std::time::Instant;

use foldhash::fast::RandomState;
use ledgerline_protocol::{Charter, MemberId, PublicKey, SecretKey};
use ledgerline_secrecy::{CipherKey, Keyring, Keys, Names, Pseudonyms, Secret};
use parking_lot::Mutex;

/// Where each member lists its public keys.
pub(crate) const CIPHER_KEYS: &str = "cipherkey";

/// Where a member gives another the key of its pseudonyms.
pub(crate) const NAME_KEYS: &str = "namekey";

/// Whether a consortium was founded with pseudonyms. No amendment changes that, or records could not be found again.
pub fn hides_names(charter: &Charter) -> bool {
    charter.chain().last().is_some_and(|founding| has_table(founding, NAME_KEYS))
}

/// Whether a consortium began with another's records, for which someone else wrote its members' lists of keys.
pub(crate) fn was_loaded(charter: &Charter) -> bool {
    charter.chain().last().is_some_and(is_loading)
}

pub(crate) fn is_loading(version: &Charter) -> bool {
    version.is_loading() && has_table(version, CIPHER_KEYS)
}

pub(crate) fn has_table(charter: &Charter, name: &str) -> bool {
    charter.terms().tables.iter().rev().any(|table| table.name() == name)
}

pub(crate) struct Holding {
    /// Signs the member's list of keys.
    pub key: SecretKey,
    /// What the key file gives.
    pub identity: Secret,
    /// Those of the key file, unless that is not the member's first. Where it [`was_loaded`], the charter cannot tell.
    pub names: OnceLock<Option<Names>>,
    /// The edition of the keyring that has been seen to have all the digest keys which the ledger knows of.
    pub confirmed_edition: Mutex<Option<u64>>,
    pub hides_names: bool,
    pub loaded: Mutex<Loaded>,
    /// Each member's newest key, with when it was read, and the signing key that it had then.
    pub current: Mutex<HashMap<String, (Instant, PublicKey, CipherKey), RandomState>>,
    pub given: Mutex<HashMap<String, Pseudonyms, RandomState>>,
}

pub(crate) struct Loaded {
    pub keys: Arc<Keys>,
    pub file: Option<(PathBuf, Edition)>,
    /// Whether the last read failed, or found a link to nothing.
    pub is_unreadable: bool,
    pub checked: Instant,
}

/// Changes whenever the file does.
pub(crate) type Edition = Option<(u64, i64, i64)>;

impl Holding {
    pub fn new(charter: &Charter, member: MemberId, key: &SecretKey) -> Holding {
        let identity = Secret::of_signing_seed(key.expose_seed());
        let joining = charter.chain().take_while(|it| it.has_member(member)).last();
        let is_first = joining.is_some_and(|it| it.member(member).key == key.public());
        let keys = Keys::new(&identity, Keyring::new(&charter.member(member).name)).into();
        Holding {
            names: match is_first && was_loaded(charter) {
                true => OnceLock::new(),
                false => is_first.then(|| Names::of(&identity)).into(),
            },
            hides_names: hides_names(charter),
            loaded: Loaded { keys, file: None, is_unreadable: false, checked: Instant::now() }
                .into(),
            confirmed_edition: Mutex::default(),
            current: Mutex::default(),
            given: Mutex::default(),
            key: key.clone(),
            identity,
        }
    }
}
