//! `ledgerline mirror`, on real databases and real clusters with a liar in every shard.

mod changes;
mod office;
mod receipts;
mod starting;
mod trust;

use std::io::Write;
use std::os::unix::fs::PermissionsExt;
use std::process::{Child, Command, Output};
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use ledgerline_client::{Client, Error, Start, Timestamp, Transaction};
use ledgerline_cluster::Plan;
use ledgerline_harbor::account_key;
use ledgerline_protocol::Timing;
use office::Office;
use rand::rngs::Xoshiro256PlusPlus;
use rand::{RngExt, SeedableRng};
use rustix::process::{Pid, Signal, kill_process};
use tempfile::TempDir;

use crate::common::databases::{PASSWORD, Postgres, query};
use crate::common::{
    BINARY, PATIENCE, TestCluster, assert_fails_with, examples, printed_by, replica,
};
use crate::exchange::{adjudicate, harbor_plan, save, write};

fn plan(members: u16) -> Plan {
    harbor_plan(2, members).with_liars(|shard| ["forge", "stale"][usize::from(shard.0)].into())
}

/// One member's mirror in one database.
#[derive(Clone)]
struct Mirror {
    member: Client,
    database: String,
    charter: std::path::PathBuf,
}

/// A mirror's process, which is killed when this is dropped.
struct Running(Child);

impl Drop for Running {
    fn drop(&mut self) {
        let ended = self.0.try_wait().unwrap();
        self.0.kill().and_then(|()| self.0.wait()).unwrap();
        assert!(ended.is_none() || std::thread::panicking(), "a mirror gave up: {ended:?}");
    }
}

impl Mirror {
    fn new(cluster: &TestCluster, member: &Client, database: String) -> Mirror {
        Mirror { member: member.clone(), database, charter: cluster.charter_path() }
    }

    fn command(&self, options: &[&str]) -> Command {
        let mut command = Command::new(BINARY);
        command.args(["mirror", &self.database, "--as", self.member.name()]).args(options);
        command
            .arg("--charter")
            .arg(&self.charter)
            .arg(format!("--timeout={}s", PATIENCE.as_secs()));
        command
    }

    fn start(&self, options: &[&str]) -> Running {
        Running(self.command(options).spawn().unwrap())
    }

    fn once(&self) -> Output {
        self.command(&["--once", "--json"]).output().unwrap()
    }

    /// Returns how many records it wrote.
    fn catch_up(&self) -> u64 {
        let told: serde_json::Value = serde_json::from_str(&printed_by(&self.once())).unwrap();
        told["records"].as_u64().unwrap()
    }

    /// Checks what must hold at every moment, and returns whether it is complete and how many lines it has.
    fn check_whole(&self) -> (bool, u64) {
        let sql = "SELECT complete, (SELECT COUNT(*) FROM lines), 2 * (SELECT COUNT(*) FROM claims),
                          balance_cents - (SELECT COALESCE(SUM(change_cents), 0) FROM payments) FROM mirror";
        // It may have been killed before it had made its tables.
        let Some(row) = query(&self.database, sql).unwrap_or_default().pop() else {
            return (false, 0);
        };
        let [complete, lines, due, unexplained] = Vec::from_iter(row.split('|'))[..] else {
            panic!("{row}")
        };
        assert!(
            lines == due && (complete == "0" || unexplained == "0"),
            "{}: {row}",
            self.database
        );
        (complete == "1", lines.parse().unwrap())
    }

    async fn assert_exact(&self, office: &Office) {
        assert_eq!(office.expected(&self.member).await.difference(&self.database), None);
    }

    async fn wait_until_exact(&self, office: &Office) {
        let (expected, deadline) = (office.expected(&self.member).await, Instant::now() + PATIENCE);
        while let Some(difference) = expected.difference(&self.database) {
            assert!(Instant::now() < deadline, "{difference}");
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
    }
}

struct Setting {
    cluster: TestCluster,
    office: Office,
    postgres: Postgres,
    folder: TempDir,
}

impl Setting {
    async fn start(plan: &Plan) -> Setting {
        let (cluster, postgres) = (TestCluster::start(plan), Postgres::start());
        let office = Office::open(&cluster).await;
        Setting { cluster, office, postgres, folder: tempfile::tempdir().unwrap() }
    }

