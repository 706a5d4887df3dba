//! Three changes of the charter under load, each beside a fault, and the proposals that must fail.

use std::fs;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use anyhow::{Result, bail};
use futures::future::join_all;
use ledgerline_client::{
    Charter, Client, Epoch, Error, Kind, Proposal, SecretKey, TableTerms, Timestamp, read_key,
};
use rand::SeedableRng;
use rand::rngs::StdRng;
use tokio::sync::watch::Receiver;
use tokio::task::JoinSet;
use tokio::time::sleep;

use crate::audit::insist;
use crate::calls::{Made, PATIENCE};
use crate::faults::{CALM, Fault, Saboteur, liar};
use crate::fleet::Home;
use crate::probes::{Right, until_saved};
use crate::record::{Answer, Link, Motion, Purpose, now};
use crate::workload::{CHEAT, FOUNDERS, Plan, Step, Workload};

/// Admitted by version 2. By version 3 they lose their membership, their key, and a grant.
const NEWCOMERS: [&str; 3] = ["leaver", "mover", "scribe"];

const PAUSE: Duration = Duration::from_millis(100);

pub struct Clerk<'a> {
    pub saboteur: &'a mut Saboteur,
    /// One for each member of the main load.
    pub clients: &'a [Client],
    pub workload: Workload,
    /// Ends the probes.
    pub stop: Receiver<bool>,
    pub probes: JoinSet<Result<Vec<Made>>>,
    pub made: Vec<Made>,
    pub motions: Vec<Motion>,
    pub charter: Arc<Charter>,
    pub restarts_in_rotation: bool,
}

pub fn chain(charter: &Charter) -> Vec<Link> {
    let mut links: Vec<Link> =
        charter.chain().map(|it| link(&Proposal::new(it.terms().clone()))).collect();
    links.reverse();
    links
}

fn link(Proposal { terms, .. }: &Proposal) -> Link {
    Link { version: terms.version, fingerprint: terms.digest().0, begins: terms.begins().0 }
}

fn told<T>(answer: &Result<T, Error>) -> Answer {
    match answer {
        Ok(_) => Answer::Saved,
        Err(Error::Denied(_)) => Answer::Denied,
        Err(error) => Answer::Refused(error.to_string()),
    }
}

fn present() -> Timestamp {
    SystemTime::now().into()
}

