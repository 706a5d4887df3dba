//! One run: the load with faults, the load with changes of the charter, and the audit.

use std::fs::File;
use std::path::Path;
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result, ensure};
use clap::ValueEnum;
use futures::future::{join_all, try_join_all};
use ledgerline_client::{Charter, Client, Timestamp};
use rand::SeedableRng;
use rand::rngs::StdRng;
use tokio::sync::watch::{self, Receiver};
use tokio::task::JoinSet;
use tokio::time::sleep;

use crate::calls::{self, Made, PATIENCE};
use crate::changes::{self, Clerk};
use crate::doors::Caller;
use crate::faults::{Fault, Saboteur};
use crate::fleet::{Fleet, Home};
use crate::followers::{FOLLOWED, Follower};
use crate::network::Site;
use crate::record::{Answer, Calendar, Door, Link, Purpose, Record, now};
use crate::workload::{DEED, MEMBERS, Plan, Step, VANISHING, Workload};
use crate::{Arguments, audit, check, corners, load, machine, races, rounds, visits};

type Loads = JoinSet<Result<Vec<Made>>>;

struct Run<'a> {
    arguments: &'a Arguments,
    home: Home,
    saboteur: Saboteur,
    /// Draws the main load.
    random: StdRng,
    /// Draws everything else, so that the main load is the same with or without it.
    other_random: StdRng,
    made: Vec<Made>,
    record: Record,
}

pub async fn run(arguments: &Arguments, folder: &Path) -> Result<Record> {
    let mut random = StdRng::seed_from_u64(arguments.seed);
    let beside = |path| anyhow::Ok(std::env::current_exe()?.with_file_name(path));
    let binary = arguments.binary.clone().unwrap_or(beside("ledgerline")?);
    let python = arguments.python.clone().unwrap_or(beside("../test-tools/bin/python")?);
    let home = Home { binary, python, folder: folder.join("cluster") };
    let stalls = machine::watch(File::create(folder.join("probe"))?);
    let fleet = Fleet::found(home.clone(), arguments.shards, &mut random).await?;
    let python = Caller::start(&home, Door::Python, 0).await;
    drop(python.context("Python needs the package, which `make install-python` installs")?);
    let lie = arguments.liar.clone();
    let saboteur = Saboteur::start(fleet, lie, StdRng::from_rng(&mut random)).await?;
    let record = Record { calendar: calendar(saboteur.monitor.charter()), ..Record::default() };
    let other_random = StdRng::seed_from_u64(!arguments.seed);
    let mut run = Run { arguments, home, saboteur, random, other_random, made: Vec::new(), record };
    let followers = run.load().await?;
    let record = run.audit(followers).await?;
    Ok(Record { machine_stalls: stalls.try_iter().collect(), ..record })
}

fn calendar(charter: &Charter) -> Calendar {
    Calendar {
        began: Timestamp::from(SystemTime::now() - now()).0,
        founded: charter.terms().founded.0,
        epoch_micros: charter.timing().epoch().as_micros() as u64,
    }
}

