//! The secret that lets a caller act as the member.

use std::fs::File;
use std::io::{self, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};

use ledgerline_protocol::{Digest, Hasher};
use subtle::ConstantTimeEq;

const SHORTEST: usize = 32;

/// It has no `Debug` or `Display`, so that it cannot reach a log by accident.
#[derive(Clone)]
pub struct Token(String);

#[derive(Debug, thiserror::Error)]
pub enum TokenError {
    #[error("cannot use {} for the token", .0.display())]
    File(PathBuf, #[source] io::Error),
    #[error(
        "the token in {} must be {SHORTEST} or more visible ASCII characters: delete the file to \
         have one made",
        .0.display()
    )]
    Weak(PathBuf),
}

impl Token {
    pub fn random() -> Token {
        Token(hex::encode(rand::random::<[u8; 24]>()))
    }

    /// Reads the token in the file at `path`. If there is none, it makes one for the owner's eyes.
    pub fn read_or_create(path: &Path) -> Result<Token, TokenError> {
        let failed = |error| TokenError::File(path.to_owned(), error);
        if !path.try_exists().map_err(failed)? {
            let file = File::options().write(true).create_new(true).mode(0o600).open(path);
            file.and_then(|mut file| writeln!(file, "{}", Token::random().0)).map_err(failed)?;
        }
        let text = ledgerline_input::read_text(path).map_err(failed)?.trim().to_owned();
        let strong = text.len() >= SHORTEST && text.bytes().all(|byte| byte.is_ascii_graphic());
        strong.then_some(Token(text)).ok_or_else(|| TokenError::Weak(path.to_owned()))
    }

    pub fn reveal(&self) -> &str {
        &self.0
    }

    /// Comparing hashes keeps the time from depending on how long the guess is, too.
    pub(crate) fn matches(&self, guess: &str) -> bool {
        let hash = |text: &str| -> Digest { Hasher::new("gateway token").with(text).finish() };
        hash(&self.0).0.ct_eq(&hash(guess).0).into()
    }
}

#[cfg(test)]
mod tests {
    use std::fs;
    use std::os::unix::fs::PermissionsExt;

    use super::*;

    #[test]
    fn a_new_token_is_private_lasts_and_matches_only_itself() {
        let dir = tempfile::tempdir().unwrap();
        let path = dir.path().join("token");
        let secret = Token::read_or_create(&path).unwrap().0;
        assert_eq!(fs::metadata(&path).unwrap().permissions().mode() & 0o777, 0o600);
        let token = Token::read_or_create(&path).unwrap();
        assert!(token.matches(&secret));
        for guess in ["", &secret[1..], &format!("{secret}0"), Token::random().reveal()] {
            assert!(!token.matches(guess));
        }
    }

    #[test]
    fn an_empty_or_short_token_is_refused() {
        let file = tempfile::NamedTempFile::new().unwrap();
        for text in ["", "\n", "hunter2", &"two words ".repeat(9)] {
            fs::write(&file, text).unwrap();
            assert!(matches!(Token::read_or_create(file.path()), Err(TokenError::Weak(_))));
        }
    }
}
