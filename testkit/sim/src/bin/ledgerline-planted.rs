//! Plants each bug of `testkit/sim/planted` in a scratch copy, and checks that it is caught.
//!
//! A bug is caught if its check fails in that copy, and passes in a control that lacks only the bug.

use std::collections::BTreeMap;
use std::fs;
use std::num::NonZeroUsize;
use std::path::{Path, PathBuf};
use std::process::{Command, ExitCode};
use std::sync::{Mutex, OnceLock};

use anyhow::{Context, Result, bail, ensure};
use clap::Parser;
use ledgerline_sim::planted::{self, Bug, repository};

/// All that a build needs.
const SOURCES: [&str; 7] =
    [".cargo", "Cargo.toml", "Cargo.lock", "crates", "harbor", "python", "testkit"];

/// Building this test builds the simulator's program too. Built alone, that would get dependencies
/// with other features than the tests', and so a second build of everything.
const SIMULATOR_TEST: &str = "simulator";

/// The module that runs other modules' tests once more, under the same names.
const REPEATS: &str = "at_level_3::";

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
    /// How many copies to work on at once.
    #[arg(long, default_value = "4")]
    jobs: NonZeroUsize,
    /// Where the copies and their builds are kept. The next run reuses them.
    #[arg(long, default_value_os_t = repository().join("target/planted"))]
    scratch: PathBuf,
}

fn main() -> Result<ExitCode> {
    let options = Options::parse();
    let mut bugs = planted::bugs()?;
    let is_named = |bug: &Bug| options.names.iter().any(|name| bug.name.contains(name));
    bugs.retain(|bug| options.names.is_empty() || is_named(bug));
    bugs.retain(|bug| !options.random || bug.test.is_none());
    ensure!(!bugs.is_empty(), "there is no such bug");
    // Taking one bug out and putting the next in then rebuilds the same code.
    bugs.sort_by(|one, other| one.file.cmp(&other.file));
    let trials = bugs.iter().map(|bug| Trial::of(bug, options.seeds));
    let trials = trials.collect::<Result<Vec<_>>>()?;

    let control = Scratch(options.scratch.join("control"));
    control.restore(repository())?;
    control.build(SIMULATOR_TEST)?;
    let copies = (0..options.jobs.get()).map(|job| control.fork(&job.to_string()));
    let copies = copies.collect::<Result<Vec<_>>>()?;

    let tests = bugs.iter().filter_map(|bug| Some((bug.test.as_deref()?, OnceLock::new())));
    let control = Control { copy: control, tests: tests.collect() };

    println!("| planted bug | caught by | how |\n|---|---|---|");
    let queue = Mutex::new(trials.iter());
    let next = || queue.lock().expect("no worker panics").next();
    let work = |copy: &Scratch| {
        let missed = std::iter::from_fn(next).filter(|trial| {
            let caught = trial.run(copy, &control);
            match &caught {
                Ok((by, how)) => println!("| {} | {by} | {} |", trial.name, brief(how)),
                Err(error) => println!("| {} | **nothing** | {error:#} |", trial.name),
            }
            caught.is_err()
        });
        missed.count()
    };
    let missed: usize = std::thread::scope(|scope| {
        let workers: Vec<_> = copies.iter().map(|copy| scope.spawn(move || work(copy))).collect();
        workers.into_iter().map(|worker| worker.join().expect("no worker panics")).sum()
    });
    println!("\n{} of {} were caught.", bugs.len() - missed, bugs.len());
    Ok(if missed == 0 { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}

/// All that one bug needs from the repository, which may thus be edited during a run.
struct Trial<'a> {
    name: &'a str,
    files: BTreeMap<&'a Path, String>,
    check: Check<'a>,
}

enum Check<'a> {
    Test { binary: String, test: &'a str },
    Seeds { from: u64, seeds: u64 },
}

impl<'a> Trial<'a> {
    fn of(bug: &'a Bug, seeds: u64) -> Result<Self> {
        let check = match &bug.test {
            Some(test) => Check::Test { binary: binary_with(test)?, test },
            None => Check::Seeds { from: bug.from, seeds },
        };
        Ok(Self { name: &bug.name, files: bug.planted()?, check })
    }

    /// Says what caught the bug, and with which words.
    fn run(&self, copy: &Scratch, control: &Control) -> Result<(String, String)> {
        copy.restore(&control.copy.0)?;
        for (file, text) in &self.files {
            fs::write(copy.0.join(file), text)?;
        }
        match &self.check {
            Check::Test { binary, test } => {
                let failure = copy.run_test(binary, test)?;
                let violation = failure.with_context(|| format!("`{test}` does not fail"))?;
                ensure!(control.passes(binary, test), "`{test}` does not pass without it either");
                Ok((format!("`{test}`"), violation))
            }
            Check::Seeds { from, seeds } => {
                let failure = copy.simulate(*from, *seeds)?;
                let (seed, violation) = failure.with_context(|| format!("{seeds} seeds pass"))?;
                ensure!(
                    control.copy.simulate(seed, 1)?.is_none(),
                    "seed {seed} fails without it too"
                );
                Ok((format!("seed {seed}"), violation))
            }
        }
    }
}

/// The copy with no bug in it.
struct Control<'a> {
    copy: Scratch,
    /// Whether each test passes. It runs once, however many bugs name it.
    tests: BTreeMap<&'a str, OnceLock<bool>>,
}

