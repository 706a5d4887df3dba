//! A billing office and its insurer, who work through the shell and the gateway.

use std::fs;
use std::io::{BufRead, BufReader};
use std::path::Path;
use std::process::{Child, Command, Output, Stdio};
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use ledgerline_cluster::Plan;
use ledgerline_harbor::{Coverage, Record};
use serde_json::{Value, json};
use tempfile::TempDir;

use crate::common::tools::{repository, succeed};
use crate::common::{BINARY, PATIENCE, TestCluster, eventually};
use crate::exchange::{consenting, harbor_plan, with_account};

/// The insurer `m0` and the hospital `m7`, with a contract, and `W1001` enrolled at no cost to her.
pub struct Desk {
    pub cluster: TestCluster,
    pub folder: TempDir,
    holds: AtomicUsize,
}

const HELD: &str = "the ruling is in doubt";

impl Desk {
    pub fn open() -> Desk {
        Desk::open_under(&harbor_plan(1, 8))
    }

    pub fn open_under(plan: &Plan) -> Desk {
        Desk::open_on(TestCluster::start(plan))
    }

    /// The same members in a new consortium, as after the loss of a shard.
    pub fn founded_again(&self) -> Desk {
        Desk::open_on(self.cluster.founded_again(&harbor_plan(1, 8)))
    }

    pub fn open_on(cluster: TestCluster) -> Desk {
        let desk = Desk::beside(cluster);
        desk.said("claim contract m7 99213=150 73721=1200 0120=1500 00142=60");
        desk.said("claim accept m0 --as m7");
        desk.said("claim enrol r0 W1001");
        desk
    }

    /// With nothing agreed yet.
    pub fn beside(cluster: TestCluster) -> Desk {
        let folder = tempfile::tempdir().unwrap();
        std::os::unix::fs::symlink(cluster.dir(), folder.path().join("cluster")).unwrap();
        let desk = Desk { cluster, folder, holds: 0.into() };
        desk.list(json!({}));
        desk
    }

    /// Has both insurers and the hospital run the upgrade step.
    pub fn upgrade(&self) {
        std::thread::scope(|scope| {
            for member in ["m0", "m1", "m7"] {
                scope.spawn(move || self.said(&format!("claim upgrade --as {member}")));
            }
        });
    }

    /// Writes the directory, with these fields in place of the usual ones.
    pub fn list(&self, fields: Value) {
        let mut directory = json!({
            "members": {
                "1234567893": "m7", "60054": "m0", "70000": "m1",
                "Organization/1": "m7", "Organization/2": "m0", "Organization/3": "m1",
            },
            "region": "r0",
            "patients": { "Patient/1": { "region": "r0", "id": "W1001" } },
        });
        directory.as_object_mut().unwrap().extend(fields.as_object().unwrap().clone());
        fs::write(self.folder.path().join("directory"), directory.to_string()).unwrap();
    }

    pub fn command(&self, words: &str) -> Command {
        self.command_of(BINARY.as_ref(), words)
    }

    pub fn command_of(&self, program: &Path, words: &str) -> Command {
        let mut command = Command::new(program);
        command.args(self.cluster.build_flag());
        command.args(with_account(words)).current_dir(&self.folder).env_clear();
        command.env("LEDGERLINE_TIMEOUT", format!("{}s", PATIENCE.as_secs()));
        command
    }

    pub fn run(&self, words: &str) -> Output {
        consenting(words, |words| self.command(words).output().unwrap())
    }

    #[track_caller]
    pub fn said(&self, words: &str) -> String {
        let output = self.run(words);
        let [said, complained] =
            [&output.stdout, &output.stderr].map(|it| String::from_utf8_lossy(it));
        assert!(output.status.success(), "{words} failed:\n{said}{complained}");
        said.into_owned()
    }

    #[track_caller]
    pub fn refuses(&self, words: &str, why: &str) {
        let output = self.run(words);
        let said = String::from_utf8_lossy(&output.stderr);
        assert!(!output.status.success() && said.contains(why), "{words}: {said}");
    }

    /// Writes a claim's record as the hospital's own software might, or says why it cannot.
    pub fn write_claim(&self, claim: &str, record: &str) -> Result<(), String> {
        let status = claim.replacen("claim", "status", 1);
        let writes = ["create", claim, record, "create", &status, "stage=submitted"];
        let output = self.command("txn --as m7").args(writes).output().unwrap();
        output.status.success().then_some(()).ok_or(String::from_utf8_lossy(&output.stderr).into())
    }

