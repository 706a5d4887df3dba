//! A mirror beside its member's own tables, its twin, and changes to its member's role.

use ledgerline_protocol::{Level, Levels, MemberId, Terms};

use super::{Setting, catch_up_all, plan};
use crate::common::changes::amend;
use crate::common::databases::query;
use crate::common::{TestCluster, ledgerline, printed_by};
use crate::exchange::harbor_plan;

#[tokio::test(flavor = "multi_thread")]
async fn what_was_written_while_its_member_could_read_only_some_of_it_is_loaded_afterwards() {
    let setting = Setting::start(&plan(8)).await;
    let [mirror, _] = setting.mirrors(&setting.office.exchange.other_insurer);
    let readers = |grants: &'static [&str]| {
        move |terms: &mut Terms| {
            let links = terms.tables.iter_mut().find(|it| it.name() == "link").unwrap();
            *links = links.clone().read_by(grants);
        }
    };
    setting.office.begin(6..7).await;
    mirror.catch_up();
    amend(&setting.cluster, readers(&["insurer {payer}"])).await;
    setting.office.go_on(6..7).await;
    mirror.once();
    amend(&setting.cluster, readers(&["insurer {payer}", "insurer {secondary}"])).await;
    mirror.catch_up();
    mirror.assert_exact(&setting.office).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn it_leaves_alone_a_members_table_that_has_the_name_of_one_of_its_own() {
    let setting = Setting::start(&plan(8)).await;
    let mirrors = setting.mirrors(&setting.office.exchange.hospital);
    catch_up_all(&mirrors);
    let of_format_2 = r#"DROP TABLE later_claims; ALTER TABLE lines DROP COLUMN left_cents;
        ALTER TABLE lines DROP COLUMN patient_cents;
        DROP VIEW missed_receipts; DROP TABLE writes; DROP TABLE receipts; DROP TABLE seals; DROP TABLE charter;
        UPDATE mirror SET place = REPLACE(place, '"format":3', '"format":2');
        CREATE TABLE Receipts (cents BIGINT); INSERT INTO receipts VALUES (2000);
        CREATE VIEW seals AS SELECT * FROM receipts"#;
    mirrors.iter().for_each(|mirror| drop(query(&mirror.database, of_format_2).unwrap()));
    setting.office.begin(0..4).await;
    catch_up_all(&mirrors);
    for mirror in &mirrors {
        mirror.assert_exact(&setting.office).await;
        assert_eq!(query(&mirror.database, "SELECT * FROM seals").unwrap(), ["2000"]);
        let command = ["receipts", "claim/r0/p3/m2/m0/3", "--json", "--database", &mirror.database];
        assert_eq!(printed_by(&ledgerline(command)).matches("kept").count(), 4);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn once_ends_when_a_twin_has_done_its_work() {
    let setting = Setting::start(&plan(8)).await;
    let [mirror, _] = setting.mirrors(&setting.office.exchange.hospital);
    mirror.catch_up();
    // As if the twin had won every race for a long time to come.
    query(&mirror.database, "UPDATE mirror SET place = json_set(place, '$.epoch', 1000000)")
        .unwrap();
    assert_eq!(mirror.catch_up(), 0);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_build_that_is_too_old_for_the_charter_says_to_upgrade() {
    let mut cluster = TestCluster::create(&harbor_plan(1, 8));
    for replica in cluster.replicas() {
        cluster.set_subcommand(replica, vec!["replica".into(), "--test-as-next-build".into()]);
    }
    cluster.client_levels = Levels::WITH_TRIAL;
    let cluster = cluster.serving();
    amend(&cluster, |terms| terms.level = Level::TRIAL).await;

    let paths = [
        cluster.dir().join("old.db"),
        cluster.charter_path(),
        cluster.member_key_path(MemberId(6)),
    ];
    let [database, charter, key] = paths.each_ref().map(|it| it.to_str().unwrap());
    let output = ledgerline(["mirror", database, "--charter", charter, "--key", key]);
    let said = String::from_utf8_lossy(&output.stderr);
    let error = said.lines().find(|line| line.starts_with("error:"));
    assert!(
        error.is_some_and(|it| it.contains("so upgrade it to one that speaks level 9999")),
        "{said}"
    );
}
