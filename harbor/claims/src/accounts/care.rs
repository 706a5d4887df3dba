//! The care that one version of a claim bills, as the hospital's records have it. These functions read nothing.
//!
//! Insurers share no identity of a patient, and each may have its own code for a service. So a version has sets of
//! names and of codes, and one member in common is enough.

use std::cell::LazyCell;
use std::collections::BTreeSet;
use std::time::SystemTime;

use borsh::{BorshDeserialize, BorshSerialize};
use ledgerline_x12::Room;

use super::overlap::{ALWAYS, Days, coincide, meet, span};
use crate::documents::fhir;
use crate::documents::shown::Shown;
use crate::documents::x12::Sender;
use crate::store::notes::Name;
use crate::{Cents, Claim, ClaimId, Dated, Day, Line};

/// The modifiers which say that a service is not the day's first of its kind.
const REPEATS: [&str; 3] = ["76", "77", "91"];

/// The digest of a name, or of a claim's key.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub(crate) struct Tag(pub [u8; 16]);

impl Tag {
    pub fn of(parts: &impl BorshSerialize) -> Tag {
        Tag(Name::of_all(parts).start())
    }

    pub fn of_account(number: &str) -> Tag {
        Tag::of(&("account", number.trim()))
    }

    /// Whichever insurer has that id. The claim's `id` must be revealed.
    pub fn of_member(id: &ClaimId) -> Tag {
        Tag::of(&("member", &id.region, &id.patient))
    }

    pub fn of_key(stored: &ClaimId) -> Tag {
        Tag::of(&("claim", stored))
    }
}

/// The names that one version states. Its `id` must be revealed.
///
/// A FHIR Claim has another identifier for each insurer, so it also goes by all that it calls its patient. A claim that
/// has no account number has only the member id.
pub(crate) fn names(id: &ClaimId, claim: &Claim) -> BTreeSet<Tag> {
    let (is_resource, document) = (fhir::passes_for_claim(&claim.document), &claim.document);
    let account = claim.reference.as_deref().map(|it| match is_resource {
        true => fhir::without_system(it, document).unwrap_or(it),
        false => it,
    });
    let member = (is_resource || account.is_none()).then(|| Tag::of_member(id));
    let patients = if is_resource { fhir::names_of_patient(document) } else { Vec::new() };
    let patients = patients.iter().map(|it| Tag::of(&("patient", it)));
    patients.chain(member).chain(account.map(Tag::of_account)).collect()
}

/// One version of a claim, to one plan.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Party {
    pub key: Tag,
    pub number: u64,
    pub region: String,
    pub payer: String,
    pub member: Tag,
    pub place: u8,
    /// Its own, those of its earlier versions, and those of any claim that one of them has followed.
    pub names: BTreeSet<Tag>,
}

impl Party {
    pub fn has_the_plan_of(&self, other: &Party) -> bool {
        (&self.payer, self.member) == (&other.payer, other.member)
    }
}

/// One line of such a version.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Service {
    /// Its place among its claim's lines.
    pub at: u16,
    /// Digests of the contract's code, of the document's, and of those of any line that it follows.
    pub codes: BTreeSet<u32>,
    /// A digest of the contract's code as it is spelt, which is all that its insurer goes by.
    pub procedure: u32,
    pub modifiers: BTreeSet<u32>,
    pub days: Days,
    pub billed: Cents,
    pub is_a_sum: bool,
    /// The kind of [`Room`], if it bills nights.
    pub room: Option<u8>,
    /// Whether it is the hospital's part or its physicians', if it is one of [two](has_two_parts).
    pub is_institutional: Option<bool>,
    /// Whether a ruling could give anything for it.
    pub is_payable: bool,
    /// Only a line that another follows is known to be. Such a ruling is final, so an entry cannot go stale.
    pub is_denied: bool,
}

pub(super) fn digest(code: &str) -> u32 {
    u32::from_be_bytes(Name::of(&code.to_ascii_uppercase()).start())
}

/// Digests of the contract's code and of the document's, for the line `at` this place.
pub(super) fn codes_of(claim: &Claim, shown: &Shown, at: usize) -> BTreeSet<u32> {
    shown.codes[at].iter().chain([&claim.lines[at].procedure]).map(|it| digest(it)).collect()
}

pub(super) fn modifiers_of(line: &Line) -> BTreeSet<u32> {
    line.modifiers.iter().map(|it| digest(it)).collect()
}

impl Service {
    /// A night is one service at any level of care, but the day of a transfer may be on both bills.
    pub fn collides_with(&self, other: &Service) -> bool {
        (meet(self.days, other.days) && self.has_a_code_of(other))
            || (self.room.is_some() && self.room == other.room && coincide(self.days, other.days))
    }

    pub fn has_a_code_of(&self, other: &Service) -> bool {
        !self.codes.is_disjoint(&other.codes)
    }

    /// A physician's part of a service has the hospital's code, with the modifier 26.
    pub fn is_a_reading(&self) -> bool {
        self.modifiers.contains(&digest("26"))
    }

    pub fn is_a_repeat(&self) -> bool {
        REPEATS.iter().any(|it| self.modifiers.contains(&digest(it)))
    }

