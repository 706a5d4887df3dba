//! Members that cheat within their grants, with their own checks off and a liar in every shard.

use std::sync::Arc;

use futures::future::join_all;
use ledgerline_client::{Client, Error, Listing, Start, Submission, Transaction, Violation};
use ledgerline_cluster::Plan;
use ledgerline_harbor::{
    Accept, Cents, Claim, ClaimId, Contract, FeeSchedule, Line, LineRuling, Link, Offer, Payment,
    Record, Refund, Refunded, Response, Ruling, Stage, Status, account_key, claims_at,
    keep_contracts_everywhere,
};
use ledgerline_protocol::{
    Contents, Draft, Entry, Header, KeyRange, Part, Refusal, Stamp, Target, Write,
};

use crate::common::direct::Direct;
use crate::common::{TestCluster, patiently};
use crate::exchange::{
    Exchange, PROCEDURE, adjudicate, harbor_plan, pay, save, submit, submit_for, write,
};

/// What the insurer owes of the 10,000 that the contract allows.
const OWED: Cents = 8_000;

fn plan() -> Plan {
    // It votes both ways on everything, so a cheat always has its commit vote.
    harbor_plan(3, 8).with_liars(|_| "equivocate".into())
}

async fn start(plan: &Plan) -> (TestCluster, Exchange, ClaimId) {
    let cluster = TestCluster::start(plan);
    let exchange = Exchange::open(&cluster).await;
    let claim = exchange.stored_claim("r0", "ada", 1);
    exchange.cover(&claim.coverage(), true, 0).await;
    save(&exchange.hospital, submit(&claim)).await.unwrap();
    (cluster, exchange, claim)
}

fn set_stage(cheat: &Transaction, claim: &ClaimId, stage: Stage) {
    cheat.put(claim.status_key(), Status { stage, note: Vec::new() }.to_value());
}

fn mark_paid(cheat: &Transaction, claim: &ClaimId, amount: Cents) {
    cheat.create(claim.payment_key(), Payment { amount, note: Vec::new() }.to_value());
    set_stage(cheat, claim, Stage::Paid);
}

fn rule(cheat: &Transaction, claim: &ClaimId, insurer_owes: Cents, adjustment: Cents) {
    let lines = vec![LineRuling { benefit: insurer_owes, adjustment, ..LineRuling::default() }];
    cheat.create(claim.response_key(), Response { lines, ..Response::default() }.to_value());
    set_stage(cheat, claim, Stage::Approved);
}

fn send(cheat: &Transaction, from: &str, to: &str, cents: impl Into<i64> + Copy) {
    cheat.add(account_key(from), -cents.into());
    cheat.add(account_key(to), cents.into());
}

fn fees(fee: Cents) -> FeeSchedule {
    FeeSchedule { fees: [(PROCEDURE.into(), fee)].into() }
}

async fn denied(cheat: &Client, why: &str, writes: impl Fn(&Transaction)) {
    let error = write(cheat, writes).await.expect_err(why).to_string();
    assert!(error.starts_with("denied") && error.contains(why), "{error}, and not: {why}");
}

const NO_TRANSFER: &str = "a record must come with its transfer";

#[tokio::test]
async fn paid_means_paid() {
    let (_cluster, exchange, claim) = start(&plan()).await;
    let Exchange { insurer, hospital, other_hospital, .. } = &exchange;
    let (payer, provider, second) =
        (insurer.name(), hospital.name(), ClaimId { id: 2, ..claim.clone() });
    save(hospital, submit(&second)).await.unwrap();
    for claim in [&claim, &second] {
        save(insurer, adjudicate(claim)).await.unwrap();
    }

    denied(insurer, "paid means paid", |cheat| set_stage(cheat, &claim, Stage::Paid)).await;
    denied(insurer, NO_TRANSFER, |cheat| mark_paid(cheat, &claim, OWED)).await;
    for (payee, recorded, moved, why) in [
        (provider, OWED, OWED - 1, NO_TRANSFER),
        (other_hospital.name(), OWED, OWED, NO_TRANSFER),
        (provider, 100, 100, "a payment is all that the ruling says is owed"),
    ] {
        let short = |cheat: &Transaction| {
            mark_paid(cheat, &claim, recorded);
            send(cheat, payer, payee, moved);
        };
        denied(insurer, why, short).await;
    }
    let pay_both = |cheat: &Transaction, moved| {
        mark_paid(cheat, &claim, OWED);
        mark_paid(cheat, &second, OWED);
        send(cheat, payer, provider, moved);
    };
    denied(insurer, NO_TRANSFER, |cheat| pay_both(cheat, OWED)).await;
    let link = Link { balance: 2_000, fee: 150, referral: None, note: Vec::new() }.to_value();
    denied(insurer, NO_TRANSFER, |cheat| cheat.create(claim.link_key("m1"), link.clone())).await;
    assert_eq!(exchange.balances().await, [0, 0, 0]);

    write(insurer, |honest| pay_both(honest, 2 * OWED)).await.unwrap();
    denied(insurer, "stage changes only as listed", |it| set_stage(it, &claim, Stage::Approved))
        .await;
    denied(insurer, "it is never deleted", |cheat| cheat.delete(claim.status_key())).await;
    assert_eq!(exchange.balances().await, [-16_000, 0, 16_000]);
}

