//! Every kind of message. Each is well-formed, though they tell no consistent story.

use std::sync::Arc;

use ledgerline_protocol::Decision::{Abort, Commit};
use ledgerline_protocol::{
    Answer, AuditAnswer, AuditQuery, Authorship, Batch, Beacon, Change, Check, CommitsPage,
    CommitsQuery, Contents, Digest, Entries, Entry, Epoch, Evidence, FeedPage, FeedQuery, Finding,
    Footing, Freezes, Garbled, HandOver, Handed, Header, Heading, Health, Holding, Item, KeyRange,
    Lack, Level, Levels, Listed, Message, Op, Page, PageQuery, Part, Peer, Phase, Place, Position,
    Priority, Query, Quiet, Reached, Reason, Reasons, ReceiptsQuery, Refusal, Reply, Request, Rest,
    Revocation, Row, Said, Scan, Seal, Seat, Selection, ShardId, Show, Signed, Sought, Statement,
    Step, Stranded, Subject, Submission, TablePage, TableQuery, TableRow, Tallies, Target, Use,
    Version, Violation, Walk, Watermark, Welcome,
};

use crate::{
    TS, ack, amendment, certificate, contradiction, mac_keys, next_terms, outcomes, payment,
    proposal, receipt, receipts, relayed, replica, signed, signer, verdict, viewpoint,
};