    /// Takes in what the line that it follows is known by.
    pub fn inherit(&mut self, earlier: &Service) {
        self.codes.extend(&earlier.codes);
        self.room = self.room.or(earlier.room);
        self.days = span(self.days, earlier.days);
    }
}

/// Whether a claim is the hospital's own bill or its physicians', if its document says.
pub(crate) fn is_institutional(claim: &Claim) -> Option<bool> {
    match Sender::of([claim]) {
        Some(sender) => Some(sender.is_institutional),
        None => fhir::is_institutional(&claim.document),
    }
}

/// Whether each of those bills its own part under the code of the line `at` this place, as of a visit or an operation.
///
/// A physician's part of an image or a test (CPT's 70000 to 89999) has the modifier 26, and a drug has no such part. A name
/// of the contract's own may stand for either.
pub(crate) fn has_two_parts(claim: &Claim, shown: &Shown, at: usize) -> bool {
    let is_standard =
        |it: &&String| it.len() == 5 && it.bytes().skip(1).take(3).all(|it| it.is_ascii_digit());
    let codes = shown.codes[at].iter().chain([&claim.lines[at].procedure]);
    let mut standard = codes.filter(is_standard).peekable();
    standard.peek().is_some() && standard.all(|it| !it.starts_with(['7', '8', 'J', 'j']))
}

/// The lines of the first version in a `lineage`, which is newest first.
///
/// One that has no day has those of the last version that has any, or else the day of the first submission.
pub(crate) fn services(lineage: &[Dated<Claim>]) -> Vec<Service> {
    let claim = &lineage[0].record;
    let shown = Shown::or_bare(claim);
    let undated = || {
        let period = |it: &Dated<Claim>| {
            Shown::or_bare(&it.record).days.into_iter().flatten().reduce(span).or(it.record.days)
        };
        let billed = Day::of(lineage[lineage.len() - 1].at);
        lineage.iter().find_map(period).unwrap_or((billed, billed))
    };
    let undated = shown.days.contains(&None).then(undated);
    let kind = LazyCell::new(|| is_institutional(claim));
    let service = |(at, line): (usize, &Line)| Service {
        at: at as u16,
        codes: codes_of(claim, &shown, at),
        procedure: u32::from_be_bytes(Name::of(&line.procedure).start()),
        modifiers: modifiers_of(line),
        days: shown.days[at].or(undated).expect("an undated line has been given days"),
        billed: line.billed,
        is_a_sum: shown.sums[at],
        room: shown.rooms[at].or(Room::named(&line.procedure)).map(|it| it as u8),
        is_institutional: has_two_parts(claim, &shown, at).then(|| *kind).flatten(),
        is_payable: line.billed > shown.not_covered[at]
            && claim.left.as_ref().is_none_or(|left| left[at] > 0),
        is_denied: false,
    };
    claim.lines.iter().enumerate().map(service).collect()
}

/// What the records have of one version.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Entry {
    /// The versions that it follows, in the order of their places, and then itself.
    pub chain: Vec<Party>,
    /// For each of its lines, what that is in each member of the `chain`.
    pub lines: Vec<Vec<Service>>,
    /// Whether its insurer has been told that it may bill another claim's care.
    pub is_in_doubt: bool,
}

impl Entry {
    /// For a version with so many `lines`. Its chain is still empty.
    pub fn new(lines: usize) -> Entry {
        Entry { lines: vec![Vec::new(); lines], ..Entry::default() }
    }

    pub fn own(&self) -> &Party {
        &self.chain[self.chain.len() - 1]
    }

    pub fn services(&self) -> impl Iterator<Item = &Service> {
        self.lines.iter().filter_map(|path| path.last())
    }

    /// Of two with one key. The upgrade may have found what that follows, or have found it erased.
    pub fn knows_more_than(&self, other: &Entry) -> bool {
        let size = |it: &Entry| (it.chain.len(), it.own().names.len());
        // A claim that was lost with its shard may have been billed anew, for other care.
        self.services().map(|it| it.billed).eq(other.services().map(|it| it.billed))
            && size(self) > size(other)
    }

    pub fn has(&self, key: Tag) -> bool {
        self.chain.iter().any(|it| it.key == key)
    }

    /// Whether a `claim` has one of its codes on one of its days, as far as that can be told without its earlier versions.
    pub fn may_have_care_of(&self, claim: Claim) -> bool {
        let days = Shown::or_bare(&claim).days;
        let all = services(&[Dated { at: SystemTime::UNIX_EPOCH, record: claim }]);
        all.into_iter().zip(days).any(|(other, days)| {
            let other = Service { days: days.unwrap_or(ALWAYS), ..other };
            self.services().any(|it| it.collides_with(&other))
        })
    }

    /// The places in its `chain` of the versions on whose denials it rests.
    pub fn denials(&self) -> impl Iterator<Item = usize> {
        let is_passed_on =
            |path: &[Service], at: usize| path[at].is_denied && path[path.len() - 1].is_payable;
        (0..self.chain.len()).filter(move |at| self.lines.iter().any(|it| is_passed_on(it, *at)))
    }
}
