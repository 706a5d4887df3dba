//! Lines, denials, corrections and voids, and every way that we know of to cheat with them.

use ledgerline_client::{Client, Options, Transaction, Value};
use ledgerline_harbor::{
    Accept, Adjudicate, Cents, Claim, ClaimId, Coordinate, Correct, Day, Deductible, Denial, Error,
    FeeSchedule, Inquire, LINES, Line, LineRuling, Link, Offer, Operation, Payment, REVISIONS,
    Record, Refund, Refunded, Response, Reverse, Ruling, Stage, Status, Submit, Units, Void,
    Voided, account_key,
};

use crate::common::{PATIENCE, TestCluster, patiently};
use crate::exchange::typed;
use crate::exchange::{Exchange, PROCEDURE, adjudicate, pay, save, submit, submit_for, write};

const DEDUCTIBLE: Cents = 5_000;

/// What the insurer owes for [`submit`]: 80% of the fee of 10,000, after the deductible.
const OWED: Cents = 4_000;

async fn start() -> (TestCluster, Exchange, ClaimId) {
    let cluster = super::cluster();
    let exchange = Exchange::open(&cluster).await;
    let claim = exchange.stored_claim("r0", "ada", 1);
    exchange.cover(&claim.coverage(), true, DEDUCTIBLE).await;
    (cluster, exchange, claim)
}

async fn settle(exchange: &Exchange, claim: &ClaimId) -> Cents {
    save(&exchange.insurer, adjudicate(claim)).await.unwrap();
    save(&exchange.insurer, pay(claim)).await.unwrap().value
}

async fn start_paid() -> (TestCluster, Exchange, ClaimId) {
    let (cluster, exchange, claim) = start().await;
    save(&exchange.hospital, submit(&claim)).await.unwrap();
    assert_eq!(settle(&exchange, &claim).await, OWED);
    (cluster, exchange, claim)
}

async fn deductible(exchange: &Exchange, claim: &ClaimId) -> Cents {
    let value = patiently(|| exchange.insurer.get(claim.coverage().deductible_key())).await;
    Deductible::from_value(&value.unwrap().unwrap()).unwrap().remaining
}

fn correct(claim: &ClaimId, id: u64, billed: Cents) -> Correct {
    Correct { replaces: claim.id, with: submit_for(&claim.numbered(id), billed) }
}

fn void(claim: &ClaimId) -> Void {
    Void { claim: claim.clone(), note: Vec::new() }
}

fn status(stage: Stage) -> Value {
    Status { stage, note: Vec::new() }.to_value()
}

fn send(cheat: &Transaction, from: &str, to: &str, cents: Cents) {
    if cents > 0 {
        cheat.add(account_key(from), -i64::from(cents));
        cheat.add(account_key(to), cents.into());
    }
}

fn mark_void(cheat: &Transaction, claim: &ClaimId, returned: Cents, replaced_by: Option<u64>) {
    cheat.create(claim.void_key(), Voided { returned, replaced_by, note: Vec::new() }.to_value());
    cheat.put(claim.status_key(), status(Stage::Voided));
}

fn file(cheat: &Transaction, id: &ClaimId, claim: &Claim) {
    cheat.create(id.claim_key(), claim.to_value());
    cheat.create(id.status_key(), status(Stage::Submitted));
}

fn correction() -> Claim {
    let lines = vec![Line::new(PROCEDURE, 15_000)];
    Claim { lines, offer: 1, replaces: Some(1), revision: 1, ..Claim::default() }
}

async fn denied(cheat: &Client, why: &str, writes: impl Fn(&Transaction)) {
    let error = write(cheat, writes).await.expect_err(why).to_string();
    assert!(error.starts_with("denied") && error.contains(why), "{error}, and not: {why}");
}

