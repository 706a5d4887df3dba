//! A Python process, which takes one line of JSON at a time.

use std::process::Stdio;

use anyhow::{Context, Result};
use serde::Deserialize;
use serde::de::DeserializeOwned;
use serde_json::{Value, json};
use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader, Lines};
use tokio::process::{Child, ChildStdin, ChildStdout, Command};

use super::Handler;
use crate::calls::{self, Made, TIMEOUT};
use crate::fleet::Home;
use crate::network::Site;
use crate::record::{Answer, Attempt, Purpose};
use crate::workload::{Plan, SLOTS};

pub struct Script {
    _process: Child,
    input: ChildStdin,
    output: Lines<BufReader<ChildStdout>>,
}

/// Proofs and headers are in hexadecimal.
#[derive(Deserialize)]
struct Reply {
    answer: Answer,
    attempts: Vec<Attempt>,
    proof: Option<String>,
    header: Option<String>,
    as_of: Option<u64>,
}

impl Script {
    pub async fn start(home: &Home, member: u16) -> Result<Script> {
        let mut process = Command::new(&home.python)
            .args(["-I", "-c", include_str!("caller.py")])
            .args([home.charter(Site::Major), home.key(&format!("m{member}"))])
            .args([SLOTS.to_string(), TIMEOUT.as_secs().to_string()])
            .stdin(Stdio::piped())
            .stdout(Stdio::piped())
            .stderr(home.log("python")?)
            .kill_on_drop(true)
            .spawn()
            .with_context(|| format!("cannot run {}", home.python.display()))?;
        let input = process.stdin.take().context("no pipe")?;
        let output = BufReader::new(process.stdout.take().context("no pipe")?).lines();
        let mut script = Script { _process: process, input, output };
        let _ready: Value = script.receive().await?;
        Ok(script)
    }

    pub async fn make(&mut self, plan: &Plan, made: &mut Made) -> Result<()> {
        self.send(json!({"plan": plan, "id": made.call.id})).await?;
        let reply: Reply = self.receive().await?;
        made.call.attempts = reply.attempts;
        made.call.purpose = reply.as_of.map_or(plan.purpose, Purpose::Snapshot);
        let (proof, header) = (reply.proof.map(hex::decode), reply.header.map(hex::decode));
        match reply.answer {
            Answer::Saved => made.proved(borsh::from_slice(&proof.context("no proof")??)?),
            Answer::Unknown => made.sent(borsh::from_slice(&header.context("no header")??)?),
            answer => {
                if let Some(header) = header {
                    made.call.repeats = Some(calls::stamp(&borsh::from_slice(&header?)?));
                }
                made.call.answer = answer;
            }
        }
        Ok(())
    }

    pub async fn follow(
        &mut self,
        prefix: &str,
        cursor: Option<&str>,
        handle: Handler<'_>,
    ) -> Result<()> {
        self.send(json!({"prefix": prefix, "start": cursor.unwrap_or("kept")})).await?;
        while handle(self.receive().await?).is_continue() {}
        Ok(())
    }

    async fn send(&mut self, request: Value) -> Result<()> {
        Ok(self.input.write_all(format!("{request}\n").as_bytes()).await?)
    }

    async fn receive<T: DeserializeOwned>(&mut self) -> Result<T> {
        let line = self.output.next_line().await?.context("Python exited: see logs/python.log")?;
        Ok(serde_json::from_str(&line)?)
    }
}
