//! The 837 claim that a stored claim has as its document.

use ledgerline_x12::{Claim, Frequency, Party, Service};

use crate::store::notes::Name;

/// What a claim to this `payer` is called. The first of the `parts` is its `CLM01`.
pub(crate) fn name(payer: &str, parts: &[&str]) -> Name {
    Name::of(&format!("X12*{payer}*{}", parts.join("*")))
}

/// What tells two claims with one `CLM01` apart, whatever they bill.
#[derive(Clone, PartialEq, Eq)]
pub(crate) struct Sender {
    provider: String,
    pub is_institutional: bool,
    /// `SBR01`, unless that is `U`, for unknown.
    place: Option<String>,
}

impl Sender {
    /// By the last 837 among a claim's `versions`.
    pub fn of<'a>(
        versions: impl IntoIterator<Item = &'a crate::Claim, IntoIter: DoubleEndedIterator>,
    ) -> Option<Sender> {
        let Claim { provider, services, responsibility, .. } =
            versions.into_iter().rev().find_map(sent_as)?;
        Some(Sender {
            provider: provider.id,
            is_institutional: is_institutional(&services),
            place: Some(responsibility).filter(|it| !["U", ""].contains(&it.as_str())),
        })
    }

    /// A replacement may mend its claim's.
    pub fn of_each<'a>(versions: impl Iterator<Item = &'a crate::Claim>) -> Vec<Sender> {
        versions.filter_map(|it| Sender::of([it])).collect()
    }

    pub fn has_the_place_of(&self, other: &Sender) -> bool {
        self.place.is_none() || other.place.is_none() || self.place == other.place
    }

    /// Whether it is the same, whichever plan it bills.
    pub fn is(&self, other: &Sender) -> bool {
        (&self.provider, self.is_institutional) == (&other.provider, other.is_institutional)
    }

    pub fn agrees_with(&self, other: &Sender) -> bool {
        self.is(other) && self.has_the_place_of(other)
    }
}

pub(crate) fn is_institutional(services: &[Service]) -> bool {
    services.iter().any(|it| it.revenue_code.is_some())
}

fn sent_as(claim: &crate::Claim) -> Option<Claim> {
    Claim::from_text(str::from_utf8(&claim.document).ok()?)
}

/// Whether two 837s have a dependant with just one name and birthday, under two subscribers. Twins may differ only in a
/// middle initial or their sex, which either may leave out.
pub(crate) fn is_one_dependant(one: &crate::Claim, other: &crate::Claim) -> bool {
    let parties = |claim| {
        let Claim { subscriber, dependant, .. } = sent_as(claim)?;
        let Party { name, first_name, middle_name, sex, born, .. } = dependant?;
        let initials =
            [&*middle_name, sex.trim_matches('U')].map(|it| it.to_uppercase().chars().next());
        Some((subscriber.id, (name.to_uppercase(), first_name.to_uppercase(), born?), initials))
    };
    parties(one).zip(parties(other)).is_some_and(|(a, b)| {
        let agree =
            |(own, its): (&Option<char>, Option<char>)| own.zip(its).is_none_or(|it| it.0 == it.1);
        a.0 != b.0 && a.1 == b.1 && a.2.iter().zip(b.2).all(agree)
    })
}

/// Whether it is an interim bill or a late charge.
pub(crate) fn is_a_part(claim: &crate::Claim) -> bool {
    sent_as(claim)
        .is_some_and(|it| matches!(it.frequency, Frequency::Original) && it.facility.1 != "1")
}

pub(crate) fn is_late_charge(claim: &crate::Claim) -> bool {
    sent_as(claim).is_some_and(|it| it.facility.1 == "5")
}

/// The place of the plan that is billed. The first is 1.
pub(crate) fn place(claim: &Claim) -> u8 {
    1 + claim.earlier.as_ref().map_or(0, |earlier| earlier.plans.len() as u8)
}

/// Whether a claim's document has the segments of an 837's claim, sound or not.
pub(crate) fn passes_for_claim(document: &[u8]) -> bool {
    let has = |start: &[u8]| memchr::memmem::find(document, start).is_some();
    has(b"CLM*") && has(b"LX*")
}

/// Whether it has any `SBR` but that of a primary payer, however unsound the rest of it is.
pub(crate) fn shows_other_plan(document: &[u8]) -> bool {
    let mut places = document.windows(5).filter_map(|it| it.strip_prefix(b"SBR*"));
    places.next().is_some_and(|first| first != b"P") || places.next().is_some()
}

/// The 837 claim that is a claim's document, if that asks for what the claim bills. Codes may differ,
/// by the hospital's directory.
pub(crate) fn shown_by(claim: &crate::Claim) -> Result<Claim, &'static str> {
    let sent = sent_as(claim).filter(|it| {
        it.frequency != Frequency::Void && it.services.iter().all(Service::is_in_units)
    });
    let sent = sent.ok_or("it is an 837 that `x12 submit` does not bill")?;
    let billed = claim.lines.iter().map(|line| (line.billed, line.units.thousandths()));
    let is_shown = sent.services.iter().map(|it| (it.cents, it.thousandths)).eq(billed);
    is_shown.then_some(sent).ok_or("it shows other amounts or units than the claim bills")
}