#[tokio::test]
async fn each_line_is_priced_by_its_units_or_denied_with_its_reason() {
    let (_cluster, exchange, claim) = start().await;
    let Exchange { insurer, hospital, .. } = &exchange;
    let (units, modifiers) = (Units::try_from(2.5).unwrap(), vec!["LT".into()]);
    let first = Line { units, modifiers, ..Line::new(PROCEDURE, 30_000) };
    let lines = vec![first, Line::new(PROCEDURE, 700), Line::new("J1100", 900)];
    let allowed = save(hospital, typed(claim.clone(), lines.clone())).await.unwrap().value;
    assert_eq!(allowed, 25_700);

    let deny = |line| Adjudicate {
        denials: vec![Denial { line: Some(line), reason: "PI-97".parse().unwrap() }],
        ..adjudicate(&claim)
    };
    assert!(matches!(save(insurer, deny(4)).await, Err(Error::NoLine(4))));
    save(insurer, deny(2)).await.unwrap();
    assert_eq!(save(insurer, pay(&claim)).await.unwrap().value, 16_000);

    let story = save(hospital, Inquire { claim }).await.unwrap().value;
    let undated = |line: &Line| Line { date: None, ..line.clone() };
    assert_eq!(Vec::from_iter(story.latest().claim.record.lines.iter().map(undated)), lines);
    let reductions = story.latest().reductions().into_iter().flatten();
    assert_eq!(
        Vec::from_iter(reductions.map(|(reason, cents)| format!("{reason} {cents}"))),
        ["CO-45 5000", "PR-1 5000", "PR-2 4000", "PI-97 700", "CO-96 900"]
    );
}

#[tokio::test]
async fn the_longest_claim_is_settled_and_corrected() {
    let (_cluster, exchange, claim) = start().await;
    let (procedure, units) = ("x".repeat(16), Units::try_from(999.999).unwrap());
    let schedule = FeeSchedule { fees: [(procedure.clone(), 99_999)].into() };
    save(
        &exchange.insurer,
        Offer { contract: claim.contract(), schedule, days: Default::default() },
    )
    .await
    .unwrap();
    save(&exchange.hospital, Accept { contract: claim.contract(), offer: None }).await.unwrap();
    let lines = vec![Line { units, ..Line::new(procedure, Cents::MAX / LINES as Cents) }; LINES];
    save(&exchange.hospital, typed(claim.clone(), lines.clone())).await.unwrap();
    let paid = settle(&exchange, &claim).await;
    let correct = Correct { replaces: 1, with: Submit::new(claim.numbered(2), lines) };
    assert_eq!(save(&exchange.hospital, correct).await.unwrap().value.returned, paid);
    assert_eq!(settle(&exchange, &claim.numbered(2)).await, paid);
}

#[tokio::test]
async fn the_money_and_the_deductible_follow_corrections_and_a_void() {
    let (_cluster, exchange, first) = start_paid().await;
    let Exchange { insurer, hospital, .. } = &exchange;
    let refund = Refund { claim: first.clone(), amount: 1_000, note: Vec::new() };
    save(hospital, refund.clone()).await.unwrap();

    // It is corrected twice before the insurer looks.
    let (second, third) = (first.numbered(2), first.numbered(3));
    assert_eq!(save(hospital, correct(&first, 2, 9_000)).await.unwrap().value.returned, 3_000);
    assert_eq!(save(hospital, correct(&second, 3, 6_000)).await.unwrap().value.returned, 0);
    assert_eq!(exchange.balances().await, [0, 0, 0]);
    assert!(matches!(save(hospital, refund).await, Err(Error::Voided)));
    assert!(matches!(save(hospital, correct(&first, 4, 1)).await, Err(Error::Voided)));
    assert!(matches!(save(insurer, adjudicate(&second)).await, Err(Error::Voided)));

    assert_eq!(settle(&exchange, &third).await, 800);
    assert_eq!(deductible(&exchange, &first).await, 0);
    assert_eq!(save(hospital, void(&third)).await.unwrap().value, 800);
    let reverse = Reverse { claim: third };
    assert_eq!(save(insurer, reverse.clone()).await.unwrap().value, DEDUCTIBLE);
    assert!(matches!(save(insurer, reverse).await, Err(Error::WrongStage { .. })));
    assert_eq!(deductible(&exchange, &first).await, DEDUCTIBLE);
    assert_eq!(exchange.balances().await, [0, 0, 0]);

    let story = save(insurer, Inquire { claim: second }).await.unwrap().value;
    let told = story.versions.iter().map(|it| (it.id.id, it.stage(), it.payment.is_some()));
    let reversed = Stage::Reversed;
    assert_eq!(
        Vec::from_iter(told),
        [(1, reversed, true), (2, reversed, false), (3, reversed, true)]
    );
}

