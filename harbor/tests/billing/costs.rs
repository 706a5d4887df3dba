//! What each of Harbor's operations asks of the replicas. Every claim pays for a rise in any of these numbers.

use std::collections::BTreeSet;

use futures::future::try_join_all;
use ledgerline_client::{Asked, Charter, Client, IDEMPOTENCY_TABLE, Key, Options, Transaction};
use ledgerline_harbor::{
    Accept, Adjudicate, ClaimId, ContractId, Coordinate, Correct, Coverage, Deductible, Enrol,
    FeeSchedule, HOSPITAL, Line, Offer, Operation, Refund, Reverse, Submit, Void,
};

use crate::common::{PATIENCE, TestCluster};
use crate::exchange::{Exchange, PROCEDURE, adjudicate, harbor_plan, pay, save};

/// Each operation has a client of its own, which has dealt with the same members before, but not with this patient.
///
/// `trips` are the round trips for reading, before the one that commits. `keys` are those in the transaction, with the
/// rows of indexes. `parts` are the shards that it touches, if no two of its groups of keys happen to share one.
const COSTS: &str = "
operation                      trips  reads  scans   keys  parts
enrol                              1      2      0      2      1
submit                             1      1      0      8      3
adjudicate                         1      3      0     12      2
pay                                1      2      0     12      3
coordinate                         1      4      0     13      4
refund                             3      5      0     11      3
submit another                     1      1      0      8      3
adjudicate, deductible in use      2      4      0     13      2
correct                            2     10      0     21      4
adjudicate the correction          5      8      0     20      2
void                               2      5      0     11      2
reverse                            4      8      0     12      1
";

/// The group that a key is placed by. An index row has none, since it is kept with its record. Each of a member's notes
/// is a group of its own, in a table that no charter lists.
fn group_of(key: &Key, charter: &Charter) -> Option<Vec<String>> {
    let segments = Vec::from_iter(key.as_str().split('/'));
    if segments[0] == IDEMPOTENCY_TABLE {
        return Some(vec![key.to_string()]);
    }
    let table = charter.terms().tables.iter().find(|it| it.name() == segments[0])?;
    let places = table.pattern.split('/').map(|it| it.trim_matches(['~', '{', '}'])).zip(segments);
    let is_placing = |name| table.group.iter().chain(&table.region).any(|it| it == name);
    Some(places.filter(|(name, _)| is_placing(*name)).map(|(_, it)| it.to_owned()).collect())
}

/// One patient's claims, from the enrolment on.
struct Life<'a> {
    cluster: &'a TestCluster,
    clients: &'a mut Vec<Client>,
    rows: Vec<String>,
    /// Whether an attempt was lost, as on a busy machine. The next then finds its reads in the cache.
    is_spoilt: bool,
}

