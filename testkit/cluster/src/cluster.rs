//! Making a cluster, and starting and stopping its replicas.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::sync::Arc;

use ledgerline_protocol::quorum::REPLICAS;
use ledgerline_protocol::{
    Charter, MemberId, ReplicaId, SecretKey, ShardId, ShardTerms, Timestamp,
};
use ledgerline_secrecy::Keyring;
use ledgerline_storage::{DataFolder, Owner};
use ledgerline_transport::{read_charter, read_key};
use rustix::process::Signal;

use crate::error::{ClusterError, Result, at};
use crate::folder::{self, Folder};
use crate::ports::Ports;
use crate::process::{self, Process};
use crate::{LiarSeat, Plan, Topology, Usage};

/// The processes that it started end when it is dropped, or when this process ends in any way.
/// Those that it only found running are left alone.
pub struct Cluster {
    pub(crate) folder: Folder,
    charter: Arc<Charter>,
    member_keys: Vec<SecretKey>,
    replica_keys: BTreeMap<ReplicaId, SecretKey>,
    liars: BTreeMap<ReplicaId, String>,
    binary: PathBuf,
    /// What each replica is told that it has, since they share one machine. `None` lets each count on all of it.
    pub memory_mib: Option<u32>,
    subcommands: BTreeMap<ReplicaId, Vec<String>>,
    children: BTreeMap<ReplicaId, Child>,
    ports: Vec<Ports>,
}

fn new_keys(count: usize) -> Vec<SecretKey> {
    (0..count).map(|_| SecretKey::generate(rand::fill)).collect()
}

impl Cluster {
    /// Makes keys, keyrings, a charter and the founders' data folders in `dir`. It starts nothing.
    pub fn create(dir: impl AsRef<Path>, plan: &Plan) -> Result<Cluster> {
        Cluster::create_for(dir, plan, new_keys(plan.members.into()))
    }

    /// The same for members that have their keys already.
    pub fn create_for(
        dir: impl AsRef<Path>,
        plan: &Plan,
        members: Vec<SecretKey>,
    ) -> Result<Cluster> {
        if plan.regions == 0 {
            return Err(ClusterError::TooSmall);
        }
        let ports = Ports::choose(plan.replicas())?;
        let topology = Topology::on_loopback(plan, &ports.numbers);
        let (folder, charter) = Cluster::found(dir.as_ref(), &topology, &plan.liars, members)?;
        Cluster::load(folder, charter, ports)
    }

    /// The same for replicas at addresses of the caller's choosing, which may be other hosts'.
    pub fn create_across(dir: impl AsRef<Path>, topology: &Topology) -> Result<Cluster> {
        Cluster::found(dir.as_ref(), topology, &[], new_keys(topology.members.into()))?;
        Cluster::open(dir)
    }

    fn found(
        dir: &Path,
        topology: &Topology,
        liars: &[LiarSeat],
        members: Vec<SecretKey>,
    ) -> Result<(Folder, Charter)> {
        if topology.shards.is_empty() || usize::from(topology.members) < REPLICAS {
            return Err(ClusterError::TooSmall);
        }
        let mut seats = topology.shards.iter().map(|shard| shard.replicas.len()).enumerate();
        if let Some((shard, seats)) = seats.find(|(_, seats)| *seats != REPLICAS) {
            return Err(ClusterError::Seats(shard, seats));
        }
        let folder = Folder::new(dir)?;
        if Cluster::exists(dir) {
            return Err(ClusterError::Exists(folder.0));
        }
        let replicas = new_keys(topology.shards.len() * REPLICAS);
        let charter = Charter::new(topology.terms(&members, &replicas))?;
        charter.terms().require_effect(None)?;

        folder.create()?;
        for (member, key) in charter.terms().members.iter().zip(&members) {
            folder.write_key(&member.name, key)?;
            let keyring = Keyring::beside(&folder.key(&member.name));
            Keyring::hand_out(&keyring, &member.name).map_err(at(&keyring))?;
        }
        for (replica, key) in charter.replicas().zip(&replicas) {
            folder.write_key(replica, key)?;
            DataFolder::found(
                &folder.data(replica),
                Owner { consortium: charter.consortium(), replica },
                key,
            )?;
        }
        for liar in liars {
            folder::write(&folder.liar(liar.replica), &liar.kind)?;
        }
        // Last, because it is what marks the folder as a cluster.
        folder::write(&folder.charter(), charter.to_toml())?;
        Ok((folder, charter))
    }

    pub fn exists(dir: impl AsRef<Path>) -> bool {
        Folder::new(dir.as_ref()).is_ok_and(|folder| folder.charter().exists())
    }

    /// Opens the cluster in `dir`, whether or not another process is running it.
    pub fn open(dir: impl AsRef<Path>) -> Result<Cluster> {
        let folder = Folder::new(dir.as_ref())?;
        let charter = read_charter(folder.charter())?;
        let ports = Ports::reclaim(&charter);
        Cluster::load(folder, charter, ports)
    }