    /// One in each database.
    fn mirrors(&self, member: &Client) -> [Mirror; 2] {
        let file = self.folder.path().join(format!("{} ü.db", member.name())).display().to_string();
        let databases = [file, self.postgres.create(member.name(), "")];
        databases.map(|database| Mirror::new(&self.cluster, member, database))
    }

    fn every_members_mirrors(&self) -> Vec<Mirror> {
        let exchange = &self.office.exchange;
        let members = [&exchange.hospital, &exchange.insurer, &exchange.other_insurer];
        members.into_iter().flat_map(|member| self.mirrors(member)).collect()
    }
}

/// Each waits for a seal, so they do it together.
fn catch_up_all(mirrors: &[Mirror]) -> Vec<u64> {
    std::thread::scope(|scope| {
        let all = Vec::from_iter(mirrors.iter().map(|mirror| scope.spawn(|| mirror.catch_up())));
        all.into_iter().map(|thread| thread.join().unwrap()).collect()
    })
}

/// Kills it at random moments, until that has happened often, both while it was loading and once it was complete.
fn kill_again_and_again(mirror: &Mirror, seed: u64) {
    let (mut random, deadline) =
        (Xoshiro256PlusPlus::seed_from_u64(seed), Instant::now() + PATIENCE);
    let (mut loading, mut complete, mut had, mut life) = (0, 0, 0, 0.02);
    while loading < 5 || complete < 10 {
        assert!(
            Instant::now() < deadline,
            "killed {loading} times loading, and {complete} complete"
        );
        // A load in steps of one claim is too long to fit between two kills. On a starved machine, steps of five barely
        // keep up with the office, so that the mirror is seldom complete. It then gets those that users have.
        let is_outrun = Instant::now() + PATIENCE * 2 / 3 > deadline;
        let running = mirror.start(match loading {
            ..5 => &["--batch", "1"],
            _ if is_outrun => &[],
            _ => &["--batch", "5"],
        });
        std::thread::sleep(Duration::from_secs_f64(random.random_range(0.0..life)));
        drop(running);
        let (is_complete, lines) = mirror.check_whole();
        assert!(lines >= had, "it has lost rows");
        loading += u32::from(!is_complete && lines > 0);
        complete += u32::from(is_complete);
        // Lives are about as long as it takes to get anywhere, however fast the machine is. On a slow one
        // that loads fewer claims than the office adds, so in the end they grow until it has caught up.
        life = match lines > had {
            _ if !is_complete && loading >= 30 => life * 1.5,
            true if is_complete => f64::min(life / 1.5, 2.0),
            true => life / 1.5,
            false => f64::min(life * 1.5, 2.0),
        };
        had = lines;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn killed_at_any_moment_while_claims_change_it_ends_up_exact() {
    let setting = Setting::start(&plan(8)).await;
    let (office, exchange) = (&setting.office, &setting.office.exchange);
    const EARLIER: u64 = 400;
    for first in (0..EARLIER).step_by(40) {
        office.begin(first..first + 40).await;
    }
    let mirrors = [setting.mirrors(&exchange.hospital), setting.mirrors(&exchange.insurer)];
    let (mirrors, is_over) = (mirrors.as_flattened(), AtomicBool::new(false));
    let runtime = tokio::runtime::Handle::current();
    let work = async {
        for number in (0..).take_while(|_| !is_over.load(Ordering::Relaxed)) {
            tokio::join!(
                office.begin([EARLIER + number].into_iter()),
                office.go_on([number].into_iter())
            );
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
    };
    std::thread::scope(|scope| {
        scope.spawn(|| runtime.block_on(work));
        let kill = |(mirror, seed)| scope.spawn(move || kill_again_and_again(mirror, seed));
        let killers = Vec::from_iter(mirrors.iter().zip(0..).map(kill));
        let ended = Vec::from_iter(killers.into_iter().map(|killer| killer.join()));
        is_over.store(true, Ordering::Relaxed);
        assert!(ended.iter().all(Result::is_ok));
    });
    catch_up_all(mirrors);
    for mirror in mirrors {
        mirror.assert_exact(office).await;
        assert_eq!(mirror.without_receipts(), [""; 0]);
    }
}

/// Returns once the feed has forgotten all that was saved before now.
async fn outlast_the_retention_period(client: &Client) {
    let since: Timestamp = client.now() + client.charter().timing().horizon();
    let deadline = Instant::now() + PATIENCE;
    for region in ["status/r0", "status/r1"] {
        let first = async || client.feed(region, Start::Since(since)).await?.try_next().await;
        while first().await != Err(Error::CursorExpired) {
            assert!(Instant::now() < deadline, "the feed never forgot");
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn away_for_longer_than_the_retention_period_it_reads_what_changed_and_ends_up_exact() {
    let timing = Timing { epoch_ms: 250, retention_epochs: 16, ..Timing::default() };
    let setting = Setting::start(&Plan { timing, ..plan(8) }).await;
    let (office, mirrors) = (&setting.office, setting.every_members_mirrors());
    office.begin(0..32).await;
    outlast_the_retention_period(&office.exchange.hospital).await;
    assert_eq!(catch_up_all(&mirrors), [32, 32, 32, 32, 0, 0]);

    // Places in an index are to the second, and this is now a later one than any so far.
    office.go_on(0..16).await;
    office.begin(32..35).await;
    outlast_the_retention_period(&office.exchange.hospital).await;
    // 10 claims have changed, 4 corrections and 3 claims are new, and so are 2 links.
    assert_eq!(catch_up_all(&mirrors), [19, 19, 19, 19, 2, 2]);
    for mirror in &mirrors {
        mirror.assert_exact(office).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn it_follows_through_outages_of_the_ledger_and_of_its_database_and_beside_its_twin() {
    let mut setting = Setting::start(&plan(8)).await;
    let mirrors = setting.every_members_mirrors();
    catch_up_all(&mirrors);
    let running = Vec::from_iter(mirrors.iter().chain(&mirrors[..2]).map(|it| it.start(&[])));
    let Setting { cluster, office, postgres, .. } = &mut setting;
    let all_exact = async || {
        for mirror in &mirrors {
            mirror.wait_until_exact(office).await;
        }
    };
    office.begin(0..32).await;
    all_exact().await;

    // Nothing disturbs these, so only the feed can have told of them.
    office.go_on(0..8).await;
    all_exact().await;

    office.go_on(8..16).await;
    postgres.crash_and_recover();
    cluster.kill_all().unwrap();
    cluster.start(BINARY).unwrap();
    cluster.wait_ready().unwrap();
    office.go_on(16..24).await;
    all_exact().await;

    let signal = |signal| {
        running.iter().for_each(|it| kill_process(Pid::from_child(&it.0), signal).unwrap())
    };
    signal(Signal::STOP);
    office.go_on(24..32).await;
    let down = [replica(0, 3), replica(1, 3)];
    cluster.kill_together(&down).unwrap();
    signal(Signal::CONT);
    down.into_iter().for_each(|replica| cluster.restart(replica).unwrap());
    all_exact().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_stored_key_that_another_is_revealed_as_does_not_stop_it() {
    let (setting, name) = (Setting::start(&plan(8)).await, format!("~{}", "x".repeat(24)));
    let exchange = &setting.office.exchange;
    let garbled = b"procedures=7 units=1000 charges=1 offer=1 replaces=none revision=0\n\xffLL\x01";
    let file = |cheat: &Transaction| {
        for patient in [&name, &exchange.stored_claim("r0", &name, 1).patient] {
            cheat.create(format!("claim/r0/{patient}/m2/m0/1"), garbled.to_vec());
            cheat.create(format!("status/r0/{patient}/m2/m0/1"), "stage=submitted");
        }
    };
    write(&exchange.hospital, file).await.unwrap();
    let mirrors = setting.mirrors(&exchange.insurer);
    catch_up_all(&mirrors);
    for mirror in mirrors {
        let listed = query(&mirror.database, "SELECT record FROM unreadable").unwrap();
        assert_eq!(listed, [format!("claim/r0/{name}/m2/m0/1")]);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn nothing_that_another_member_writes_can_stop_it() {
    // Without these rules, there can also be claims that Harbor cannot read.
    let mut plan = plan(8);
    let claims = plan.tables.iter_mut().find(|table| table.name() == "claim").unwrap();
    claims.rules.retain(|name, _| !name.contains("is a number") && !name.contains("each line"));
    let setting = Setting::start(&plan).await;
    let (exchange, claim) =
        (&setting.office.exchange, setting.office.exchange.stored_claim("r0", "'); --", 1));
    exchange.cover(&claim.coverage(), true, 0).await;
    let noise = String::from_iter(
        (0..100_000u32).filter_map(|it| char::from_u32(0x4e00 + it * 7919 % 20_000)),
    );
    let details = serde_json::json!({
        "reference": format!("\0\x1b[2J{noise}"),
        "lines": [[["\0"], "2027-02-30"], [[], "0000-01-01"]],
    });
    let file = |cheat: &Transaction| {
        for (id, units) in [("1", "4294967295,1"), ("2", "0,0"), ("07", "1,1")] {
            let lists = format!("procedures=7,'\"\\ units={units} charges=4294967294,1");
            let key = format!("r0/{}/m2/m0/{id}", claim.patient);
            cheat.create(
                format!("claim/{key}"),
                format!("{lists} offer=1 replaces=none revision=0\n{details}\n"),
            );
            cheat.create(format!("status/{key}"), "stage=submitted");
        }
    };
    write(&exchange.hospital, file).await.unwrap();
    let ruling = save(&exchange.insurer, adjudicate(&claim)).await.unwrap().value;
    const FEE: i64 = 5_000_000_000;
    let link = |cheat: &Transaction| {
        cheat.create(claim.link_key("m1"), format!("balance={} fee={FEE}", ruling.amounts()[1]));
        cheat.add(account_key("m0"), -FEE);
        cheat.add(account_key("m1"), FEE);
    };
    write(&exchange.insurer, link).await.unwrap();

    let mirrors = setting.mirrors(&exchange.insurer);
    catch_up_all(&mirrors);
    for mirror in mirrors {
        let ask = |sql| query(&mirror.database, sql).unwrap();
        let claims = ask(
            "SELECT patient, SUBSTR(reference, 1, 5), LENGTH(reference), billed_cents FROM claims",
        );
        assert_eq!(claims, ["'); --|\u{fffd}\u{fffd}[2J|256|4294967295"]);
        let lines = ask("SELECT line, procedure, modifiers, units, service_date FROM lines");
        assert_eq!(lines, ["1|7|\u{fffd}|4294967.295|", "2|'\"\\||0.001|"]);
        assert_eq!(
            ask("SELECT record FROM unreadable"),
            ["claim/r0/?/m2/m0/2", "status/r0/?/m2/m0/07"]
                .map(|it| it.replace('?', &claim.patient))
        );
        assert_eq!(ask("SELECT change_cents FROM payments"), [format!("-{FEE}")]);
        assert_eq!(mirror.check_whole(), (true, 2));
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_database_that_is_not_its_own_or_not_trusted_is_refused_and_left_alone() {
    let setting = Setting::start(&harbor_plan(1, 8)).await;
    let Setting { cluster, office, postgres, folder } = &setting;
    let (hospital, insurer) = (&office.exchange.hospital, &office.exchange.insurer);
    let refused = |cluster, member, database: &str, why| {
        let output =
            Mirror::new(cluster, member, database.into()).command(&["--once"]).output().unwrap();
        assert_fails_with(&output, why);
        assert!(!String::from_utf8_lossy(&output.stderr).contains(PASSWORD));
    };
    let [file, mut server] = setting.mirrors(hospital);
    let verified = format!("{}?sslmode=verify-full", server.database);
    refused(cluster, hospital, &verified, "certificate");
    postgres.create("shared", "");
    query(&postgres.url("shared"), "CREATE SCHEMA ours; CREATE TABLE claims (theirs TEXT)")
        .unwrap();
    refused(cluster, hospital, &postgres.url("shared"), "already exists");
    let in_schema = postgres.url("shared") + "?options=-c%20search_path%3Dours";
    server.database = format!("{verified}&sslrootcert={}", postgres.authority().display());
    let mirrors = [file, server, Mirror::new(cluster, hospital, in_schema)];
    catch_up_all(&mirrors);
    assert_eq!(
        std::fs::metadata(&mirrors[0].database).unwrap().permissions().mode() & 0o777,
        0o600
    );

    let elsewhere = TestCluster::create(&harbor_plan(1, 8));
    for mirror in &mirrors {
        refused(cluster, insurer, &mirror.database, "it is m2's mirror");
        refused(&elsewhere, hospital, &mirror.database, "another consortium");
        mirror.assert_exact(office).await;
        query(
            &mirror.database,
            r#"UPDATE mirror SET place = REPLACE(place, '"format":3', '"format":0')"#,
        )
        .unwrap();
        refused(cluster, hospital, &mirror.database, "this version's format");
    }
    let letter = folder.path().join("letter").display().to_string();
    std::fs::write(&letter, "Dear patient,".repeat(99)).unwrap();
    refused(cluster, hospital, &letter, "not a database");
    refused(
        cluster,
        hospital,
        &postgres.create("latin", "ENCODING LATIN1 TEMPLATE template0"),
        "UTF8",
    );
    refused(cluster, hospital, &postgres.url("m2").replace(PASSWORD, "hunter22"), "password");
    refused(cluster, hospital, &format!("mysql://office:{PASSWORD}@localhost"), "postgres://");
    refused(cluster, hospital, &format!("host=localhost password={PASSWORD}"), "postgres://");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_mirror_of_format_2_is_converted_and_keeps_what_its_owner_has_added() {
    let setting = Setting::start(&plan(8)).await;
    setting.office.begin(0..10).await;
    let mirrors = setting.mirrors(&setting.office.exchange.hospital);
    catch_up_all(&mirrors);
    let as_it_was = r#"DROP TABLE later_claims; ALTER TABLE lines DROP COLUMN left_cents;
        ALTER TABLE lines DROP COLUMN patient_cents;
        DROP VIEW missed_receipts; DROP TABLE writes; DROP TABLE receipts; DROP TABLE seals; DROP TABLE charter;
        UPDATE mirror SET place = REPLACE(place, '"format":3', '"format":2');
        CREATE VIEW ours AS SELECT claim FROM open_claims UNION SELECT claim FROM lines"#;
    mirrors.iter().for_each(|mirror| drop(query(&mirror.database, as_it_was).unwrap()));
    assert_eq!(
        catch_up_all(&mirrors),
        catch_up_all(&[Mirror {
            database: setting.postgres.create("new", ""),
            ..mirrors[0].clone()
        }])
        .repeat(2)
    );
    for mirror in &mirrors {
        mirror.assert_exact(&setting.office).await;
        let counts = "SELECT COUNT(*), (SELECT COUNT(*) FROM later_claims) FROM ours";
        assert_eq!(query(&mirror.database, counts).unwrap(), ["10|0"]);
        assert_eq!(mirror.without_receipts(), [""; 0]);
    }
}

#[test]
fn a_password_in_the_wrong_place_is_not_printed() {
    let cluster = TestCluster::create(&harbor_plan(1, 8));
    let mut passwords = tempfile::NamedTempFile::new().unwrap();
    writeln!(passwords, "127.0.0.1:1:short:{PASSWORD}").unwrap();
    let mut wrong = Vec::new();
    for (database, warning) in [
        ("postgres://office@127.0.0.1:1/db?sslpassword=SECRET", "unrecognized"),
        ("postgres://office@127.0.0.1:1/db?password=a&SECRET", "unrecognized"),
        ("postgres://office:?SECRET@127.0.0.1:1/db", "error"),
        ("postgres://office:1?a/SECRET@127.0.0.1:1/db", "error"),
        ("postgres://office@127.0.0.1:1/db&password=SECRET", "error"),
        ("postgres://office@127.0.0.1:1/db?sslmode=require?password=SECRET", "error"),
        ("postgres://office@127.0.0.1:1/short", "Malformed line"),
        ("postgres://localhost:1/SECRET@127.0.0.1/db", "error"),
        ("postgres:/office:SECRET@127.0.0.1/db", "error"),
    ] {
        let mut command = Command::new(BINARY);
        command.args(["mirror", "--once", &database.replace("SECRET", PASSWORD)]);
        command
            .env("LEDGERLINE_CHARTER", cluster.charter_path())
            .env("PGPASSFILE", passwords.path());
        let said = String::from_utf8(command.output().unwrap().stderr).unwrap();
        if said.contains(PASSWORD) || !said.contains(warning) {
            wrong.push(said);
        }
    }
    assert!(wrong.is_empty(), "{wrong:#?}");
}

/// No test can wait a month, so this goes on from the guide by moving its open claim into the past.
fn ageing_across_every_boundary() -> String {
    let ages = [
        ("03-01T00:00:01", "18000|0|0|0"),
        ("03-01T00:00:00", "0|18000|0|0"),
        ("01-30T00:00:01", "0|18000|0|0"),
        ("01-30T00:00:00", "0|0|18000|0"),
        ("01-01T00:00:00", "0|0|18000|0"),
    ];
    let ages = ages.map(|(day, buckets)| (format!("2030-{day}Z"), buckets));
    let example = |(submitted, buckets): (String, &str)| {
        let update = format!(
            "UPDATE mirror SET as_of = '2030-04-01T00:00:00Z'; UPDATE claims SET submitted_at = '{submitted}'"
        );
        format!(
            "```console\n$ echo \"{update}\" | sql > /dev/null; sql < ageing.sql\n...\nm0|1|{buckets}\n```\n"
        )
    };
    ages.into_iter().chain([("2029-12-31T00:00:00Z".into(), "0|0|0|18000")]).map(example).collect()
}

const DENIALS_BY_REASON: &str = "$ sql <<'END'
SELECT denial, COUNT(DISTINCT claim) AS claims, COUNT(*) AS lines, SUM(lines.billed_cents) AS denied_cents
FROM lines JOIN claims USING (claim)
WHERE denial IS NOT NULL AND stage NOT IN ('voided', 'reversed')
GROUP BY denial
ORDER BY denied_cents DESC, denial;
END
denial|claims|lines|denied_cents
CO-50|1|1|185000
CO-97|1|1|8000
";

fn check_guide(mut guide: String, variables: &[(&str, &str)]) {
    guide.insert_str(guide.find("$ cat > ageing.sql").unwrap(), DENIALS_BY_REASON);
    let (cluster, folder) = (TestCluster::start(&plan(340)), tempfile::tempdir().unwrap());
    std::os::unix::fs::symlink(cluster.dir(), folder.path().join("cluster")).unwrap();
    examples::check_text(
        GUIDE,
        &(guide + &ageing_across_every_boundary()),
        folder.path(),
        variables,
    );
    assert_eq!(folder.path().join("ledgerline.db").exists(), variables.is_empty());
}

const GUIDE: &str = "harbor/docs/mirror.md";

#[test]
fn the_guide_on_sqlite() {
    check_guide(examples::read_document(GUIDE), &[]);
}

#[test]
fn the_guide_on_postgresql() {
    let (guide, postgres) = (examples::read_document(GUIDE), Postgres::start());
    let shell =
        |program| guide.lines().find(|it| it.contains(&format!("sql() {{ {program}"))).unwrap();
    let adapted = guide.replace(shell("sqlite3"), &format!("$ {}", shell("psql")));
    check_guide(adapted, &[("LEDGERLINE_DATABASE", &postgres.create("claims", ""))]);
}
