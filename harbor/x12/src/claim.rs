//! The claims in an 837.
//!
//! ```text
//! HL 20   billing provider   NM1*85
//!   HL 22   subscriber       SBR, NM1*IL, NM1*PR (the payer)
//!     HL 23   dependant      PAT, NM1*QC, DMG            (only if the patient is not the subscriber)
//!       CLM     claim        DTP, REF*F8, HI, and from any SBR on, the patient's other plans
//!         LX      line       SV1 or SV2, DTP*472, REF*6R
//! ```

use crate::extent::{Extent, uncover_units};
use crate::fault::{Code, Wrong};
use crate::hierarchy::Above;
use crate::other_plans::earlier;
use crate::segment::TERMINATOR;
use crate::values::{date, dollars, scaled};
use crate::{EarlierPlans, Fault, Findings, Remark, Segment, inventory};

/// The most in a patient control number.
pub const ACCOUNT_CHARACTERS: usize = 38;

/// The most segments in one level above a claim. Each of its claims gets a copy of them.
const LEVEL_SEGMENTS: usize = 64;
const LEVEL_BYTES: usize = 8 << 10;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Kind {
    Professional,
    Institutional,
}

impl Kind {
    pub(crate) fn of_version(version: &str) -> Option<Kind> {
        match version.get(..10)? {
            "005010X222" => Some(Kind::Professional),
            "005010X223" => Some(Kind::Institutional),
            _ => None,
        }
    }

    fn service_segment(self) -> &'static str {
        if self == Kind::Professional { "SV1" } else { "SV2" }
    }
}

/// One `CLM`, and what could be made of it.
#[derive(Clone, Debug)]
pub struct Found {
    /// Of the `CLM`.
    pub position: usize,
    /// The patient control number: what the billing system calls the claim.
    pub account: String,
    pub claim: Result<Claim, Fault>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Frequency {
    /// Interim bills and late charges too.
    #[default]
    Original,
    Replacement,
    Void,
}

/// A person or an organization.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Party {
    /// Of the segment that names it.
    pub position: usize,
    /// A person's last name.
    pub name: String,
    pub first_name: String,
    pub middle_name: String,
    /// Such as `JR`.
    pub suffix: String,
    /// `F`, `M` or `U`, if it is given.
    pub sex: String,
    /// What sort of id it has, such as `XX` for an NPI.
    pub qualifier: String,
    pub id: String,
    /// As `2030-01-31`. For a dependant it stands in for an id.
    pub born: Option<String>,
    pub address: Postal,
    /// An organization's employer identification number.
    pub tax_id: String,
}

/// A postal address. What is not known is empty.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Postal {
    pub street: String,
    pub city: String,
    pub state: String,
    pub postal_code: String,
    pub country: String,
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Claim {
    pub account: String,
    pub frequency: Frequency,
    /// The payer's number for the claim that this replaces or voids.
    pub original: Option<String>,
    /// The place of service or the type of bill, and the frequency code as it was given.
    pub facility: (String, String),
    /// `P` if this payer is the primary one, `S` if the secondary, and so on.
    pub responsibility: String,
    /// The number of the policy's group: `SBR03`.
    pub(crate) group: String,
    pub filing_indicator: String,
    /// `None` if it is to the patient's first plan, or is a void.
    pub earlier: Option<EarlierPlans>,
    /// The days of the admission and of the discharge, as far as it shows them.
    pub(crate) admission: [Option<String>; 2],
    /// What else it says, for [`Claim::findings`].
    pub(crate) remarks: Vec<Remark>,
    pub currency: Option<String>,
    pub provider: Party,
    /// The ids that `NM1*87` gives for whoever is to be paid, but for the provider's own.
    pub payees: Vec<String>,
    pub payer: Party,
    pub subscriber: Party,
    /// The patient, if that is not the subscriber.
    pub dependant: Option<Party>,
    pub services: Vec<Service>,
    /// All its segments and those of the levels above it, but for the `HL`s, whose numbers depend on
    /// the rest of the file. [`Claim::from_text`] reads it.
    pub text: String,
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Service {
    /// The code list, such as `HC`. It is `NU` for a line that has only a revenue code.
    pub qualifier: String,
    pub procedure: String,
    pub modifiers: Vec<String>,
    pub revenue_code: Option<String>,
    pub cents: u32,
    /// As much of that as the hospital itself says is not covered: `SV207`.
    pub not_covered: u32,
    /// The units that this is the whole charge for.
    pub uncovered_thousandths: u32,
    /// What it is counted in: `UN` for units, `DA` for days, or `MJ` for minutes.
    pub measure: String,
    /// Of a unit.
    pub thousandths: u32,
    /// Its first day and its last, as `2030-01-31`.
    pub date: Option<String>,
    pub last_date: Option<String>,
    /// The first day and the last of the stay that the claim is for: `DTP*434`.
    pub statement: Option<[String; 2]>,
    /// What the billing system calls the line.
    pub control_number: Option<String>,
}

pub(crate) fn find<'a>(segments: &'a [Segment], id: &str, qualifier: &str) -> Option<&'a Segment> {
    segments.iter().find(|segment| segment.is(id, qualifier))
}

