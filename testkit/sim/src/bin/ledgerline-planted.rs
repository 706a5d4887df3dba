//! Plants each bug of `testkit/sim/planted` in a scratch copy, and checks that it is caught.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::{Command, ExitCode, Output};
use std::sync::Mutex;

use anyhow::{Result, bail, ensure};
use clap::Parser;
use ledgerline_sim::planted::{self, Bug, repository};
use ledgerline_sim::random;

/// All that a build needs.
const SOURCES: [&str; 5] = ["Cargo.toml", "Cargo.lock", "crates", "python", "testkit"];

/// Of the first line of a violation, so many characters are shown.
const VIOLATION_CHARACTERS: usize = 110;

/// Plants known bugs in a copy of the source, and prints a table of what catches each.
#[derive(Parser)]
struct Options {
    /// Only the bugs whose names contain one of these.
    names: Vec<String>,
    /// Only the bugs that the random simulator must catch.
    #[arg(long)]
    random: bool,
    /// How many seeds the random simulator gets to catch each.
    #[arg(long, default_value_t = 20_000)]
    seeds: u64,
    /// How many copies to work on at once. Each is built once, under target/planted.
    #[arg(long, default_value_t = 1)]
    jobs: usize,
}

fn main() -> Result<ExitCode> {
    let options = Options::parse();
    let mut bugs = planted::bugs()?;
    let is_named = |bug: &Bug| options.names.iter().any(|name| bug.name.contains(name));
    bugs.retain(|bug| options.names.is_empty() || is_named(bug));
    bugs.retain(|bug| !options.random || bug.test.is_none());
    ensure!(!bugs.is_empty(), "there is no such bug");

    println!("| planted bug | caught by | how |\n|---|---|---|");
    let queue = Mutex::new(bugs.iter());
    let next = || queue.lock().expect("no worker panics").next();
    let work = |job: usize| {
        let scratch = Scratch(repository().join(format!("target/planted/{job}")));
        let missed = std::iter::from_fn(next).filter(|bug| {
            let caught = scratch.try_to_catch(bug, options.seeds);
            match &caught {
                Ok((by, how)) => println!("| {} | {by} | {how} |", bug.name),
                Err(error) => println!("| {} | **nothing** | {error:#} |", bug.name),
            }
            caught.is_err()
        });
        missed.count()
    };
    let missed: usize = std::thread::scope(|scope| {
        let workers: Vec<_> = (0..options.jobs).map(|job| scope.spawn(move || work(job))).collect();
        workers.into_iter().map(|worker| worker.join().expect("no worker panics")).sum()
    });
    println!("\n{} of {} were caught.", bugs.len() - missed, bugs.len());
    Ok(if missed == 0 { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}

struct Scratch(PathBuf);

impl Scratch {
    /// Says what caught the bug, and with which words.
    fn try_to_catch(&self, bug: &Bug, seeds: u64) -> Result<(String, String)> {
        SOURCES.iter().try_for_each(|source| self.restore(Path::new(source)))?;
        for (file, text) in bug.planted()? {
            fs::write(self.0.join(file), text)?;
        }
        match &bug.test {
            Some(test) => self.run_test(test),
            None => self.simulate(seeds),
        }
    }

    /// Rewrites only the files that differ, so that the build redoes only what it must.
    fn restore(&self, path: &Path) -> Result<()> {
        let (original, copy) = (repository().join(path), self.0.join(path));
        if original.is_dir() {
            fs::create_dir_all(&copy)?;
            for entry in fs::read_dir(&copy)? {
                let name = entry?.file_name();
                if !original.join(&name).exists() {
                    let gone = copy.join(name);
                    fs::remove_file(&gone).or_else(|_| fs::remove_dir_all(&gone))?;
                }
            }
            let mut entries = fs::read_dir(original)?;
            return entries.try_for_each(|entry| self.restore(&path.join(entry?.file_name())));
        }
        let contents = fs::read(original)?;
        if fs::read(&copy).ok().as_ref() != Some(&contents) {
            fs::create_dir_all(&self.0)?;
            fs::write(copy, contents)?;
        }
        Ok(())
    }

    fn cargo(&self, subcommand: &str, arguments: &[&str]) -> Result<Output> {
        let output = Command::new(env!("CARGO"))
            .args([subcommand, "--quiet", "--release", "--package", "ledgerline-sim"])
            .args(arguments)
            .current_dir(&self.0)
            .env("CARGO_TARGET_DIR", self.0.join("target"))
            .env("CARGO_INCREMENTAL", "1")
            .output()?;
        let errors = String::from_utf8_lossy(&output.stderr);
        ensure!(!errors.contains("could not compile"), "it does not compile:\n{errors}");
        Ok(output)
    }

    fn simulate(&self, seeds: u64) -> Result<(String, String)> {
        let arguments = ["--bin", "ledgerline-sim", "--", "--seeds", &seeds.to_string()];
        let output = String::from_utf8(self.cargo("run", &arguments)?.stdout)?;
        let Some((seed, violation)) = output.lines().find_map(|line| line.split_once(" FAILED: "))
        else {
            bail!("no violation in {seeds} seeds");
        };
        let number = seed.trim_start_matches("seed ").parse()?;
        let control = random::sweep(number..number + 1, 1, 1, |_| {});
        ensure!(control.failures.is_empty(), "{seed} fails without it too: {}", brief(violation));
        Ok((seed.to_owned(), brief(violation)))
    }

    fn run_test(&self, test: &str) -> Result<(String, String)> {
        let output = self.cargo("test", &["--test", &binary_with(test)?, "--", test])?;
        let output = String::from_utf8(output.stdout)?;
        let mut report = output.lines().skip_while(|line| !line.contains("panicked at"));
        match report.nth(1) {
            Some(violation) => Ok((format!("`{test}`"), brief(violation))),
            None => bail!("`{test}` does not fail"),
        }
    }
}

/// The test binary that holds `test`. To build them all would take most of the time.
fn binary_with(test: &str) -> Result<String> {
    for entry in fs::read_dir(repository().join("testkit/sim/tests"))? {
        let path = entry?.path();
        if holds(&path, &format!("fn {test}"))? {
            return Ok(path.file_stem().expect("it has a name").to_string_lossy().into_owned());
        }
    }
    bail!("there is no test `{test}`")
}

fn holds(path: &Path, text: &str) -> Result<bool> {
    if !path.is_dir() {
        return Ok(fs::read_to_string(path)?.contains(text));
    }
    fs::read_dir(path)?.try_fold(false, |found, entry| Ok(found || holds(&entry?.path(), text)?))
}

fn brief(violation: &str) -> String {
    let violation = violation.trim_start_matches("assertion `left == right` failed: ");
    violation.replace('|', "/").chars().take(VIOLATION_CHARACTERS).collect()
}