impl Run<'_> {
    /// Both acts, with the doors and the feeds in use throughout.
    async fn load(&mut self) -> Result<Vec<Follower>> {
        let deed = Plan::new(0, Purpose::Private, vec![Step::Create(DEED.into())]);
        let deed = calls::make(&self.saboteur.monitor, &deed).await;
        ensure!(
            deed.call.answer == Answer::Saved,
            "the first write ended as {:?}",
            deed.call.answer
        );
        self.made.push(deed);

        let (stop, stopped) = watch::channel(false);
        let (mut doors, mut following) = (Loads::new(), JoinSet::new());
        for door in Door::ALL {
            doors.spawn(visits::visit(self.home.clone(), door, self.workload(), stopped.clone()));
        }
        doors.spawn(visits::run_errands(self.home.clone(), self.workload(), stopped.clone()));
        let from_now = corners::open_feeds(self.home.clone(), self.aside(3), stopped.clone());
        let from_now = tokio::spawn(from_now);
        let mut followers = Vec::from(FOLLOWED.map(|followed| {
            let Workload { charter, random, .. } = self.workload();
            Follower::new(&self.home, &charter, followed, random)
        }));
        for follower in followers.drain(..FOLLOWED.len() - 1) {
            following.spawn(follower.follow(stopped.clone()));
        }

        self.act_of_faults().await?;
        self.saboteur.fleet.share_one_charter()?;
        self.saboteur.inflict(Fault::KillAll).await?;
        self.act_of_changes().await?;
        stop.send_replace(true);
        self.gather(doors).await?;
        let (made, from_now) = from_now.await??;
        self.made.extend(made);
        followers.extend(from_now);
        following.join_all().await.into_iter().chain(followers.into_iter().map(Ok)).collect()
    }

    async fn act_of_faults(&mut self) -> Result<()> {
        let (stop, stopped) = watch::channel(false);
        let (_, mut loads) = self.start_main_load(&stopped).await?;
        loads.spawn(races::race(self.home.clone(), self.aside(1), stopped.clone()));
        loads.spawn(rounds::play(self.home.clone(), self.aside(2), stopped.clone()));
        loads.spawn(corners::probe(self.home.clone(), self.aside(4), stopped));
        let chosen = &self.arguments.faults;
        let faults = if chosen.is_empty() { Fault::value_variants() } else { chosen };
        let duration = Duration::from_secs(self.arguments.seconds);
        let sabotage = self.saboteur.run(faults.to_vec(), duration).await;
        stop.send_replace(true);
        sabotage?;
        self.gather(loads).await
    }

    async fn act_of_changes(&mut self) -> Result<()> {
        self.record.second_act = now();
        let (stop, stopped) = watch::channel(false);
        let (clients, loads) = self.start_main_load(&stopped).await?;
        let mut clerk = Clerk {
            workload: self.workload(),
            charter: clients[0].charter().clone(),
            saboteur: &mut self.saboteur,
            clients: &clients,
            stop: stopped,
            probes: Loads::new(),
            made: Vec::new(),
            motions: Vec::new(),
            restarts_in_rotation: self.arguments.restart_in_rotation,
        };
        let changed = clerk.run().await;
        stop.send_replace(true);
        changed?;
        let Clerk { probes, made, motions, charter, .. } = clerk;
        self.made.extend(made);
        self.record.motions = motions;
        // The others have made no call, and so have dialled no one.
        let busy = clients.iter().filter(|client| !VANISHING.contains(&client.member().0));
        self.record.chains = join_all(busy.map(|client| followed(client, &charter))).await;
        self.gather(probes).await?;
        self.gather(loads).await
    }

    async fn start_main_load(&mut self, stop: &Receiver<bool>) -> Result<(Vec<Client>, Loads)> {
        let home = self.home.clone();
        let site = |member| if member % 3 == 1 { Site::Minor } else { Site::Major };
        let clients =
            try_join_all((0..MEMBERS).map(|member| home.client(member, site(member)))).await?;
        let mut workload =
            || Workload::new(clients[0].charter(), StdRng::from_rng(&mut self.random));
        let steady = load::steady(clients.clone(), workload(), self.arguments.rate, stop.clone());
        let (for_dying, stop) = (workload(), stop.clone());
        let mut loads = Loads::new();
        loads.spawn(async { Ok(steady.await) });
        loads.spawn_blocking(move || load::dying(&home, for_dying, &stop));
        Ok((clients, loads))
    }

    async fn audit(mut self, followers: Vec<Follower>) -> Result<Record> {
        // A new client, so that nothing is answered from a cache. It has only the founding charter.
        self.saboteur.inflict(Fault::KillAll).await?;
        println!("{:>7.1?}  Audit", now());
        let auditor = self.home.client(0, Site::Major).await?;
        let charter = audit::insist(async || auditor.newest_charter().await).await?;
        let (mut made, mut record) = (self.made, self.record);
        record.chains.insert(0, changes::chain(&charter));
        audit::trace_orphans(&auditor, &mut made).await?;
        audit::ask_again(&auditor, &mut made).await;
        made.extend(audit::read_back(&auditor, &made).await);
        record.calls = made.iter().map(|made| made.call.clone()).collect();
        let catching_up = followers.into_iter().map(|follower| {
            let owed = check::owed(&record, &follower.feed);
            follower.catch_up(owed.into_keys().collect())
        });
        let feeds = try_join_all(catching_up).await?;
        self.saboteur.fleet.kill(|_| true)?;
        Ok(Record {
            feeds,
            offline_checks: audit::verify_offline(&self.home, &made, &mut self.random)?,
            disks: audit::search_disks(&self.saboteur.fleet, &charter)?,
            outages: self.saboteur.outages,
            with_four: self.saboteur.with_four,
            stops: self.saboteur.stops,
            processor: self.saboteur.fleet.processor,
            recoveries: self.saboteur.recoveries,
            crashes: self.saboteur.fleet.crashes.clone(),
            ..record
        })
    }

    fn workload(&mut self) -> Workload {
        Workload::new(self.saboteur.monitor.charter(), StdRng::from_rng(&mut self.other_random))
    }

    /// A workload whose draws change no other's.
    fn aside(&self, number: u64) -> Workload {
        let random = StdRng::seed_from_u64(self.arguments.seed.rotate_left(32) ^ number);
        Workload::new(self.saboteur.monitor.charter(), random)
    }

    async fn gather(&mut self, loads: Loads) -> Result<()> {
        for made in loads.join_all().await {
            self.made.extend(made?);
        }
        Ok(())
    }
}

/// The chain that a client comes to have by itself, unasked.
async fn followed(client: &Client, newest: &Charter) -> Vec<Link> {
    let deadline = now() + PATIENCE;
    while client.charter().version() < newest.version() && now() < deadline {
        sleep(Duration::from_millis(50)).await;
    }
    changes::chain(client.charter())
}