/// Those before the first that has one of the `ids`, not counting the first of all.
pub(crate) fn until<'a>(segments: &'a [Segment], ids: &[&str]) -> &'a [Segment] {
    segments.chunk_by(|_, next| !ids.contains(&next.id())).next().unwrap_or_default()
}

/// The parts that begin with an `id`, each up to the next.
pub(crate) fn loops<'a>(
    segments: &'a [Segment],
    id: &'a str,
) -> impl Iterator<Item = &'a [Segment]> {
    segments.chunk_by(move |_, next| next.id() != id).filter(move |part| part[0].id() == id)
}

fn required(segment: &Segment, element: usize, what: &str) -> Result<String, Fault> {
    match segment.element(element) {
        "" => Err(segment.wrong(element, Wrong::Missing, &format!("{what} is missing"))),
        text => Ok(text.to_owned()),
    }
}

pub(crate) fn cents(segment: &Segment, element: usize) -> Result<u32, Fault> {
    let wrong = || {
        segment.wrong(element, Wrong::Character, "an amount is whole cents, from 0 to 42949672.95")
    };
    scaled(&required(segment, element, "the amount")?, 2).ok_or_else(wrong)
}

/// The first and the last day of a date or a range.
fn days(segment: &Segment, element: usize) -> Result<[String; 2], Fault> {
    let days: Option<Vec<String>> = segment.element(element).split('-').map(date).collect();
    match days.as_deref() {
        Some([day]) => Ok([day.clone(), day.clone()]),
        Some([first, last]) if first <= last => Ok([first.clone(), last.clone()]),
        _ => Err(segment.wrong(element, Wrong::Date, "there is no such date")),
    }
}

/// The first and the last of all the days of service that are given. None is passed over, since the price goes by them.
fn days_of_service(segments: &[Segment]) -> Result<Option<[String; 2]>, Fault> {
    let given = segments.iter().filter(|it| it.is("DTP", "434") || it.is("DTP", "472"));
    let all = given.map(|it| days(it, 3)).collect::<Result<Vec<_>, _>>()?.concat();
    Ok(all.iter().min().zip(all.iter().max()).map(|(first, last)| [first.clone(), last.clone()]))
}

