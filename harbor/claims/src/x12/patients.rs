//! Which enrolled patient an 837's claim is for. That goes by the person whom it describes, in whichever loop.

use ledgerline_x12::Party;

use super::unmapped::{Unmapped, unlisted};
use crate::{Directory, Patient};

/// What a first name has in it while a newborn has none. Twins then share it.
const PLACEHOLDERS: [&str; 4] = ["BABY", "INFANT", "NEWBORN", "TWIN"];

/// A dependant must be listed, so that no name becomes part of a key.
pub(super) fn patient(
    subscriber: &Party,
    dependant: Option<&Party>,
    [provider, payer]: [&String; 2],
    directory: &Directory,
) -> Result<Patient, Unmapped> {
    let (id, person) = (&subscriber.id, dependant.unwrap_or(subscriber));
    let key = key_of(id, person);
    let own = directory.patient_at(payer, &person.id).filter(|_| person.id != *id);
    if let Some(listed) = own.or(directory.patient_at(payer, &key)).or(directory.patients.get(&key))
    {
        return Ok(listed.clone());
    }
    if dependant.is_some() || resembles_a_relative(subscriber, payer, directory) {
        return Err(unlisted(person, "patients", &key));
    }
    // A member id is its insurer's own, and at another it may be someone else's. So an entry that names no insurer
    // holds only while the directory lists no other.
    let is_only_insurer = || directory.members.values().all(|it| it == provider || it == payer);
    match (directory.patient_at(payer, id), directory.patients.get(id), &directory.region) {
        (Some(listed), ..) => Ok(listed.clone()),
        (_, Some(listed), _) if is_only_insurer() => Ok(listed.clone()),
        (_, None, Some(region)) => Ok(Patient { region: region.clone(), id: id.clone() }),
        _ => Err(unlisted(subscriber, "patients", &format!("{payer}|{id}"))),
    }
}

/// All that tells a `person` from the others under one member `id`. A dependant seldom has an id in an 837, and twins
/// share a birthday.
fn key_of(id: &str, person: &Party) -> String {
    let Party { name, first_name, middle_name, suffix, sex, born, .. } = person;
    let given = [first_name, middle_name, suffix].into_iter().filter(|it| !it.is_empty());
    let mut names = Vec::from_iter(given.map(String::as_str)).join(" ");
    let first_name = first_name.to_uppercase();
    if PLACEHOLDERS.iter().any(|it| first_name.contains(it)) {
        names = format!("{names}|{name}|{sex}");
    }
    format!("{id}|{}|{}", born.as_deref().unwrap_or_default(), names.to_uppercase())
}

/// Whether someone who is listed under a `subscriber`'s member id has the same birthday or first name.
fn resembles_a_relative(subscriber: &Party, payer: &str, directory: &Directory) -> bool {
    let Party { id, first_name, born, .. } = subscriber;
    let first_word = |names: &str| names.split([' ', '|']).next().map(str::to_uppercase);
    let is_alike = |(day, names): (&str, &str)| {
        born.as_deref() == Some(day) || first_word(names) == first_word(first_name)
    };
    [format!("{id}|"), format!("{payer}|{id}|")].iter().any(|start| {
        let keys = directory.patients.range(start.clone()..);
        let family = keys.map_while(|(key, _)| key.strip_prefix(start));
        family.filter_map(|it| it.split_once('|')).any(is_alike)
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    /// As its last, first and middle name, its suffix, its sex and its birthday.
    fn person(text: &str) -> Party {
        let parts = Vec::from_iter(text.split('*').map(String::from));
        let [name, first_name, middle_name, suffix, sex, born] = parts.try_into().unwrap();
        let born = Some(born).filter(|it| !it.is_empty());
        Party { name, first_name, middle_name, suffix, sex, born, ..Party::default() }
    }

    /// The patient's id, or else the key that is asked for.
    fn found(text: &str, is_dependant: bool, directory: &Directory) -> Result<String, String> {
        let insured = if is_dependant { Party::default() } else { person(text) };
        let (subscriber, dependant) = (Party { id: "W77".into(), ..insured }, person(text));
        let parties = [&"m7".to_owned(), &"m0".to_owned()];
        match patient(&subscriber, is_dependant.then_some(&dependant), parties, directory) {
            Ok(patient) => Ok(patient.id),
            Err(Unmapped::Unlisted { key, .. }) => Err(key),
            Err(other) => panic!("{other}"),
        }
    }

    fn list(directory: &mut Directory, key: &str, id: &str) {
        directory.patients.insert(key.into(), Patient { region: "r0".into(), id: id.into() });
    }

    #[test]
    fn no_one_is_taken_for_a_listed_relative_and_each_is_found_in_either_loop() {
        let family = [
            "LOVELL*BABY***F*2027-01-01",
            "LOVELL*BABY***M*2027-01-01",
            "LOVELL*BABY*A**F*2027-01-01",
            "LOVELL*BABY*B**F*2027-01-01",
            "LOVELL B*BABY***F*2027-01-01",
            "LOVELL*MARIA***F*2015-03-01",
            "LOVELL*MARIA*JOSE**F*2015-03-01",
            "LOVELL*Maria*Luisa**F*2015-03-01",
            "LOVELL*TOM**II*M*2010-05-05",
            "LOVELL*TOM**III*M*2010-05-05",
        ];
        let mut directory = Directory { region: Some("r0".into()), ..Directory::default() };
        for one in family {
            let key = found(one, true, &directory).expect_err(one);
            list(&mut directory, &key, one);
        }
        for (one, is_dependant) in family.iter().flat_map(|it| [(it, true), (it, false)]) {
            assert_eq!(found(one, is_dependant, &directory).as_deref(), Ok(*one));
        }
    }

    #[test]
    fn a_subscriber_who_may_be_a_listed_child_needs_an_entry() {
        for key in ["W77|2015-03-01|CLEO", "m0|W77|2015-03-01|CLEO"] {
            let mut directory = Directory { region: Some("r0".into()), ..Directory::default() };
            list(&mut directory, key, "W77-03");
            list(&mut directory, "W771|1956-12-10|ADA", "W771-01");
            let found = |text| found(text, false, &directory);
            assert_eq!(found("LOVELL*ADA***F*1956-12-10"), Ok("W77".into()));
            assert_eq!(found("LOVELL*CLEO***F*2015-03-01"), Ok("W77-03".into()));
            assert_eq!(found("LOVELL*CLEA***F*2015-03-01"), Err("W77|2015-03-01|CLEA".into()));
            assert_eq!(found("LOVELL*CLEO****"), Err("W77||CLEO".into()));
        }
    }
}
