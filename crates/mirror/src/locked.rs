//! Records whose keys are lost. A recovery changes nothing on the ledger, so no feed names them again.

use ledgerline_client::secrecy::Locked;
use ledgerline_client::{Key, Vault};
use ledgerline_harbor::lacks_gift;

use crate::Error;
use crate::database::Connection;

/// Such a record is listed by its stored key, and has no other rows, since its own key is not known.
pub(crate) const NO_GIFT: &str =
    "the key of its insurer's pseudonyms is lost, until that insurer's next offer";

/// What `unreadable` says of a body that does not open.
pub(crate) fn why(vault: Vault, locked: Locked) -> String {
    let recovered_in = vault.keys().keyring().lasting.as_ref().map_or(0, |it| it.recovered_in);
    match locked {
        // A key that was given up can still come back.
        Locked::Erased if recovered_in > 0 => {
            format!("{locked} (as of edition {recovered_in} of the keyring)")
        }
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
    let mut has_any = false;
    for locked in [Locked::Lost, Locked::Erased] {
        has_any |= !connection
            .texts(query, &[&format!("{locked}%"), &why(vault, locked)])
            .await?
            .is_empty();
    }
    Ok(has_any)
}

/// Takes out of `unreadable`, and gives, the records whose insurers have given their keys again.
pub(crate) async fn take_given(
    connection: &mut Connection,
    vault: Vault<'_>,
) -> Result<Vec<Key>, Error> {
    let mut given = Vec::new();
    for record in
        connection.texts("SELECT record FROM unreadable WHERE why = $1", &[NO_GIFT]).await?
    {
        if !lacks_gift(vault, &record.as_str().into()).await? {
            connection
                .texts("DELETE FROM unreadable WHERE record = $1 RETURNING record", &[&record])
                .await?;
            given.push(record.into());
        }
    }
    Ok(given)
}
