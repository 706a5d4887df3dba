//! Claims that the first release stored go on being settled, before the charter is amended and after.
//!
//! `stored/records.ndjson` is that release's export of this, under `stored/tables.toml`:
//!
//! - Offer 1 has a fee of $1,200. `W1001` has a deductible of $200 and 20% coinsurance. Her claim 1 is paid $800,
//!   claim 2 is approved for $960, and claim 3 waits.
//! - Her plan is renewed with a deductible of $1,000. Claim 4, for a day before that, takes all of it.
//! - `stored/secondary.837` has two claims for `W1002`, of which the first plan has left $200. `S1` is paid.
//! - Offer 2 cuts the fee to $900.

use base64::prelude::{BASE64_STANDARD, Engine};
use ledgerline_client::{Level, TableTerms};
use ledgerline_cluster::Plan;
use serde_json::{Value, json};

use super::desk::Desk;
use crate::common::TestCluster;
use crate::common::changes::{amend, commit_ahead};
use crate::exchange::{harbor_plan, write};

const SECONDARY: &str = include_str!("stored/secondary.837");

fn first_tables() -> Vec<TableTerms> {
    TableTerms::from_toml(include_str!("stored/tables.toml")).unwrap()
}

/// Puts the records in while the tables have no rules, and then gives the tables their rules.
async fn stored() -> Desk {
    let open = |table: TableTerms| match table.credit.is_empty() {
        true => {
            let (consults, changes, rules, transfer) = Default::default();
            let all = TableTerms {
                consults,
                changes,
                rules,
                transfer,
                read: vec![],
                look_up: vec![],
                write: vec![],
                ..table
            };
            all.read_by(&["anyone"]).written_by(&["anyone"])
        }
        false => table,
    };
    let tables = first_tables().into_iter().map(open).collect();
    let cluster =
        TestCluster::start(&Plan { tables, level: Some(Level::SECOND), ..harbor_plan(1, 8) });
    let (insurer, hospital) = (cluster.client(0).await, cluster.client(7).await);
    let lines = include_str!("stored/records.ndjson").lines();
    let lines = Vec::from_iter(lines.map(|line| line.parse::<Value>().unwrap()));
    for (client, is_notes) in [(&insurer, false), (&hospital, true)] {
        let load = |transaction: &ledgerline_client::Transaction| {
            for line in &lines {
                let (key, value) = (line["key"].as_str().unwrap(), &line["value"]);
                match (line["total"].as_str(), value["text"].as_str(), value["base64"].as_str()) {
                    _ if key.starts_with("request/") != is_notes => {}
                    (Some(total), ..) => transaction.add(key, total.parse().unwrap()),
                    (_, Some(text), _) => transaction.create(key, text),
                    (.., bytes) => {
                        transaction.create(key, BASE64_STANDARD.decode(bytes.unwrap()).unwrap())
                    }
                }
            }
        };
        write(client, load).await.unwrap();
    }
    let desk = Desk::beside(cluster);
    adopt(&desk, first_tables()).await;
    desk
}

/// The shell's charter file stays the founding one.
async fn adopt(desk: &Desk, tables: Vec<TableTerms>) {
    amend(&desk.cluster, |terms| terms.tables.clone_from(&tables)).await;
}

fn owed(desk: &Desk, claim: &str) -> [Value; 2] {
    desk.said(&format!("claim adjudicate {claim}"));
    desk.said(&format!("claim pay {claim}"));
    let ruling = &desk.latest(claim)["ruling"];
    ["insurer_owes_cents", "patient_owes_cents"].map(|field| ruling[field].clone())
}