    fn load(folder: Folder, charter: Charter, ports: Ports) -> Result<Cluster> {
        let members = charter.terms().members.iter();
        let replica_key = |replica| Ok((replica, read_key(folder.key(replica))?));
        let liar = |replica| Some((replica, fs::read_to_string(folder.liar(replica)).ok()?));
        Ok(Cluster {
            memory_mib: Some(1_024),
            member_keys: members
                .map(|member| Ok(read_key(folder.key(&member.name))?))
                .collect::<Result<_>>()?,
            replica_keys: charter.replicas().map(replica_key).collect::<Result<_>>()?,
            liars: charter.replicas().filter_map(liar).collect(),
            binary: std::env::current_exe()?,
            subcommands: BTreeMap::new(),
            children: BTreeMap::new(),
            charter: Arc::new(charter),
            folder,
            ports: vec![ports],
        })
    }

    /// Names the `ledgerline` that restarts replicas in an opened cluster, if it is not this process.
    pub fn with_binary(mut self, binary: impl AsRef<Path>) -> Cluster {
        self.binary = binary.as_ref().to_owned();
        self
    }

    pub fn dir(&self) -> &Path {
        &self.folder.0
    }

    pub fn charter(&self) -> &Arc<Charter> {
        &self.charter
    }

    /// Knows the replicas by this chain from now on, once the charter has been amended.
    pub fn follow(&mut self, chain: Arc<Charter>) {
        self.charter = chain;
    }

    /// The terms of a shard that could be added as the next, with new keys and ports, and the operators of `like`.
    /// It could be that one's child.
    pub fn next_shard(&mut self, like: ShardId) -> Result<ShardTerms> {
        let (mut terms, ports) = (self.charter.shard(like).clone(), Ports::choose(REPLICAS)?);
        let replicas = ShardId(self.charter.shards().len() as u16).replicas();
        for ((replica, key), port) in replicas.zip(new_keys(REPLICAS)).zip(&ports.numbers) {
            let key = key.child_of(&read_key(self.folder.key(like.replica(replica.seat)))?);
            let seat = &mut terms.replicas[replica.seat.index()];
            seat.rekey(&key);
            seat.address = format!("127.0.0.1:{port}");
            self.folder.write_key(replica, &key)?;
            self.replica_keys.insert(replica, key);
        }
        self.ports.push(ports);
        Ok(terms)
    }

    /// Follows a `chain` that adds the [next shard](Self::next_shard), and founds and starts that.
    pub fn grow(&mut self, chain: Arc<Charter>, liar: Option<LiarSeat>) -> Result<()> {
        self.follow(chain.clone());
        self.liars.extend(liar.map(|it| (it.replica, it.kind)));
        for replica in chain.terms().newborn().flat_map(ShardId::replicas) {
            let (data, owner) =
                (self.data_dir(replica), Owner { consortium: chain.consortium(), replica });
            DataFolder::found(&data, owner, self.replica_key(replica))?;
            let folder = DataFolder::lock(&data, owner)?;
            folder.keep_charter(&chain.to_toml())?;
            if let Some(parent) = chain.terms().parent_of(replica.shard) {
                folder.link_parent(&self.data_dir(parent.replica(replica.seat)))?;
            }
            drop(folder);
            self.restart(replica)?;
        }
        Ok(())
    }

    pub fn charter_path(&self) -> PathBuf {
        self.folder.charter()
    }

    pub fn replicas(&self) -> Vec<ReplicaId> {
        self.charter.replicas().collect()
    }

    pub fn member_key(&self, member: MemberId) -> &SecretKey {
        &self.member_keys[usize::from(member.0)]
    }

    pub fn member_key_path(&self, member: MemberId) -> PathBuf {
        self.folder.key(&self.charter.member(member).name)
    }

    pub fn keyring_path(&self, member: MemberId) -> PathBuf {
        Keyring::beside(&self.member_key_path(member))
    }

    pub fn replica_key(&self, replica: ReplicaId) -> &SecretKey {
        &self.replica_keys[&replica]
    }

    pub fn replica_key_path(&self, replica: ReplicaId) -> PathBuf {
        self.folder.key(replica)
    }

    pub fn data_dir(&self, replica: ReplicaId) -> PathBuf {
        self.folder.data(replica)
    }

    pub fn log_path(&self, replica: ReplicaId) -> PathBuf {
        self.folder.log(replica)
    }

    /// The kind of liar that it is, if it is one.
    pub fn liar(&self, replica: ReplicaId) -> Option<&str> {
        self.liars.get(&replica).map(String::as_str)
    }

    /// What goes between the binary and the flags that name a replica's charter, key and data.
    pub fn subcommand(&self, replica: ReplicaId) -> Vec<String> {
        match (self.subcommands.get(&replica), self.liar(replica)) {
            (Some(words), _) => words.clone(),
            (None, Some(kind)) => ["liar", "--kind", kind].map(String::from).into(),
            (None, None) => vec!["replica".into()],
        }
    }

