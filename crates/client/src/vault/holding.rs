//! Following the keyring's file as it changes.

use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

use ledgerline_secrecy::{Keyring, KeyringError, Keys, Locked};

use super::Vault;
use crate::attempt::holding::{Edition, Loaded};

/// A secret that has been destroyed in the file is dropped at the first use after this long.
const CHECKED_EVERY: Duration = Duration::from_secs(1);

fn edition(path: &Path) -> Edition {
    path.metadata().ok().map(|it| (it.ino(), it.ctime(), it.ctime_nsec()))
}

impl Vault<'_> {
    /// Uses the keyring at `path`, from whenever there is one. A member that has never rotated needs none.
    pub fn use_keyring(self, path: impl AsRef<Path>) -> Result<(), KeyringError> {
        let path = path.as_ref();
        let path = std::path::absolute(path).map_err(|it| KeyringError::File(path.into(), it))?;
        self.load(&mut self.client.holding().loaded.lock(), path)
    }

    /// A file that cannot be read may have erased any secret, so then only what is never erased is kept.
    fn load(self, loaded: &mut Loaded, path: PathBuf) -> Result<(), KeyringError> {
        let (name, edition) = (self.client.name(), edition(&path));
        let (keyring, result) = match Keyring::read(&path, name) {
            Ok(keyring) => (keyring, Ok(())),
            Err(error) => {
                let lasting = loaded.keys.keyring().lasting.clone();
                (Keyring { lasting, ..Keyring::new(name) }, Err(error))
            }
        };
        loaded.is_unreadable = result.is_err() || (edition.is_none() && path.is_symlink());
        loaded.file = Some((path, edition));
        loaded.keys = self.keys_with(keyring).into();
        self.client.holding().current.lock().remove(name);
        result
    }

    pub fn keys(self) -> Arc<Keys> {
        self.keys_checked_within(CHECKED_EVERY)
    }

    /// The same, once it has looked at the file again.
    pub fn reload(self) -> Arc<Keys> {
        self.keys_checked_within(Duration::ZERO)
    }

    /// What it would have with another keyring.
    pub fn keys_with(self, keyring: Keyring) -> Keys {
        Keys::new(&self.client.holding().identity, keyring)
    }

    fn keys_checked_within(self, age: Duration) -> Arc<Keys> {
        let mut loaded = self.client.holding().loaded.lock();
        if let Some((path, known)) = &loaded.file
            && loaded.checked.elapsed() >= age
        {
            let has_failed = loaded.is_unreadable;
            let changed = (has_failed || edition(path) != *known).then(|| path.clone());
            if let Some(Err(error)) = changed.map(|path| self.load(&mut loaded, path))
                && !has_failed
            {
                tracing::warn!(%error, "going on without the keyring's secrets until it can be read");
            }
            loaded.checked = Instant::now();
        }
        loaded.keys.clone()
    }

    /// What seems to be lacking may well be in a file that cannot be read.
    pub(super) fn unless_unreadable(self, why: Locked) -> Locked {
        if self.client.holding().loaded.lock().is_unreadable { Locked::Unreadable } else { why }
    }
}
