//! The console's panel of claims, in a real browser.

use super::desk::{CLAIM, Desk};
use crate::common::tools::{browser, succeed};

#[test]
fn a_claim_and_its_correction_each_show_their_own_stage_amounts_and_dates() {
    let desk = Desk::open();
    let bill = "--procedure 73721 --reference A1 --as m7 --billed";
    desk.said(&format!("claim submit {CLAIM} {bill} 1850"));
    desk.settle(CLAIM);
    desk.said(&format!("claim correct {CLAIM} 2 {bill} 900"));
    desk.said(&format!("claim reverse {CLAIM}"));
    desk.said("claim adjudicate claim/r0/W1001/m7/m0/2");

    let gateway = desk.gateway("m0");
    let address = format!("{}/#token={}", gateway.url, gateway.token);
    succeed(browser("harbor/tests/billing/console_claims.py").args([&address, CLAIM]));
}
