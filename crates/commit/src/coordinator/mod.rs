//! Taking one transaction to its outcome and its proof. The author and a finisher differ only in
//! that the author has the parts to send, and need not wait for the grace before it aborts.

mod asking;
mod plan;
mod relaying;

use std::sync::Arc;
use std::time::Duration;

use ledgerline_protocol::quorum::{OVERLAP, REPLICAS, VOUCH};
use ledgerline_protocol::{
    Decision, Evidence, Header, Justification, Mac, Part, Party, Proof, Reason, Refusal, ReplicaId,
    Reply, Request, ShardId, ShardProof, Signed, Strength, Timestamp, Timing, Verified, Verifier,
    VoteKind,
};

use self::plan::{Aim, Basis, Plan};
use crate::Done;
use crate::context::{Context, vouched};
use crate::read::NOT_READY_FOR;
use crate::shard_tally::{Quorum, ShardTally, Word};

const ABORT_VOTE: Word = Word::Vote(VoteKind::Abort);
const ONE_ABORT: Quorum = Quorum::Of(ABORT_VOTE, 1);

/// How far to take a transaction that turns out to have committed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Goal {
    Outcome,
    Proof,
    /// A proof made of every touched shard's receipt, which takes until they have all sealed.
    Receipts,
}

/// One touched shard.
struct Participant {
    tally: ShardTally,
    /// Only the author has it.
    part: Option<Arc<Part>>,
    seats: [Heard; REPLICAS],
    /// It has been shown its split votes since the last retry.
    appealed: bool,
}

impl Participant {
    /// What a proof is to show that a quorum of this shard said. Its votes, if there are enough.
    fn proving_quorum(&self) -> Quorum {
        match self.tally.poll().commits() >= OVERLAP {
            true => Quorum::Votes(Decision::Commit, Strength::Justified),
            false => Quorum::Of(Word::Outcome(Decision::Commit), OVERLAP),
        }
    }

    fn has_proving_quorum(&self) -> bool {
        self.tally.poll().commits().max(self.tally.count(Word::Outcome(Decision::Commit)))
            >= OVERLAP
    }

    fn share_of_proof(&mut self, verifier: &mut Verifier) -> Option<ShardProof> {
        if let Some((_, receipt)) = self.tally.receipt() {
            return Some(ShardProof::Receipt(Box::new(receipt.clone())));
        }
        let quorum = self.proving_quorum();
        let signatures = self.tally.certify(quorum, verifier)?;
        Some(match quorum {
            Quorum::Of(..) => ShardProof::Outcomes(signatures.first),
            _ => ShardProof::Votes(signatures),
        })
    }

    /// How many replicas have said that they could not vote at once.
    fn obstructed(&self) -> usize {
        self.seats.iter().filter(|heard| heard.blocked || heard.refusal.is_some()).count()
    }
}

/// The reasons to believe, of those that one shard's replicas gave. A record that two hold may have been
/// deleted, but four include an honest voter for any delete.
fn believed(said: [Option<Reason>; REPLICAS]) -> impl Iterator<Item = Reason> {
    let support = move |reason| said.iter().filter(|it| **it == Some(reason)).count();
    vouched(said).map(move |reason| match reason {
        Reason::Taken { is_write_once: false, .. } if support(reason) < OVERLAP => {
            Reason::StaleRead
        }
        reason => reason,
    })
}

/// What a replica has said without signing it.
#[derive(Clone, Copy, Default)]
struct Heard {
    has_replied: bool,
    voted_at: Option<Timestamp>,
    reason: Option<Reason>,
    /// Its latest refusal before it voted.
    refusal: Option<Refusal>,
    /// Since the last retry, it has said that it is not serving.
    not_ready: bool,
    /// It holds the part, and is waiting for another transaction.
    blocked: bool,
    /// The votes' MACs did not convince it.
    unconvinced: bool,
    /// It has been sent signatures for that, which is done once however often it complains.
    answered: bool,
}

pub(crate) struct Coordinator {
    header: Header,
    /// The header's timestamp, by our clock.
    due: Timestamp,
    goal: Goal,
    is_author: bool,
    grace_ends: Timestamp,
    /// How far our clock may be ahead of the replicas'.
    skew: Duration,
    participants: Vec<Participant>,
    /// The log shard's place in `participants`.
    log_place: usize,
    /// When the replicas could first have acted on it.
    started: Option<Timestamp>,
    deadline: Timestamp,
    retries: u32,
    retry_at: Timestamp,
    has_withdrawn: bool,
    /// What the votes call for, and until when something better is waited for.
    patience: Option<(Aim, Timestamp)>,
    /// What the log shard has been asked to decide, and when it first was.
    logged: Option<Basis>,
    logged_at: Option<Timestamp>,
    /// The same in signatures, which are verified only if MACs have not done the job.
    justification: Option<Justification>,
    outcome: Option<(Decision, Evidence)>,
    decided_at: Timestamp,
}