/// The control: it is the declared rules that deny these, and not some slip in the cheats.
#[tokio::test]
async fn with_grants_alone_the_same_cheats_work() {
    let mut plan = plan();
    for table in &mut plan.tables {
        (table.rules, table.consults, table.changes, table.transfer, table.credit) =
            Default::default();
    }
    let (_cluster, Exchange { insurer, .. }, claim) = start(&plan).await;
    let cut = Contract { offered: 1, agreed: 1, schedule: fees(100), ..Contract::default() };
    let cheats = |cheat: &Transaction| {
        mark_paid(cheat, &claim, OWED);
        cheat.put(claim.contract().key(), cut.to_value());
        send(cheat, insurer.name(), "nobody", 1_000_000_000_000_000_i64);
    };
    write(&insurer, cheats).await.unwrap();
}

async fn check_contracts(plan: &Plan) -> usize {
    let (_cluster, exchange, claim) = start(plan).await;
    let (Exchange { insurer, hospital, .. }, id) = (&exchange, claim.contract());
    let set = |cheat: &Transaction, offered, agreed, fee| {
        cheat.put(
            id.key(),
            Contract { offered, agreed, schedule: fees(fee), ..Contract::default() }.to_value(),
        );
    };
    for cheat in [insurer, hospital] {
        denied(cheat, "the fees are those that both have agreed", |it| set(it, 1, 1, 100)).await;
        denied(cheat, "it is never deleted", |cheat| cheat.delete(id.key())).await;
    }
    denied(hospital, "only the insurer makes an offer", |it| set(it, 2, 1, 10_000)).await;
    save(insurer, Offer { contract: id.clone(), schedule: fees(100), days: Default::default() })
        .await
        .unwrap();
    denied(insurer, "only the hospital accepts", |cheat| set(cheat, 2, 2, 100)).await;

    // Even once the hospital has agreed to a lower fee, each bill keeps the price of its day.
    save(hospital, Accept { contract: id.clone(), offer: Some(2) }).await.unwrap();
    denied(hospital, "only the latest", |cheat| set(cheat, 2, 1, 10_000)).await;
    let later = ClaimId { id: 2, ..claim.clone() };
    let backdated = |cheat: &Transaction| {
        let bill =
            Claim { lines: vec![Line::new(PROCEDURE, 15_000)], offer: 1, ..Claim::default() };
        cheat.create(later.claim_key(), bill.to_value());
        cheat.create(later.status_key(), "stage=submitted");
    };
    denied(hospital, "a bill is made under the contract in force", backdated).await;
    let submitted = save(hospital, submit(&later)).await.unwrap();
    assert_eq!(submitted.value, 100);
    denied(insurer, "all that the bill's contract allows", |it| rule(it, &claim, 100, 0)).await;

    write(insurer, |openly| rule(openly, &claim, 100, 9_900)).await.unwrap();
    let shown = patiently(|| hospital.get(claim.response_key())).await.unwrap().unwrap();
    let adjusted = Ruling::Approved { insurer_owes: 100, patient_owes: 0, adjustment: 9_900 };
    assert_eq!(Response::from_value(&shown).unwrap().ruling(), adjusted);

    let mut most_shards = 0;
    for region in ["r0", "r1", "r2"] {
        let claim = exchange.stored_claim(region, "bob", 1);
        exchange.cover(&claim.coverage(), true, 0).await;
        let submitted = save(hospital, submit(&claim)).await.unwrap();
        let adjudicated = save(insurer, adjudicate(&claim)).await.unwrap();
        for commit in [submitted.expect_commit(), adjudicated.expect_commit()] {
            // A bill's entry in its account's record has a shard of its own.
            let is_a_note = |key: &ledgerline_client::Key| key.as_str().starts_with("billed/");
            let parts = commit.submission.parts.iter();
            let others = parts.filter(|it| !it.1.items.iter().all(|it| is_a_note(&it.key)));
            most_shards = most_shards.max(others.count());
        }
    }
    most_shards
}

