//! From bytes to segments.
//!
//! Each interchange declares its own delimiters in its `ISA`. Line breaks that are not delimiters mean
//! nothing wherever they fall, since some systems add one after each segment and some after every 80 bytes.

use std::fmt;

use crate::NotX12;

/// The delimiters that a [`Segment`] is kept in, and that we write.
pub(crate) const ELEMENT: char = '*';
pub(crate) const COMPONENT: char = ':';
pub(crate) const REPETITION: char = '^';
pub(crate) const TERMINATOR: char = '~';

const BYTE_ORDER_MARK: &[u8] = b"\xef\xbb\xbf";

/// An `ISA` has 106 bytes. This leaves room for line breaks, and for padding that is too long.
const LONGEST_HEADER: usize = 256;

/// One segment, in the usual delimiters whatever its file used. Where those were data, they are spaces.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Segment {
    /// Counted through the file, from 1.
    pub position: usize,
    text: Box<str>,
}

impl Segment {
    pub(crate) fn new(position: usize, text: &str) -> Segment {
        Segment { position, text: text.trim_end_matches([ELEMENT, ' ']).into() }
    }

    pub(crate) fn len(&self) -> usize {
        self.text.len()
    }

    pub fn id(&self) -> &str {
        let end = self.text.bytes().position(|byte| byte == ELEMENT as u8);
        self.text[..end.unwrap_or(self.text.len())].trim()
    }

    /// Counted from 1, and without padding. It is empty if it is left out.
    pub fn element(&self, number: usize) -> &str {
        self.text.split(ELEMENT).nth(number).unwrap_or_default().trim()
    }

    /// The elements that are not empty, with their numbers.
    pub(crate) fn given(&self) -> impl Iterator<Item = (usize, &str)> {
        self.text.split(ELEMENT).map(str::trim).enumerate().skip(1).filter(|it| !it.1.is_empty())
    }

    pub(crate) fn components(&self, number: usize) -> impl Iterator<Item = &str> {
        self.element(number).split(COMPONENT).map(str::trim)
    }

    /// Whether it has this id, and this in its first element.
    pub(crate) fn is(&self, id: &str, qualifier: &str) -> bool {
        self.id() == id && self.element(1) == qualifier
    }
}

impl fmt::Display for Segment {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}{TERMINATOR}", self.text)
    }
}

#[derive(Clone, Copy)]
struct Delimiters {
    element: u8,
    component: u8,
    repetition: Option<u8>,
    terminator: u8,
}

fn is_break(byte: u8) -> bool {
    matches!(byte, b'\r' | b'\n')
}

impl Delimiters {
    /// It counts elements and not bytes, because not every system pads them.
    fn declared(header: &[u8]) -> Option<Delimiters> {
        let header = &header[..header.len().min(LONGEST_HEADER)];
        let element = *header.get(3)?;
        let elements: Vec<&[u8]> = header.splitn(17, |byte| *byte == element).collect();
        let unbroken =
            |bytes: &[u8]| Vec::from_iter(bytes.iter().copied().filter(|it| !is_break(*it)));
        let repetition = match unbroken(elements.get(11)?)[..] {
            [byte] if !byte.is_ascii_alphanumeric() && byte != b' ' => Some(byte),
            _ => None,
        };
        let mut rest = elements.get(16)?.iter().copied().skip_while(|byte| is_break(*byte));
        let (component, first) = (rest.next()?, rest.next()?);
        // A break here is the terminator, unless the real one follows it.
        let after = [first].into_iter().chain(rest).find(|byte| !is_break(*byte));
        let is_text = |byte: u8| byte.is_ascii_alphanumeric() || byte == b' ';
        let terminator = after.filter(|byte| !is_text(*byte)).unwrap_or(first);
        let all = [element, component, terminator];
        let differ = element != component && component != terminator && terminator != element;
        (differ && !all.into_iter().any(is_text) && !is_break(element)).then_some(Delimiters {
            element,
            component,
            repetition,
            terminator,
        })
    }

    fn ends(self, byte: u8) -> bool {
        byte == self.terminator || (is_break(self.terminator) && is_break(byte))
    }

    fn translate(self, bytes: &[u8]) -> String {
        let usual = |byte: u8| match byte {
            _ if byte == self.element => ELEMENT as u8,
            _ if byte == self.component => COMPONENT as u8,
            _ if Some(byte) == self.repetition => REPETITION as u8,
            _ if byte.is_ascii_control() || b"*:^~".contains(&byte) => b' ',
            _ => byte,
        };
        let bytes = bytes.iter().copied().filter(|byte| !is_break(*byte)).map(usual).collect();
        // What is not UTF-8 is taken for Latin-1.
        String::from_utf8(bytes)
            .unwrap_or_else(|error| error.as_bytes().iter().map(|it| char::from(*it)).collect())
    }
}

/// Passes over padding, and the marks with which some systems begin or end a file.
fn trim_start(mut bytes: &[u8]) -> &[u8] {
    loop {
        bytes = match bytes {
            [b' ' | b'\t' | b'\r' | b'\n' | 0 | 0x1a, rest @ ..] => rest,
            _ if bytes.starts_with(BYTE_ORDER_MARK) => &bytes[BYTE_ORDER_MARK.len()..],
            _ => return bytes,
        };
    }
}

pub(crate) fn split(file: &[u8]) -> Result<Vec<Segment>, NotX12> {
    let (mut segments, mut rest) = (Vec::new(), trim_start(file));
    let not_x12 = |rest: &[u8], problem| NotX12 { offset: file.len() - rest.len(), problem };
    if !rest.starts_with(b"ISA") {
        return Err(not_x12(rest, "it must begin with ISA, in UTF-8 or Latin-1"));
    }
    let first = Delimiters::declared(rest);
    let mut delimiters = first.ok_or(not_x12(rest, "its ISA does not declare three delimiters"))?;
    while !rest.is_empty() {
        let start = Vec::from_iter(rest.iter().copied().filter(|it| !is_break(*it)).take(3));
        if start == b"ISA" {
            // A wrapped line may break even the id.
            let header = rest.iter().take(LONGEST_HEADER).enumerate();
            let header = header.filter(|(at, byte)| *at > 5 || !is_break(**byte)).map(|it| *it.1);
            delimiters = Delimiters::declared(&Vec::from_iter(header)).unwrap_or(delimiters);
        }
        let end = rest.iter().position(|byte| delimiters.ends(*byte)).unwrap_or(rest.len());
        if end > 0 {
            segments.push(Segment::new(segments.len() + 1, &delimiters.translate(&rest[..end])));
        }
        rest = trim_start(rest.get(end + 1..).unwrap_or_default());
    }
    Ok(segments)
}
