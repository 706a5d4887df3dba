use ledgerline_model::credit::{Credit, Rules};

use crate::{fails, holds};

const OVERDRAWN: &str = "the account is past its limit";
const STRANDED: &str = "a debit is never decided";

/// Each replica's first budget is 10.
fn debits(amounts: [u32; 3], rules: Rules) -> Credit {
    Credit { rules, limit: 25, amounts }
}

#[test]
fn no_account_passes_its_limit_and_every_debit_is_decided() {
    for amounts in [[10, 10, 6], [5, 5, 5], [20, 2, 10], [10, 13, 3], [15, 15, 1], [2, 20, 4]] {
        holds(debits(amounts, Rules::BUILT));
    }
}

#[test]
fn a_budget_of_three_fifths_overspends() {
    fails(debits([15, 15, 1], Rules { fifths: 3, ..Rules::BUILT }), OVERDRAWN);
}

#[test]
fn so_does_one_that_each_replica_refills_from_the_commits_that_it_knows() {
    fails(debits([10, 10, 6], Rules { has_rounds: false, ..Rules::BUILT }), OVERDRAWN);
}

#[test]
fn a_debit_that_need_not_read_its_round_can_pass_the_one_that_ends_it() {
    fails(debits([20, 2, 10], Rules { reads_round: false, ..Rules::BUILT }), STRANDED);
}

#[test]
fn a_late_vote_that_waits_for_budget_waits_for_ever() {
    let rules = Rules { late_votes_need_budget: true, ..Rules::BUILT };
    fails(debits([5, 5, 5], rules), STRANDED);
}
