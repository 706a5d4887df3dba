//! No hospital is given a replica to run.
//!
//! An offer gives a hospital the key of that insurer's pseudonyms. With a replica's disk as well, it could name its rivals'
//! patients, whose procedures and amounts are in the clear. Every shard is in a region, and has such records.
//! A member that was once a hospital still has that key, whatever its role is now.

use ledgerline_client::{Charter, ReplicaId, ShardId, TableTerms, Terms};

use crate::{Claim, HOSPITAL, Record};

#[derive(Debug, thiserror::Error)]
#[error(
    "{hospital} is or was a hospital, and with the disk of {seat} it could name other hospitals' patients. Give that seat \
     to an insurer, or to another member with a neutral role"
)]
pub struct HospitalSeat {
    pub seat: ReplicaId,
    pub hospital: String,
}

fn claims(terms: &Terms) -> Option<&TableTerms> {
    let is_harbors = |it: &&TableTerms| {
        it.name() == Claim::NAME && it.pattern.ends_with("{patient}/{provider}/{payer}/{id}")
    };
    terms.tables.iter().find(is_harbors)
}

/// Whether these are the terms of a consortium that runs Harbor.
pub fn has_tables(terms: &Terms) -> bool {
    claims(terms).is_some()
}

/// Those that the newest terms of `charter` give.
pub fn hospital_seats(charter: &Charter) -> impl Iterator<Item = HospitalSeat> {
    seats_in(charter.terms(), Some(charter))
}

/// There are none without Harbor's tables. The `earlier` charter shows who has been a hospital under them.
fn seats_in<'a>(
    terms: &'a Terms,
    earlier: Option<&'a Charter>,
) -> impl Iterator<Item = HospitalSeat> {
    let shards = (0..=u16::MAX).map(ShardId).zip(&terms.shards).filter(|_| has_tables(terms));
    let seats = shards.flat_map(|(id, shard)| id.replicas().zip(&shard.replicas));
    let is_hospital = move |name: &str| {
        let versions = earlier.into_iter().flat_map(Charter::chain).map(Charter::terms);
        let versions = versions.chain([terms]).filter(|it| has_tables(it));
        versions.flat_map(|it| &it.members).any(|it| it.name == name && it.role == HOSPITAL)
    };
    seats
        .filter(move |(_, it)| is_hospital(&it.operator))
        .map(|(seat, it)| HospitalSeat { seat, hospital: it.operator.clone() })
}

/// Refuses `terms` that show a hospital a shard's records, unless the `current` ones have: it may keep its seat under
/// a new key, and in both halves of a split. A consortium that is founded for loading keeps the seats of the one before.
pub fn check_seats(current: Option<&Charter>, terms: &Terms) -> Result<(), HospitalSeat> {
    if current.is_none() && terms.loading {
        return Ok(());
    }
    let held = Vec::from_iter(current.into_iter().flat_map(hospital_seats));
    let is_new = |new: &HospitalSeat| {
        let shards = [
            Some(new.seat.shard),
            terms.newborn().find(|it| *it == new.seat.shard).and_then(|it| terms.parent_of(it)),
        ];
        !held.iter().any(|it| it.hospital == new.hospital && shards.contains(&Some(it.seat.shard)))
    };
    seats_in(terms, current).find(is_new).map_or(Ok(()), Err)
}
