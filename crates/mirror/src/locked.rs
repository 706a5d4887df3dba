//! Records whose keys are lost. A recovery changes nothing on the ledger, so no feed names them again.

use ledgerline_client::Vault;
use ledgerline_client::secrecy::Locked;

use crate::Error;
use crate::database::Connection;

/// What `unreadable` says of a body that does not open.
pub(crate) fn why(vault: Vault, locked: Locked) -> String {
    match locked {
        Locked::Lost => {
            format!("{locked} (as of edition {} of the keyring)", vault.keys().keyring().edition)
        }
        _ => locked.to_string(),
    }
}

/// Takes out of `unreadable` what was lost to another edition of the keyring, and says whether there was any.
pub(crate) async fn take_outdated(
    connection: &mut Connection,
    vault: Vault<'_>,
) -> Result<bool, Error> {
    let query = "DELETE FROM unreadable WHERE why LIKE $1 AND why <> $2 RETURNING record";
    let (any, present) = (format!("{}%", Locked::Lost), why(vault, Locked::Lost));
    Ok(!connection.texts(query, &[&any, &present]).await?.is_empty())
}
