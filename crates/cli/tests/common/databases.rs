//! Real databases, queried through their own shells, which share no code with the mirror.

use std::fs::{self, File};
use std::os::unix::fs::{MetadataExt, chown};
use std::path::{Path, PathBuf};
use std::process::{Child, Command};

use ledgerline_cluster::Ports;
use rustix::process::{Pid, Signal, kill_process};
use tempfile::TempDir;

use super::eventually;
use super::tools::succeed;

pub const PASSWORD: &str = "hunter2";

/// PostgreSQL refuses to run as root.
const NOBODY: u32 = 65_534;

/// A server of its own, which asks for a password and offers TLS.
pub struct Postgres {
    server: Child,
    port: Ports,
    folder: TempDir,
}

/// Debian keeps the server's programs off the path.
fn program(name: &str) -> PathBuf {
    let versions = fs::read_dir("/usr/lib/postgresql").into_iter().flatten().flatten();
    let programs = versions.map(|version| version.path().join("bin").join(name));
    programs.filter(|program| program.exists()).max().unwrap_or(name.into())
}

/// Runs in `folder` as its owner, and does not outlive the test.
fn as_owner(folder: &Path, program: impl AsRef<Path>) -> Command {
    let mut command = Command::new("setpriv");
    if rustix::process::geteuid().is_root() {
        let owner = folder.metadata().unwrap().uid().to_string();
        command.args(["--reuid", &owner, "--regid", &owner, "--clear-groups"]);
    }
    command.args(["--pdeathsig", "QUIT"]).arg(program.as_ref()).current_dir(folder);
    command
}

impl Postgres {
    pub fn start() -> Postgres {
        let (folder, port) = (tempfile::tempdir().unwrap(), Ports::choose(1).unwrap());
        if rustix::process::geteuid().is_root() {
            chown(&folder, Some(NOBODY), Some(NOBODY)).unwrap();
        }
        let script = format!(
            "echo {PASSWORD} > password
             \"$0\" -D data -U office --pwfile password -A scram-sha-256 -E UTF8 --no-locale --no-sync
             new='openssl req -x509 -nodes -newkey ec -pkeyopt ec_paramgen_curve:P-256'
             $new -subj /CN=authority -keyout authority.key -out authority.pem
             $new -subj /CN=server -keyout data/server.key -out data/server.crt -CA authority.pem -CAkey authority.key \
                 -addext subjectAltName=IP:127.0.0.1 -addext basicConstraints=CA:FALSE"
        );
        succeed(as_owner(folder.path(), "sh").args(["-ec", &script]).arg(program("initdb")));
        let postgres = Postgres { server: Postgres::serve(folder.path(), &port), port, folder };
        postgres.wait_until_ready();
        postgres
    }

    fn serve(folder: &Path, port: &Ports) -> Child {
        let mut server = as_owner(folder, program("postgres"));
        server.args(["-D", "data", "-l", "-h", "127.0.0.1", "-k", "", "-p"]);
        let log = File::create(folder.join("log")).unwrap();
        server.arg(port.numbers[0].to_string()).stderr(log).spawn().unwrap()
    }

    fn wait_until_ready(&self) {
        let mut ask = Command::new(program("pg_isready"));
        ask.args(["-q", "-d", &self.url("postgres")]);
        eventually("PostgreSQL is ready", || ask.status().unwrap().success());
    }

    /// With no checkpoint, so that it has to recover.
    pub fn stop(&mut self) {
        kill_process(Pid::from_child(&self.server), Signal::QUIT).unwrap();
        self.server.wait().unwrap();
    }

    pub fn crash_and_recover(&mut self) {
        self.stop();
        self.recover();
    }

    pub fn recover(&mut self) {
        self.server = Postgres::serve(self.folder.path(), &self.port);
        self.wait_until_ready();
    }

    pub fn url(&self, database: &str) -> String {
        format!("postgres://office:{PASSWORD}@127.0.0.1:{}/{database}", self.port.numbers[0])
    }

    /// It serves the database `postgres`.
    pub fn pooler(&self) -> Pooler {
        let port = Ports::choose(1).unwrap();
        let (ours, theirs) = (self.port.numbers[0], port.numbers[0]);
        let settings = format!(
            "[databases]\n* = host=127.0.0.1 port={ours} user=office password={PASSWORD}\n\
             [pgbouncer]\nlisten_addr=127.0.0.1\nlisten_port={theirs}\nunix_socket_dir=\nauth_type=any\n\
             pool_mode=transaction\ndefault_pool_size=1\nignore_startup_parameters=extra_float_digits\n"
        );
        fs::write(self.folder.path().join("pooler.ini"), settings).unwrap();
        let server =
            as_owner(self.folder.path(), "/usr/sbin/pgbouncer").args(["-q", "pooler.ini"]).spawn();
        let url = format!("postgres://office@127.0.0.1:{theirs}/postgres");
        eventually("PgBouncer is ready", || query(&url, "SELECT 1").is_ok());
        Pooler { url, server: server.unwrap(), _port: port }
    }

    pub fn authority(&self) -> PathBuf {
        self.folder.path().join("authority.pem")
    }

    /// Makes an empty database, and returns its URL.
    pub fn create(&self, name: &str, options: &str) -> String {
        query(&self.url("postgres"), &format!("CREATE DATABASE {name} {options}")).unwrap();
        self.url(name)
    }
}

impl Drop for Postgres {
    fn drop(&mut self) {
        self.stop();
    }
}

/// PgBouncer, which lends its one session to each transaction in turn.
pub struct Pooler {
    pub url: String,
    server: Child,
    _port: Ports,
}

impl Drop for Pooler {
    fn drop(&mut self) {
        self.server.kill().unwrap();
        self.server.wait().unwrap();
    }
}

pub fn psql(database: &str) -> Command {
    let mut command = Command::new(program("psql"));
    command.env("PGTZ", "UTC").args(["-XAtq", database]);
    command
}

/// The rows, sorted, with `|` between their cells, and with times and truths as SQLite shows them.
pub fn query(database: &str, sql: &str) -> Result<Vec<String>, String> {
    let output = if database.starts_with("postgres://") {
        psql(database).args(["-c", sql]).output()
    } else {
        // It must not create the file: the mirror does, for its owner alone.
        let file = format!("file:{database}?mode=rw");
        Command::new("sqlite3").args(["-cmd", ".timeout 60000", &file, sql]).output()
    };
    let output = output.unwrap();
    if !output.status.success() {
        return Err(String::from_utf8_lossy(&output.stderr).into());
    }
    let cell = |cell: &str| match (cell, cell.strip_suffix("+00")) {
        ("t", _) => "1".into(),
        ("f", _) => "0".into(),
        (_, Some(time)) => time.replace(' ', "T") + "Z",
        _ => cell.to_owned(),
    };
    let row = |row: &str| Vec::from_iter(row.split('|').map(cell)).join("|");
    let mut rows = Vec::from_iter(String::from_utf8(output.stdout).unwrap().lines().map(row));
    rows.sort();
    Ok(rows)
}
