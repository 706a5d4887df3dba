//! Records whose keys are lost. A recovery changes nothing on the ledger, so no feed names them again.

use std::collections::BTreeSet;

use ledgerline_client::secrecy::Locked;
use ledgerline_client::{Key, Vault};
use ledgerline_harbor::{ClaimId, lacks_gift, origin};
use ledgerline_sql::{Connection, Error};

/// Such a record is mirrored under its stored key.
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

/// The records whose insurers have given their keys again.
pub(crate) async fn given_again(
    connection: &mut Connection,
    vault: Vault<'_>,
) -> Result<Vec<Key>, Error> {
    let mut given = Vec::new();
    for record in
        connection.texts("SELECT record FROM unreadable WHERE why = $1", &[NO_GIFT]).await?
    {
        if !lacks_gift(vault, &record.as_str().into()).await? {
            given.push(record.into());
        }
    }
    Ok(given)
}

/// Deletes the rows that a claim or a link has under its stored key, before it is read again and may have another.
pub(crate) async fn drop_stored(connection: &mut Connection, subject: &Key) -> Result<(), Error> {
    let queries: &[_] = match ClaimId::from_link_key(subject) {
        Some((id, _)) => {
            let query = "DELETE FROM writes WHERE claim = $1 AND record = $2 RETURNING claim";
            connection.texts(query, &[id.claim_key().as_str(), subject.as_str()]).await?;
            &[
                "DELETE FROM links WHERE record = $1 RETURNING claim",
                "DELETE FROM payments WHERE record = $1 RETURNING claim",
            ]
        }
        None => &[
            "DELETE FROM claims WHERE claim = $1 RETURNING claim",
            "DELETE FROM lines WHERE claim = $1 RETURNING claim",
            "DELETE FROM later_claims WHERE claim = $1 RETURNING claim",
            "DELETE FROM rulings WHERE claim = $1 RETURNING claim",
            "DELETE FROM payments WHERE claim = $1 AND record NOT LIKE 'link/%' RETURNING claim",
            "DELETE FROM writes WHERE claim = $1 AND record NOT LIKE 'link/%' RETURNING claim",
        ],
    };
    for query in
        queries.iter().chain(&["DELETE FROM unreadable WHERE record = $1 RETURNING record"])
    {
        connection.texts(query, &[subject.as_str()]).await?;
    }
    Ok(())
}

/// Those of `subjects` that are listed as having [`NO_GIFT`], which only a loaded consortium can lack.
pub(crate) async fn without_gifts(
    connection: &mut Connection,
    vault: Vault<'_>,
    subjects: &BTreeSet<Key>,
) -> Result<BTreeSet<Key>, Error> {
    let (query, mut found) =
        ("SELECT record FROM unreadable WHERE record = $1 AND why = $2", BTreeSet::new());
    if origin::loaded_before(vault.client().charter()) == std::time::UNIX_EPOCH {
        return Ok(found);
    }
    for subject in subjects {
        found.extend(
            connection.texts(query, &[subject.as_str(), NO_GIFT]).await?.into_iter().map(Key::from),
        );
    }
    Ok(found)
}
