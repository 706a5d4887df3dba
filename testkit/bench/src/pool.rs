//! The generators, as the benchmark sees them: child processes that take orders together.

use std::path::Path;
use std::process::Stdio;

use anyhow::{Context, Result, bail};
use futures::future::join_all;
use tempfile::TempDir;
use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader, Lines};
use tokio::process::{Child, ChildStdin, ChildStdout, Command};

use crate::audit::in_parallel;
use crate::facts::Facts;
use crate::generator::has_busy_member;
use crate::job::Job;
use crate::orders::{Files, Notice, Order};
use crate::progress::Progress;

/// Dropping it kills them. If the benchmark is killed instead, they end when their input does.
pub(crate) struct Pool {
    generators: Vec<Generator>,
    /// For each generator.
    has_one_thread: Vec<bool>,
    _folder: TempDir,
}

struct Generator {
    files: Files,
    process: Child,
    orders: ChildStdin,
    notices: Lines<BufReader<ChildStdout>>,
}

impl Pool {
    pub fn start(binary: &Path, cluster: &Path, slices: &[Job]) -> Result<Pool> {
        let folder = TempDir::with_prefix("ledgerline-generators-")?;
        let written = in_parallel(slices.iter().enumerate(), |(number, slice)| {
            let files = Files(folder.path().join(number.to_string()));
            files.write_job(slice).map(|()| files)
        });
        let generators = written.into_iter().map(|files| Generator::start(binary, cluster, files?));
        let has_one_thread = slices.iter().map(|slice| !has_busy_member(slice)).collect();
        Ok(Pool { generators: generators.collect::<Result<_>>()?, has_one_thread, _folder: folder })
    }

    pub fn processes(&self) -> Vec<u32> {
        self.generators.iter().filter_map(|generator| generator.process.id()).collect()
    }

    /// Those that a share of a few cores is enough for.
    pub fn light_processes(&self) -> Vec<u32> {
        let light = self.generators.iter().zip(&self.has_one_thread).filter(|(_, it)| **it);
        light.filter_map(|(generator, _)| generator.process.id()).collect()
    }

    /// Returns once every generator has carried it out.
    pub async fn order(&mut self, order: Order, progress: &Progress) -> Result<()> {
        let line = serde_json::to_string(&order)? + "\n";
        let each = self.generators.iter_mut().map(|generator| generator.order(&line, progress));
        join_all(each).await.into_iter().collect()
    }

    /// What they had seen when they last testified.
    pub fn facts(&self) -> Result<Vec<Facts>> {
        self.generators.iter().map(|generator| generator.files.read_facts()).collect()
    }

    /// The same, once they have ended. The facts of a long run do not fit in memory twice.
    pub async fn into_facts(mut self) -> Result<Vec<Facts>> {
        for generator in &mut self.generators {
            generator.process.kill().await?;
        }
        self.facts()
    }
}

impl Generator {
    fn start(binary: &Path, cluster: &Path, files: Files) -> Result<Generator> {
        let mut process = Command::new(binary)
            .arg("bench-generator")
            .args([cluster, &files.0])
            .stdin(Stdio::piped())
            .stdout(Stdio::piped())
            // Out of the terminal's group, so that Ctrl-C reaches only the process that cleans up.
            .process_group(0)
            .kill_on_drop(true)
            .spawn()
            .context("cannot start a generator")?;
        let orders = process.stdin.take().expect("it was piped");
        let notices = BufReader::new(process.stdout.take().expect("it was piped")).lines();
        Ok(Generator { files, process, orders, notices })
    }

    async fn order(&mut self, line: &str, progress: &Progress) -> Result<()> {
        // If the generator has failed, its last notice says more than the broken pipe does.
        let _ = self.orders.write_all(line.as_bytes()).await;
        while let Some(notice) = self.notices.next_line().await? {
            match serde_json::from_str(&notice).context("a generator said something strange")? {
                Notice::Progress(ended) => progress.advance(ended),
                Notice::Done => return Ok(()),
                Notice::Failed(why) => bail!(why),
            }
        }
        bail!("a generator ended early ({})", self.process.wait().await?)
    }
}
