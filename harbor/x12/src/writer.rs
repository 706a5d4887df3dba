//! Writing interchanges. Other members choose much of the text, so none of it can be a delimiter.

use std::fmt::Write;
use std::time::SystemTime;

use unicode_normalization::UnicodeNormalization;
use unicode_normalization::char::is_combining_mark;

use crate::segment::{COMPONENT, ELEMENT, REPETITION, TERMINATOR};
use crate::values::day_and_time;

/// How an interchange names its sender or its receiver.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Address {
    /// What sort of id it is. `ZZ` is one that the two have agreed on.
    pub qualifier: String,
    pub id: String,
    /// Its name in a group's header.
    pub application: String,
}

impl Address {
    pub fn agreed(id: &str) -> Address {
        Address { qualifier: "ZZ".into(), id: id.into(), application: id.into() }
    }
}

/// At most `most` characters, all of which X12 allows in data. A letter loses its accents.
pub(crate) fn clean(text: &str, most: usize) -> String {
    let is_allowed = |it: char| {
        it.is_ascii_graphic() && ![ELEMENT, COMPONENT, REPETITION, TERMINATOR].contains(&it)
    };
    let plain = text.trim().nfd().filter(|it| !is_combining_mark(*it));
    let kept = plain.take(most).map(|it| if is_allowed(it) { it } else { ' ' });
    kept.collect::<String>().trim().to_owned()
}

/// Whether it can be written as it is.
pub fn is_plain(text: &str) -> bool {
    !text.is_empty() && clean(text, usize::MAX) == text
}

/// Like [`clean`], but `otherwise` if it is not within the lengths.
pub(crate) fn fitted(text: &str, fewest: usize, most: usize, otherwise: &str) -> String {
    Some(clean(text, most)).filter(|it| it.len() >= fewest).unwrap_or(otherwise.into())
}

/// The segments of one set, between its header and its trailer.
#[derive(Clone, Debug, Default)]
pub(crate) struct Body {
    text: String,
    segments: usize,
}

impl Body {
    /// The elements must be [`clean`], apart from the delimiters of their components.
    pub fn add(&mut self, elements: &[&str]) {
        let text = elements.join("*");
        writeln!(self.text, "{}{TERMINATOR}", text.trim_end_matches(ELEMENT))
            .expect("a string takes anything");
        self.segments += 1;
    }

    pub fn append(&mut self, more: &Body) {
        self.text += &more.text;
        self.segments += more.segments;
    }

    pub fn shrink(&mut self) {
        self.text.shrink_to_fit();
    }
}

pub(crate) struct Envelope<'a> {
    pub from: &'a Address,
    pub to: &'a Address,
    pub at: SystemTime,
    pub control_number: u32,
    pub is_test: bool,
    /// The codes of the group, the set and the guide.
    pub contents: [&'static str; 3],
}

impl Envelope<'_> {
    /// One interchange, of one group.
    pub fn around(&self, sets: Vec<Body>) -> String {
        let ([group, set, version], (day, time)) = (self.contents, day_and_time(self.at));
        let number = (self.control_number % 1_000_000_000).max(1);
        let [from, to] = [self.from, self.to].map(|it| {
            format!(
                "{}*{:<15}",
                fitted(&it.qualifier, 2, 2, "ZZ"),
                fitted(&it.id, 1, 15, "UNKNOWN")
            )
        });
        let [sender, receiver] =
            [self.from, self.to].map(|it| fitted(&it.application, 2, 15, "UNKNOWN"));
        let (usage, blank, count) =
            (if self.is_test { 'T' } else { 'P' }, " ".repeat(10), sets.len());
        let mut text = format!(
            "ISA*00*{blank}*00*{blank}*{from}*{to}*{}*{time}*^*00501*{number:09}*0*{usage}*:~\n\
             GS*{group}*{sender}*{receiver}*{day}*{time}*{number}*X*{version}~\n",
            &day[2..],
        );
        // Only a 999 repeats the guide in each set.
        let guide = if set == "999" { format!("*{version}") } else { String::new() };
        for (body, place) in sets.into_iter().zip(1..) {
            let segments = body.segments + 2;
            write!(text, "ST*{set}*{place:04}{guide}~\n{}SE*{segments}*{place:04}~\n", body.text)
                .expect("a string takes anything");
        }
        text + &format!("GE*{count}*{number}~\nIEA*1*{number:09}~\n")
    }
}
