//! The checks that need nothing of a replica's state, made ahead of the tick: rule 1, MACs, signatures, the right
//! to read a key, and a glance at the rows that are in memory.
//!
//! A driver with threads to spare makes them there, for a whole batch. Whatever it has not checked, the tick checks
//! by the same functions when it gets that far. So screening changes where the work is done, and no answer.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Weak};

use ledgerline_protocol::{
    Address, Charter, Header, MacKeys, Message, Part, Party, Peer, Relayed, ReplicaId, Request,
    ShardId, Signature, SignedBatch, Timestamp, Verified, Verifier,
};

use super::signatures::{ArrivedBatch, SignatureChecks};
use super::{Arrival, ArrivedRead, Content, Context, FoundRow, Inbox, RelayedDecide};
use crate::admit::ScreenedPart;
use crate::io::{Event, Store};
use crate::safety::descriptor::Descriptor;
use crate::safety::vote_rules::Validity;
use crate::state::{Claims, SealedRows};

/// Most parts have no more items.
const FEW_ITEMS: usize = 64;

/// What may still be spent on one inbox, since no quota or budget has been asked yet. The rest is left to the tick, as
/// is a part with slow rules.
struct Budget {
    /// Of rows that are loaded or copied.
    bytes: usize,
    /// Of parts that have more than a few.
    items: usize,
}

impl Budget {
    /// Each takes a millisecond or two. The bytes are those of 256 small rows.
    const WHOLE: Budget = Budget { bytes: 512 << 10, items: 4_096 };

    fn pay_for(&mut self, part: &Part) -> bool {
        let items = if part.items.len() > FEW_ITEMS { part.items.len() } else { 0 };
        self.items.checked_sub(items).map(|left| self.items = left).is_some()
    }
}

/// Checks messages for one replica, on any thread. It comes from [`Replica::screen`](crate::Replica::screen).
pub struct Screen {
    verifier: Verifier,
    /// Under the verifier's chain of charters.
    mac_keys: Arc<MacKeys>,
    signature_checks: SignatureChecks,
    /// It must not keep the store open.
    rows: Weak<SealedRows>,
    is_turning_away: Arc<AtomicBool>,
}

impl<S: Store + ?Sized> Context<S> {
    pub fn screen(&self) -> Screen {
        Screen {
            verifier: self.verifier.fork(),
            mac_keys: self.mac_keys.clone(),
            signature_checks: self.signature_checks.clone(),
            rows: Arc::downgrade(self.ledger.sealed_rows()),
            is_turning_away: self.is_turning_away.clone(),
        }
    }

    /// A replica that is catching up needs its processors for that, and not for checking what it will refuse.
    pub fn inform_screens(&self) {
        self.is_turning_away.store(self.gate.is_behind(self.ledger.applied()), Relaxed);
    }

    /// Those of a tick's batches that are good, and within their senders' budgets.
    pub fn verify_batches(
        &mut self,
        batches: &mut Vec<ArrivedBatch>,
    ) -> Vec<(ReplicaId, Verified<SignedBatch>)> {
        for _ in 0..self.signature_checks.verify_batches(&mut self.verifier, &mut *batches) {
            self.events.note(Event::PeerThrottled);
        }
        batches.drain(..).filter_map(|it| Some((it.peer, it.verified(&self.charter)?))).collect()
    }
}

impl Screen {
    /// Notes what it finds beside each message.
    pub fn check(&mut self, inbox: &mut Inbox) {
        let (shard, before) = (self.shard(), self.verifier.verifications());
        let (rows, mut budget) = (self.rows.upgrade(), Budget::WHOLE);
        let is_turning_away = self.is_turning_away.load(Relaxed);
        for Arrival { from, content } in &mut inbox.arrivals {
            match content {
                Content::Prepare { .. } | Content::Decide(_) | Content::Read(_)
                    if is_turning_away => {}
                Content::Prepare { header, part, screened } => {
                    *screened = self.check_part(*from, header, part, rows.as_deref(), &mut budget);
                }
                Content::Decide(RelayedDecide { header, verdicts, shown }) => {
                    let found = Relayed::verify(verdicts, header, &self.mac_keys).ok();
                    *shown = found.map(|it| (it, self.charter().version()));
                }
                Content::Read(read) => self.check_read(*from, read, rows.as_deref(), &mut budget),
                Content::Other(message) => self.expect_evidence(*from, message),
            }
        }
        let batches = inbox.batches.iter_mut().filter(|it| it.peer.shard == shard);
        self.signature_checks.verify_batches(&mut self.verifier, batches);
        inbox.verifications += self.verifier.verifications() - before;
    }

    /// The chain of charters that it goes by. Once the replica has a longer one, it spares the tick little.
    pub fn charter(&self) -> &Arc<Charter> {
        self.verifier.charter()
    }