#[tokio::test]
async fn a_contract_changes_only_when_both_agree_and_never_for_a_bill_already_made() {
    assert_eq!(check_contracts(&plan()).await, 2);
}

#[tokio::test]
async fn that_holds_when_contracts_are_kept_everywhere_and_a_claims_records_need_one_shard() {
    let mut plan = plan();
    keep_contracts_everywhere(&mut plan.tables);
    assert_eq!(check_contracts(&plan).await, 1);
}

/// Replaces some text in every quote and every record of a transaction, and names the result anew.
fn falsified(client: &Client, honest: Submission, edit: impl Fn(&str) -> String) -> Submission {
    let falsify = |(shard, part): (_, Arc<Part>)| {
        let mut part = Contents::clone(&part);
        let shared = part.shared.quotes.iter_mut().map(|(_, quote)| quote);
        for quote in part.items.iter_mut().map(|item| &mut item.quote).chain(shared).flatten() {
            *quote = edit(quote).into();
        }
        for item in &mut part.items {
            if let Some(Write::Put(value)) = &mut item.write {
                *value = edit(str::from_utf8(value).unwrap()).into();
            }
        }
        (shard, Part::new(part).into())
    };
    let (parts, header): (Vec<(_, Arc<Part>)>, _) =
        (honest.parts.into_iter().map(falsify).collect(), honest.header);
    let digests = parts.iter().map(|(shard, part)| (*shard, part.digest())).collect();
    let (name, shared) = (client.charter().name_at(header.ts()), parts[0].1.shared.digest());
    Submission { header: Header::new(name, header.author(), header.ts(), digests, shared), parts }
}

#[tokio::test]
async fn a_false_quote_passes_the_rules_and_is_caught_with_its_version() {
    let (_cluster, Exchange { insurer, .. }, claim) = start(&plan()).await;
    let claim = &claim;
    let ruling = |transaction: Transaction| async move {
        rule(&transaction, claim, 10_000, 0);
        Ok::<_, Error>(())
    };
    let as_if_billed_less = async || {
        let ((), honest) = insurer.draft(ruling).await?;
        let edit =
            |text: &str| text.replace("charges=15000", "charges=7").replace("s=10000", "s=7");
        let cheat = falsified(&insurer, honest, edit);
        assert_eq!(cheat.check(insurer.charter()), Ok(()));
        Ok(insurer.submit(cheat).await.err())
    };
    assert!(patiently(as_if_billed_less).await.unwrap().is_some());
    assert_eq!(patiently(|| insurer.get(claim.response_key())).await, Ok(None));
}

/// Rulings on claims that do not exist, under an offer that is quoted as if it had `codes` more fees.
fn rulings_under_a_long_offer(exchange: &Exchange, codes: usize) -> Submission {
    let (insurer, mut draft) = (&exchange.insurer, Draft::default());
    let made_up = |value| Entry::Record { stamp: Stamp::default(), value };
    let bill = Claim { lines: vec![Line::new("free", 1); 9], offer: 1, ..Claim::default() };
    let ruling = Response { lines: vec![LineRuling::default(); 9], ..Response::default() };
    for claim in (1..=300).map(|id| exchange.stored_claim("r0", "bob", id)) {
        draft.read(claim.contract().offer_key(1), &made_up(fees(1).to_value()));
        draft.read(claim.claim_key(), &made_up(bill.to_value()));
        draft.read(claim.status_key(), &made_up("stage=approved".into()));
        draft.read(claim.response_key(), &Entry::Absent);
        draft.writes.insert(claim.response_key(), Write::Put(ruling.to_value()));
    }
    let short = draft.build(insurer.charter(), insurer.member(), insurer.now(), [0; 32]).unwrap();
    let long: String = (0..codes).map(|code| format!("x{code}:1,")).collect();
    falsified(insurer, short, |text| text.replace("fees=", &format!("fees={long}")))
}

