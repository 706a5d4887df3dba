//! The replica processes, driven through the `ledgerline` command alone.

use std::fs::{self, File};
use std::net::SocketAddr;
use std::path::PathBuf;
use std::process::{Child, Command, Stdio};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures::future::try_join_all;
use ledgerline_client::{Charter, Client, ReplicaId, SecretKey, read_charter, read_key};
use rand::RngExt;
use rand::rngs::StdRng;
use rustix::process::{Pid, Signal, kill_process};

use crate::machine;
use crate::network::{Network, Site, own_host};
use crate::record::{ProcessorTime, Span, Stop, now};
use crate::workload::FOUNDERS;

const FIRST_PORT: u16 = 9_000;
const FOUNDING_LIMIT: Duration = Duration::from_secs(120);

/// The programs, and the folder that `ledgerline dev` lays out.
#[derive(Clone)]
pub struct Home {
    pub binary: PathBuf,
    pub python: PathBuf,
    pub folder: PathBuf,
}

impl Home {
    /// Each site has a copy of the charter that differs only in its addresses, which are the relay's.
    pub fn charter(&self, site: Site) -> PathBuf {
        self.folder.join(format!("charter-{}.toml", site as u8))
    }

    /// The whole chain. Whoever can do without it is left to follow the changes by itself.
    pub fn chain(&self) -> PathBuf {
        self.folder.join("chain.toml")
    }

    pub fn data(&self, replica: &Replica) -> PathBuf {
        self.folder.join(format!("data/{}", replica.name()))
    }

    pub fn key(&self, name: &str) -> PathBuf {
        self.folder.join(format!("keys/{name}.key"))
    }

    pub fn log(&self, name: &str) -> Result<File> {
        let path = self.folder.join(format!("logs/{name}.log"));
        Ok(File::options().create(true).append(true).open(path)?)
    }

    pub fn new_key(&self, name: &str) -> Result<SecretKey> {
        let made = Command::new(&self.binary).arg("keygen").arg(self.key(name)).output()?;
        ensure!(made.status.success(), "`ledgerline keygen` failed: {made:?}");
        Ok(read_key(self.key(name))?)
    }

    pub async fn client(&self, member: u16, site: Site) -> Result<Client> {
        let charter = read_charter(self.charter(site))?;
        let key = read_key(self.key(&format!("m{member}")))?;
        Ok(Client::connect(charter.into(), &key).await?)
    }

    /// Has `ledgerline dev` make the keys and the charter, and stops it again.
    ///
    /// Each race has purses of its own, so a member has many. Only a stored charter may give those credit, so the
    /// limit is put in afterwards.
    async fn found(&self, shards: u16) -> Result<Charter> {
        let output = self.folder.with_file_name("dev.log");
        let log = File::create(&output)?;
        let tables = self.folder.with_file_name("tables.toml");
        let (with_credit, without) = ("hospital = 1000 }", "hospital = 0 }");
        fs::write(&tables, include_str!("tables.toml").replace(with_credit, without))?;
        let mut dev = Command::new(&self.binary)
            .args(["dev", "--shards", &shards.to_string(), "--members", &FOUNDERS.to_string()])
            .arg("--tables")
            .arg(tables)
            .arg("--dir")
            .arg(&self.folder)
            .stdout(log.try_clone()?)
            .stderr(log)
            .spawn()
            .with_context(|| format!("cannot run {}", self.binary.display()))?;
        let ready = || fs::read_to_string(&output).is_ok_and(|text| text.contains("is ready"));
        let deadline = now() + FOUNDING_LIMIT;
        while !ready() && now() < deadline && dev.try_wait()?.is_none() {
            tokio::time::sleep(Duration::from_millis(50)).await;
        }
        if dev.try_wait()?.is_none() {
            kill_process(Pid::from_child(&dev), Signal::INT)?;
            dev.wait()?;
        }
        ensure!(ready(), "`ledgerline dev` failed: {}", fs::read_to_string(&output)?);
        let mut terms = read_charter(self.folder.join("charter.toml"))?.terms().clone();
        for table in ledgerline_client::TableTerms::from_toml(include_str!("tables.toml"))? {
            let founded = terms.tables.iter_mut().find(|it| it.pattern == table.pattern);
            founded.context("the charter lacks a table")?.credit = table.credit;
        }
        Ok(Charter::new(terms)?)
    }
}

pub struct Replica {
    pub id: ReplicaId,
    /// Its place in its shard, counted from the victim, which is drawn from the seed.
    pub rank: usize,
    /// How it lies, from its next start on.
    pub lie: Option<String>,
    pub address: SocketAddr,
    /// Whether it took its seat by a change of the charter.
    is_successor: bool,
    process: Option<Child>,
}

impl Replica {
    pub fn name(&self) -> String {
        format!("{}{}", self.id, if self.is_successor { "-successor" } else { "" })
    }

    /// An honest replica for the same seat, with a key, an address and a disk of its own.
    pub fn successor(&self) -> Replica {
        let address = (own_host(), FIRST_PORT - 1 - self.id.shard.0).into();
        Replica { lie: None, address, is_successor: true, process: None, ..*self }
    }

    pub fn site(&self) -> Site {
        match self.rank {
            0 => Site::Victim,
            1 | 2 => Site::Minor,
            _ => Site::Major,
        }
    }

    fn start(&mut self, home: &Home) -> Result<()> {
        let log = home.log(&self.name())?;
        let mut command = Command::new(&home.binary);
        match &self.lie {
            Some(kind) => command.args(["liar", "--kind", kind]),
            None => command.arg("replica"),
        };
        let charter = if self.is_successor { home.chain() } else { home.charter(self.site()) };
        command.arg("--charter").arg(charter);
        command.arg("--key").arg(home.key(&self.name()));
        command.arg("--data").arg(home.data(self));
        command.args(["--listen", &self.address.to_string()]);
        let process = command.stdin(Stdio::null()).stdout(log.try_clone()?).stderr(log).spawn()?;
        self.process = Some(process);
        Ok(())
    }
}