    fn shard(&self) -> ShardId {
        self.mac_keys.owner().shard
    }

    fn expect_evidence(&mut self, from: Address, message: &Message) {
        match (from, message) {
            (_, Message::Request(Request::Decide { header, evidence }))
                if header.touches(self.shard()) =>
            {
                for (shard, it) in evidence.signatures() {
                    self.expect(from.party(), (shard, header.ts()), it.signatures());
                }
            }
            (Address::Replica(peer), Message::Peer(message)) if peer.shard == self.shard() => {
                self.expect_shown(peer, message);
            }
            _ => {}
        }
    }

    fn check_read(
        &self,
        from: Address,
        read: &mut ArrivedRead,
        rows: Option<&SealedRows>,
        budget: &mut Budget,
    ) {
        let (Address::Member { member, .. }, Some(key), charter) =
            (from, read.key(), self.charter())
        else {
            return;
        };
        if read.query.target.locate(charter, charter.in_good_standing(member))
            == Ok((self.shard(), true))
        {
            let found = rows.and_then(|rows| rows.glimpse(key, &mut budget.bytes));
            read.glimpse = found.map(|found| FoundRow::new(found, read.full));
            read.allowed_under = Some(charter.version());
        }
    }

    fn check_part(
        &self,
        from: Address,
        header: &Header,
        part: &Part,
        rows: Option<&SealedRows>,
        budget: &mut Budget,
    ) -> ScreenedPart {
        let validity = budget.pay_for(part).then(|| self.validity(from, header, part)).flatten();
        let rows = rows.filter(|_| validity.as_ref().is_some_and(Validity::is_valid));
        let descriptor = rows.is_some().then(|| Box::new(Descriptor::of(part)));
        let word = rows.map(|rows| rows.glance(part.claims(), &mut budget.bytes));
        ScreenedPart { validity, word, descriptor }
    }

    fn expect_shown(&mut self, peer: ReplicaId, message: &Peer) {
        let sender = Party::Replica(peer);
        match message {
            Peer::Show { stamp, quorum } => {
                self.expect(sender, (peer.shard, stamp.ts), quorum.signatures().signatures());
            }
            Peer::Outcome { header, outcome } => {
                self.expect(sender, (peer.shard, header.ts()), [&outcome.signature]);
            }
            _ => {}
        }
    }

    /// Only the tick knows whether evidence is news, and under which charter. So we verify its roots, for the cache
    /// that we share with the tick, and leave it the paths and the quorums.
    fn expect<'a>(
        &mut self,
        sender: Party,
        about: (ShardId, Timestamp),
        signatures: impl IntoIterator<Item = &'a Signature>,
    ) {
        self.signature_checks.expect(&mut self.verifier, sender, about, signatures);
    }

    fn validity(&self, from: Address, header: &Header, part: &Part) -> Option<Validity> {
        let (shard, charter) = (self.shard(), self.charter());
        let is_plain = from.party() == Party::Member(header.author())
            && part.charter_record().is_none()
            && header.check(charter).is_ok()
            && header.names(shard, part);
        is_plain.then(|| Validity::if_cheap(charter, shard, header, part))?
    }
}

#[cfg(test)]
mod tests {
    use ledgerline_protocol::{
        Batch, Contents, Epoch, Evidence, Item, Key, MemberId, Position, Query, RelayedAck, Seat,
        Statement, Target, Verdict,
    };
    use ledgerline_samples::{
        TS, amendment, charter, mac_keys, next_terms, payment, proposal, replica, signed, signer,
        verifier, viewpoint,
    };

    use super::*;

    fn screen_of(me: ReplicaId) -> Screen {
        let (mut verifier, signature_checks) = (verifier(), SignatureChecks::default());
        verifier.refuse_longer_chains();
        signature_checks.begin_tick(TS);
        Screen {
            is_turning_away: Arc::default(),
            verifier,
            mac_keys: keys_of(me),
            signature_checks,
            rows: Weak::new(),
        }
    }

    /// Another thread's.
    fn fork(Screen { verifier, mac_keys, signature_checks, .. }: &Screen) -> Screen {
        let (mac_keys, signature_checks) = (mac_keys.clone(), signature_checks.clone());
        Screen {
            is_turning_away: Arc::default(),
            verifier: verifier.fork(),
            mac_keys,
            signature_checks,
            rows: Weak::new(),
        }
    }

    fn checked(screen: &mut Screen, from: Address, messages: Vec<Message>) -> Inbox {
        let mut inbox = Inbox::default();
        messages.into_iter().for_each(|message| inbox.push(from, message));
        screen.check(&mut inbox);
        inbox
    }

    fn found(screen: &mut Screen, from: Address, request: Request) -> Content {
        checked(screen, from, vec![request.into()]).arrivals.remove(0).content
    }