impl Party {
    /// The one that a level names with `NM1` and this code.
    fn read(level: &[Segment], code: &str, role: &str, claim: &Segment) -> Result<Party, Fault> {
        let missing = || {
            claim.fault(
                Code::MissingSegment("NM1"),
                format!("the claim is under no {role} (NM1*{code})"),
            )
        };
        let start = level.iter().position(|segment| segment.is("NM1", code)).ok_or_else(missing)?;
        let (name, own) = (&level[start], until(&level[start..], &["NM1"]));
        let birth = own.iter().find(|segment| segment.id() == "DMG");
        let birth = birth.filter(|it| code == "QC" || days(it, 2).is_ok());
        // A provider that cannot have an NPI gives only its tax number.
        let (qualifier, id) = match (name.element(9), find(own, "REF", "EI")) {
            ("", Some(tax)) if code == "85" => ("FI".into(), required(tax, 2, "the tax number")?),
            ("", _) if code == "QC" => Default::default(),
            _ => (name.element(8).into(), required(name, 9, &format!("the {role}'s id"))?),
        };
        let element = |id: &str, number| {
            own.iter().find(|it| it.id() == id).map_or("", |it| it.element(number)).to_owned()
        };
        let [city, state, postal_code, country] = [1, 2, 3, 4].map(|number| element("N4", number));
        Ok(Party {
            position: name.position,
            name: name.element(3).into(),
            first_name: name.element(4).into(),
            middle_name: name.element(5).into(),
            suffix: name.element(7).into(),
            sex: element("DMG", 3),
            qualifier,
            id,
            born: birth.map(|it| days(it, 2)).transpose()?.map(|[day, _]| day),
            address: Postal { street: element("N3", 1), city, state, postal_code, country },
            tax_id: find(own, "REF", "EI").map_or("", |it| it.element(2)).into(),
        })
    }
}

impl Claim {
    pub(crate) fn new(kind: Kind, above: Above, run: &[Segment]) -> Result<Claim, Fault> {
        let (clm, Above([billing, insured, patient])) = (&run[0], above);
        let account = required(clm, 1, "the patient control number")?;
        if account.chars().count() > ACCOUNT_CHARACTERS {
            return Err(clm.wrong(1, Wrong::TooLong, "it may have at most 38 characters"));
        }
        let text = text_of(above, run)?;
        let own = until(run, &["SBR", "LX"]);
        let statement = days_of_service(own)?;
        let (frequency, facility) = frequency(clm)?;
        let policy = |element| {
            insured.iter().find(|it| it.id() == "SBR").map_or("", |it| it.element(element))
        };
        let dependant = (!patient.is_empty()).then(|| Party::read(patient, "QC", "patient", clm));
        let mut claim = Claim {
            account,
            frequency,
            original: find(own, "REF", "F8").map(|it| required(it, 2, "the number")).transpose()?,
            admission: admission(own, &facility.1, statement.as_ref()),
            facility,
            responsibility: policy(1).into(),
            group: policy(3).into(),
            filing_indicator: policy(9).into(),
            earlier: None,
            remarks: Vec::new(),
            payees: Vec::new(),
            currency: find(billing, "CUR", "85").map(|it| it.element(2).into()),
            provider: Party::read(billing, "85", "billing provider", clm)?,
            subscriber: Party::read(insured, "IL", "subscriber", clm)?,
            payer: Party::read(insured, "PR", "payer", clm)?,
            dependant: dependant.transpose()?,
            services: services(kind, run, statement)?,
            text,
        };
        if frequency != Frequency::Void {
            claim.payees = payees(clm, billing, &claim.provider)?;
            let mut remarks = inventory::remarks(&claim, above.0, run)?;
            claim.earlier = earlier(&claim, run, &mut remarks)?;
            if let Some(EarlierPlans { remainder, .. }) = &mut claim.earlier {
                for (place, service) in claim.services.iter().enumerate() {
                    remainder.exclude(place, service.not_covered, service.cents);
                }
            }
            uncover_units(&mut claim.services, &mut remarks);
            claim.remarks = remarks;
        }
        Ok(claim)
    }