    /// Leaves what an earlier release did when it ended a plan that it did not find.
    pub fn end_unknown_plan(&self, plan: &str, insurer: &str) {
        let ended = Coverage { active: false, details: Vec::new() };
        fs::write(self.folder.path().join("ended"), &*ended.to_value()).unwrap();
        self.said(&format!("put {plan} --file ended --as {insurer}"));
    }

    /// The result of each claim in a file, of `x12` or `fhir`. What is refused as a whole has none.
    pub fn submit(&self, format: &str, file: impl ToString) -> Vec<Value> {
        fs::write(self.folder.path().join("in"), file.to_string()).unwrap();
        let output = self.run(&format!("{format} submit in --directory directory --json --as m7"));
        let lines = String::from_utf8(output.stdout).unwrap();
        let all = lines.lines().map(|line| serde_json::from_str::<Value>(line).unwrap());
        all.filter(|line| line.get("result").is_some()).collect()
    }

    /// The key of the claim that one claim in a file has made.
    #[track_caller]
    pub fn bill(&self, format: &str, file: impl ToString) -> String {
        let results = self.submit(format, file);
        results[0]["claim"].as_str().unwrap_or_else(|| panic!("{results:?}")).into()
    }

    /// Rules and pays, as far as the insurer's commands will. The ruling must not be in doubt.
    pub fn settle(&self, claim: &str) {
        let error =
            String::from_utf8(self.run(&format!("claim adjudicate {claim}")).stderr).unwrap();
        assert!(!error.contains(HELD), "{error}");
        self.run(&format!("claim pay {claim}"));
    }

    /// Rules on a claim. If that is held, it counts among the `holds`, and its doubts are accepted.
    #[track_caller]
    pub fn review(&self, words: &str) -> String {
        let output = self.run(&format!("claim adjudicate {words}"));
        if output.status.success() {
            return String::from_utf8(output.stdout).unwrap();
        }
        assert!(String::from_utf8_lossy(&output.stderr).contains(HELD), "{output:?}");
        self.holds.fetch_add(1, Relaxed);
        self.said(&format!("claim adjudicate {words} --accept-doubts"))
    }

    /// How many reviews have met a hold since this was last asked.
    pub fn holds(&self) -> usize {
        self.holds.swap(0, Relaxed)
    }

    /// The last version in a claim's history.
    pub fn latest(&self, claim: &str) -> Value {
        let story = self.said(&format!("claim history {claim} --json --as m7"));
        let mut story: Value = serde_json::from_str(&story).unwrap();
        story["versions"].as_array_mut().unwrap().pop().unwrap()
    }

    /// The hospital's, in cents.
    pub fn balance(&self) -> i64 {
        self.said("get account/m7 --as m7").trim().parse().unwrap()
    }

    /// The 835s of all time, which it also leaves in `out`: those of each earlier period again, and then the next.
    #[track_caller]
    pub fn remit_all(&self, flags: &str) -> String {
        let (mut all, mut since, out) =
            (String::new(), "1970-01-01".to_owned(), self.folder.path().join("out"));
        loop {
            let words = format!("x12 remit out --since {since}{flags}");
            let output = self.run(&words);
            let error = String::from_utf8(output.stderr).unwrap();
            let end = error.split_once("Z to ").and_then(|(_, rest)| rest.lines().next());
            assert!(output.status.success() || end.is_some(), "{error}");
            end.inspect(|end| drop(self.said(&format!("{words} --before {end}"))));
            all += &fs::read_to_string(&out).unwrap();
            let Some(end) = end else { break };
            since = end.into();
        }
        fs::write(out, &all).unwrap();
        all
    }

    #[track_caller]
    pub fn remitted(&self, id: &str) -> Vec<String> {
        self.remit_all("").lines().filter(|line| line.starts_with(id)).map(String::from).collect()
    }

    /// Backs the first replica up into `backups`, until the export has `sign` in it.
    pub fn back_up_through(&self, sign: &str) {
        eventually("a backup has it", || {
            self.said("backup take --data cluster/data/s0-0 --to backups");
            self.said("backup export backups").contains(sign)
        });
    }

    /// Brings a member's mirror up to date, and answers a query from it.
    pub fn mirrored(&self, member: &str, query: &str) -> String {
        self.said(&format!("mirror {member}.db --once --as {member}"));
        let database = self.folder.path().join(format!("{member}.db"));
        succeed(Command::new("sqlite3").arg(database).arg(query)).trim().into()
    }

    pub fn gateway(&self, member: &str) -> Gateway {
        self.gateway_with(member, &[])
    }