    /// Replaces the [`subcommand`](Self::subcommand) for the replica's later starts.
    pub fn set_subcommand(&mut self, replica: ReplicaId, words: Vec<String>) {
        self.subcommands.insert(replica, words);
    }

    /// `None` unless it is running or paused.
    pub fn pid(&self, replica: ReplicaId) -> Option<u32> {
        self.living(replica).ok().map(|process| process.pid)
    }

    /// Of its present process.
    pub fn usage(&self, replica: ReplicaId) -> Option<Usage> {
        Usage::of(self.pid(replica)?)
    }

    /// Whether any replica is, whoever started it.
    pub fn is_running(&self) -> bool {
        self.charter.replicas().any(|replica| self.pid(replica).is_some())
    }

    fn living(&self, replica: ReplicaId) -> Result<Process> {
        let process = self.folder.process(replica).filter(|process| process.is_alive());
        process.ok_or(ClusterError::NotRunning(replica))
    }

    /// Starts every replica from the `ledgerline` at `binary`, and does not wait for them.
    pub fn start(&mut self, binary: impl AsRef<Path>) -> Result<()> {
        if self.is_running() {
            return Err(ClusterError::AlreadyRunning(self.folder.0.clone()));
        }
        self.binary = binary.as_ref().to_owned();
        self.replicas().into_iter().try_for_each(|replica| self.restart(replica))
    }

    /// Starts a replica, killing it first if it is running.
    pub fn restart(&mut self, replica: ReplicaId) -> Result<()> {
        self.kill(replica)?;
        let path = self.folder.log(replica);
        let log = File::options().create(true).append(true).open(&path).map_err(at(&path))?;
        let mut command = Command::new(&self.binary);
        command.args(self.subcommand(replica));
        let charter = match self.charter.born_at(replica.shard) {
            Timestamp(0) => self.folder.charter(),
            _ => DataFolder::charter_in(&self.data_dir(replica)),
        };
        command.arg("--charter").arg(charter);
        command.arg("--key").arg(self.folder.key(replica));
        command.arg("--data").arg(self.folder.data(replica));
        command.envs(self.memory_mib.map(|mib| ("LEDGERLINE_MEMORY_MIB", mib.to_string())));
        command.stdin(Stdio::null()).stdout(log.try_clone()?).stderr(log);

        let child = process::spawn(command).map_err(at(&self.binary))?;
        let process = Process::of(self.children.entry(replica).or_insert(child))?;
        folder::write(&self.folder.pid(replica), process)
    }

    /// Starts an honest replica with a new key on a seat's disk, as when a change has retired the old.
    pub fn reseat(&mut self, replica: ReplicaId, key: &SecretKey) -> Result<()> {
        self.folder.write_key(replica, key)?;
        self.set_subcommand(replica, vec!["replica".into()]);
        self.restart(replica)
    }

    /// Like `kill -9`, and returns once the process has gone. Harmless if it already has.
    pub fn kill(&mut self, replica: ReplicaId) -> Result<()> {
        self.kill_together(&[replica])
    }

    /// Kills every replica at the same moment.
    pub fn kill_all(&mut self) -> Result<()> {
        self.kill_together(&self.replicas())
    }

    pub fn kill_together(&mut self, replicas: &[ReplicaId]) -> Result<()> {
        let mut processes = Vec::new();
        for replica in replicas {
            let Some(process) = self.folder.process(*replica) else { continue };
            // First, so that whoever watches the folder knows that the death was meant.
            let path = self.folder.pid(*replica);
            fs::remove_file(&path).map_err(at(&path))?;
            processes.push(process);
        }
        processes.iter().try_for_each(|process| process.signal(Signal::KILL))?;
        processes.iter().for_each(|process| process.wait_until(|process| !process.is_alive()));
        for mut child in replicas.iter().filter_map(|replica| self.children.remove(replica)) {
            child.kill()?;
            child.wait()?;
        }
        Ok(())
    }

    /// Freezes a replica. Its connections stay open, and say nothing.
    pub fn pause(&self, replica: ReplicaId) -> Result<()> {
        let process = self.living(replica)?;
        process.signal(Signal::STOP)?;
        process.wait_until(Process::is_paused);
        Ok(())
    }

    pub fn resume(&self, replica: ReplicaId) -> Result<()> {
        Ok(self.living(replica)?.signal(Signal::CONT)?)
    }
}

/// There is no one to tell of a failure here, and the kernel ends the children in any case.
impl Drop for Cluster {
    fn drop(&mut self) {
        for (replica, child) in &mut self.children {
            if self.folder.process(*replica).is_some_and(|process| process.pid == child.id()) {
                let _ = fs::remove_file(self.folder.pid(*replica));
            }
            let _ = child.kill();
        }
        for child in self.children.values_mut() {
            let _ = child.wait();
        }
    }
}