/// Rules run before quotes are compared with the records, so a made-up one must cost no more than a true one.
#[tokio::test]
async fn a_quote_is_no_longer_than_a_line_of_fields() {
    let (cluster, exchange, _) = start(&plan()).await;
    assert_eq!(rulings_under_a_long_offer(&exchange, 1_000).check(cluster.charter()), Ok(()));
    let cheat = rulings_under_a_long_offer(&exchange, 300_000);
    for (shard, part) in &cheat.parts {
        assert_eq!(part.check(cluster.charter(), &cheat.header, *shard), Err(Violation::TooLarge));
    }
    let denial = exchange.insurer.submit(cheat).await.err();
    assert_eq!(denial, Some(Error::Denied(Violation::TooLarge)));
}

#[tokio::test]
async fn a_hospital_can_refund_what_it_was_paid_and_no_more() {
    let (_cluster, exchange, claim) = start(&plan()).await;
    let Exchange { insurer, hospital, .. } = &exchange;
    let trace = |cheat: &Transaction, total: Cents| {
        let prefix = claim.refund_key().as_str().replacen("refund", "refunded", 1);
        cheat.create(format!("{prefix}/{total}"), "");
    };
    let bare = |cheat: &Transaction, total, moved: Cents| {
        cheat.put(claim.refund_key(), Refunded { total, ..Refunded::default() }.to_value());
        send(cheat, hospital.name(), insurer.name(), moved);
    };
    let refund = |cheat: &Transaction, total, moved| {
        bare(cheat, total, moved);
        trace(cheat, total);
    };
    save(insurer, adjudicate(&claim)).await.unwrap();
    save(insurer, pay(&claim)).await.unwrap();
    for total in [1_000, 2_000] {
        let honest = Refund { claim: claim.clone(), amount: 1_000, note: Vec::new() };
        assert_eq!(save(hospital, honest).await.unwrap().value, total);
    }
    denied(hospital, "without its row in refunded", |cheat| bare(cheat, 3_000, 1_000)).await;
    denied(hospital, "it comes with its refund", |ahead| trace(ahead, 3_000)).await;
    denied(hospital, NO_TRANSFER, |cheat| refund(cheat, 5_000, 1)).await;
    denied(hospital, "never taken back", |cheat| refund(cheat, 1, 1)).await;
    denied(hospital, "no more is refunded than was paid", |it| refund(it, OWED + 1, 1)).await;
    denied(insurer, "may not write", |cheat| refund(cheat, 3_000, 1_000)).await;
    assert_eq!(exchange.balances().await, [-6_000, 0, 6_000]);
}

#[tokio::test]
async fn no_account_passes_its_limit_and_no_stranger_has_one() {
    const LIMIT: i64 = 10_000;
    let mut plan = plan();
    let accounts = plan.tables.iter_mut().find(|table| table.name() == "account").unwrap();
    accounts.credit.insert("m0".into(), LIMIT as u64);
    let (cluster, exchange, _) = start(&plan).await;
    let Exchange { insurer, other_insurer, hospital, .. } = &exchange;
    let over = "past its credit limit";
    denied(other_insurer, over, |it| send(it, "m1", "m2", 1_000_000_000_000_000_i64)).await;
    denied(insurer, over, |cheat| send(cheat, "m0", "m2", LIMIT + 1)).await;
    denied(hospital, over, |cheat| send(cheat, "m2", "m0", 1)).await;
    denied(insurer, "only members have accounts", |cheat| send(cheat, "m0", "nobody", 1)).await;

    // Four clients of one member race to spend it all, and each goes on until it is denied.
    let spend = |client: Client| async move {
        let mut spent = 0;
        loop {
            match write(&client, |debit| send(debit, "m0", "m2", 300)).await {
                Ok(()) => spent += 300,
                Err(Error::Denied(Violation::CreditLimit)) => return spent,
                Err(error) => panic!("{error}"),
            }
        }
    };
    let clients = join_all([0; 4].map(|member| cluster.client(member))).await;
    assert_eq!(join_all(clients.into_iter().map(spend)).await.iter().sum::<i64>(), 9_900);
    write(hospital, |credit| send(credit, "m2", "m0", 200)).await.unwrap();
    write(insurer, |debit| send(debit, "m0", "m2", 300)).await.unwrap();
    assert_eq!(exchange.balances().await, [-10_000, 0, 10_000]);
}