    pub fn gateway_with(&self, member: &str, variables: &[(&str, &str)]) -> Gateway {
        let words = format!(
            "gateway --listen 127.0.0.1:0 --access-log access.log --directory directory \
             --charter cluster/charter.toml --key cluster/keys/{member}.key"
        );
        let mut command = self.command(&words);
        let mut process =
            command.envs(variables.iter().copied()).stdout(Stdio::piped()).spawn().unwrap();
        let lines = BufReader::new(process.stdout.as_mut().unwrap()).lines();
        let line = lines.map(Result::unwrap).find(|line| line.contains(" is at ")).unwrap();
        let token = fs::read_to_string(self.folder.path().join("gateway.token")).unwrap();
        let url = line.rsplit(' ').next().unwrap().into();
        let gateway = Gateway { process, url, token: token.trim().into() };
        eventually("it is ready", || {
            gateway.curl("/readyz").arg("-f").output().unwrap().status.success()
        });
        gateway
    }
}

pub struct Gateway {
    pub process: Child,
    pub url: String,
    pub token: String,
}

impl Gateway {
    pub fn curl(&self, path: &str) -> Command {
        let mut curl = Command::new("curl");
        curl.args(["-sS", "--noproxy", "*", "--oauth2-bearer", &self.token]);
        curl.arg(format!("{}{path}", self.url));
        curl
    }

    pub fn get(&self, path: &str) -> Value {
        serde_json::from_str(&succeed(&mut self.curl(path))).unwrap()
    }

    pub fn post(&self, path: &str, body: &Value) -> Value {
        serde_json::from_str(&succeed(self.curl(path).args(["--json", &body.to_string()]))).unwrap()
    }
}

impl Drop for Gateway {
    fn drop(&mut self) {
        let _ = self.process.kill().and_then(|()| self.process.wait());
    }
}

/// A Claim for a scan, which the contract allows in full up to $1,200.
pub fn resource(identifier: &str, dollars: u32) -> Value {
    json!({
        "resourceType": "Claim", "status": "active", "use": "claim",
        "identifier": [{ "system": "urn:claims", "value": identifier }],
        "type": { "coding": [{ "code": "institutional" }] },
        "patient": { "reference": "Patient/1" },
        "provider": { "reference": "Organization/1" },
        "insurer": { "reference": "Organization/2" },
        "item": [{
            "sequence": 1, "servicedDate": "2027-01-03", "net": { "value": dollars, "currency": "USD" },
            "productOrService": { "coding": [{ "system": "http://www.ama-assn.org/go/cpt", "code": "73721" }] },
        }],
    })
}

/// Unless it says when it was made, that is now, and after any other.
pub fn replacing(earlier: &str, mut resource: Value) -> Value {
    if resource["created"].is_null() {
        std::thread::sleep(std::time::Duration::from_millis(1));
        let now = humantime::format_rfc3339_millis(std::time::SystemTime::now());
        resource["created"] = now.to_string().into();
    }
    resource["related"] = json!([{
        "claim": { "identifier": { "system": "urn:claims", "value": earlier } },
        "relationship": { "coding": [{ "code": "prior" }] },
    }]);
    resource
}

/// An 837P for the subscriber `W1001`. Each claim is its segments, from `CLM` on, with `~` between them.
/// One whose lines are not all dated is given a day.
pub fn file(batch: &str, claims: &[&str]) -> String {
    let sample = fs::read_to_string(repository().join("harbor/x12/samples/professional.837"));
    let sample = sample.unwrap().replace("B1011", batch);
    let mut text = sample[..sample.find("CLM").unwrap()].to_owned();
    for claim in claims {
        let is_dated = claim.contains("DTP*434")
            || claim.matches("DTP*472").count() >= claim.matches("LX*").count();
        let claim = claim.replacen('~', "~DTP*472*D8*20270104~", usize::from(!is_dated));
        claim.split('~').for_each(|it| text += &format!("{it}~\n"));
    }
    let segments = text.lines().count() - 1;
    text + &format!("SE*{segments}*0001~\nGE*1*101~\nIEA*1*000000101~\n")
}

/// A claim for a scan. The `original` goes in `REF*F8`, unless it is empty.
pub fn scan(account: &str, frequency: u8, original: &str, dollars: u32) -> String {
    let original = if original.is_empty() { String::new() } else { format!("REF*F8*{original}~") };
    format!(
        "CLM*{account}*{dollars}***11:B:{frequency}*Y*A*Y*Y~{original}\
         LX*1~SV1*HC:73721*{dollars}*UN*1***1~DTP*472*D8*20270104"
    )
}

pub const CLAIM: &str = "claim/r0/W1001/m7/m0/1";
