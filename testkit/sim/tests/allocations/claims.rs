//! Transactions in the shape of the benchmark's: a claim is billed, ruled on and paid, seconds apart.

use std::collections::VecDeque;

use foldhash::HashMap;
use ledgerline_commit::{Breadth, Done, Session};
use ledgerline_protocol::{
    Answer, Draft, Key, MemberId, Query, TableTerms, Tag, Target, Timestamp, Version, Write,
};
use ledgerline_sim::ms;

pub const MEMBERS: u16 = 8;

pub fn tables() -> Vec<TableTerms> {
    let status = r#"
        [[tables]]
        pattern = "status/{region}/{patient}/{provider}/{payer}/{id}"
        kind = "record"
        region = "region"
        group = ["patient"]
        read = ["{provider}", "{payer}"]
        write = ["{provider}", "{payer}"]
        fields = { stage = "submitted | approved | paid" }
        changes = { stage = ["-> submitted", "submitted -> approved", "approved -> paid"] }
        indexes = { by_provider = "{provider}/{stage}/{time}", by_payer = "{payer}/{stage}/{time}" }
    "#;
    TableTerms::from_toml(status).unwrap()
}

/// One of a claim's three transactions.
struct Call {
    stage: usize,
    draft: Draft,
    unread: usize,
}

pub struct Member {
    id: MemberId,
    pub session: Session,
    claims: u32,
    /// Each with its next stage, and when that is due.
    open: VecDeque<(u32, usize, Timestamp)>,
    calls: HashMap<u32, Call>,
    /// The claim that each is for, and the key if it is a read.
    tasks: HashMap<Tag, (u32, Option<Key>)>,
}

impl Member {
    pub fn new(id: MemberId, session: Session) -> Member {
        let (claims, open, calls, tasks) = Default::default();
        Member { id, session, claims, open, calls, tasks }
    }

    pub fn begin_call(&mut self, now: Timestamp) {
        let (claim, stage, _) = self.open.pop_front_if(|it| it.2 <= now).unwrap_or_else(|| {
            self.claims += 1;
            (self.claims, 0, now)
        });
        let (me, other) = (self.id.0, (self.id.0 + 1) % MEMBERS);
        let (home, away, patient) = (claim % 2, (claim + 1) % 2, claim.wrapping_mul(0x9e37_79b9));
        let id = format!("{me}-{:016x}", u64::from(patient).wrapping_mul(0x9e37_79b9_7f4a_7c15));
        let once = |kind| format!("once/r{home}/p{patient}/{kind}-m{other}-m{me}-{id}");
        let status = format!("status/r{home}/p{patient}/m{other}/m{me}/{id}");
        let deductible = format!("rec/r{home}/p{patient}/deductible-m{me}");
        let contract = format!("rec/r{away}/m{me}/contract-{}", claim % 50);
        let put = |fields: &str, bytes| Write::Put((fields.to_owned() + &"x".repeat(bytes)).into());
        let (reads, created, writes) = match stage {
            0 => (
                vec![contract],
                vec![once("claim"), status.clone()],
                vec![
                    (once("claim"), put("", 1_000)),
                    (deductible, put("", 200)),
                    (status, put("stage=submitted\n", 100)),
                ],
            ),
            1 => (
                vec![contract, once("claim"), status.clone(), deductible.clone()],
                vec![once("response")],
                vec![
                    (once("response"), put("", 1_000)),
                    (deductible, put("", 200)),
                    (status, put("stage=approved\n", 100)),
                ],
            ),
            _ => (
                vec![once("response"), status.clone()],
                vec![once("payment")],
                vec![
                    (once("payment"), put("", 200)),
                    (status, put("stage=paid\n", 100)),
                    (format!("acct/m{me}/cash"), Write::Add(-1)),
                    (format!("acct/m{other}/{}", claim % 40), Write::Add(1)),
                ],
            ),
        };
        let draft = Draft {
            reads: created.into_iter().map(|key| (key.into(), Version::Absent)).collect(),
            writes: writes.into_iter().map(|(key, write)| (key.into(), write)).collect(),
            ..Draft::default()
        };
        self.calls.insert(claim, Call { stage, draft, unread: reads.len() });
        for key in reads.into_iter().map(Key::from) {
            let query = Query { target: Target::Key(key.clone()), at: None };
            let tag = self.session.read(query, Breadth::Narrow, now + ms(5_000));
            self.tasks.insert(tag, (claim, Some(key)));
        }
    }

    /// Goes on with the call that a task was for. Says in how many shards that has now been saved.
    pub fn on_done(&mut self, tag: Tag, done: Done, now: Timestamp) -> usize {
        let (claim, key) = self.tasks.remove(&tag).unwrap();
        let call = self.calls.get_mut(&claim).unwrap();
        match done {
            Done::Read(Ok(Answer::Entry(entry))) => {
                call.draft.read(key.unwrap(), &entry);
                call.unread -= 1;
                if call.unread == 0 {
                    let (charter, ts) = (self.session.charter(), self.session.aim(now, 0));
                    let submission = call.draft.build(charter, self.id, ts, [0; 32]).unwrap();
                    self.tasks
                        .insert(self.session.commit(submission, now + ms(5_000)), (claim, None));
                }
                0
            }
            Done::Committed { proof: Some(proof), .. } => {
                let stage = self.calls.remove(&claim).unwrap().stage + 1;
                self.open.extend((stage < 3).then_some((claim, stage, now + ms(4_000))));
                proof.header.shards().len()
            }
            other => panic!("a call has ended with {other:?}"),
        }
    }
}