#[tokio::test]
async fn a_denied_claim_can_be_corrected_but_not_for_ever() {
    let (_cluster, exchange, claim) = start().await;
    let Exchange { insurer, hospital, .. } = &exchange;
    save(hospital, submit(&claim)).await.unwrap();
    let denials = vec![Denial { line: None, reason: "CO-16".parse().unwrap() }];
    let ruling = save(insurer, Adjudicate { denials, ..adjudicate(&claim) }).await.unwrap().value;
    assert_eq!((ruling, deductible(&exchange, &claim).await), (Ruling::Denied, DEDUCTIBLE));

    for id in 1..=REVISIONS.into() {
        save(hospital, correct(&claim.numbered(id), id + 1, 15_000)).await.unwrap();
    }
    let last = claim.numbered(u64::from(REVISIONS) + 1);
    assert!(matches!(save(hospital, correct(&last, 99, 1)).await, Err(Error::Revisions)));
    for revision in [1, REVISIONS + 1] {
        let one_more = |cheat: &Transaction| {
            mark_void(cheat, &last, 0, Some(99));
            let replaces = Some(last.id);
            file(cheat, &claim.numbered(99), &Claim { replaces, revision, ..correction() });
        };
        denied(hospital, "corrections are counted", one_more).await;
    }
    assert_eq!(settle(&exchange, &last).await, OWED);
}

#[tokio::test]
async fn a_hospital_cannot_void_or_correct_and_keep_the_money() {
    let (_cluster, exchange, claim) = start_paid().await;
    let Exchange { insurer, hospital, .. } = &exchange;
    let (second, third) = (claim.numbered(2), claim.numbered(3));
    let give_back =
        |cheat: &Transaction, cents| send(cheat, hospital.name(), insurer.name(), cents);
    let withdraw = |cheat: &Transaction, replaced_by| {
        mark_void(cheat, &claim, OWED, replaced_by);
        give_back(cheat, OWED);
    };

    let key = claim.status_key();
    denied(hospital, "voided means voided", |it| it.put(&key, status(Stage::Voided))).await;
    denied(hospital, "gives back all that is left", |it| mark_void(it, &claim, 0, None)).await;
    denied(hospital, "must come with its transfer", |it| mark_void(it, &claim, OWED, None)).await;
    let refund_as_well = |cheat: &Transaction| {
        cheat.put(claim.refund_key(), Refunded { total: OWED, ..Refunded::default() }.to_value());
        mark_void(cheat, &claim, 0, None);
        give_back(cheat, OWED);
    };
    denied(hospital, "a void has left nothing to refund", refund_as_well).await;

    const UNVOIDED: &str = "a correction voids the claim that it replaces";
    denied(hospital, UNVOIDED, |cheat| file(cheat, &second, &correction())).await;
    let twins = |cheat: &Transaction| {
        withdraw(cheat, Some(2));
        file(cheat, &second, &correction());
        file(cheat, &third, &correction());
    };
    denied(hospital, UNVOIDED, twins).await;
    denied(hospital, "names a correction comes with it", |it| withdraw(it, Some(2))).await;

    // A correction that states no days is no way to the higher fees of a later contract.
    let schedule = FeeSchedule { fees: [(PROCEDURE.into(), 15_000)].into() };
    save(insurer, Offer { contract: claim.contract(), schedule, days: Default::default() })
        .await
        .unwrap();
    save(hospital, Accept { contract: claim.contract(), offer: None }).await.unwrap();
    let repriced = |cheat: &Transaction| {
        withdraw(cheat, Some(2));
        file(cheat, &second, &Claim { offer: 2, ..correction() });
    };
    denied(hospital, "under the contract in force", repriced).await;
    assert_eq!(exchange.balances().await, [-4_000, 0, 4_000]);

    // The control: the same pieces, honestly put together.
    let honest = |honest: &Transaction| {
        withdraw(honest, Some(2));
        let today = Day::of(hospital.now().date());
        let (days, in_force) = (Some((today, today)), Some(2));
        let mut dated = Claim { days, in_force, ..correction() };
        dated.lines[0].date = Some(today.into());
        file(honest, &second, &dated);
    };
    write(hospital, honest).await.unwrap();
    let today = Day::of(hospital.now().date());
    let again = Claim { days: Some((today, today)), in_force: Some(2), ..correction() };
    denied(hospital, UNVOIDED, |cheat| file(cheat, &third, &again)).await;
    denied(hospital, "only the insurer reverses", |it| it.put(&key, status(Stage::Reversed))).await;
    denied(hospital, "only as listed", |it| it.put(&key, status(Stage::Paid))).await;
    assert_eq!(settle(&exchange, &second).await, OWED);
    assert_eq!(exchange.balances().await, [-4_000, 0, 4_000]);
}