impl Coordinator {
    /// The header must have passed [`Header::check_form`]. A finisher has no `parts`.
    pub fn new(
        header: Header,
        due: Timestamp,
        parts: Vec<Arc<Part>>,
        goal: Goal,
        deadline: Timestamp,
        timing: &Timing,
    ) -> Coordinator {
        let is_author = !parts.is_empty();
        let mut parts = parts.into_iter();
        let participant = |shard| Participant {
            tally: ShardTally::new(shard, header.clone()),
            part: parts.next(),
            seats: Default::default(),
            appealed: false,
        };
        Coordinator {
            goal,
            is_author,
            due,
            grace_ends: due + timing.grace(),
            skew: timing.skew(),
            participants: header.shards().map(participant).collect(),
            log_place: header.shards().take_while(|shard| *shard != header.log_shard()).count(),
            started: None,
            deadline,
            retries: 0,
            retry_at: Timestamp::NEVER,
            has_withdrawn: false,
            patience: None,
            logged: None,
            logged_at: None,
            justification: None,
            outcome: None,
            decided_at: Timestamp::NEVER,
            header,
        }
    }

    pub fn header(&self) -> &Header {
        &self.header
    }

    /// Whether an honest replica is keeping its vote until another transaction is decided.
    pub fn is_held(&self) -> bool {
        let waits = |heard: &&Heard| heard.blocked && heard.voted_at.is_none();
        self.participants.iter().any(|it| it.seats.iter().filter(waits).count() >= VOUCH)
    }

    pub fn receive(&mut self, from: ReplicaId, reply: Reply, context: &mut Context) {
        let Some(place) = self.header.shards().position(|shard| shard == from.shard) else {
            return;
        };
        let participant = &mut self.participants[place];
        if let Reply::Refused { refusal: Refusal::NotReady, .. } = reply {
            participant.seats[from.seat.index()].not_ready = true;
            if participant.seats.iter().filter(|heard| heard.not_ready).count() >= VOUCH {
                self.retry_at = self.retry_at.min(context.now + NOT_READY_FOR);
            }
        }
        let heard = &mut participant.seats[from.seat.index()];
        heard.has_replied = true;
        match reply {
            Reply::Signed { signed, reason, macs } => {
                self.hear(place, from, signed, reason, macs, context)
            }
            Reply::Garbled { .. } => heard.unconvinced = place == self.log_place,
            Reply::Sealed { receipt, .. } => {
                participant.tally.offer(from.seat, receipt, context.verifier)
            }
            Reply::Blocked { .. } => heard.blocked = true,
            Reply::Refused { refusal, .. } if heard.voted_at.is_none() => {
                heard.refusal = Some(refusal);
                self.retry_when_grace_ends(context.now);
            }
            _ => {}
        }
    }

    fn hear(
        &mut self,
        place: usize,
        from: ReplicaId,
        signed: Signed,
        reason: Option<Reason>,
        macs: Vec<Mac>,
        context: &mut Context,
    ) {
        let Some(word) = Word::of(signed.statement, self.header.stamp()) else { return };
        let is_stray = matches!(word, Word::Confirm(..)) && place != self.log_place;
        let macs_due =
            if matches!(word, Word::Outcome(_)) { 0 } else { self.participants.len() * REPLICAS };
        if signed.signature.seat != from.seat || is_stray || macs.len() != macs_due {
            return;
        }
        let suspect = context.verifier.distrusts(Party::Replica(from))
            || context.scores.garbles(from, context.now);
        let participant = &mut self.participants[place];
        if let Some(contradiction) = participant.tally.add(word, signed.signature, macs, suspect)
            && context.scores.may_accuse(from, context.now)
            && contradiction.verify(context.verifier).is_ok()
        {
            for peer in from.peers() {
                context.send(peer, Request::Accuse(Box::new(contradiction.clone())));
            }
        }
        let heard = &mut participant.seats[from.seat.index()];
        if matches!(word, Word::Vote(_)) && heard.voted_at.is_none() {
            heard.voted_at = Some(context.now);
            heard.reason = reason.filter(|_| word == ABORT_VOTE);
            let voters = participant.seats.iter().filter(|heard| heard.voted_at.is_some()).count();
            if let Some(started) = self.started
                && self.is_author
                && participant.obstructed() < VOUCH
            {
                let took = context.now.since(started);
                context.scores.vote_took(from, took);
                if voters == OVERLAP {
                    context.scores.votes_took(from.shard, took);
                }
            }
        }
    }