type Named<T> = Vec<(&'static str, T)>;

pub fn messages() -> Vec<(String, Message)> {
    fn named<T: Into<Message>>(family: &str, samples: Named<T>) -> Vec<(String, Message)> {
        let name = |(name, sample): (_, T)| (format!("{family}-{name}"), sample.into());
        samples.into_iter().map(name).collect()
    }
    let peers = [on_transactions(), on_seals(), on_restarts()].concat();
    let first = [named("request", requests()), named("reply", replies()), named("peer", peers)];
    let delay = vec![("queue-delay", Reply::QueueDelay { ms: 70 }.into())];
    let uses =
        [("note/r0/m0/1", Use::Read), ("note/r0/m0/2", Use::Update), ("note/r0/m0/", Use::Scan)];
    let priority = Priority(uses.map(|(key, how)| (key.into(), how)).into());
    let priority = vec![("priority", Request::Priority { call: 10, priority }.into())];
    let Submission { header, mut parts } = crate::itemised_payment();
    let itemised =
        vec![("prepare-itemised", Request::Prepare { header, part: parts.remove(0).1 }.into())];
    let later = on_freezes().into_iter().chain(on_revivals());
    let later = later.chain([("reply", delay), ("request", priority), ("request", itemised)]);
    first.into_iter().chain(later.map(|(family, it)| named(family, it))).flatten().collect()
}

fn on_revivals() -> [(&'static str, Named<Message>); 2] {
    let (from, commits) = (header().stamp(), vec![(&header()).into()]);
    let query = CommitsQuery { from, until: TS };
    let page = Box::new(CommitsPage { from, commits, next: Some(from.next()), sealed: Epoch(7) });
    [
        ("request", vec![("commits", Request::Commits { tag: 9, query }.into())]),
        ("reply", vec![("commits", Reply::Commits { tag: 9, page }.into())]),
    ]
}

fn on_freezes() -> [(&'static str, Named<Message>); 3] {
    let (revocation, start) = (Revocation::of(&crate::key("m1")), position().start);
    let freezes = Box::new(Freezes { revocations: vec![revocation], viewpoint: viewpoint() });
    let hand_over = HandOver {
        until: TS,
        heading: Heading {
            asker: start,
            sender: start,
            footing: Footing::Started,
            chain: 1,
            seal: None,
        },
        from: header().stamp(),
        listed: Vec::new(),
        rest: Rest::EndWithFreezes {
            hellos: vec![said(Statement::Hello(start))],
            positions: Vec::new(),
            revocations: vec![revocation],
        },
    };
    let refused =
        Reply::Refused { subject: Subject::Tag(5), refusal: Refusal::Denied(Violation::Frozen) };
    [
        (
            "request",
            vec![
                ("freeze", Request::Freeze(Box::new(revocation)).into()),
                ("freezes", Request::Freezes { tag: 8 }.into()),
            ],
        ),
        (
            "reply",
            vec![
                ("freezes", Reply::Freezes { tag: 8, freezes }.into()),
                ("frozen", refused.into()),
            ],
        ),
        ("peer", vec![("hand-over-with-freezes", Peer::HandOver(hand_over).into())]),
    ]
}

fn header() -> Header {
    payment().header
}

/// The payment's first part, with every other kind of read added.
fn part() -> Arc<Part> {
    let mut part = Contents::clone(&payment().parts[0].1);
    let read = |key: &str, version| Item::new(key, Some(version), None);
    part.items.push(read("note/r0/m0/1", Version::Written(header().stamp())));
    part.items.push(read("visits/r0/m0", Version::Adds(Digest([4; 32]))));
    part.scans.push(Scan { range: range(), version: Digest([5; 32]) });
    Arc::new(Part::new(part))
}

fn range() -> KeyRange {
    KeyRange { after: Some("note/r0/m0/1".into()), ..KeyRange::prefix("note/r0/m0/") }
}

fn seal() -> Seal {
    receipt(&header(), ShardId(0), Commit).seal
}

fn position() -> Position {
    Position { start: viewpoint().starts[1], sequence: 9 }
}

fn said(statement: Statement) -> Signed {
    signed(replica(0, 1), statement)
}

fn requests() -> Named<Request> {
    let (header, shard) = (&header(), ShardId(0));
    let read = |target, at| Request::Read { tag: 1, query: Query { target, at }, full: true };
    let audit = |query| Request::Audit { tag: 6, query };
    let walk = Walk { nonce: 7, history_from: Some(Epoch(1)) };
    let decide = |evidence| Request::Decide { header: header.clone(), evidence };
    let stamp = header.stamp();
    let yes = Evidence::Verdicts(vec![(shard, verdict(header, shard, 0, 4))]);
    let verdicts = vec![relayed(header, (shard, 1), 4, replica(1, 0))];
    let from = Place { epoch: Epoch(1), after: Some("note/r0/m0/1".into()) };
    let feed = FeedQuery { shard, prefix: "note".into(), from, through: Epoch(2) };
    let table =
        TableQuery { shard, prefix: "note".into(), after: Some("note/r0/m0/1".into()), limit: 10 };
    let reads = [("note/r0/m0/1".into(), Version::Written(stamp))].into();
    let scans = vec![Scan { range: range(), version: Digest([3; 32]) }];
    let check = Check { counters: vec!["acct/m0/main".into()], ..Check::new(TS, reads, scans) };
    let sought =
        vec![Sought::Writer { key: "note/r0/m0/1".into(), stamp }, Sought::Known(header.clone())];
    vec![
        ("read-key", read(Target::Key("note/r0/m0/1".into()), None)),
        ("read-range", read(Target::Range { range: range().into(), limit: 10 }, Some(Epoch(2)))),
        ("read-changes", read(Target::Changes(Box::new(feed)), None)),
        ("read-counter", read(Target::Counter { key: "acct/m0/main".into(), at: TS }, None)),
        ("read-turn", read(Target::Turn { key: "note/r0/m0/1".into(), since: TS }, None)),
        ("read-table", read(Target::Table(Box::new(table)), Some(Epoch(2)))),
        ("check", Request::Check { tag: 1, round: 1, check: Arc::new(check) }),
        ("prepare", Request::Prepare { header: header.clone(), part: part() }),
        ("withdraw", Request::Withdraw { header: header.clone() }),
        ("inquire", Request::Inquire { header: header.clone() }),
        ("decide-verdicts", decide(yes)),
        ("decide-vouched", decide(outcomes(header, shard, Abort, 2))),
        ("decide-sealed", decide(Evidence::Sealed(receipt(header, shard, Abort)))),
        (
            "find-header",
            Request::FindHeader { tag: 2, key: "note/r0/m0/1".into(), stamp: header.stamp() },
        ),
        ("newest-seal", Request::NewestSeal { tag: 3 }),
        ("health", Request::Health { tag: 4 }),
        ("audit-reports", audit(AuditQuery::Reports { through: Epoch(3) })),
        ("audit-page", audit(AuditQuery::Page { walk, number: 2, at: Epoch(3) })),
        ("accuse", Request::Accuse(Box::new(contradiction()))),
        ("decide-relayed", Request::DecideRelayed { header: header.clone(), verdicts }),
        ("amendment", Request::Amendment { version: 2 }),
        (
            "receipts",
            Request::Receipts { tag: 7, query: ReceiptsQuery { epoch: Epoch(3), sought } },
        ),
    ]
}

fn replies() -> Named<Reply> {
    let (header, stamp) = (&header(), header().stamp());
    let answer = |answer: Answer| Reply::Answer {
        tag: 1,
        digest: answer.digest(),
        answer: Some(answer),
        quiet: Some(Quiet { sealed: Epoch(2), viewpoint: viewpoint() }),
    };
    let rows = vec![Row { key: "note/r0/m0/2".into(), stamp, value: "row".into() }];
    let record = Some((stamp, "row".into()));
    let change = Change { key: "note/r0/m0/2".into(), epoch: Epoch(1), record, op: None };
    let by = Authorship { stamp, author: header.author() };
    let with_ops = vec![
        Change { op: Some(Op::Put(by)), ..change.clone() },
        Change { op: Some(Op::Delete(by)), record: None, ..change.clone() },
        Change { op: Some(Op::Add), record: None, ..change.clone() },
    ];
    let page = |changes| Box::new(FeedPage { changes, next: Place::start_of(Epoch(3)) });
    let (no, reasons) =
        (verdict(header, ShardId(0), 1, 4), vec![(Seat::wrapping(2), Reason::Closed)]);
    let audit = |answer| Reply::Audit { tag: 6, answer: Box::new(answer) };
    let macs = mac_keys(replica(0, 1)).tallies(TS, Digest([6; 32]), Digest([7; 32]));
    let health = Health {
        phase: Phase::Serving,
        ready: true,
        clock: TS,
        charter: 1,
        levels: Levels { oldest: Level(1), newest: Level(2) },
        closed: Epoch(2),
        applied: Epoch(1),
        transactions: 5,
        undecided: 6,
        stranded: vec![Stranded { header: header.clone(), awaited: vec![replica(0, 5)] }],
        fence: TS,
        verifications: 7,
        peer_starts: [0; 6],
        events: vec![("sealed".into(), 8)],
        contradictions: Vec::new(),
    };
    let entry = Entry::Record { stamp, value: "text".into() };
    let row = TableRow { key: "note/r0/m0/2".into(), entry };
    vec![
        ("absent", answer(Answer::Entry(Entry::Absent))),
        ("record", answer(Answer::Entry(Entry::Record { stamp, value: "text".into() }))),
        ("counter", answer(Answer::Entry(Entry::Counter { total: -5, adds: Digest([4; 32]) }))),
        ("rows", answer(Answer::Rows { rows, more: true })),
        ("unfinished", answer(Answer::Unfinished { through: "rec/r0/g/9".into() })),
        ("changes", answer(Answer::Changes(page(vec![change])))),
        ("changes-with-ops", answer(Answer::Changes(page(with_ops)))),
        ("table-page", answer(Answer::Table(TablePage { rows: vec![row], more: true }.into()))),
        ("parked", Reply::Parked { tag: 1 }),
        (
            "checked",
            Reply::Checked {
                tag: 1,
                round: 1,
                finding: Finding::Clear,
                newest: TS,
                counters: vec![Entry::Absent],
                viewpoint: viewpoint(),
            },
        ),
        ("ack", ack(replica(0, 1), header, 1, Some(Reason::Denied(Violation::Amount)))),
        ("verdict", Reply::Verdict { stamp, verdict: no, reasons: Reasons(reasons) }),
        ("outcome", Reply::Outcome(Box::new(said(Statement::Outcome { stamp, decision: Abort })))),
        ("lacks", Reply::Lacks { id: stamp.id }),
        ("blocked", Reply::Blocked { id: stamp.id }),
        ("sealed", Reply::Sealed { id: stamp.id, receipt: receipt(header, ShardId(0), Commit) }),
        ("header", Reply::Header { tag: 2, header: header.clone() }),
        ("newest-seal", Reply::NewestSeal { tag: 3, seal: Some(Box::new(seal())) }),
        ("health", Reply::Health { tag: 4, health: Box::new(health) }),
        ("audit-reports", audit(AuditAnswer::Reports(vec![seal().report]))),
        ("audit-page", audit(AuditAnswer::Page(Tallies { macs, more: true }))),
        ("refused", Reply::Refused { subject: Subject::Tag(5), refusal: Refusal::NotKept }),
        ("garbled", Reply::Garbled { id: stamp.id, signers: Garbled(vec![replica(1, 3)]) }),
        ("receipts", Reply::Receipts { tag: 7, receipts: receipts(header, ShardId(0)) }),
        ("charter-version", Reply::CharterVersion(2)),
        ("amendment", Reply::Amendment(Box::new(amendment(proposal(next_terms()))))),
    ]
}

fn on_transactions() -> Named<Peer> {
    let stamp = header().stamp();
    let outcome = said(Statement::Outcome { stamp, decision: Commit });
    let show = |quorum| Peer::Show { stamp, quorum };
    vec![
        ("fetch", Peer::Fetch { stamp, with_part: true }),
        ("outcome", Peer::Outcome { header: header(), outcome }),
        ("part", Peer::Part { header: header(), part: part() }),
        ("batch", Peer::Batch(batch())),
        ("show-certificate", show(Show::Certificate(certificate(&header(), ShardId(0), 0, 4)))),
        ("show-verdict", show(Show::Verdict(verdict(&header(), ShardId(0), 2, 4)))),
    ]
}

/// Of replica s0-1.
pub fn batch() -> Arc<Batch> {
    let (stamp, step) = (header().stamp(), Step::Vote);
    let no = Said { stamp, round: 1, step, reason: None, is_held: false, is_repeat: true };
    let ack = Said { step: Step::Ack, is_repeat: false, ..no };
    let batch = Batch {
        said: vec![Said { reason: Some(Reason::StaleRead), ..no }, ack],
        other_leaves: vec![Digest([8; 32])],
        nonce: Some(7),
        ..Batch::new(viewpoint(), position())
    };
    signer(replica(0, 1)).sign_batch(batch).batch().clone()
}

fn on_seals() -> Named<Peer> {
    let epoch = Epoch(3);
    let want = |selection| Peer::WantPage {
        tag: 6,
        query: PageQuery { at: epoch, selection },
        full: false,
    };
    let page = Page { rows: vec![(vec![1], Some(vec![2])), (vec![3], None)], more: true };
    vec![
        ("report", Peer::Report(said(Statement::Report(seal().report)))),
        ("seal", Peer::Seal(seal())),
        ("list", Peer::List { epoch, after: Some(header().stamp()) }),
        ("listing", Peer::Listing { epoch, committed: vec![header()], more: false }),
        ("want-data", want(Selection::Data { after: Some("rate/1".into()) })),
        ("want-keys", want(Selection::Keys(vec!["rate/1".into()]))),
        ("want-history", want(Selection::History { epoch: Epoch(2), row: 7 })),
        ("page", Peer::Page { tag: 6, digest: page.digest(), page: Some(page) }),
        ("no-page", Peer::NoPage { tag: 6 }),
    ]
}

fn on_restarts() -> Named<Peer> {
    let position = said(Statement::Position(position()));
    let (start, stamp) = (self::position().start, header().stamp());
    let (hello, footing) = (said(Statement::Hello(start)), Footing::Started);
    let welcome =
        Welcome { nonce: 7, clock: TS, footing, position: Some(position.clone()), seal: None };
    let beacon = Beacon {
        start,
        clock: TS,
        sealed: Epoch(3),
        sealed_as_of: Some(TS),
        applied: Epoch(2),
        oldest: Epoch(1),
        abstains: true,
        watermarks: [Watermark::default(), Watermark { time: TS, epoch: Epoch(1) }],
    };
    let heading = Heading { asker: start, sender: start, footing, chain: 1, seal: None };
    let hand_over = HandOver {
        until: stamp.ts,
        heading: heading.clone(),
        from: stamp,
        listed: vec![Listed { stamp, holding: Holding::Held, reached: Reached::Certificate(2) }],
        rest: Rest::End { hellos: vec![hello.clone()], positions: vec![position] },
    };
    let lacks = vec![Lack { stamp, part: true, quorum: false }];
    let handed = vec![Handed { stamp, part: Some((header(), part())), quorum: None }];
    vec![
        ("probe", Peer::Probe { nonce: 7 }),
        ("welcome", Peer::Welcome(welcome)),
        ("hello", Peer::Hello(hello.clone())),
        ("echo", Peer::Echo(7)),
        ("beacon", Peer::Beacon(beacon)),
        ("want-hand-over", Peer::WantHandOver { hello, from: stamp, until: Some(stamp.ts) }),
        ("hand-over", Peer::HandOver(hand_over)),
        ("want-entries", Peer::WantEntries { start, lacks }),
        ("entries", Peer::Entries(Entries { heading, handed })),
    ]
}