#[tokio::test]
async fn a_correction_is_no_way_back_to_fees_that_have_been_cut() {
    let (_cluster, exchange, claim) = start().await;
    let Exchange { insurer, hospital, .. } = &exchange;
    let agree = async |fees: [Cents; 3]| {
        let codes = [PROCEDURE, "cut", "raised"].map(String::from);
        let schedule = FeeSchedule { fees: codes.into_iter().zip(fees).collect() };
        save(insurer, Offer { contract: claim.contract(), schedule, days: Default::default() })
            .await
            .unwrap();
        save(hospital, Accept { contract: claim.contract(), offer: None }).await.unwrap();
    };
    let (line, cheap) = (Line::new(PROCEDURE, 15_000), Line::new(PROCEDURE, 200));
    let (cut, raised) = (Line::new("cut", 500), Line::new("raised", 500));
    agree([10_000, 500, 500]).await;
    save(hospital, typed(claim.clone(), vec![line.clone(), cheap.clone()])).await.unwrap();
    agree([100, 499, 90_000]).await;

    let story = save(hospital, Inquire { claim: claim.clone() }).await.unwrap().value;
    let days = story.latest().claim.record.days;
    let twice = Line { units: Units::try_from(2.0).unwrap(), ..line.clone() };
    for lines in [
        vec![line.clone(); 400],
        vec![twice, cheap.clone()],
        vec![line.clone(), Line::new(PROCEDURE, 201)],
        vec![line.clone(), cheap.clone(), cut.clone()],
        vec![line.clone(), cheap.clone(), cut, raised.clone()],
    ] {
        let padded = |cheat: &Transaction| {
            mark_void(cheat, &claim, 0, Some(2));
            let lines = lines.clone();
            file(
                cheat,
                &claim.numbered(2),
                &Claim { lines, days, offer: 2, in_force: Some(3), ..correction() },
            );
        };
        denied(hospital, "fees that have since been cut", padded).await;
    }

    // What was billed before the cut keeps its fee, wherever it goes among the lines.
    let correct = async |replaces, lines| {
        let with = Submit::new(claim.numbered(replaces + 1), lines);
        save(hospital, Correct { replaces, with }).await.map(|saved| saved.value.allowed)
    };
    let left = Line { modifiers: vec!["LT".into()], ..line.clone() };
    assert_eq!(correct(1, vec![raised, cheap.clone(), left]).await.unwrap(), 10_700);
    assert_eq!(correct(2, vec![line.clone()]).await.unwrap(), 10_000);
    let back_again = correct(3, vec![line, cheap]).await.unwrap_err().to_string();
    assert!(back_again.contains("fees that have since been cut"), "{back_again}");
}

