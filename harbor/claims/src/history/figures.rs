//! The figures that an older ruling's 835 rests on, and that only a body which can be erased has.
//!
//! A newer ruling has them among its fields. For any other, a member stores them before it destroys the body's key, in
//! its own table in the patient's region. Like those fields, they are in the clear, and so need no key.

use ledgerline_client::secrecy::{Keys, Locked};
use ledgerline_client::{Client, Fields, Key, Options, Value};

use crate::store::notes::{create_missing, filed_key, has_regional_notes};
use crate::{Basis, Claim, ClaimId, Error, Record, Response, Split};

const WRITES_AT_ONCE: usize = 128;

/// Of the ruling on one stored claim, with a [`Basis`] for each line.
pub(crate) struct Figures(ClaimId, Vec<Basis>);

fn key_of(client: &Client, id: &ClaimId) -> Key {
    filed_key(client, &id.region, &("figures of a ruling", id))
}

impl Figures {
    /// Those that a claim's `records` give with the keys from `before` an erasure, if they would be missed `after` it.
    pub fn at_stake(
        id: &ClaimId,
        records: &[(Key, Value)],
        [before, after]: [&Keys; 2],
    ) -> Option<Figures> {
        // Each record as far as it opens, and whether that is all of it.
        let read = |key: Key, keys: &Keys| {
            let (_, value) = records.iter().find(|it| it.0 == key)?;
            Some(Split::of(&key, value).as_opened_by(keys))
        };
        let view = |keys| {
            let ((claim, has_claim), (ruling, has_ruling)) =
                (read(id.claim_key(), keys)?, read(id.response_key(), keys)?);
            let (mut claim, ruling) = (Claim::from_value(&claim)?, Response::from_value(&ruling)?);
            claim.unopened = (!has_claim).then_some(Locked::Erased);
            let hides_left = claim.hides_left(&ruling, (!has_ruling).then_some(Locked::Erased));
            Some((claim, ruling, hides_left.is_some()))
        };
        let (claim, ruling, was_hidden) = view(before)?;
        if !ruling.basis.is_empty() || was_hidden || claim.unopened.is_some() {
            return None;
        }
        let (bare_claim, bare_ruling, is_hidden) = view(after)?;
        let differs = is_hidden || bare_claim.reductions(&bare_ruling) != claim.reductions(&ruling);
        differs.then(|| Figures(id.clone(), claim.lasting_basis(&ruling)))
    }

    /// It is safe to repeat.
    pub async fn store(client: &Client, all: &[Figures]) -> Result<(), Error> {
        if !all.is_empty() && !has_regional_notes(client) {
            return Err(Error::OldCharter("the figures of older rulings, which their 835s need"));
        }
        for some in all.chunks(WRITES_AT_ONCE) {
            let record = |Figures(id, lines): &Figures| {
                (key_of(client, id), Basis::fields(lines).trim_start().into())
            };
            create_missing(client, Options::default(), &Vec::from_iter(some.iter().map(record)))
                .await?;
        }
        Ok(())
    }

    /// Gives the `ruling` on the stored claim `id` any that this member has stored. They never change, so it does not
    /// matter that they may be newer than a snapshot.
    pub(crate) async fn recall(
        client: &Client,
        id: &ClaimId,
        ruling: &mut Response,
    ) -> Result<(), Error> {
        if ruling.basis.is_empty()
            && has_regional_notes(client)
            && let Some(value) = Box::pin(client.get(key_of(client, id))).await?
        {
            let lines = Fields::of(&value).and_then(|it| Basis::of_lines(it, ruling.lines.len()));
            ruling.basis = lines.unwrap_or_default();
        }
        Ok(())
    }
}
