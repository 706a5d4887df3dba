//! Starting a client from a member's files.

use std::path::Path;

use ledgerline_secrecy::Keyring;
use ledgerline_transport::{read_charter, read_key};

use crate::{Client, Error};

impl Client {
    /// [Connects](Self::connect) as the shell does: it uses the keyring that is beside the `key`, and
    /// [keeps](Self::keep_charter_in) the file of the `charter` up to date.
    pub async fn open(charter: impl AsRef<Path>, key: impl AsRef<Path>) -> Result<Client, Error> {
        let (chain, secret) =
            (read_charter(&charter).map_err(setup)?, read_key(&key).map_err(setup)?);
        let client = Client::connect(chain.into(), &secret).await?;
        client.keep_charter_in(charter);
        client.vault().use_keyring(Keyring::beside(key.as_ref())).map_err(setup)?;
        Ok(client)
    }
}

fn setup(why: impl ToString) -> Error {
    Error::Setup(why.to_string())
}
