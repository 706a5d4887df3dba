//! Printing. Other members choose keys and values, so none reaches a terminal unescaped.

use std::fs::File;
use std::io::{self, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::path::Path;
use std::sync::atomic::{AtomicBool, Ordering};

use anyhow::Context;
use indicatif::{ProgressBar, ProgressFinish, ProgressStyle};
use ledgerline_client::Fields;
use ledgerline_client::secrecy::Envelope;
use ledgerline_files::{Readers, Target, sync_file};
use serde::Serialize;

/// How much of a value a table shows.
const SHOWN_BYTES: usize = 64;

static READER_HAS_GONE: AtomicBool = AtomicBool::new(false);

/// Standard output, which drops what it is given once its reader has gone, as `head` does. So a
/// command finishes its work, and its exit code is its verdict, whether or not anyone reads it.
pub struct Stdout;

impl Write for Stdout {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        forgiven(io::stdout().write_all(bytes)).map(|()| bytes.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        forgiven(io::stdout().flush())
    }
}

fn forgiven(written: io::Result<()>) -> io::Result<()> {
    match written {
        Err(error) if error.kind() == io::ErrorKind::BrokenPipe => {
            READER_HAS_GONE.store(true, Ordering::Relaxed);
            Ok(())
        }
        written => written,
    }
}

/// A command whose only work is to print can stop then.
pub fn reader_has_gone() -> bool {
    READER_HAS_GONE.load(Ordering::Relaxed)
}

pub fn say(line: impl AsRef<str>) -> io::Result<()> {
    Stdout.write_all(format!("{}\n", line.as_ref()).as_bytes())
}

/// Replaces a file that holds nothing private, all at once and durably.
pub fn write_file(path: &Path, contents: impl AsRef<[u8]>) -> anyhow::Result<()> {
    write_for(Readers::All, path, contents.as_ref())
}

/// The same for one that may hold records or secrets.
pub fn write_private_file(path: &Path, contents: impl AsRef<[u8]>) -> anyhow::Result<()> {
    write_for(Readers::Owner, path, contents.as_ref())
}

fn write_for(readers: Readers, path: &Path, contents: &[u8]) -> anyhow::Result<()> {
    let written = Target::at(path, readers).and_then(|it| it.replace(contents));
    written.with_context(|| cannot_write(path))
}

/// Writes in place and durably to what may be a link, a pipe or a device. A file that this makes is private.
pub fn write_through(path: &Path, contents: impl AsRef<[u8]>) -> anyhow::Result<()> {
    let mut options = File::options();
    let file =
        options.write(true).create(true).truncate(true).mode(Readers::Owner.mode()).open(path);
    let written = file.and_then(|mut it| it.write_all(contents.as_ref()));
    written.and_then(|()| sync_file(path)).with_context(|| cannot_write(path))
}

pub(crate) fn cannot_write(path: &Path) -> String {
    format!("cannot write {}", path.display())
}

pub fn say_json(value: &impl Serialize) -> io::Result<()> {
    say(ascii_json(value))
}

/// JSON allows the controls above ASCII and the marks that reverse text, and terminals obey them.
pub fn ascii_json(value: &impl Serialize) -> String {
    let text = serde_json::to_string(value).expect("these forms have only text for keys");
    let mut ascii = String::with_capacity(text.len());
    for character in text.chars() {
        if matches!(character, ' '..='~') {
            ascii.push(character);
        } else {
            let mut units = [0; 2];
            let units = character.encode_utf16(&mut units).iter();
            ascii.extend(units.map(|unit| format!("\\u{unit:04x}")));
        }
    }
    ascii
}

/// One line, with whatever is not visible text written as in Rust.
pub fn printable(bytes: impl AsRef<[u8]>) -> String {
    let mut text = String::new();
    for chunk in bytes.as_ref().utf8_chunks() {
        for character in chunk.valid().chars() {
            match character {
                '"' | '\'' => text.push(character),
                _ => text.extend(character.escape_debug()),
            }
        }
        text.extend(chunk.invalid().escape_ascii().map(char::from));
    }
    text
}

/// For a table, where a long or binary value would only be noise.
pub fn abridged(value: &[u8]) -> String {
    if let Some((fields, _)) = Fields::split(value).filter(|(_, body)| Envelope::is_marked(body)) {
        return format!("{} (and an encrypted body)", abridged(fields.as_str().as_bytes()));
    }
    if value.contains(&0) || str::from_utf8(value).is_err() {
        return format!("({}, not text)", count(value.len() as u64, "byte"));
    }
    match value.split_at_checked(SHOWN_BYTES) {
        Some((start, [_, ..])) => format!("{}... ({} bytes)", printable(start), value.len()),
        _ => printable(value),
    }
}

/// Lines up rows whose cells are already printable.
pub fn say_table<const COLUMNS: usize>(rows: &[[String; COLUMNS]]) -> io::Result<()> {
    let widest = |column: usize| rows.iter().map(|row| row[column].chars().count()).max();
    let widths: [usize; COLUMNS] = std::array::from_fn(|column| widest(column).unwrap_or(0));
    rows.iter().try_for_each(|row| {
        let Some((last, others)) = row.split_last() else { return Ok(()) };
        let padded = others.iter().zip(widths).map(|(cell, width)| format!("{cell:width$}  "));
        say(padded.chain([last.clone()]).collect::<String>().trim_end())
    })
}

pub fn count(number: u64, noun: &str) -> String {
    format!("{number} {noun}{}", if number == 1 { "" } else { "s" })
}

/// It is drawn on standard error if that is a terminal, and leaves no trace.
pub fn progress_bar(length: Option<u64>) -> ProgressBar {
    let (bar, template) = match length {
        Some(length) => (ProgressBar::new(length), "{wide_bar} {percent:>3}%  {msg}, {eta} left"),
        None => (ProgressBar::new_spinner(), "{spinner} {msg}"),
    };
    let style = ProgressStyle::with_template(template).expect("the templates are well formed");
    bar.with_style(style).with_finish(ProgressFinish::AndClear)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_control_survives_and_plain_text_does() {
        let hostile = "\x1b[2J\r\n\x07\x7f\u{9b}31m\u{202e}\u{2028}";
        assert!(printable(hostile).bytes().all(|byte| byte.is_ascii_graphic()));
        assert_eq!(printable(b"\x9b\xff\\"), r"\x9b\xff\\");
        assert_eq!(printable("Zoë's \"knee\""), "Zoë's \"knee\"");

        let text = format!("{hostile}ë🦴");
        let json = ascii_json(&text);
        assert!(json.bytes().all(|byte| byte.is_ascii_graphic()));
        assert_eq!(serde_json::from_str::<String>(&json).unwrap(), text);
    }
}
