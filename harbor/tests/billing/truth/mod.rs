//! Billing pays each service once, to the right party and at the right price, and refuses nothing ordinary.
//!
//! A seed gives a patient's [`care`], the [`bills`] that an honest hospital makes of it, and a [`history`] in which
//! those arrive late and twice, in all three [`forms`]. A [`clerk`] plays it on a real cluster, with a [`reload`] in
//! the middle, and one of the [`contradictions`] and an erasure at the end. The [`audit`] expects what the care is
//! worth. Nothing here reads a document, or knows how Harbor does.
//!
//! `LEDGERLINE_DRAWS` sets the number of histories, and `LEDGERLINE_FIRST_SEED` where they begin. A thread is named
//! after the seed that it plays, and so are the patient and the accounts.

mod audit;
mod bills;
mod care;
mod clerk;
mod contradictions;
mod day;
mod forms;
mod history;
mod office;
mod released;
pub mod reload;

use std::collections::HashSet;
use std::thread;

use ledgerline_cluster::Plan;

use audit::{Postings, check_claims};
use clerk::Clerk;
use contradictions::FLAWS;
use history::History;
use office::Office;
use reload::Remains;

use crate::exchange::harbor_plan;

const AT_ONCE: usize = 8;

fn draw(is_wanted: impl FnMut(&History) -> bool) -> Vec<Clerk> {
    let setting = |name, usual| std::env::var(name).map_or(usual, |it| it.parse().unwrap());
    let all = (setting("LEDGERLINE_FIRST_SEED", 0)..).map(History::draw);
    let wanted = all.filter(is_wanted);
    wanted.take(setting("LEDGERLINE_DRAWS", FLAWS.len() as u64) as usize).map(Clerk::new).collect()
}

fn plan() -> Plan {
    Plan { tables: ledgerline_harbor::tables(), ..harbor_plan(1, 8) }
}

/// Histories share no patient, so their order among each other changes nothing.
fn each(clerks: &mut [Clerk], work: impl Fn(&mut Clerk) + Sync) {
    for some in clerks.chunks_mut(AT_ONCE) {
        thread::scope(|scope| {
            for clerk in some {
                let thread = thread::Builder::new().name(format!("seed {}", clerk.history.seed));
                thread.spawn_scoped(scope, || work(clerk)).unwrap();
            }
        });
    }
}

fn begin(office: Office, mut clerks: Vec<Clerk>) -> Remains {
    office.desk.list(forms::directory(clerks.iter().map(|it| &it.history.patient)));
    office.agree_on_fees();
    each(&mut clerks, |clerk| {
        office.enrol(&clerk.history.patient);
        clerk.play(&office, 0);
    });
    Remains::of(office, clerks)
}

async fn finish(remains: Remains) {
    let ((office, mut clerks), mut postings) = (remains.load().await, Postings::default());
    postings.check(&office, &clerks);
    each(&mut clerks, |clerk| {
        clerk.play(&office, 1);
        clerk.contradict(&office);
        check_claims(&office, clerk);
    });
    postings.check(&office, &clerks);
    office.erase();
    each(&mut clerks, |clerk| clerk.resend(&office));
    postings.check(&office, &clerks);
}

#[tokio::test(flavor = "multi_thread")]
async fn each_account_holds_what_its_care_is_worth() {
    // The first few have each flaw once.
    let mut seen = HashSet::new();
    let clerks = draw(|it| seen.len() == FLAWS.len() || seen.insert(it.contradiction.flaw));
    finish(begin(Office::found(&plan()), clerks)).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn so_does_each_that_the_second_release_began() {
    finish(released::remains()).await;
}