    /// Queues the signatures that [`advance`](Self::advance) is about to need.
    pub fn expect(&mut self, context: &mut Context) {
        if let Some(plan) = self.plan(context) {
            self.expect_for(plan, context);
        }
    }

    pub fn advance(&mut self, context: &mut Context) -> Option<Done> {
        if self.started.is_none() {
            self.start(context);
        }
        if self.is_of_known_charter(context) {
            for participant in &mut self.participants {
                participant.tally.check_receipts(context.verifier);
            }
        }
        let retry = context.now >= self.retry_at;
        if retry {
            for participant in &mut self.participants {
                participant.tally.forgive();
                participant.appealed = false;
                participant.seats.iter_mut().for_each(|heard| heard.not_ready = false);
            }
        }
        self.fall_back_on_signatures(retry, context);
        // Each pass either discards a seat's signatures or moves on for good, so this ends.
        while let Some(plan) = self.plan(context) {
            self.expect_for(plan, context);
            context.verifier.verify_expected();
            match plan {
                Plan::Appeal(place) => self.appeal(place, context),
                Plan::Log(basis) => self.log(basis, context),
                Plan::Decide(ground) => self.decide(ground, context),
                Plan::Prove => match self.prove(context) {
                    Some(proof) => return Some(self.report(proof, context)),
                    None => self.ask_for_proof(context),
                },
            }
        }
        match self.outcome {
            Some((Decision::Abort, _)) => {
                // Our wait for a sixth vote may be what let someone else's `Log` get there first.
                if matches!(self.logged, Some(Basis::Commit)) {
                    self.judge_voters(context);
                }
                return Some(self.aborted());
            }
            Some(_) if self.goal == Goal::Outcome => {
                return Some(self.committed(None, context));
            }
            _ if context.now >= self.retry_at => self.retry(context),
            _ => {}
        }
        None
    }

    /// Until it is, we cannot tell whose word counts. Those who answer tell us of the charter too.
    fn is_of_known_charter(&self, context: &Context) -> bool {
        self.header.charter() <= context.verifier.charter().version()
    }

    /// When to call [`advance`](Self::advance) even if nothing arrives.
    pub fn next_wake(&self, now: Timestamp) -> Timestamp {
        match self.patience {
            Some((_, until)) if until > now && self.logged.is_none() => until.min(self.retry_at),
            _ => self.retry_at,
        }
    }

    fn log(&mut self, basis: Basis, context: &mut Context) {
        self.relay_votes(basis, context);
        self.logged = Some(basis);
        self.logged_at.get_or_insert(context.now);
        self.retries = 0;
        self.retry_later(context);
    }

    fn decide(&mut self, ground: plan::Ground, context: &mut Context) {
        let Some((decision, evidence)) = self.evidence(ground, context.verifier) else { return };
        self.announce(ground, decision, &evidence, context);
        (self.outcome, self.decided_at) = (Some((decision, evidence)), context.now);
        if decision == Decision::Commit && self.goal != Goal::Outcome {
            self.retries = 0;
            self.ask_for_proof(context);
            self.retry_later(context);
        }
    }

    /// Whether `side` has what the goal needs from it.
    fn can_prove(&self, participant: &Participant) -> bool {
        participant.tally.receipt().is_some()
            || self.has_confirmed(participant)
            || (self.goal == Goal::Proof && participant.has_proving_quorum())
    }

    fn has_confirmed(&self, participant: &Participant) -> bool {
        self.goal == Goal::Proof
            && participant.tally.shard == self.header.log_shard()
            && matches!(self.outcome, Some((_, Evidence::Slow { .. })))
    }

    fn prove(&mut self, context: &mut Context) -> Option<Proof> {
        let (_, evidence) = self.outcome.as_ref()?;
        let header = self.header.clone();
        if let (Evidence::Fast(Justification::Commit(votes)), Goal::Proof) = (evidence, self.goal) {
            let shards = votes.iter().cloned().map(ShardProof::Votes).collect();
            return Some(Proof { header, shards, finality: None });
        }
        let confirmed =
            self.has_confirmed(&self.participants[self.log_place]).then_some(self.log_place);
        let share = |(place, participant): (usize, &mut Participant)| match confirmed == Some(place)
        {
            true => Some(ShardProof::Confirmed),
            false => participant.share_of_proof(context.verifier),
        };
        // Every shard is tried, so that all their liars are found out at once.
        let shares = Vec::from_iter(self.participants.iter_mut().enumerate().map(share));
        let shards: Vec<ShardProof> = shares.into_iter().collect::<Option<_>>()?;
        let sealed = shards.iter().any(|shard| matches!(shard, ShardProof::Receipt(_)));
        Some(Proof {
            header,
            shards,
            finality: (confirmed.is_some() || !sealed).then(|| evidence.clone()),
        })
    }

