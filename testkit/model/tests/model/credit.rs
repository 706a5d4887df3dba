use ledgerline_model::credit::{Credit, Rules};

use crate::{fails, holds};

const OVERDRAWN: &str = "the account is past its limit";

/// Each replica's first budget is 10.
fn debits(amounts: [u32; 3], rules: Rules) -> Credit {
    Credit { rules, limit: 25, amounts }
}

#[test]
fn no_account_passes_its_limit() {
    for amounts in [[10, 10, 6], [5, 5, 5], [20, 2, 10], [10, 13, 3], [15, 15, 1], [2, 20, 4]] {
        holds(debits(amounts, Rules::BUILT));
    }
}

#[test]
fn a_budget_of_three_fifths_would_hold_and_one_of_four_overspends() {
    for amounts in [[15, 15, 1], [7, 8, 15], [10, 10, 10]] {
        holds(debits(amounts, Rules { fifths: 3, ..Rules::BUILT }));
    }
    fails(debits([10, 10, 10], Rules { fifths: 4, ..Rules::BUILT }), OVERDRAWN);
}

#[test]
fn so_do_three_fifths_that_each_replica_refills_from_the_commits_that_it_knows() {
    let refilled = Rules { has_rounds: false, fifths: 3, ..Rules::BUILT };
    fails(debits([10, 9, 9], refilled), OVERDRAWN);
}

#[test]
fn a_debit_that_need_not_read_its_round_can_pass_the_one_that_ends_it() {
    fails(debits([20, 2, 10], Rules { reads_round: false, ..Rules::BUILT }), OVERDRAWN);
}

#[test]
fn a_replica_must_count_the_debits_that_it_was_handed() {
    fails(debits([10, 10, 6], Rules { counts_handed_over: false, ..Rules::BUILT }), OVERDRAWN);
}
