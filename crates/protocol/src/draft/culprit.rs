//! Finding which of a draft's keys a denial is about.
//!
//! A [`Violation`] names no key. But rule 1 is pure, so an author can apply it again, one key at a time. It blames a key
//! only for what it finds there itself, and so shows nothing that it did not have.

use std::collections::BTreeMap;
use std::fmt;

use super::{Draft, Rehearsal, Use};
use crate::table::{BadField, Consequences, Writer};
use crate::{Charter, Item, Key, Kind, MemberId, Steps, Timestamp, Violation, Write, limits};

/// The most keys that a message lists.
const KEYS_SHOWN: usize = 3;

/// Where a conflict or a denial arose.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Culprit {
    /// It is at one of these keys, or prefixes of scans. There are several only if nothing singles one out.
    pub keys: Vec<Key>,
    pub field: Option<BadField>,
}

impl Culprit {
    pub fn at(key: &Key) -> Culprit {
        Culprit { keys: vec![key.clone()], field: None }
    }

    pub fn among<'a>(keys: impl IntoIterator<Item = &'a Key>) -> Option<Culprit> {
        let mut keys = Vec::from_iter(keys.into_iter().cloned());
        keys.sort_unstable();
        keys.dedup();
        (!keys.is_empty()).then_some(Culprit { keys, field: None })
    }

    /// The key, if it is certain.
    pub fn key(&self) -> Option<&Key> {
        self.keys.first().filter(|_| self.keys.len() == 1)
    }
}

impl fmt::Display for Culprit {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        // A key that is denied may be of any length, and hold any characters.
        let shown = |key: &Key| {
            let text = key.as_str().chars().take(limits::KEY_BYTES);
            String::from_iter(text.map(|it| if it.is_control() { '\u{fffd}' } else { it }))
        };
        let listed = Vec::from_iter(self.keys.iter().take(KEYS_SHOWN).map(shown)).join(", ");
        match self.keys.len() {
            ..=1 => write!(formatter, "at {listed}")?,
            2..=KEYS_SHOWN => write!(formatter, "among {listed}")?,
            all => write!(formatter, "among {listed} and {} more", all - KEYS_SHOWN)?,
        }
        self.field.iter().try_for_each(|field| write!(formatter, ", {field}"))
    }
}

impl Draft {
    /// Where this draft commits `violation`, unless that is a fault of the whole, or of its author.
    pub fn culprit(
        &self,
        violation: Violation,
        charter: &Charter,
        author: MemberId,
        ts: Timestamp,
    ) -> Option<Culprit> {
        let charter = charter.placing_at(ts);
        let Ok(rehearsal) = self.rehearse(charter, author, ts) else {
            let mut keys = self.writes.keys().chain(self.reads.keys());
            return keys.find(|it| charter.locate(it).err() == Some(violation)).map(Culprit::at);
        };
        let (charter, steps) = (rehearsal.charter, &Steps::up_to(limits::PART_STEPS));
        let writer = Writer { charter, author: charter.in_good_standing(author)?, ts, steps };
        let mut uses = rehearsal.uses.iter();
        match uses.find(|used| rehearsal.check(used, writer) == Err(violation)) {
            // A whole transaction can run out of steps, at any key.
            Some(_) if steps.check().is_err() => None,
            Some(Use { key, location, write: Some(Write::Put(value)), .. })
                if violation == Violation::Fields =>
            {
                Some(Culprit { field: location.bad_field(value), ..Culprit::at(key) })
            }
            Some(used) => Some(Culprit::at(used.key)),
            None => Culprit::among(rehearsal.parties_to(violation).map(|used| used.key)),
        }
    }
}

impl<'a> Rehearsal<'a> {
    /// All that rule 1 asks of one key by itself.
    fn check(&self, used: &Use, writer: Writer) -> Result<(), Violation> {
        let Use { key, location, read, write, .. } = used;
        if location.is_derived() && write.is_some() {
            return Err(Violation::Derived);
        }
        Item::new(*key, read.copied(), write.cloned()).check(location, writer.author)?;
        let Some(write) = write.filter(|_| location.has_rules()) else { return Ok(()) };
        let records = (self, location.shard);
        match writer.apply((key, write), location, &records, &mut Consequences::default()) {
            // A debit is given its round only as it is sent.
            Err(Violation::Unquoted) if matches!(write, Write::Add(_)) => Ok(()),
            result => result,
        }
    }

    /// The keys that can have a share in a violation which takes several, or a balance.
    fn parties_to(&self, violation: Violation) -> impl Iterator<Item = &Use<'a>> {
        let mut sums = BTreeMap::<_, i128>::new();
        for Use { location, write, .. } in &self.uses {
            if let (Some(Write::Add(amount)), Kind::ZeroSum) = (write, location.kind()) {
                *sums.entry(location.table_id).or_default() += i128::from(*amount);
            }
        }
        self.uses.iter().filter(move |Use { location, write, .. }| match (violation, write) {
            (Violation::Unbalanced, Some(Write::Add(_))) => {
                sums.get(&location.table_id).is_some_and(|sum| *sum != 0)
            }
            (Violation::CreditLimit, Some(Write::Add(..0))) => {
                location.credit_line(self.charter).is_some()
            }
            (Violation::Transfer, Some(Write::Put(_))) => location.needs_transfer(),
            _ => false,
        })
    }
}
