//! Runs the examples in a document, and checks what they print.
//!
//! Every block marked `console` is run, and a block marked `sh` is not. A line that begins with `$ `
//! is a command. It goes on through lines that begin with `> `, after a trailing `\`, and to the end
//! of a here-document (`<<'END'`). The lines after it are what it must print: `...` matches any part
//! of a line, and on a line of its own any lines. It must fail if and only if they begin with `error:`.

use std::fs;
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::{Command, Stdio};

use rustix::process::{Pid, Signal, kill_process_group};

use super::{BINARY, PATIENCE};

const ROOT: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../..");
const ANY: &str = "...";

#[derive(Debug, PartialEq)]
pub struct Example<'a> {
    pub line: usize,
    pub command: String,
    pub output: Vec<&'a str>,
}

pub fn examples(document: &str) -> Vec<Example<'_>> {
    let (mut examples, mut inside) = (Vec::<Example>::new(), false);
    let mut lines = document.lines().zip(1..).peekable();
    while let Some((text, line)) = lines.next() {
        match text.strip_prefix("$ ") {
            _ if text.starts_with("```") => inside = text == "```console",
            _ if !inside => {}
            None => examples.last_mut().expect("a block begins with a command").output.push(text),
            Some(first) => {
                let mut command = first.to_owned();
                while let Some((more, _)) =
                    lines.next_if(|(more, _)| more.starts_with("> ") || is_unfinished(&command))
                {
                    command = command + "\n" + more.strip_prefix("> ").unwrap_or(more);
                }
                examples.push(Example { line, command, output: Vec::new() });
            }
        }
    }
    examples
}

fn is_unfinished(command: &str) -> bool {
    match command.split_once("<<'").and_then(|(_, rest)| rest.split_once('\'')) {
        Some((end, _)) => command.lines().last() != Some(end),
        None => command.ends_with('\\'),
    }
}

pub fn lines_match(patterns: &[&str], lines: &[&str]) -> bool {
    match (patterns, lines) {
        ([], _) => lines.is_empty(),
        ([ANY, rest @ ..], _) => (0..=lines.len()).any(|skip| lines_match(rest, &lines[skip..])),
        ([pattern, rest @ ..], [line, later @ ..]) => {
            line_matches(pattern, line) && lines_match(rest, later)
        }
        (_, []) => false,
    }
}

fn line_matches(pattern: &str, line: &str) -> bool {
    let Some((start, rest)) = pattern.split_once(ANY) else { return pattern == line };
    let Some(line) = line.strip_prefix(start) else { return false };
    (0..=line.len()).filter_map(|skip| line.get(skip..)).any(|end| line_matches(rest, end))
}

/// Each command leaves its output and its exit code in `results`, and sees the last one's `$?`.
fn script(examples: &[Example], results: &Path) -> String {
    let step = |Example { line, command, .. }: &Example| {
        let file = results.join(line.to_string()).display().to_string();
        format!(
            "{{ {command}\n}} > '{file}' 2>&1\n\
             last_code=$?; echo $last_code > '{file}.code'; (exit $last_code)\n"
        )
    };
    examples.iter().map(step).collect()
}

fn run(script: &str, folder: &Path, variables: &[(&str, &str)]) {
    let binaries = Path::new(BINARY).parent().unwrap().display();
    let mut shell = Command::new("timeout")
        .args([&(5 * PATIENCE).as_secs().to_string(), "bash", "-u", "-c", script])
        .current_dir(folder)
        .env_clear()
        .env("PATH", format!("{binaries}:{}", std::env::var("PATH").unwrap()))
        .env("LEDGERLINE_TIMEOUT", format!("{}s", PATIENCE.as_secs()))
        .envs(variables.iter().copied())
        .stdin(Stdio::null())
        .process_group(0)
        .spawn()
        .unwrap();
    shell.wait().unwrap();
    // Whatever an example left running in the background, if anything.
    let _ = kill_process_group(Pid::from_child(&shell), Signal::KILL);
}

/// Runs all the examples of the document at `path` in the repository, in one shell.
pub fn check(path: &str, folder: &Path, variables: &[(&str, &str)]) {
    check_in_turn(&[path], folder, variables);
}

/// Like [`check`], for documents that continue one another.
pub fn check_in_turn(paths: &[&str], folder: &Path, variables: &[(&str, &str)]) {
    let text = String::from_iter(paths.iter().copied().map(read_document));
    check_text(&paths.join(" + "), &text, folder, variables);
}

pub fn read_document(path: &str) -> String {
    fs::read_to_string(Path::new(ROOT).join(path)).unwrap()
}

/// Like [`check`], for a document that had to be adapted. Returns all that its commands printed.
pub fn check_text(path: &str, document: &str, folder: &Path, variables: &[(&str, &str)]) -> String {
    let (examples, results) = (examples(document), tempfile::tempdir().unwrap());
    assert!(!examples.is_empty(), "{path} has no block marked `console`");
    run(&script(&examples, results.path()), folder, variables);

    let mut printed = String::new();
    for Example { line, command, output: expected } in examples {
        let read = |name: String| fs::read_to_string(results.path().join(name)).unwrap_or_default();
        let (output, code) = (read(line.to_string()), read(format!("{line}.code")));
        let must_fail = expected.first().is_some_and(|first| first.starts_with("error:"));
        let ended_as_shown = code.trim().parse().is_ok_and(|code: u8| (code != 0) == must_fail);
        assert!(
            ended_as_shown && lines_match(&expected, &output.lines().collect::<Vec<_>>()),
            "{path}:{line}\n$ {command}\nexited with {code}and printed:\n{output}\nin place of:\n{}",
            expected.join("\n"),
        );
        printed += &output;
    }
    printed
}
