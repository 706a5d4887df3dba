//! The pages of the operator's guide whose examples have claims.

use crate::common::guide::follow;

#[test]
fn harbor_is_founded_anew_and_loaded_after_the_loss_of_one_shard_of_two() {
    follow(
        &[
            "harbor/tests/pages/before-a-lost-shard.md",
            "docs/operate/lost-shard.md",
            "harbor/tests/pages/after-a-lost-shard.md",
        ],
        tempfile::tempdir().unwrap().path(),
    );
}

#[test]
fn a_member_runs_off_and_a_frozen_balance_is_released() {
    follow(
        &["harbor/tests/pages/before-leaving.md", "docs/operate/leaving.md"],
        tempfile::tempdir().unwrap().path(),
    );
}