#[tokio::test]
async fn only_the_version_that_stands_can_be_passed_to_a_secondary_insurer() {
    let (_cluster, exchange, claim) = start_paid().await;
    let Exchange { insurer, other_insurer, hospital, .. } = &exchange;
    let secondary = exchange.other_plan("r0", "ada").await;
    exchange.cover(&secondary, true, 0).await;
    save(hospital, correct(&claim, 2, 15_000)).await.unwrap();
    let link = |cheat: &Transaction| {
        let link = Link { balance: 6_000, fee: 0, referral: None, note: Vec::new() };
        cheat.create(claim.link_key(other_insurer.name()), link.to_value());
    };
    denied(insurer, "a voided claim is not passed on", link).await;
    // That reverses the first version, which must not bring it back.
    settle(&exchange, &claim.numbered(2)).await;
    denied(insurer, "a voided claim is not passed on", link).await;

    let pass_on = |claim| Coordinate { claim, secondary: secondary.clone(), note: Vec::new() };
    assert!(matches!(save(insurer, pass_on(claim.clone())).await, Err(Error::Voided)));
    assert_eq!(save(insurer, pass_on(claim.numbered(2))).await.unwrap().value.balance, 6_000);
}

#[tokio::test]
async fn a_hospital_cannot_file_a_claim_that_its_insurer_could_not_read() {
    let (_cluster, exchange, ClaimId { patient, .. }) = start().await;
    let many = ["1"; LINES + 1].join(",");
    let too_long = format!("procedures={many} units={many} charges={many}");
    for (id, lists, why) in [
        ("1", &*too_long, "at most 450 lines"),
        ("07", "procedures=7 units=1 charges=1", "id is a number"),
        ("1", "procedures=7,7 units=1 charges=1,1", "each line has"),
        ("1", "procedures=7 units=0 charges=1", "each line has"),
        ("1", "procedures=7,7 units=1,1 charges=4294967295,1", "at most $42,949,672.95"),
    ] {
        let file = |cheat: &Transaction| {
            let fields = format!("{lists} offer=1 replaces=none revision=0");
            cheat.create(format!("claim/r0/{patient}/m2/m0/{id}"), fields);
            cheat.create(format!("status/r0/{patient}/m2/m0/{id}"), status(Stage::Submitted));
        };
        denied(&exchange.hospital, why, file).await;
    }
}

#[tokio::test]
async fn an_insurer_cannot_hide_a_line_or_void_a_claim_or_revive_one() {
    let (_cluster, exchange, claim) = start().await;
    let Exchange { insurer, hospital, .. } = &exchange;
    let lines = vec![Line::new(PROCEDURE, 15_000), Line::new(PROCEDURE, 500)];
    save(hospital, typed(claim.clone(), lines)).await.unwrap();
    let rule = |cheat: &Transaction, benefits: &[Cents], from: &str, to: &str| {
        let lines = benefits.iter().map(|&benefit| LineRuling { benefit, ..Default::default() });
        let value = Response { lines: lines.collect(), ..Response::default() }.to_value();
        cheat.create(claim.response_key(), str::from_utf8(&value).unwrap().replace(from, to));
    };
    for (benefits, from, to, why) in [
        (&[10_000][..], "", "", "accounts for all"),
        (&[500, 10_000], "", "", "accounts for all"),
        (&[10_000, 500], "owes=10500", "owes=1", "totals are those of its lines"),
        (&[10_000, 0], "ok,ok", "ok,co", "a denial gives its reason"),
        (&[10_000, 500], "ok,ok reasons=-,-", "ok,co reasons=-,50", "a denial owes nothing"),
        (&[0, 0], "ok,ok reasons=-,-", "co,co reasons=50,50", "denied if all its lines are"),
        (&[10_000, 0], "ok,ok", "ok,xx", "each of its table's fields"),
    ] {
        let cheat = |cheat: &Transaction| {
            rule(cheat, benefits, from, to);
            cheat.put(claim.status_key(), status(Stage::Approved));
        };
        denied(insurer, why, cheat).await;
    }
    let key = claim.status_key();
    denied(insurer, "may not write", |cheat| mark_void(cheat, &claim, 0, None)).await;
    denied(insurer, "voided means voided", |it| it.put(&key, status(Stage::Voided))).await;
    denied(insurer, "only as listed", |it| it.put(&key, status(Stage::Reversed))).await;

    save(hospital, void(&claim)).await.unwrap();
    denied(insurer, "comes with its status", |cheat| rule(cheat, &[10_000, 500], "", "")).await;
    let payment = Payment { amount: 0, note: Vec::new() }.to_value();
    denied(insurer, "comes with its status", |it| it.create(claim.payment_key(), payment.clone()))
        .await;
}

