//! Printing. Other members choose keys and values, so none reaches a terminal unescaped.

use std::fs::{self, File, Metadata, Permissions};
use std::io::{self, Write};
use std::os::unix::fs::{MetadataExt, PermissionsExt, fchown};
use std::path::Path;
use std::sync::atomic::{AtomicBool, Ordering};

use anyhow::Context;
use indicatif::{ProgressBar, ProgressFinish, ProgressStyle};
use ledgerline_client::Fields;
use ledgerline_client::secrecy::Envelope;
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

/// All at once and durably, so that a crash leaves the old file or the new one. Each writer has a
/// draft of its own.
pub fn write_file(path: &Path, contents: impl AsRef<[u8]>) -> anyhow::Result<()> {
    let write = || {
        let (old, folder) = (Replaced::at(path)?, std::path::absolute(path)?.with_file_name(""));
        let mode = Permissions::from_mode(old.draft_mode());
        let mut draft = tempfile::Builder::new().permissions(mode).tempfile_in(&folder)?;
        draft.write_all(contents.as_ref())?;
        old.pass_on(draft.as_file())?;
        draft.as_file().sync_all()?;
        draft.persist(path)?;
        File::open(folder)?.sync_all()
    };
    write().with_context(|| format!("cannot write {}", path.display()))
}

/// The file whose name a draft is to take, if there is one.
pub struct Replaced(Option<Metadata>);

impl Replaced {
    /// A link or a device is refused: the draft would take its place, and not go where it leads.
    pub fn at(path: &Path) -> io::Result<Replaced> {
        match fs::symlink_metadata(path) {
            Ok(old) if old.is_file() => Ok(Replaced(Some(old))),
            Ok(_) => Err(io::Error::other("it is a link, a folder or a device: name a plain file")),
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(Replaced(None)),
            Err(error) => Err(error),
        }
    }

    /// The old file may be private.
    pub fn draft_mode(&self) -> u32 {
        if self.0.is_some() { 0o600 } else { 0o666 }
    }

    /// Gives the draft its mode, whatever the umask, and its owners as far as this user may.
    pub fn pass_on(&self, draft: &File) -> io::Result<()> {
        let Some(old) = &self.0 else { return Ok(()) };
        let _ = fchown(draft, Some(old.uid()), Some(old.gid()))
            .or_else(|_| fchown(draft, None, Some(old.gid())));
        if old.permissions() != draft.metadata()?.permissions() {
            draft.set_permissions(old.permissions())?;
        }
        Ok(())
    }
}

/// Puts a file that has just been written on disk, with its name. A pipe or a device needs neither.
pub fn sync_file(path: &Path) -> io::Result<()> {
    if fs::metadata(path)?.is_file() {
        File::open(path)?.sync_all()?;
        File::open(fs::canonicalize(path)?.with_file_name(""))?.sync_all()?;
    }
    Ok(())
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