pub struct Fleet {
    pub home: Home,
    pub network: Network,
    pub replicas: Vec<Replica>,
    /// Those that were replaced. No one stops them, and no fault strikes them.
    retired: Vec<Replica>,
    /// The honest replicas that were found to have exited by themselves.
    pub crashes: Vec<String>,
    pub processor: ProcessorTime,
}

impl Fleet {
    /// Lays out a cluster behind the relay. Nothing is running yet.
    pub async fn found(home: Home, shards: u16, random: &mut StdRng) -> Result<Fleet> {
        let charter = home.found(shards).await?;
        let victims: Vec<usize> = (0..shards).map(|_| random.random_range(0..6)).collect();
        let replicas = charter.replicas().zip(FIRST_PORT..).map(|(id, port)| Replica {
            id,
            rank: (id.seat.index() + 6 - victims[usize::from(id.shard.0)]) % 6,
            lie: None,
            address: (own_host(), port).into(),
            is_successor: false,
            process: None,
        });
        let replicas: Vec<Replica> = replicas.collect();
        let network = Network::new();
        for site in Site::ALL {
            let mut terms = charter.terms().clone();
            let entries = terms.shards.iter_mut().flat_map(|shard| &mut shard.replicas);
            for (entry, replica) in entries.zip(&replicas) {
                let address = network.route(site, replica.site(), replica.address).await?;
                entry.address = address.to_string();
            }
            fs::write(home.charter(site), Charter::new(terms)?.to_toml())?;
        }
        Ok(Fleet {
            home,
            network,
            replicas,
            retired: Vec::new(),
            crashes: Vec::new(),
            processor: ProcessorTime::default(),
        })
    }

    /// A change names the hash of the charter before it, addresses included, so from the next start
    /// on all parties have the same copy. The relay can then no longer tell who is calling.
    pub fn share_one_charter(&self) -> Result<()> {
        for site in [Site::Victim, Site::Minor] {
            fs::copy(self.home.charter(Site::Major), self.home.charter(site))?;
        }
        Ok(())
    }

    pub fn replace(&mut self, chosen: impl Fn(&Replica) -> bool) {
        for replica in self.replicas.iter_mut().filter(|replica| chosen(replica)) {
            self.retired.push(std::mem::replace(replica, replica.successor()));
        }
    }

    /// Starts every replica that is not running.
    pub fn start(&mut self) -> Result<()> {
        self.start_only(|_| true)
    }

    pub fn start_only(&mut self, chosen: impl Fn(&Replica) -> bool) -> Result<()> {
        let mut stopped = self.replicas.iter_mut().filter(|it| it.process.is_none() && chosen(it));
        stopped.try_for_each(|replica| replica.start(&self.home))
    }

    pub fn signal(&self, chosen: impl Fn(&Replica) -> bool, signal: Signal) -> Result<()> {
        let replicas = self.replicas.iter().filter(|replica| chosen(replica));
        for process in replicas.filter_map(|replica| replica.process.as_ref()) {
            kill_process(Pid::from_child(process), signal)?;
        }
        Ok(())
    }

    /// Signals all before it waits for any, so that they die together.
    pub fn kill(&mut self, chosen: impl Fn(&Replica) -> bool) -> Result<()> {
        self.note_crashes()?;
        let doomed = self.replicas.iter().filter(|replica| chosen(replica));
        for process in doomed.filter_map(|replica| replica.process.as_ref()) {
            machine::add_processor_time(process.id(), &mut self.processor);
        }
        self.signal(&chosen, Signal::KILL)?;
        for replica in self.replicas.iter_mut().filter(|replica| chosen(replica)) {
            replica.process.take().map(|mut process| process.wait()).transpose()?;
        }
        Ok(())
    }

    /// Sends SIGTERM, and kills those that have not exited within `limit`.
    pub async fn stop(
        &mut self,
        chosen: fn(&Replica) -> bool,
        limit: Duration,
    ) -> Result<Vec<Stop>> {
        self.note_crashes()?;
        let start = now();
        self.signal(chosen, Signal::TERM)?;
        let waits = self.replicas.iter_mut().filter(|it| chosen(it)).map(|replica| async move {
            let mut status = None;
            while let Some(process) = replica.process.as_mut().filter(|_| now() < start + limit) {
                tokio::time::sleep(Duration::from_millis(50)).await;
                status = process.try_wait()?;
                replica.process.take_if(|_| status.is_some());
            }
            let clean = status.is_some_and(|status| status.success());
            anyhow::Ok(Stop { replica: replica.name(), span: Span::since(start), clean })
        });
        let stops = try_join_all(waits).await;
        self.kill(chosen)?;
        stops
    }

    fn note_crashes(&mut self) -> Result<()> {
        for replica in &mut self.replicas {
            let Some(process) = &mut replica.process else { continue };
            let Some(status) = process.try_wait()? else { continue };
            replica.process = None;
            ensure!(replica.lie.is_none(), "the liar {} ended with {status}", replica.id);
            self.crashes.push(format!("{} had ended by {:.1?}, with {status}", replica.id, now()));
        }
        Ok(())
    }
}

impl Drop for Fleet {
    fn drop(&mut self) {
        let all = self.replicas.iter_mut().chain(&mut self.retired);
        for mut process in all.filter_map(|replica| replica.process.take()) {
            let _already_gone = process.kill().and_then(|()| process.wait());
        }
    }
}