fn settle_all(desk: &Desk) {
    desk.upgrade();
    let claim = |id: u8| format!("claim/r0/W1001/m7/m0/{id}");
    desk.said(&format!("claim pay {}", claim(2)));
    assert_eq!(owed(desk, &claim(3)), [96_000, 24_000], "by its own offer and enrolment");

    desk.said(&format!("claim correct {} 5 --line 73721:LT=1850,1,2027-01-04 --as m7", claim(1)));
    assert_eq!(owed(desk, &claim(5)), [80_000, 40_000], "the first deductible, once");
    desk.said(&format!("claim correct {} 6 --line 73721:LT=1850,1,2027-01-05 --as m7", claim(4)));
    assert_eq!(owed(desk, &claim(6)), [96_000, 24_000], "now by its day of service");
    desk.said(&format!("claim submit {} --line 73721=1850 --as m7", claim(7)));
    assert_eq!(owed(desk, &claim(7)), [0, 90_000], "the second deductible has been restored");
    desk.said(&format!("claim void {} --as m7", claim(2)));
    desk.said(&format!("claim reverse {}", claim(2)));

    let again = desk.submit("x12", SECONDARY);
    assert!(again.iter().all(|it| it["result"] == "repeated"), "{again:?}");
    let [first, second] = [0, 1].map(|place| again[place]["claim"].as_str().unwrap());
    assert_eq!(owed(desk, second), [20_000, 0], "it has no `left`, and is capped by its document");
    let by_hand = desk.run(&format!("claim correct {first} 1 --line 73721=1850 --as m7"));
    assert!(String::from_utf8_lossy(&by_hand.stderr).contains("place 2"), "{by_hand:?}");
    let changes = SECONDARY.replace("STORED", "LATER").replacen("11:B:1", "11:B:7", 1);
    let changes = desk.submit("x12", changes.replace("11:B:1", "11:B:8"));
    assert_eq!([0, 1].map(|place| &changes[place]["result"]), ["corrected", "voided"]);
    assert_eq!(owed(desk, changes[0]["claim"].as_str().unwrap()), [20_000, 0]);
    assert_eq!(
        desk.latest(first)["lines"][0]["reductions"],
        json!([{ "reason": "OA-23", "cents": 165_000 }])
    );
    // A reversal takes back just what its 835 had, in whichever release.
    let all = desk.remitted("CAS");
    let earlier = Vec::from_iter(all.iter().filter_map(|it| it.strip_prefix("CAS*OA*23*")));
    assert_eq!(earlier, ["1000~", "1650~", "-1000~", "-1650~", "1650~"]);
    assert_eq!(desk.balance(), 96_000 + 80_000 + 96_000 + 20_000);
}

/// The insurer goes on. The hospital could not check a claim against its others, so it saves none.
fn settle_without_billing(desk: &Desk) {
    let claim = |id: u8| format!("claim/r0/W1001/m7/m0/{id}");
    desk.said("claim upgrade");
    desk.said(&format!("claim pay {}", claim(2)));
    assert_eq!(owed(desk, &claim(3)), [96_000, 24_000], "by its own offer and enrolment");
    let second = "claim/r0/W1002/m7/m0/7556638213737709";
    assert_eq!(owed(desk, second), [20_000, 0], "it has no `left`, and is capped by its document");
    for words in ["claim upgrade".into(), format!("claim submit {} --line 73721=1850", claim(7))] {
        desk.refuses(&format!("{words} --as m7"), "must be amended");
    }
    desk.said("claim contract m7 73721=800");
}

#[tokio::test(flavor = "multi_thread")]
async fn stored_claims_are_settled_before_the_charter_is_amended() {
    let desk = stored().await;
    settle_without_billing(&desk);
    desk.said("claim accept m0 --as m7");
    let dated = desk.run("claim contract m7 73721=800 --from 2030-01-01");
    assert!(String::from_utf8_lossy(&dated.stderr).contains("must be amended"), "{dated:?}");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_stored_claim_that_is_voided_and_billed_anew_meets_the_deductible() {
    let (desk, claim) = (stored().await, "claim/r0/W1001/m7/m0/9");
    let tables = [crate::exchange::fewest_tables(), ledgerline_client::secrecy_tables(true)];
    adopt(&desk, tables.concat()).await;
    desk.said("claim upgrade --as m7");
    desk.said("claim void claim/r0/W1001/m7/m0/1 --as m7");
    desk.said(&format!("claim submit {claim} --line 73721=1850,1,2027-01-04 --as m7"));
    desk.refuses(&format!("claim adjudicate {claim}"), "must first run `ledgerline claim upgrade`");
    for options in ["", " --from-the-start"] {
        desk.said(&format!("claim upgrade{options}"));
    }
    assert_eq!(
        owed(&desk, claim),
        [56_000, 34_000],
        "of $900, the deductible and a fifth of the rest"
    );
    assert!(desk.said("claim reverse claim/r0/W1001/m7/m0/1").contains("restored $0.00"));
}

/// The amendment brings new fields, and has the insurer run off. Neither counts until it is in force.
#[tokio::test(flavor = "multi_thread")]
async fn claims_are_settled_while_the_amendment_is_pending() {
    let desk = stored().await;
    let tables = [crate::exchange::fewest_tables(), ledgerline_client::secrecy_tables(true)];
    commit_ahead(&desk.cluster, 86_400, |terms| {
        terms.tables = tables.concat();
        terms.running_off.push("m0".into());
    })
    .await;
    settle_without_billing(&desk);
}

#[tokio::test(flavor = "multi_thread")]
async fn stored_claims_are_settled_after_the_charter_is_amended() {
    let desk = stored().await;
    let tables = [crate::exchange::fewest_tables(), ledgerline_client::secrecy_tables(true)];
    adopt(&desk, tables.concat()).await;
    // A contract that has a calendar changes nothing for them.
    desk.said("claim contract m7 73721=100 --from 2999-01-01");
    desk.said("claim accept m0 --as m7");
    settle_all(&desk);
    assert_eq!(
        desk.latest("claim/r0/W1002/m7/m0/7252521744354850")["lines"][0]["left_cents"],
        20_000
    );
}
