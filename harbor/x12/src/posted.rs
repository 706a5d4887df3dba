//! Reads back the 835s that [`Remittance::write`] has made, so that what they reported can be reversed.

use crate::claim::find;
use crate::segment::split;
use crate::values::{date, scaled};
use crate::writer::clean;
use crate::{Adjustment, Advice, Decision, NotX12, Paid, Party, Remittance, Segment, Service};

#[derive(Debug, thiserror::Error)]
pub enum NotPosted {
    #[error(transparent)]
    NotX12(#[from] NotX12),
    #[error("by segment {0}, it is not a whole 835 as Harbor writes them")]
    Segment(usize),
}

/// An 835 that has been posted.
#[derive(Clone, Debug)]
pub struct Posted {
    /// Its sender and its receiver.
    parties: [String; 2],
    /// Its receiver's whole name, if there was room for that.
    receiver: Option<String>,
    pub remittance: Remittance,
}

impl Posted {
    pub fn read(file: &[u8]) -> Result<Vec<Posted>, NotPosted> {
        // That of a period in which nothing has happened.
        let segments = if file.trim_ascii().is_empty() { Vec::new() } else { split(file)? };
        segments.chunk_by(|_, next| next.id() != "ISA").map(interchange).collect()
    }

    /// Whether it may have gone between these [agreed](crate::Address::agreed) addresses. Long ones were cut short.
    pub fn is_between(&self, from: &str, to: &str) -> bool {
        self.parties == [from, to].map(|it| clean(it, 15))
            && self.receiver.as_ref().is_none_or(|it| *it == clean(to, usize::MAX))
    }
}

fn interchange(segments: &[Segment]) -> Result<Posted, NotPosted> {
    let (first, last) = (&segments[0], &segments[segments.len() - 1]);
    let (header, claims) = loops(segments, "CLP");
    let read = |claim: &[Segment]| advice(claim).ok_or(NotPosted::Segment(claim[0].position));
    let advices = claims.map(read).collect::<Result<_, _>>()?;
    let whole = || {
        let (start, mut parties) = loops(header, "N1");
        find(start, "ST", "835").filter(|_| last.id() == "IEA")?;
        let (payer, payee) = (party(parties.next()?), party(parties.next()?));
        Some(Remittance {
            payer,
            payee,
            trace: find(start, "TRN", "1")?.element(2).into(),
            advices,
        })
    };
    let remittance = whole().ok_or(NotPosted::Segment(last.position))?;
    Ok(Posted {
        parties: [6, 8].map(|it| first.element(it).into()),
        receiver: reference(header, "PQ"),
        remittance,
    })
}

/// What comes before the first segment with this `id`, and the loops that begin with one.
fn loops<'a>(all: &'a [Segment], id: &str) -> (&'a [Segment], impl Iterator<Item = &'a [Segment]>) {
    let (before, rest) = all.split_at(all.iter().take_while(|it| it.id() != id).count());
    (before, rest.chunk_by(move |_, next| next.id() != id))
}

fn reference(all: &[Segment], qualifier: &str) -> Option<String> {
    Some(find(all, "REF", qualifier)?.element(2).into())
}

fn day(all: &[Segment], qualifier: &str) -> Option<String> {
    date(find(all, "DTM", qualifier)?.element(2))
}

/// Without the sign that a reversal gives it.
fn cents(segment: &Segment, element: usize) -> Option<u32> {
    scaled(segment.element(element).trim_start_matches('-'), 2)
}

fn party(all: &[Segment]) -> Party {
    let [name, qualifier, id] = [2, 3, 4].map(|it| String::from(all[0].element(it)));
    let tax_id =
        reference(all, "TJ").or((qualifier == "FI").then(|| id.clone())).unwrap_or_default();
    let id = reference(all, "2U").unwrap_or(id);
    let mut party = Party { name, qualifier, id, tax_id, ..Party::default() };
    for segment in all {
        let (it, elements) =
            (&mut party.address, [1, 2, 3, 4].map(|it| segment.element(it).into()));
        match segment.id() {
            "N3" => [it.street, ..] = elements,
            "N4" => [it.city, it.state, it.postal_code, it.country] = elements,
            _ => {}
        }
    }
    party
}

fn person(name: &Segment) -> Party {
    let [name, first_name, middle_name, suffix, id] =
        [3, 4, 5, 7, 9].map(|it| name.element(it).into());
    Party { name, first_name, middle_name, suffix, id, ..Party::default() }
}

