//! Reviving a shard that has lost three disks: making the mark, and telling the operator what becomes of it.

use std::io::{self, Write};
use std::time::{Duration, Instant, SystemTime, UNIX_EPOCH};

use ledgerline_protocol::{Charter, Party, ReplicaId, Seat, SharedCommit, Timestamp};
use ledgerline_replica::{Awaited, Concern, Recovery, Replica, Revival, RevivalMark, Witnesses};
use ledgerline_storage::{DataFolder, FolderError, Owner, RocksStore};

use crate::disk::longest_chain;
use crate::{Config, ServerError};

const RUNBOOK: &str = "See docs/operate/reviving.md";

const CAVEAT: &str = "A witness that lies, or whose disk has been rolled back, can hide a commit \
    that both others missed, and no check can always find that.";

/// A wait is reported once it has lasted this long, and then again so often.
const SAID_AFTER: Duration = Duration::from_secs(2);
const SAID_AGAIN_AFTER: Duration = Duration::from_secs(60);

/// Of one shard's missing transactions. The file has them all.
const LOGGED_COMMITS: usize = 10;

fn time(time: Timestamp) -> humantime::Rfc3339Timestamp {
    humantime::format_rfc3339_seconds(UNIX_EPOCH + Duration::from_micros(time.0))
}

fn name(charter: &Charter, replica: ReplicaId) -> String {
    format!("{replica} ({})", charter.replica(replica).operator.escape_debug())
}

/// Leaves the mark in a stopped replica's folder.
pub(crate) fn mark(config: &Config, witnesses: Witnesses, is_forced: bool) -> anyhow::Result<()> {
    let (charter, _) = longest_chain(&config.data_dir, config.charter.clone())?;
    let Some(Party::Replica(me)) = charter.holder(&config.key.public()) else {
        return Err(ServerError::NotAReplica.into());
    };
    let owner = Owner { consortium: charter.consortium(), replica: me };
    DataFolder::check(&config.data_dir, owner)?;
    let has_log = DataFolder::open(&config.data_dir).is_ok_and(|it| it.has_log());
    if witnesses.contains(me.seat) && !has_log {
        return Err(ServerError::NoWitness(me, config.data_dir.clone()).into());
    }
    let folder = DataFolder::lock(&config.data_dir, owner).map_err(|error| match error {
        FolderError::Locked(path) => ServerError::StillRunning(path),
        error => error.into(),
    })?;
    let made_at = SystemTime::now().into();
    folder.keep_revival_mark(RevivalMark { witnesses, made_at, is_forced })?;

    let names = Vec::from_iter(witnesses.seats().map(|it| name(&charter, me.shard.replica(it))));
    let on_failure = match is_forced {
        true => "goes on whatever it finds, and lists what is missing. THAT IS LOST FOR GOOD",
        false => "does not start if anything is missing",
    };
    let until = time(made_at + RevivalMark::LIFETIME);
    let mut out = io::stdout();
    writeln!(out, "Marked {me} for a revival from the witnesses {}.", names.join(", "))?;
    if has_log && !witnesses.contains(me.seat) {
        writeln!(out, "This folder has a vote log, but is not among them. Check the seats.")?;
    }
    writeln!(out, "Now start it as usual. The mark is good for one start, until {until}.")?;
    writeln!(
        out,
        "It checks the witnesses against the other shards and the seals, and {on_failure}."
    )?;
    Ok(writeln!(out, "{CAVEAT}")?)
}

/// Follows the mark that a replica was started with.
pub(crate) struct Reviving {
    me: ReplicaId,
    state: Option<Revival>,
    say_at: Option<Instant>,
}

impl Reviving {
    /// Hands the folder's mark, if it has one, to a replica whose log has been replayed.
    pub fn of(folder: &DataFolder, me: ReplicaId, recovery: &mut Recovery<RocksStore>) -> Reviving {
        match folder.revival_mark() {
            Ok(None) => {}
            Ok(Some(mark)) => {
                tracing::warn!(witnesses = %mark.witnesses, force = mark.is_forced, "reviving");
                recovery.revive(mark);
            }
            Err(error) => {
                tracing::error!(%error, "the mark for a revival is ignored. Run --revive-from again");
            }
        }
        Reviving { me, state: None, say_at: None }
    }

    /// After each step, and before its effects: what was given up must be on record before the shard goes on.
    pub fn look(
        &mut self,
        folder: &DataFolder,
        replica: &Replica<RocksStore>,
    ) -> Result<(), ServerError> {
        let Some(state) = replica.revival() else { return Ok(()) };
        let now = Instant::now();
        if self.state.as_ref() != Some(state) {
            let is_waiting = matches!(state, Revival::Waiting(_));
            self.say_at = Some(if is_waiting { now + SAID_AFTER } else { now });
            self.state = Some(state.clone());
        }
        if self.say_at.take_if(|at| now >= *at).is_none() {
            return Ok(());
        }
        self.say(folder, replica.charter(), state)?;
        match state.is_over() {
            true => folder.remove_revival_mark()?,
            false => self.say_at = Some(now + SAID_AGAIN_AFTER),
        }
        Ok(())
    }