    /// Its lines' days, and what is amiss with it, once its lines have been given these `procedures`. A void has neither.
    pub fn findings<'a>(&self, procedures: impl IntoIterator<Item = &'a str>) -> Findings {
        if self.frequency == Frequency::Void {
            return Findings::default();
        }
        let admission = self.admission.each_ref().map(Option::as_deref);
        let extent = Extent { admission, ..Extent::of(&self.services) };
        let remainder = self.earlier.as_ref().map(|it| &it.remainder);
        Findings::new(&self.remarks, remainder, extent, procedures)
    }

    /// Reads what [`Claim::text`] holds. Any release may have stored that, so this must never get stricter: a new check
    /// is an [objection](crate::Effect::Objection).
    pub fn from_text(text: &str) -> Option<Claim> {
        let pieces = text.split_terminator(TERMINATOR).zip(1..);
        let segments: Vec<Segment> = pieces.map(|(text, at)| Segment::new(at, text)).collect();
        let (levels, run) = segments.split_at(segments.iter().position(|it| it.id() == "CLM")?);
        let (billing, rest) =
            levels.split_at(levels.iter().position(|it| it.id() == "SBR" || it.is("NM1", "IL"))?);
        let patient = rest.iter().position(|it| it.is("NM1", "QC")).unwrap_or(rest.len());
        let (insured, patient) = rest.split_at(patient);
        let is_professional = run.iter().any(|segment| segment.id() == "SV1");
        let kind = if is_professional { Kind::Professional } else { Kind::Institutional };
        Claim::new(kind, Above([billing, insured, patient]), run).ok()
    }
}

fn text_of(Above(levels): Above, run: &[Segment]) -> Result<String, Fault> {
    let mut text = String::new();
    for level in levels {
        for (count, segment) in level.iter().filter(|it| it.id() != "HL").enumerate() {
            if count >= LEVEL_SEGMENTS || text.len() + segment.len() > LEVEL_BYTES {
                return Err(
                    segment.fault(Code::UnexpectedSegment, "there is too much before the claim")
                );
            }
            text += &segment.to_string();
        }
    }
    text.extend(run.iter().map(Segment::to_string));
    Ok(text)
}

/// Only the billing provider has an account to be paid into. Gives the other ids that must be its too.
fn payees(clm: &Segment, billing: &[Segment], provider: &Party) -> Result<Vec<String>, Fault> {
    if let Some(plan) = find(billing, "NM1", "PE") {
        return Err(plan.wrong(1, Wrong::Value, "only the billing provider can be paid"));
    }
    if clm.element(8) == "N" {
        return Err(clm.wrong(8, Wrong::Value, "the benefits must be assigned to the provider"));
    }
    let own = loops(billing, "NM1").filter(|it| it[0].is("NM1", "87")).flatten();
    let ids = own.map(|it| match it.id() {
        "NM1" => it.element(9),
        "REF" if it.element(1) == "EI" => it.element(2),
        _ => "",
    });
    let is_other = |id: &&str| !["", &provider.id, &provider.tax_id].contains(id);
    Ok(ids.filter(is_other).map(str::to_owned).collect())
}

/// A `statement` ends with the discharge if the patient's status says so, or else if that has an hour. But an interim
/// bill or a late charge may be for only some of the stay.
fn admission(own: &[Segment], code: &str, statement: Option<&[String; 2]>) -> [Option<String>; 2] {
    let day = |qualifier| date(find(own, "DTP", qualifier)?.element(3).get(..8)?);
    let status = own.iter().find(|it| it.id() == "CL1").map(|it| it.element(3).parse::<u8>());
    let has_left = match status {
        Some(Ok(status)) => !matches!(status, 0 | 9 | 30..=39),
        _ => find(own, "DTP", "096").is_some(),
    };
    let end = statement.filter(|_| has_left && !["2", "3", "5"].contains(&code));
    [day("435"), day("096").or(end.map(|[_, last]| last.clone()))]
}

fn frequency(clm: &Segment) -> Result<(Frequency, (String, String)), Fault> {
    let component = |number| clm.components(5).nth(number).unwrap_or_default();
    let frequency = match component(2) {
        "1" | "2" | "3" | "4" | "5" | "9" => Frequency::Original,
        "7" => Frequency::Replacement,
        "8" => Frequency::Void,
        "" => return Err(clm.wrong(5, Wrong::Missing, "the frequency code is missing")),
        _ => {
            return Err(clm.wrong(5, Wrong::Value, "the frequency code must be 1 to 5, 7, 8 or 9"));
        }
    };
    Ok((frequency, (component(0).into(), component(2).into())))
}