#[tokio::test]
async fn when_a_payment_races_two_corrections_one_version_is_paid_once() {
    let (cluster, exchange, _) = start().await;
    let (Exchange { insurer, hospital, .. }, twin) = (&exchange, cluster.client(2).await);
    const CLAIMS: i128 = 10;
    for number in 0..CLAIMS {
        let claim = exchange.stored_claim("r1", &format!("p{number}"), 1);
        exchange.cover(&claim.coverage(), true, DEDUCTIBLE).await;
        save(hospital, submit(&claim)).await.unwrap();
        save(insurer, adjudicate(&claim)).await.unwrap();
        let (paid, second, third) = tokio::join!(
            save(insurer, pay(&claim)),
            save(hospital, correct(&claim, 2, 15_000)),
            save(&twin, correct(&claim, 3, 15_000)),
        );
        let (id, won, lost) = if second.is_ok() { (2, second, third) } else { (3, third, second) };
        assert!(matches!(lost, Err(Error::Voided)), "{lost:?}");
        assert_eq!(won.unwrap().value.returned, paid.map_or(0, |paid| paid.value));
        assert_eq!(settle(&exchange, &claim.numbered(id)).await, OWED);
    }
    assert_eq!(exchange.balances().await, [-4_000 * CLAIMS, 0, 4_000 * CLAIMS]);
}

#[tokio::test]
async fn a_void_that_sees_a_refund_without_its_payment_is_run_again() {
    let cluster = super::cluster();
    let exchange = &Exchange::open(&cluster).await;
    let claim = &exchange.stored_claim("r0", "ada", 1);
    exchange.cover(&claim.coverage(), true, 0).await;
    save(&exchange.hospital, submit(claim)).await.unwrap();
    save(&exchange.insurer, adjudicate(claim)).await.unwrap();

    let (office, mut attempts) = (cluster.client(2).await, 0);
    let work = |transaction: Transaction| {
        attempts += 1;
        let is_first = attempts == 1;
        async move {
            // The answer about the payment comes before the others, as one from a laggard would be.
            transaction.get(claim.payment_key()).await?;
            if is_first {
                save(&exchange.insurer, pay(claim)).await.unwrap();
                let refund = Refund { claim: claim.clone(), amount: 1_000, note: Vec::new() };
                save(&exchange.hospital, refund).await.unwrap();
            }
            Void { claim: claim.clone(), note: Vec::new() }.run(&transaction).await
        }
    };
    let patient = Options { timeout: PATIENCE, ..Options::default() };
    assert_eq!(office.transact_with(patient, work).await.unwrap().value, 7_000);
}

#[tokio::test]
async fn a_link_names_the_patient_as_the_secondary_insurer_does_and_the_bill_that_it_is_for() {
    let (_cluster, exchange, claim) = start_paid().await;
    let Exchange { insurer, other_insurer, hospital, .. } = &exchange;
    let secondary = exchange.other_plan("r1", "lovell").await;
    exchange.cover(&secondary, true, 0).await;
    save(hospital, correct(&claim, 2, 9_000)).await.unwrap();
    let second = claim.numbered(2);
    settle(&exchange, &second).await;
    let key = second.link_key(other_insurer.name());
    save(insurer, Coordinate { claim: second, secondary, note: Vec::new() }).await.unwrap();

    let link = patiently(|| other_insurer.get(&key)).await.unwrap().unwrap();
    // The digest is that of `coverage/r1/lovell/m1`.
    let plan = "c159adb68989f79c2786cefb3ec3a539b288f4a5abf1ee58fc7e1c202755dce2";
    let (link, _) = ledgerline_harbor::opened(other_insurer.vault(), &key, link).await.unwrap();
    let referral = Link::from_value(&link).unwrap().referral.unwrap();
    let referral = referral.revealed(other_insurer.vault(), &claim).await.unwrap();
    assert_eq!((referral.first, &*referral.plan), (1, plan));
}