    fn say(
        &self,
        folder: &DataFolder,
        charter: &Charter,
        state: &Revival,
    ) -> Result<(), FolderError> {
        let report = |ending: &str, concerns: &[Concern]| {
            let lines = concerns.iter().map(|it| self.concern(charter, it));
            let lines = Vec::from_iter(lines);
            let logged = lines.iter().flat_map(|it| it.iter().take(1 + LOGGED_COMMITS));
            logged.for_each(|line| tracing::error!("{line}"));
            let (now, lines) = (time(SystemTime::now().into()), lines.concat().join("\n"));
            let me = self.me;
            folder.keep_revival_findings(&format!(
                "The revival of {me} was {ending} at {now}.\n{lines}\n"
            ))
        };
        match state {
            Revival::Waiting(awaited) => {
                tracing::warn!("the revival waits for {}", self.awaited(charter, *awaited));
            }
            Revival::Refused(concerns) => tracing::error!(
                "the revival is refused, since saved transactions may be lost: {} lists what it found. \
                 Name better witnesses, or add --force to go on regardless. {RUNBOOK}",
                report("refused", concerns)?.display()
            ),
            Revival::Done(concerns) if concerns.is_empty() => {
                tracing::info!(
                    "revived: the checks found nothing missing, and the mark is used up"
                );
            }
            Revival::Done(concerns) => tracing::error!(
                "revived by force, and the mark is used up: {} lists what is missing. {RUNBOOK}",
                report("forced", concerns)?.display()
            ),
            Revival::Needless => {
                tracing::info!("started on four peers' hand-overs, and the mark is used up");
            }
            Revival::Expired => tracing::error!(
                "the mark for a revival has expired. If it is still needed, run --revive-from again"
            ),
            Revival::Used => tracing::warn!(
                "the mark for a revival has been used before. If one is needed, run --revive-from again"
            ),
        }
        Ok(())
    }

    fn witness(&self, charter: &Charter, seat: Seat) -> String {
        name(charter, self.me.shard.replica(seat))
    }

    fn awaited(&self, charter: &Charter, awaited: Awaited) -> String {
        let witness = |seat| self.witness(charter, seat);
        let too_many = "Check the seats. If they are right, four disks are lost: see docs/operate/lost-shard.md";
        match awaited {
            Awaited::Peers => {
                "four peers to answer. Start the lost replicas too, even on empty disks".into()
            }
            Awaited::OwnLog => format!(
                "ever, since it names this replica as a witness, whose log is old, damaged or new. {too_many}"
            ),
            Awaited::Witness(seat) => format!("the witness {}, which is silent", witness(seat)),
            Awaited::SoundWitness(seat) => {
                format!(
                    "the witness {}, whose log is old, damaged or new. {too_many}",
                    witness(seat)
                )
            }
            Awaited::StartOf(seat) => format!(
                "the witness {} to start. It needs a mark of its own, and its log says what it waits for",
                witness(seat)
            ),
            Awaited::HandOverOf(seat) => format!("the hand-over of the witness {}", witness(seat)),
            Awaited::SealedData(epoch) => format!(
                "a witness that has the data of epoch {epoch}, which has a seal. If none ever does, they \
                 have lost what they signed, and --force takes it from a restored backup"
            ),
            Awaited::Copy(epoch) => format!("its copy of the data through epoch {epoch}"),
            Awaited::Shard(shard) => format!(
                "shard {} to list the transactions that it shares with this one. That takes three \
                 replicas there whose build speaks level 3. --force goes on without them",
                shard.0
            ),
            Awaited::Bystander(seat) => format!(
                "the hand-over of {}, which is no witness but has said that its log is sound. The checks have \
                 found nothing missing, so if that replica is lost after all, --force goes on without it",
                witness(seat)
            ),
            Awaited::Clocks => "five replicas whose clocks agree".into(),
        }
    }

    /// A sentence, and then a line for each transaction.
    fn concern(&self, charter: &Charter, concern: &Concern) -> Vec<String> {
        match concern {
            Concern::Laggards(lags) => {
                let lag = |(seat, by): &(Seat, Duration)| {
                    format!("{} by {} s", self.witness(charter, *seat), by.as_secs())
                };
                let lags = Vec::from_iter(lags.iter().map(lag)).join(", and ");
                vec![format!("Two witnesses are not current. They missed the shard's end: {lags}.")]
            }
            Concern::Missing { shard, commits, are_more } => {
                let (count, more) = (commits.len(), if *are_more { " and more" } else { "" });
                let heading = format!(
                    "Committed in shard {}, and missing from the witnesses: {count}{more}.",
                    shard.0
                );
                let line = |SharedCommit { stamp, author }: &SharedCommit| {
                    let member = charter.terms().members.get(usize::from(author.0));
                    let author = member.map_or("an unknown member", |it| &it.name).escape_debug();
                    format!("Transaction {}, by {author} at {}.", stamp.id, time(stamp.ts))
                };
                [heading].into_iter().chain(commits.iter().map(line)).collect()
            }
            Concern::LaterSeal { shard, epoch } => vec![format!(
                "Shard {} knows that this one has sealed epoch {epoch}, and no witness has that seal.",
                shard.0
            )],
            Concern::Unchecked { shard } => vec![format!(
                "Shard {} has not answered, so what it shares with this one is unchecked.",
                shard.0
            )],
        }
    }
}
