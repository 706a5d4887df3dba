//! The load that comes through the doors: visitors that stay, and payers that are killed.

use std::time::Duration;

use anyhow::Result;
use rand::RngExt;
use rand::seq::IndexedRandom;
use tokio::sync::watch::Receiver;
use tokio::time::{sleep, timeout};

use crate::calls::{Made, PATIENCE};
use crate::doors::Caller;
use crate::fleet::Home;
use crate::record::{Answer, Attempt, Door, Purpose, now};
use crate::workload::{DEED, PAYERS, Plan, Step, Workload, visitor};

const PAUSE: Duration = Duration::from_millis(200);
const BETWEEN_ERRANDS: Duration = Duration::from_millis(700);

/// Makes one call after another until told to stop. Then it insists on one of each kind, so that
/// there is evidence however slow the machine.
pub async fn visit(
    home: Home,
    door: Door,
    mut workload: Workload,
    stop: Receiver<bool>,
) -> Result<Vec<Made>> {
    let mut caller = Caller::start(&home, door, visitor(door)).await?;
    let charter = workload.charter.clone();
    let mut all = Vec::new();
    while !*stop.borrow() {
        all.push(caller.make(&charter, &workload.visit(door)).await);
        sleep(PAUSE).await;
    }
    for kind in 0..workload.tour(door).len() {
        let deadline = now() + 2 * PATIENCE;
        while now() < deadline {
            let made = caller.make(&charter, &workload.tour(door)[kind]).await;
            let may_pass =
                matches!(made.call.answer, Answer::Refused(_) | Answer::Unknown | Answer::Conflict);
            all.push(made);
            if !may_pass {
                break;
            }
            sleep(PAUSE).await;
        }
    }
    Ok(all)
}

/// Starts each payment through one door, kills the caller, and repeats it through any door until
/// it is known to be saved. Every other payment is repeated with another body under the same key.
pub async fn run_errands(
    home: Home,
    mut workload: Workload,
    stop: Receiver<bool>,
) -> Result<Vec<Made>> {
    let mut all = Vec::new();
    for (key, door) in (0..).zip(Door::ALL.into_iter().cycle()) {
        if key > 0 && *stop.borrow() {
            break;
        }
        let payer = workload.random.random_range(PAYERS);
        let micros = if key == 0 { 0 } else { workload.random.random_range(0..10_000) };
        let plan = workload.errand(payer, key);
        let caller = Caller::start(&home, door, payer).await?;
        all.extend(cut_short(caller, &workload, &plan, Duration::from_micros(micros)).await);

        let door = *Door::ALL.choose(&mut workload.random).expect("there are doors");
        let mut caller = Caller::start(&home, door, payer).await?;
        let mut deadline = now() + 3 * PATIENCE;
        while now() < deadline {
            let plan = if key % 2 == 1 { plan.clone() } else { workload.errand(payer, key) };
            let made = caller.make(&workload.charter, &plan).await;
            let is_settled = made.call.answer == Answer::Saved || made.call.answer.is_key_spent();
            all.push(made);
            sleep(BETWEEN_ERRANDS).await;
            if is_settled {
                break;
            } else if !*stop.borrow() {
                deadline = now() + 3 * PATIENCE;
            }
        }
    }
    Ok(all)
}

/// A read first opens some of the caller's connections, so that the payment gets further.
async fn cut_short(
    mut caller: Caller,
    workload: &Workload,
    plan: &Plan,
    lifetime: Duration,
) -> [Made; 2] {
    let charter = &workload.charter;
    let read = Plan::new(plan.member, Purpose::LoneRead, vec![Step::Get(DEED.into())]);
    let read = caller.make(charter, &read).await;
    let mut orphan = Made::begin(charter, plan);
    // With no time at all it is not even sent, so that some caller dies first however the threads run.
    if !lifetime.is_zero()
        && let Ok(made) = timeout(lifetime, caller.make(charter, plan)).await
    {
        return [read, made];
    }
    let writes = plan.steps.iter().filter_map(|step| step.write("")).collect();
    orphan.call.attempts.push(Attempt { reads: Vec::new(), writes });
    orphan.call.door = Some(caller.door());
    orphan.call.answer = Answer::Unknown;
    orphan.call.orphaned = true;
    orphan.call.span.end = now();
    [read, orphan]
}