    /// As it comes off the wire.
    fn batch_of(peer: ReplicaId, sequence: u64) -> Arc<Batch> {
        let position = Position { start: viewpoint().start_of(peer.seat), sequence };
        let signed = signer(peer).sign_batch(Batch::new(viewpoint(), position));
        Arc::new(Batch::clone(signed.batch()))
    }

    #[test]
    fn a_batch_counts_only_as_its_signers_and_under_the_charter_that_it_was_checked_by() {
        let [me, peer, other] = [0, 1, 2].map(|seat| replica(0, seat));
        let (batch, mut screen) = (batch_of(peer, 1), screen_of(me));
        let mut counts = |from: ReplicaId, charter| {
            let mut inbox =
                checked(&mut screen, from.into(), vec![Peer::Batch(batch.clone()).into()]);
            inbox.batches.remove(0).verified(charter).is_some()
        };
        let longer = charter().amended(amendment(proposal(next_terms()))).unwrap();
        assert!(counts(peer, charter()));
        assert!(!counts(peer, &longer));
        assert!(!counts(other, charter()));
    }

    #[test]
    fn a_peer_has_one_budget_however_many_threads_it_reaches() {
        let (first, peer) = (screen_of(replica(0, 0)), replica(0, 1));
        let spent = [0, 1, 2].map(|thread: u64| {
            let batch = |it| Peer::Batch(batch_of(peer, 300 * thread + it)).into();
            let flood: Vec<Message> = (0..300).map(batch).collect();
            checked(&mut fork(&first), peer.into(), flood).verifications
        });
        assert_eq!(spent, [300, 200, 0]);
    }

    /// How many of each peer's ten batches count, if the first peer spoils so many, and what was verified and failed.
    fn heard(screen: &mut Screen, first_sequence: u64, spoilt: usize) -> ([usize; 2], u64, u64) {
        let (peers, mut inbox) = ([1, 2].map(|seat| replica(0, seat)), Inbox::default());
        for (place, sequence) in (first_sequence..).take(10).enumerate() {
            let mut batches = peers.map(|peer| batch_of(peer, sequence));
            Arc::make_mut(&mut batches[0]).ed25519[32] ^= u8::from(place < spoilt);
            for (peer, batch) in peers.into_iter().zip(batches) {
                inbox.push(peer.into(), Peer::Batch(batch).into());
            }
        }
        let failures = screen.verifier.failures();
        screen.check(&mut inbox);
        let good = inbox.batches.drain(..).filter_map(|it| it.verified(charter()));
        let seats = Vec::from_iter(good.map(|it| it.seat()));
        let counts = peers.map(|peer| seats.iter().filter(|seat| **seat == peer.seat).count());
        (counts, inbox.verifications, screen.verifier.failures() - failures)
    }

    #[test]
    fn a_forgers_batches_stand_or_fall_together_and_take_no_others_with_them() {
        let mut screen = screen_of(replica(0, 0));
        assert_eq!(heard(&mut screen, 0, 1).0, [0, 10]);
        assert_eq!(heard(&mut screen, 10, 10), ([0, 10], 20, 1));
        assert_eq!(heard(&mut screen, 20, 1), ([0, 10], 20, 1));
        assert_eq!(heard(&mut screen, 30, 0), ([10, 10], 20, 0));
    }

    #[test]
    fn a_batch_under_a_longer_chain_is_no_forgery() {
        let (mut screen, peer) = (screen_of(replica(0, 0)), replica(0, 1));
        let mut ahead = Batch::clone(&batch_of(peer, 2));
        ahead.viewpoint.chain = charter().version() + 1;
        let batches = [batch_of(peer, 1), signer(peer).sign_batch(ahead).batch().clone()];
        let inbox =
            checked(&mut screen, peer.into(), batches.map(|it| Peer::Batch(it).into()).into());
        let counts = inbox.batches.into_iter().map(|it| it.verified(charter()).is_some());
        assert_eq!(Vec::from_iter(counts), [true, false]);
    }

    #[test]
    fn evidence_that_was_screened_costs_the_tick_no_verification_and_a_flood_is_left_alone() {
        let header = payment().header;
        let (shard, stamp) = (header.shards().next().unwrap(), header.stamp());
        let evidence = |round| {
            let ack = |by| signed(by, Statement::Ack { stamp, round }).signature;
            let acks = shard.replicas().take(4).map(ack).collect();
            Evidence::Verdicts(vec![(shard, Verdict { round, acks })])
        };
        let decide = |it| Request::Decide { header: header.clone(), evidence: evidence(it) }.into();
        let flood: Vec<Message> = (0..50).map(decide).collect();
        let mut tick = screen_of(shard.replica(Seat::wrapping(0)));
        let from = Address::Member { member: header.author(), connection: 0 };
        assert_eq!(checked(&mut fork(&tick), from, flood).verifications, 100);
        let spent = [0, 49].map(|round| {
            evidence(round).verify(&header, &mut tick.verifier).unwrap();
            tick.verifier.verifications()
        });
        assert_eq!(spent, [0, 4]);
    }