impl Clerk<'_> {
    pub async fn run(&mut self) -> Result<()> {
        let home = self.home().clone();
        let keys: Vec<_> =
            NEWCOMERS.iter().map(|name| home.new_key(name)).collect::<Result<_>>()?;
        self.submit_forgeries(&keys[0]).await?;
        self.admit(&keys).await?;
        self.expel().await?;
        self.submit_forgeries(&keys[0]).await?;
        self.replace_liars().await
    }

    /// Rivals race for it. The victims are down from before it is submitted until after it governs.
    async fn admit(&mut self, keys: &[SecretKey]) -> Result<()> {
        sleep(CALM).await;
        self.saboteur.kill_victims()?;
        self.amend("Admit three members, and add a table", 2, |Proposal { terms, .. }| {
            for (name, key) in NEWCOMERS.iter().zip(keys) {
                let mut member = terms.members[usize::from(CHEAT)].clone();
                (member.name, member.key) = (name.to_string(), key.public());
                terms.members.push(member);
            }
            let memos = TableTerms::new("memo/{region}/{group}/{id}", Kind::Record, &["group"]);
            terms
                .tables
                .push(memos.in_region("region").read_by(&["anyone"]).written_by(&["anyone"]));
        })
        .await?;
        let rights = keys.iter().zip(["rec", "rec", "memo"]).map(|(key, table)| {
            let (key, charter) = (key.clone(), self.charter.clone());
            Right { key, charter, table, versions: 2..=2, is_membership: table == "rec" }
        });
        self.try_out(rights.collect(), None).await?;
        self.saboteur.recover("a change that they missed").await
    }

    /// Every shard has a liar, and every replica is killed before the change governs.
    async fn expel(&mut self) -> Result<()> {
        sleep(CALM).await;
        self.saboteur.plant_liars().await?;
        let key = self.home().new_key("mover-again")?;
        self.amend(
            "Expel one, give one a new key, and take one's grant",
            1,
            |Proposal { terms, .. }| {
                terms.expelled.push(NEWCOMERS[0].into());
                terms.members[usize::from(FOUNDERS) + 1].key = key.public();
                terms.tables.last_mut().expect("memos were added").write = vec!["insurer".into()];
            },
        )
        .await?;
        let charter = self.charter.clone();
        let right =
            Right { key, charter, table: "rec", versions: 3..=u32::MAX, is_membership: true };
        self.try_out(vec![right], Some(Fault::KillAll)).await
    }

    /// Then the victims are killed, so that no shard has a quorum without its successor.
    async fn replace_liars(&mut self) -> Result<()> {
        let mut successors = Vec::new();
        for replica in self.saboteur.fleet.replicas.iter().filter(|replica| liar(replica)) {
            let successor = replica.successor();
            successors.push((self.home().new_key(&successor.name())?, successor));
        }
        self.amend("Replace the liars", 1, |Proposal { terms, .. }| {
            for (key, successor) in &successors {
                let shard = &mut terms.shards[usize::from(successor.id.shard.0)];
                let seat = &mut shard.replicas[successor.id.seat.index()];
                seat.rekey(key);
                seat.address = successor.address.to_string();
            }
        })
        .await?;
        self.saboteur.replace_liars()?;
        sleep(self.charter.begins().since(present())).await;
        if self.restarts_in_rotation {
            self.saboteur.inflict(Fault::KillAll).await?;
        }
        self.saboteur.recover("taking their seats").await?;
        // The threat model allows no other fault until then.
        self.saboteur.await_seals("a replacement").await;
        self.saboteur.kill_victims()?;
        for shard in self.charter.shards() {
            let plan = || {
                Plan::new(0, Purpose::Succession, vec![Step::Put(self.workload.fresh_in(shard))])
            };
            self.made.extend(until_saved(&self.clients[0], plan).await);
        }
        self.saboteur.inflict(Fault::Kill).await?;
        // They come back with no disk and only the founding charter, in which the liars have seats.
        self.saboteur.inflict(Fault::Wipe).await
    }

    /// Probes new rights from before they begin, and returns once each has been used.
    async fn try_out(&mut self, rights: Vec<Right>, meanwhile: Option<Fault>) -> Result<()> {
        for right in &rights {
            let workload =
                Workload::new(&self.charter, StdRng::from_rng(&mut self.workload.random));
            self.probes.spawn(right.clone().probe(workload, self.stop.clone()));
        }
        if let Some(fault) = meanwhile {
            self.saboteur.inflict(fault).await?;
        }
        sleep(self.charter.begins().since(present())).await;
        for right in &rights {
            self.made.extend(right.exercise(&mut self.workload).await?);
        }
        Ok(())
    }

    /// Submits rival proposals, which differ in their first epoch, until one commits. A slow machine
    /// may use up their notice, so each round gives more.
    async fn amend(&mut self, what: &str, rivals: u64, edit: impl Fn(&mut Proposal)) -> Result<()> {
        println!("{:>7.1?}  {what}", now());
        let deadline = now() + 4 * PATIENCE;
        for spare in (1..).step_by(2).take_while(|_| now() < deadline) {
            let mut proposals = Vec::new();
            for rival in 0..rivals {
                let mut proposal = self.draft(spare + rival);
                edit(&mut proposal);
                proposals.push(self.sign(proposal, 0)?);
            }
            let submit = proposals.iter().zip(self.clients).map(|(it, client)| client.amend(it));
            for (proposal, answer) in proposals.iter().zip(join_all(submit).await) {
                self.motions.push(Motion {
                    link: link(proposal),
                    flaw: None,
                    answer: told(&answer),
                });
                self.charter = answer.unwrap_or_else(|_| self.charter.clone());
            }
            if self.charter.version() < proposals[0].terms.version {
                self.charter = insist(async || self.clients[0].newest_charter().await).await?;
            }
            if self.charter.version() >= proposals[0].terms.version {
                return Ok(fs::write(self.home().chain(), self.charter.to_toml())?);
            }
            sleep(PAUSE).await;
        }
        bail!("no change of the charter could be committed, to: {what}")
    }

    /// The cheat sends these as bare transactions, so that only the replicas can stop them.
    async fn submit_forgeries(&mut self, outsider: &SecretKey) -> Result<()> {
        let seize = |mut proposal: Proposal| {
            proposal.terms.threshold -= 1;
            proposal
        };
        let short = self.sign(seize(self.draft(10)), 1)?;
        let (mut repeated, mut padded) = (short.clone(), short.clone());
        repeated.signatures.push(short.signatures[0].clone());
        padded.sign(outsider);
        let soon = self.charter.epoch_of(present()) + 2;
        let hasty = self.sign(seize(Proposal::new(self.charter.successor(soon))), 0)?;
        let cheat = &self.clients[usize::from(CHEAT)];
        for (flaw, proposal) in [
            ("too little notice", hasty),
            ("a signature too few", short),
            ("one signature twice", repeated),
            ("the signature of a stranger, or of an expelled member", padded),
        ] {
            let deadline = now() + 2 * PATIENCE;
            let mut answer = Answer::Unknown;
            while !matches!(answer, Answer::Saved | Answer::Denied) && now() < deadline {
                answer = told(&cheat.submit(proposal.submission(cheat.member(), present())).await);
                sleep(PAUSE).await;
            }
            self.motions.push(Motion { link: link(&proposal), flaw: Some(flaw), answer });
        }
        Ok(())
    }

    /// The next version, with this many epochs of notice to spare.
    fn draft(&self, spare: u64) -> Proposal {
        let first: Epoch = self.charter.epoch_of(present()) + self.charter.notice_epochs() + spare;
        Proposal::new(self.charter.successor(first))
    }

    fn sign(&self, mut proposal: Proposal, missing: u16) -> Result<Proposal> {
        for member in missing..self.charter.terms().threshold {
            proposal.sign(&read_key(self.home().key(&format!("m{member}")))?);
        }
        Ok(proposal)
    }

    fn home(&self) -> &Home {
        &self.saboteur.fleet.home
    }
}