impl Life<'_> {
    async fn count<O: Operation>(&mut self, name: &str, member: u16, operation: O) {
        if self.clients.len() == self.rows.len() {
            self.clients.push(self.cluster.client(member).await);
        }
        let (client, operation) = (&self.clients[self.rows.len()], &operation);
        let work = |transaction: Transaction| async move { operation.run(&transaction).await };
        let options = Options { timeout: PATIENCE, ..Options::default() };
        client.meter().take();
        let saved = client.transact_with(options, work).await.unwrap();
        let Asked { round_trips, reads, scans } = client.meter().take();
        let parts = &saved.expect_commit().submission.parts;
        let keys = Vec::from_iter(parts.iter().flat_map(|it| &it.1.items).map(|it| &it.key));
        let groups = keys.iter().filter_map(|key| group_of(key, client.charter()));
        let (keys, parts) = (keys.len(), BTreeSet::from_iter(groups).len());
        self.rows.push(format!("{name:29}{round_trips:7}{reads:7}{scans:7}{keys:7}{parts:7}"));
        self.is_spoilt |= saved.attempts > 1;
    }

    async fn live(&mut self, exchange: &Exchange, patient: &str) {
        let (insurer, hospital, claim) = (0, 2, |id| exchange.claim("r0", patient, id));
        let bill = |claim: ClaimId, account: &str, day: u8| {
            let line =
                Line { date: Some(format!("2026-01-0{day}")), ..Line::new(PROCEDURE, 9_000) };
            let (reference, document) = (Some(format!("{patient}{account}")), b"the bill".into());
            Submit { reference, document, ..Submit::new(claim, vec![line]) }
        };
        let enrol = Enrol {
            plan: claim(1).coverage(),
            coverage: Coverage { active: true, details: Vec::new() },
            deductible: Deductible { remaining: 500, coinsurance_percent: 20, details: Vec::new() },
            days: Default::default(),
            place: None,
        };
        let secondary = exchange.other_plan("r0", patient).await;
        exchange.cover(&secondary, true, 0).await;

        self.count("enrol", insurer, enrol).await;
        self.count("submit", hospital, bill(claim(1), "A", 1)).await;
        self.count("adjudicate", insurer, adjudicate(&claim(1))).await;
        self.count("pay", insurer, pay(&claim(1))).await;
        let note = Vec::new;
        self.count("coordinate", insurer, Coordinate { claim: claim(1), secondary, note: note() })
            .await;
        self.count("refund", hospital, Refund { claim: claim(1), amount: 1, note: note() }).await;
        self.count("submit another", hospital, bill(claim(2), "B", 2)).await;
        self.count("adjudicate, deductible in use", insurer, adjudicate(&claim(2))).await;
        self.count("correct", hospital, Correct { replaces: 2, with: bill(claim(3), "B", 2) })
            .await;
        self.count("adjudicate the correction", insurer, Adjudicate::new(claim(3))).await;
        self.count("void", hospital, Void { claim: claim(3), note: note() }).await;
        self.count("reverse", insurer, Reverse { claim: claim(3) }).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn each_operation_costs_just_what_the_table_says() {
    let cluster = TestCluster::start(&harbor_plan(1, 8));
    let (exchange, mut clients) = (Exchange::open(&cluster).await, Vec::new());
    for number in 0..20 {
        let mut life =
            Life { cluster: &cluster, clients: &mut clients, rows: Vec::new(), is_spoilt: false };
        life.live(&exchange, &format!("p{number}")).await;
        // The first patient only warms the clients up.
        if number > 0 && !life.is_spoilt {
            let (found, due) = (life.rows.join("\n"), COSTS.trim().split_once('\n').unwrap());
            assert!(found == due.1, "the costs are now:\n{}\n{found}", due.0);
            return;
        }
    }
    panic!("no patient's claims were saved in their first attempts");
}

/// Each of them publishes the insurer's keyring, so they are run again in turn. That must ask nothing more.
#[tokio::test(flavor = "multi_thread")]
async fn an_insurers_first_offers_share_their_round_trips() {
    let cluster = TestCluster::start(&harbor_plan(1, 40));
    let insurer = cluster.client(0).await;
    let members = insurer.charter().terms().members.iter();
    let offers = Vec::from_iter(members.filter(|it| it.role == HOSPITAL).map(|hospital| Offer {
        contract: ContractId { payer: insurer.name().into(), provider: hospital.name.clone() },
        schedule: FeeSchedule { fees: [(PROCEDURE.into(), 10_000)].into() },
        days: Default::default(),
    }));
    let offers = &offers;
    let work = |transaction: Transaction| async move {
        try_join_all(offers.iter().map(|it| it.run(&transaction))).await
    };
    insurer.meter().take();
    let options = Options { timeout: PATIENCE, ..Options::default() };
    let saved = insurer.transact_with(options, work).await.unwrap();
    assert!(saved.attempts > 1 && offers.len() >= 30);
    let asked = insurer.meter().take();
    assert!(asked.round_trips < offers.len(), "{asked:?}");
}

/// A day's short codes share a key of `service`, so each of these rulings is compared with all those before it.
#[tokio::test(flavor = "multi_thread")]
async fn a_ruling_reads_its_patients_other_claims_together() {
    assert_eq!(read_together(CLAIMS..=CLAIMS).await, [CLAIMS, 1], "other procedures' rulings");
}

#[tokio::test(flavor = "multi_thread")]
async fn and_the_rulings_of_those_that_it_repeats() {
    assert_eq!(read_together(1..=CLAIMS).await, [CLAIMS; 2]);
}

const CLAIMS: u64 = 16;

/// Each claim is for a procedure of its own, and the last for these `codes`. Says how many claims and responses its
/// ruling has used.
async fn read_together(codes: std::ops::RangeInclusive<u64>) -> [u64; 2] {
    let cluster = TestCluster::start(&harbor_plan(1, 8));
    let exchange = Exchange::open(&cluster).await;
    let (insurer, hospital) = (&exchange.insurer, &exchange.hospital);
    let claim = |id| exchange.claim("r0", "ada", id);
    let schedule = FeeSchedule { fees: (1..=CLAIMS).map(|it| (it.to_string(), 100)).collect() };
    let contract = claim(1).contract();
    save(insurer, Offer { contract: contract.clone(), schedule, days: Default::default() })
        .await
        .unwrap();
    save(hospital, Accept { contract, offer: None }).await.unwrap();
    exchange.cover(&claim(1).coverage(), true, 0).await;
    for id in 1..=CLAIMS {
        let codes = if id < CLAIMS { id..=id } else { codes.clone() };
        let bill = Submit::new(claim(id), codes.map(|it| Line::new(it.to_string(), 100)).collect());
        save(hospital, Submit { reference: Some(id.to_string()), ..bill }).await.unwrap();
        if id < CLAIMS {
            save(insurer, Adjudicate::new(claim(id))).await.unwrap();
        }
    }
    // It has none of them in its cache.
    let fresh = cluster.client(0).await;
    let ruling = &Adjudicate { accept_doubts: true, ..Adjudicate::new(claim(CLAIMS)) };
    let work = |transaction: Transaction| async move { ruling.run(&transaction).await };
    let options = Options { timeout: PATIENCE, ..Options::default() };
    fresh.meter().take();
    let saved = fresh.transact_with(options, work).await.unwrap();
    let (asked, others) = (fresh.meter().take(), CLAIMS as usize - 1);
    assert!(asked.reads >= others && asked.round_trips < others, "{asked:?}");
    let items = &saved.expect_commit().sent.parts[0].1.items;
    let count = |table| items.iter().filter(|it| it.key.as_str().starts_with(table)).count() as u64;
    ["claim/", "response/"].map(count)
}
