//! A member's gateway, and requests to it.

use std::fs::{self, File};
use std::io::{BufRead, BufReader};
use std::path::PathBuf;
use std::process::{Child, Command, Stdio};

use ledgerline_protocol::MemberId;
use serde_json::Value;
use tempfile::TempDir;

use super::tools::succeed;
use super::{BINARY, TestCluster, eventually};

/// A `ledgerline` that ends with the test.
pub struct Running(pub Child);

impl Running {
    pub fn start(command: &mut Command) -> Running {
        Running(command.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap())
    }

    /// Returns the last word of the next line that has `words` in it.
    pub fn wait_to_hear(&mut self, words: &str) -> String {
        // One byte at a time, so that nothing after the line is lost to the next call.
        let lines = BufReader::with_capacity(1, self.0.stdout.as_mut().unwrap()).lines();
        let line = lines.map(Result::unwrap).find(|line| line.contains(words));
        line.unwrap_or_else(|| panic!("it never said: {words}")).rsplit(' ').next().unwrap().into()
    }
}

impl Drop for Running {
    fn drop(&mut self) {
        let _ = self.0.kill().and_then(|()| self.0.wait());
    }
}

/// A member's gateway, logging all that it can.
pub struct Gateway {
    pub url: String,
    pub token: String,
    pub process: Running,
    pub dir: TempDir,
}

impl Gateway {
    pub fn start(cluster: &TestCluster) -> Gateway {
        Gateway::of(cluster, MemberId(0), &[])
    }

    pub fn of(cluster: &TestCluster, member: MemberId, arguments: &[&str]) -> Gateway {
        let mut gateway = Gateway::launch(cluster, member, arguments);
        gateway.token = fs::read_to_string(gateway.file("gateway.token")).unwrap().trim().into();
        gateway.when_ready()
    }

    pub fn launch(cluster: &TestCluster, member: MemberId, arguments: &[&str]) -> Gateway {
        let dir = tempfile::tempdir().unwrap();
        // So that a limit on the size of its files can stand for a full disk.
        let mut command = Command::new("sh");
        command.args(["-c", r#"trap '' XFSZ; exec "$0" "$@""#, BINARY]);
        command.args(["gateway", "--listen", "127.0.0.1:0", "--access-log", "access.log"]);
        command.current_dir(&dir);
        command.arg("--charter").arg(cluster.charter_path());
        command.arg("--key").arg(cluster.member_key_path(member)).args(arguments);
        command
            .env("LEDGERLINE_LOG", "trace")
            .stderr(File::create(dir.path().join("log")).unwrap());
        let mut process = Running::start(&mut command);
        let url = process.wait_to_hear(&format!("The gateway of m{} is at", member.0));
        Gateway { url, token: String::new(), process, dir }
    }

    pub fn when_ready(self) -> Gateway {
        eventually("the gateway is ready", || self.call("/readyz", &[]).0 == 200);
        self
    }

    pub fn file(&self, name: &str) -> PathBuf {
        self.dir.path().join(name)
    }

    pub fn curl(&self, path: &str) -> Command {
        let mut curl = Command::new("curl");
        curl.args(["--silent", "--show-error", "--noproxy", "*"])
            .arg(format!("{}{path}", self.url));
        curl.env("CURL_CA_BUNDLE", self.file("ca.crt"));
        curl
    }

    /// The status and the body.
    pub fn call(&self, path: &str, arguments: &[&str]) -> (u16, String) {
        let output = succeed(self.curl(path).args(["--write-out", "%{http_code}"]).args(arguments));
        let (body, status) = output.split_at(output.len() - 3);
        (status.parse().unwrap(), body.into())
    }

    pub fn json(&self, path: &str, arguments: &[&str]) -> Value {
        let (_, body) = self.call(path, &[&["--oauth2-bearer", &self.token], arguments].concat());
        serde_json::from_str(&body).unwrap_or_else(|_| panic!("not JSON: {body}"))
    }

    pub fn get(&self, path: &str) -> Value {
        self.json(path, &[])
    }

    pub fn post(&self, path: &str, body: &Value) -> Value {
        self.json(path, &["--json", &body.to_string()])
    }
}

/// Repeats a request that had no effect for want of time, as happens on a busy machine.
pub fn patiently(mut request: impl FnMut() -> Value) -> Value {
    let mut answer = Value::Null;
    eventually("the gateway can answer", || {
        answer = request();
        answer["type"] != "urn:ledgerline:unavailable"
    });
    answer
}