#[tokio::test]
async fn coverage_can_be_looked_up_but_not_listed() {
    let (cluster, exchange, claim) = start(&plan()).await;
    let (snoop, key) = (&exchange.other_hospital, claim.coverage().coverage_key());
    assert!(patiently(|| snoop.get(&key)).await.unwrap().is_some());

    let mut direct = Direct::connect(&cluster, snoop.member().0);
    let shard = cluster.charter().locate(&key).unwrap().shard;
    for replica in shard.replicas().filter(|replica| replica.seat.index() != usize::from(shard.0)) {
        let range = Target::Range {
            range: KeyRange::prefix(format!("coverage/r0/{}/", claim.patient)).into(),
            limit: 10,
        };
        assert_eq!(direct.read(replica, range), Err(Refusal::Denied(Violation::MayNotRead)));
    }
    let mut own = patiently(|| exchange.insurer.feed("coverage", Start::Oldest)).await.unwrap();
    assert_eq!(own.next().await.unwrap().key, key);
    let mut others = patiently(|| snoop.feed("coverage", Start::Oldest)).await.unwrap();
    assert_eq!(others.try_next().await, Ok(None));
}

#[tokio::test]
async fn each_party_lists_its_own_claims_by_stage_and_date_in_pages() {
    let (cluster, exchange, first) = start(&plan()).await;
    let Exchange { insurer, hospital, other_hospital, .. } = &exchange;
    let mut paid = Vec::new();
    for (id, region) in (1..=7).zip(["r0", "r1", "r2"].iter().cycle()) {
        let claim = exchange.stored_claim(region, "bob", id);
        exchange.cover(&claim.coverage(), true, 0).await;
        save(hospital, submit_for(&claim, 100)).await.unwrap();
        save(insurer, adjudicate(&claim)).await.unwrap();
        save(insurer, pay(&claim)).await.unwrap();
        paid.push(claim.status_key());
    }
    paid.sort();
    let list = async |client: &Client, listing: &Listing, limit| {
        let work = |transaction: Transaction| async move { transaction.list(listing, limit).await };
        patiently(|| client.transact(work)).await.map(|saved| saved.value)
    };
    for party in [insurer, hospital] {
        let (mut listing, mut listed) = (claims_at(party, Stage::Paid), Vec::new());
        while let page @ [.., last] = &list(party, &listing, 3).await.unwrap()[..] {
            listing.after = Some(last.place.clone());
            listed.extend_from_slice(page);
        }
        assert!(listed.is_sorted());
        let mut keys: Vec<_> = listed.into_iter().map(|listed| listed.key).collect();
        keys.sort();
        assert_eq!(keys, paid);
        assert_eq!(list(party, &claims_at(party, Stage::Approved), 9).await, Ok(vec![]));
        let waiting = claims_at(party, Stage::Submitted);
        assert_eq!(list(party, &waiting, 9).await.unwrap()[0].key, first.status_key());
        let long_ago = Listing { through: Some("2020-01-01".into()), ..waiting };
        assert_eq!(list(party, &long_ago, 9).await, Ok(vec![]));
    }
    let rivals = list(other_hospital, &claims_at(hospital, Stage::Paid), 9).await;
    assert_eq!(rivals, Err(Error::Denied(Violation::MayNotRead)));
    let row = list(hospital, &claims_at(hospital, Stage::Submitted), 1).await.unwrap().remove(0);
    let shard = cluster.charter().locate(&row.key).unwrap().shard.0;
    let row = format!("status.by_provider/{shard}/{}/submitted/{}", hospital.name(), row.place);
    denied(insurer, "rows of an index", |cheat| cheat.delete(row.as_str())).await;
}