fn advice(all: &[Segment]) -> Option<Advice> {
    let (claim, (own, services)) = (&all[0], loops(all, "SVC"));
    let refunded = find(own, "CAS", "OA").map_or(Some(0), |it| cents(it, 3))?;
    let (patient, subscriber) =
        (person(find(own, "NM1", "QC")?), find(own, "NM1", "IL").map(person));
    let [account, status, filing_indicator, control_number, facility, frequency] =
        [1, 2, 6, 7, 8, 9].map(|it| String::from(claim.element(it)));
    let received = format!("{}T00:00:00Z", day(own, "050")?);
    let advice = Advice {
        decision: match status.as_str() {
            "22" => Decision::Reversal,
            "4" => Decision::Denied,
            _ if refunded > 0 => Decision::Corrected,
            _ => Decision::Processed,
        },
        account,
        control_number,
        place: status.parse().ok()?,
        facility: (facility, frequency),
        filing_indicator,
        dependant: subscriber.is_some().then(|| patient.clone()),
        subscriber: subscriber.unwrap_or(patient),
        member: reference(own, "1W").unwrap_or_default(),
        received: humantime::parse_rfc3339(&received).ok()?,
        services: services.map(paid).collect::<Option<_>>()?,
        refunded,
    };
    (advice.paid() == i64::from(cents(claim, 4)?)).then_some(advice)
}

fn procedure(line: &Segment, element: usize) -> Option<Service> {
    let mut parts = line.components(element).map(String::from);
    let (qualifier, procedure) = (parts.next()?, parts.next()?);
    Some(Service { qualifier, procedure, modifiers: parts.collect(), ..Service::default() })
}

fn paid(all: &[Segment]) -> Option<Paid> {
    let (line, mut adjustments) = (&all[0], Vec::new());
    for segment in all.iter().filter(|it| it.id() == "CAS") {
        let group = ["CO", "OA", "PI", "PR"].into_iter().find(|it| *it == segment.element(1))?;
        for (at, reason) in segment.given().filter(|(at, _)| at % 3 == 2) {
            adjustments.push(Adjustment {
                group,
                reason: reason.into(),
                cents: cents(segment, at + 1)?,
            });
        }
    }
    let service = Service {
        revenue_code: Some(line.element(4).into()),
        cents: cents(line, 2)?,
        thousandths: scaled(line.element(5), 3)?,
        date: day(all, "472").or(day(all, "150")),
        last_date: day(all, "151"),
        control_number: reference(all, "6R"),
        ..procedure(line, 1)?
    };
    Some(Paid { service, submitted: procedure(line, 6), adjustments })
}

#[cfg(test)]
mod tests {
    use std::time::SystemTime;

    use super::*;
    use crate::{Address, Claim};

    fn advice(claim: &Claim, decision: Decision, refunded: u32) -> Advice {
        let adjustment =
            |(group, reason): (_, &str)| Adjustment { group, reason: reason.into(), cents: 150 };
        let paid = |service: &Service| Paid {
            service: service.clone(),
            submitted: Some(service.clone()),
            adjustments: [("OA", "23"), ("PR", "1"), ("PR", "2")].map(adjustment).into(),
        };
        let Claim { account, facility, filing_indicator, subscriber, dependant, .. } =
            claim.clone();
        Advice {
            decision,
            account,
            control_number: "7".into(),
            place: 2,
            facility,
            filing_indicator,
            subscriber,
            dependant,
            member: "ada".into(),
            received: SystemTime::now(),
            services: claim.services.iter().map(paid).collect(),
            refunded,
        }
    }

    #[test]
    fn an_835_tells_receivers_apart_whose_names_begin_alike() {
        let names = ["mercy-hospital-north", "mercy-hospital-south"];
        let (payer, payee, trace, advices) = Default::default();
        let [from, to] = ["m0", names[0]].map(Address::agreed);
        let text = Remittance { payer, payee, trace, advices }.advised().write(
            &from,
            &to,
            SystemTime::UNIX_EPOCH,
            1,
        );
        let posted = Posted::read(text.as_bytes()).unwrap().remove(0);
        assert_eq!(names.map(|it| posted.is_between("m0", it)), [true, false]);
    }

    #[test]
    fn an_835_that_is_read_back_is_written_the_same_and_no_part_of_one_is_read() {
        let samples = [
            include_str!("../samples/professional.837"),
            include_str!("../samples/institutional.837"),
        ];
        let file = crate::read(samples.concat().as_bytes()).unwrap();
        let write = |it: &Remittance| {
            it.clone().advised().write(
                &Address::agreed("m0"),
                &Address::agreed("m7"),
                SystemTime::UNIX_EPOCH,
                1,
            )
        };
        for found in file.iter().flat_map(|it| it.sets()).flat_map(|it| &it.claims) {
            let claim = found.claim.as_ref().unwrap();
            let steps =
                [(Decision::Processed, 0), (Decision::Corrected, 5), (Decision::Reversal, 5)];
            let advices =
                steps.map(|(decision, refunded)| advice(claim, decision, refunded)).into();
            let (payer, payee) = (claim.payer.clone(), claim.provider.clone());
            let text = write(&Remittance { payer, payee, trace: "T".into(), advices });
            let posted = Posted::read(text.as_bytes()).unwrap().remove(0);
            assert!(posted.is_between("m0", "m7"));
            assert_eq!(write(&posted.remittance), text);
            assert!(
                (1..text.find("IEA").unwrap())
                    .all(|end| Posted::read(&text.as_bytes()[..end]).is_err())
            );
        }
    }
}