    /// The proof is checked as a stranger would check it. Made of verified pieces, it can fail only
    /// if shards contradict each other, which takes more faults than are tolerated.
    fn report(&self, proof: Proof, context: &mut Context) -> Done {
        self.judge_voters(context);
        match proof.verify(context.verifier) {
            Ok(proof) => self.committed(Some(proof), context),
            Err(_) => Done::Unknown { header: self.header.clone() },
        }
    }

    fn was_fast(&self) -> bool {
        matches!(self.outcome, Some((_, Evidence::Fast(_))))
    }

    fn committed(&self, proof: Option<Verified<Proof>>, context: &Context) -> Done {
        let fast = self.was_fast();
        let is_direct = fast || matches!(self.outcome, Some((_, Evidence::Slow { view: 0, .. })));
        let is_out = |shard| context.scores.unreachable_at(shard) >= self.started;
        let met_outage = self.header.shards().any(is_out);
        let was_blocked =
            self.participants.iter().any(|participant| participant.obstructed() >= VOUCH);
        let held_up = !is_direct || met_outage || was_blocked;
        let votes = || self.participants.iter().filter_map(|it| self.wait_for_votes(it));
        // A confirmation waits for no other transaction, as a vote may. It takes twice a vote's hops.
        let waits = match self.logged_at {
            Some(at) if is_direct && !fast && !met_outage => {
                vec![(self.header.log_shard(), self.decided_at.since(at) / 2)]
            }
            _ if held_up || !fast => Vec::new(),
            _ => votes().collect(),
        };
        let voted_at = self.started.zip(votes().map(|(_, wait)| wait).max());
        let after_votes =
            voted_at.map_or(Duration::ZERO, |(at, wait)| context.now.since(at + wait));
        Done::Committed { proof, fast, held_up, waits, after_votes }
    }

    /// The last two votes do not count: one may be a liar's, and one held up by its accomplice.
    fn wait_for_votes(&self, participant: &Participant) -> Option<(ShardId, Duration)> {
        let mut times = participant.seats.map(|heard| heard.voted_at.unwrap_or(Timestamp::NEVER));
        times.sort_unstable();
        let enough_at = Some(times[OVERLAP - 1]).filter(|at| *at != Timestamp::NEVER)?;
        Some((participant.tally.shard, enough_at.since(self.started?)))
    }

    /// A vote that is still missing was slower than the slow path.
    fn judge_voters(&self, context: &mut Context) {
        for participant in self.participants.iter().filter(|_| self.is_author) {
            for replica in participant.tally.shard.replicas() {
                let well = participant.tally.voted_commit(replica.seat);
                context.scores.served(replica, well, context.now);
            }
        }
    }

    /// A denial is the most telling reason, because no retry can cure it.
    fn aborted(&self) -> Done {
        // With a liar's vote, one throttling replica's is enough, so the others may not have voted.
        let reason = |heard: Heard| match (heard.voted_at, heard.refusal) {
            (None, Some(Refusal::Throttled)) => Some(Reason::Throttled),
            _ => heard.reason,
        };
        let reasons_in = |shards: &[Participant]| {
            Vec::from_iter(shards.iter().flat_map(|it| believed(it.seats.map(reason))))
        };
        let mut reasons = reasons_in(&self.participants);
        // Throttling is not the cause if other votes ended the transaction.
        let basis = self.basis(Strength::Final).or(self.logged);
        let causes = basis.map(|it| reasons_in(self.voters(it))).unwrap_or_default();
        reasons.retain(|it| *it != Reason::Throttled || causes.is_empty() || causes.contains(it));
        let refusal = |heard: Heard| {
            heard.refusal.filter(|_| {
                heard.voted_at.is_none()
                    || matches!(heard.reason, Some(Reason::Abandoned | Reason::Closed))
            })
        };
        let mut refusals = self
            .participants
            .iter()
            .flat_map(|participant| vouched(participant.seats.map(refusal)));
        Done::Aborted {
            reason: reasons.into_iter().min_by_key(|reason| !matches!(reason, Reason::Denied(_))),
            refusal: refusals.find(|refusal| *refusal != Refusal::WithinGrace),
        }
    }
}