/// A line with no date of its own has the days of the `statement`.
fn services(
    kind: Kind,
    run: &[Segment],
    statement: Option<[String; 2]>,
) -> Result<Vec<Service>, Fault> {
    let (clm, wanted) = (&run[0], kind.service_segment());
    let is_service = |segment: &&Segment| ["SV1", "SV2", "SV3"].contains(&segment.id());
    let mut services = Vec::new();
    for line in run.chunk_by(|_, next| next.id() != "LX") {
        let (is_line, mut found) = (line[0].id() == "LX", line.iter().filter(is_service));
        let first = is_line.then(|| found.next()).flatten();
        if let Some(extra) = found.next() {
            return Err(extra.fault(Code::UnexpectedSegment, "each service needs an LX of its own"));
        }
        if is_line {
            let missing =
                || line[0].fault(Code::MissingSegment(wanted), format!("the line has no {wanted}"));
            let segment = first.filter(|it| it.id() == wanted).ok_or_else(missing)?;
            services.push(Service::read(kind, segment, line, statement.clone())?);
        }
    }
    let sum: i64 = services.iter().map(|service| i64::from(service.cents)).sum();
    if services.is_empty() {
        Err(clm.fault(Code::MissingSegment("LX"), "the claim has no lines"))
    } else if sum != i64::from(cents(clm, 2)?) {
        Err(clm.wrong(
            2,
            Wrong::Value,
            &format!("the total is not that of the lines, {}", dollars(sum)),
        ))
    } else {
        Ok(services)
    }
}

impl Service {
    /// Whether its count is one that a fee for each unit can be multiplied by.
    pub fn is_in_units(&self) -> bool {
        ["UN", "DA", ""].contains(&self.measure.as_str())
    }

    fn read(
        kind: Kind,
        segment: &Segment,
        line: &[Segment],
        statement: Option<[String; 2]>,
    ) -> Result<Service, Fault> {
        // An SV2 is an SV1 with a revenue code in front.
        let (revenue_code, at) = match kind {
            Kind::Professional => (None, 1),
            Kind::Institutional => (Some(required(segment, 1, "the revenue code")?), 2),
        };
        let mut codes = segment.components(at).map(str::to_owned);
        let (qualifier, procedure) = match (codes.next(), codes.next(), &revenue_code) {
            (Some(qualifier), Some(code), _) if !code.is_empty() => (qualifier, code),
            (_, _, Some(code)) => ("NU".into(), code.clone()),
            _ => return Err(segment.wrong(at, Wrong::Missing, "the procedure is missing")),
        };
        let charge = cents(segment, at + 1)?;
        let units = match scaled(&required(segment, at + 3, "the number of units")?, 3) {
            // A line that only carries a code, such as a stay's case mix, has no charge and may have no count.
            Some(0) => (charge == 0).then_some(1_000),
            units => units,
        };
        let wrong =
            || segment.wrong(at + 3, Wrong::Character, "units must be above 0, to three places");
        // What follows an SVD is another payer's ruling on the line.
        let own = until(line, &["SVD"]);
        let own_days = days_of_service(line)?;
        let (date, last_date) =
            own_days.or(statement.clone()).map(|[first, last]| (first, last)).unzip();
        let is_all_covered = kind == Kind::Professional || segment.element(7).is_empty();
        let not_covered = if is_all_covered { 0 } else { cents(segment, 7)? };
        if not_covered > charge {
            return Err(segment.wrong(7, Wrong::Value, "more is not covered than is charged"));
        }
        Ok(Service {
            qualifier,
            procedure,
            modifiers: codes.take(4).filter(|modifier| !modifier.is_empty()).collect(),
            revenue_code,
            cents: charge,
            not_covered,
            uncovered_thousandths: 0,
            measure: segment.element(at + 2).into(),
            thousandths: units.ok_or_else(wrong)?,
            date,
            last_date,
            statement,
            control_number: find(own, "REF", "6R").map(|it| it.element(2).to_owned()),
        })
    }
}