    #[test]
    fn a_read_is_allowed_only_to_one_who_may_and_at_the_shard_of_its_key() {
        let key = Key::from("note/r0/m0/1");
        let home = charter().locate(&key).unwrap().shard;
        let allowed = |shard: ShardId, member, at| {
            let query = Query { target: Target::Key(key.clone()), at };
            let from = Address::Member { member: MemberId(member), connection: 0 };
            let mut screen = screen_of(shard.replica(Seat::wrapping(0)));
            let found = found(&mut screen, from, Request::Read { tag: 0, query, full: true });
            if let Content::Read(read) = found { read.allowed_under } else { panic!("it is one") }
        };
        assert_eq!(allowed(home, 0, None), Some(charter().version()));
        assert_eq!(allowed(home, 1, None), None);
        assert_eq!(allowed(home, 0, Some(Epoch(1))), None);
        assert_eq!(allowed(charter().shards().find(|it| *it != home).unwrap(), 0, None), None);
    }

    #[test]
    fn large_parts_are_screened_up_to_a_budget_and_small_ones_after_that_too() {
        let (sample, shard) = (payment().header, ShardId(0));
        let prepare = |items: usize| {
            let items = vec![Item::new("", None, None); items];
            let part = Arc::new(Part::new(Contents { items, ..Contents::default() }));
            let (name, parts) = (charter().name_at(TS), vec![(shard, part.digest())]);
            let header = Header::new(name, sample.author(), TS, parts, part.shared_digest());
            Request::Prepare { header, part }.into()
        };
        let from = Address::Member { member: sample.author(), connection: 0 };
        let flood = [2_000, 2_000, 2_000, 96, 65, 64].map(prepare).into();
        let inbox = checked(&mut screen_of(shard.replica(Seat::wrapping(0))), from, flood);
        let is_screened = |it: &Arrival| matches!(&it.content, Content::Prepare { screened, .. } if screened.validity.is_some());
        let screened = Vec::from_iter(inbox.arrivals.iter().map(is_screened));
        assert_eq!(screened, [true, true, false, true, false, true]);
    }

    fn keys_of(replica: ReplicaId) -> Arc<MacKeys> {
        Arc::new(mac_keys(replica).following(charter().clone()))
    }

    #[test]
    fn a_verdict_takes_good_macs_and_lapses_when_the_chain_of_charters_grows() {
        let header = payment().header;
        let [ours, theirs, ..] = Vec::from_iter(header.shards())[..] else { panic!("it crosses") };
        let (recipient, viewpoint) = (ours.replica(Seat::wrapping(0)), viewpoint());
        let ack = |by: ReplicaId| {
            let mac = keys_of(by).macs(&header, 0, &viewpoint).get(&header, theirs, recipient);
            RelayedAck { seat: by.seat, viewpoint, mac: mac.unwrap() }
        };
        let acks = theirs.replicas().map(ack).collect();
        let verdicts = vec![Relayed { shard: theirs, round: 0, acks }];
        let decide = Request::DecideRelayed { header: header.clone(), verdicts };
        let screened = |seat| {
            let me = ours.replica(Seat::wrapping(seat));
            let found = found(&mut screen_of(me), me.into(), decide.clone());
            if let Content::Decide(decide) = found { decide } else { panic!("it is one") }
        };
        let longer = charter().amended(amendment(proposal(next_terms()))).unwrap();
        assert!(screened(0).take_shown(charter()).is_some());
        assert!(screened(0).take_shown(&longer).is_none());
        assert!(screened(1).take_shown(charter()).is_none());
    }

    #[test]
    fn there_is_a_validity_only_on_the_part_that_a_header_names_and_from_its_author() {
        let (header, parts) = (payment().header, payment().parts);
        let [(shard, named), (_, other), ..] = &parts[..] else { panic!("it crosses shards") };
        let mut screen = screen_of(shard.replica(Seat::wrapping(0)));
        let mut screened = |member, part: &Arc<Part>| {
            let prepare = Request::Prepare { header: header.clone(), part: part.clone() };
            let found = found(&mut screen, Address::Member { member, connection: 0 }, prepare);
            if let Content::Prepare { screened, .. } = found {
                screened
            } else {
                panic!("it is one")
            }
        };
        let (author, stranger) = (header.author(), MemberId(header.author().0 + 1));
        assert!(screened(author, named).validity.is_some());
        assert!(screened(author, other).validity.is_none());
        assert!(screened(stranger, named).validity.is_none());
    }
}