impl Control<'_> {
    fn passes(&self, binary: &str, test: &str) -> bool {
        *self.tests[test].get_or_init(|| matches!(self.copy.run_test(binary, test), Ok(None)))
    }
}

/// A copy of the source, with a build of its own.
struct Scratch(PathBuf);

impl Scratch {
    /// A copy beside this one. A new one starts with our build, so dependencies compile only once.
    fn fork(&self, name: &str) -> Result<Self> {
        let path = self.0.with_file_name(name);
        if !path.exists() {
            // Cargo goes by the times of files, which `fs::copy` does not keep.
            let status = Command::new("cp").arg("-a").args([&self.0, &path]).status()?;
            ensure!(status.success(), "could not make {}", path.display());
        }
        Ok(Self(path))
    }

    fn restore(&self, original: &Path) -> Result<()> {
        fs::create_dir_all(&self.0)?;
        SOURCES.iter().try_for_each(|source| mirror(&original.join(source), &self.0.join(source)))
    }

    fn cargo(&self, subcommand: &str, binary: &str) -> Command {
        let mut cargo = Command::new(env!("CARGO"));
        cargo.args([subcommand, "--quiet", "--locked", "--profile", "planted"]);
        cargo.args(["--target-dir", "target", "--package", "ledgerline-sim", "--test", binary]);
        cargo.current_dir(&self.0);
        cargo
    }

    fn build(&self, binary: &str) -> Result<()> {
        let output = self.cargo("build", binary).output()?;
        let errors = String::from_utf8_lossy(&output.stderr);
        ensure!(output.status.success(), "it does not compile:\n{errors}");
        Ok(())
    }

    /// The first of so many seeds that fails, and its violation.
    fn simulate(&self, from: u64, seeds: u64) -> Result<Option<(u64, String)>> {
        self.build(SIMULATOR_TEST)?;
        let arguments = ["--from", &from.to_string(), "--seeds", &seeds.to_string()];
        let program = self.0.join("target/planted/ledgerline-sim");
        let output = Command::new(program).args(arguments).output()?;
        let report = String::from_utf8_lossy(&output.stdout);
        match report.lines().find_map(|line| line.strip_prefix("seed ")?.split_once(" FAILED: ")) {
            Some((seed, violation)) => Ok(Some((seed.parse()?, violation.to_owned()))),
            None if report.contains(" and 0 failed") => Ok(None),
            None => bail!("the simulator gave no result: {}", output.status),
        }
    }

    /// The words that the test fails with, if it does.
    fn run_test(&self, binary: &str, test: &str) -> Result<Option<String>> {
        self.build(binary)?;
        let only_it = ["--", test, "--skip", &format!("{test}_"), "--skip", REPEATS];
        let output = self.cargo("test", binary).args(only_it).output()?;
        failure_in(&String::from_utf8_lossy(&output.stdout)).with_context(|| format!("`{test}`"))
    }
}

/// Rewrites only the files that differ, so that the build redoes only what it must.
fn mirror(original: &Path, copy: &Path) -> Result<()> {
    if !original.is_dir() {
        let contents = fs::read(original)?;
        if fs::read(copy).ok().as_ref() != Some(&contents) {
            fs::write(copy, contents)?;
        }
        return Ok(());
    }
    fs::create_dir_all(copy)?;
    for entry in fs::read_dir(copy)? {
        let name = entry?.file_name();
        if !original.join(&name).exists() {
            let gone = copy.join(name);
            fs::remove_file(&gone).or_else(|_| fs::remove_dir_all(&gone))?;
        }
    }
    fs::read_dir(original)?.try_for_each(|entry| {
        let name = entry?.file_name();
        mirror(&original.join(&name), &copy.join(name))
    })
}

/// Reads a test binary's report. Exactly one test must have run to its end.
fn failure_in(report: &str) -> Result<Option<String>> {
    if report.contains("test result: ok. 1 passed;") {
        return Ok(None);
    }
    let has_failed = report.contains("test result: FAILED. 0 passed; 1 failed;");
    ensure!(has_failed, "it was killed, is ignored, or is part of another test's name");
    let mut panic = report.lines().skip_while(|line| !line.contains("panicked at"));
    Ok(Some(panic.nth(1).context("it fails without a panic")?.to_owned()))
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

#[cfg(test)]
mod tests {
    use super::failure_in;

    #[test]
    fn only_one_test_that_ran_to_its_end_gives_a_result() {
        let read = |end| failure_in(&format!("thread 't' panicked at t.rs:1:1:\ntwo seals\n{end}"));
        assert_eq!(read("test result: ok. 1 passed; 0 failed;").unwrap(), None);
        assert_eq!(read("test result: FAILED. 0 passed; 1 failed;").unwrap().unwrap(), "two seals");
        assert!(read("test result: ok. 0 passed; 0 failed; 1 ignored;").is_err());
        assert!(read("test result: FAILED. 1 passed; 1 failed;").is_err());
        assert!(read("").is_err());
    }
}
