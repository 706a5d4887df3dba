//! How an 835 names its payer and its payee.
//!
//! The ledger has only their names in the charter. A hospital can write anything in an 837, so what that says of a
//! member is repeated only if the directory lists the id that it gives as that member's.

use std::collections::BTreeSet;

use ledgerline_x12::{Party, Postal};

use crate::{Directory, Organization};

const NPI_SYSTEM: &str = "http://hl7.org/fhir/sid/us-npi|";

/// What `N102` has room for.
const NAME_CHARACTERS: usize = 60;

pub(super) fn named(name: &str) -> Party {
    Party { name: name.into(), id: name.into(), ..Party::default() }
}

pub(super) fn payer(member: &str, sent: Option<&Party>, directory: &Directory) -> Party {
    let as_id = |key: &str| (!key.contains(['|', '/', ':'])).then(|| key.to_owned());
    party(member, sent, "PI", only_id(member, directory, as_id), directory)
}

pub(super) fn payee(member: &str, sent: Option<&Party>, directory: &Directory) -> Party {
    let as_npi = |key: &str| {
        let id = key.strip_prefix(NPI_SYSTEM).unwrap_or(key);
        (id.len() == 10 && id.bytes().all(|it| it.is_ascii_digit())).then(|| id.to_owned())
    };
    party(member, sent, "XX", only_id(member, directory, as_npi), directory)
}

/// Whether a `party` that has been read from an 835 is how that would name this member.
pub(super) fn stands_for(party: &Party, member: &str, directory: &Directory) -> bool {
    let listed = |key: &str| directory.members.get(key).map(String::as_str);
    if let Some(name) = listed(&party.id).or(listed(&format!("{NPI_SYSTEM}{}", party.id))) {
        return name == member;
    }
    let is_described = |it: &Organization| {
        [(&it.id, &party.id), (&it.name, &party.name)]
            .iter()
            .any(|(own, read)| !own.is_empty() && own == read)
    };
    directory.organizations.get(member).is_some_and(is_described)
        || party.id == member
        || party.name == member.get(..NAME_CHARACTERS).unwrap_or(member)
}

/// One 835 is of many claims, of which only some may give a party's address.
pub(super) fn fullness(party: &Party) -> (bool, bool) {
    (party.address != Postal::default(), party.position > 0)
}

/// The id that the directory's `members` list for it, if they list just one.
fn only_id(
    member: &str,
    directory: &Directory,
    as_id: impl Fn(&str) -> Option<String>,
) -> Option<String> {
    let keys = directory.members.iter().filter(|(_, name)| *name == member);
    let mut ids = BTreeSet::from_iter(keys.filter_map(|(key, _)| as_id(key)));
    ids.pop_first().filter(|_| ids.is_empty())
}

fn party(
    member: &str,
    sent: Option<&Party>,
    qualifier: &str,
    id: Option<String>,
    directory: &Directory,
) -> Party {
    let Organization { name, id: listed, tax_id, street, city, state, postal_code, country } =
        directory.organizations.get(member).cloned().unwrap_or_default();
    let is_its_own = |it: &&Party| directory.members.get(&it.id).is_some_and(|it| it == member);
    let mut party = match (sent.filter(is_its_own), Some(listed).filter(|it| !it.is_empty()).or(id))
    {
        (Some(sent), _) => sent.clone(),
        (None, Some(id)) => Party { qualifier: qualifier.into(), id, ..named(member) },
        (None, None) => named(member),
    };
    for (field, given) in [(&mut party.name, name), (&mut party.tax_id, tax_id)] {
        if !given.is_empty() {
            *field = given;
        }
    }
    let address = Postal { street, city, state, postal_code, country };
    if address != Postal::default() {
        party.address = address;
    }
    party
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_party_stands_for_its_own_member_and_not_for_one_whose_name_begins_alike() {
        let names = ["blue-cross-blue-shield-texas", "blue-cross-blue-shield-ohio"];
        let mut directory = Directory::default();
        let fitting =
            |party: &Party, directory: &Directory| names.map(|it| stands_for(party, it, directory));
        assert_eq!(fitting(&payer(names[0], None, &directory), &directory), [true, false]);

        directory.members.insert("60054".into(), names[0].into());
        let sent = Party { id: "60054".into(), ..named(names[1]) };
        assert_eq!(fitting(&payer(names[0], Some(&sent), &directory), &directory), [true, false]);
        let unlisted = Party { name: "BLUE".into(), ..sent };
        assert_eq!(fitting(&unlisted, &Directory::default()), [false, false]);
    }
}
