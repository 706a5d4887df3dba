//! An OpenID Connect issuer that we did not write, and a certificate for it and for the gateway.

use std::fs;
use std::process::Command;

use ledgerline_protocol::MemberId;
use serde_json::Value;
use tempfile::TempDir;

use super::TestCluster;
use super::gateway::{Gateway, Running};
use super::tools::{install, repository, succeed};

const CERTIFICATES: &str = "
    new='openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -noenc -days 2'
    $new -subj /CN=authority -keyout ca.key -out ca.crt
    $new -subj /CN=loopback -keyout tls.key -out tls.crt -CA ca.crt -CAkey ca.key \
        -addext basicConstraints=CA:false -addext subjectAltName=IP:127.0.0.1
";

pub struct Issuer {
    origin: String,
    pub process: Running,
    dir: TempDir,
}

pub fn audience(member: MemberId) -> String {
    format!("urn:ledgerline:m{}", member.0)
}

impl Issuer {
    pub fn start() -> Issuer {
        let (installed, dir) = (install("issuer"), tempfile::tempdir().unwrap());
        succeed(Command::new("sh").args(["-euc", CERTIFICATES]).current_dir(&dir));
        let script = dir.path().join("issuer.mjs");
        fs::copy(repository().join("crates/cli/tests/common/issuer/issuer.mjs"), &script).unwrap();
        let modules = dir.path().join("node_modules");
        std::os::unix::fs::symlink(installed.join("node_modules"), modules).unwrap();
        let mut process = Running::start(Command::new("node").arg(script).current_dir(&dir));
        Issuer { origin: process.wait_to_hear("The issuer is at"), process, dir }
    }

    pub fn url(&self) -> String {
        format!("{}/harbor", self.origin)
    }

    pub fn file(&self, name: &str) -> String {
        self.dir.path().join(name).display().to_string()
    }

    /// One that serves TLS, and takes only this issuer's tokens. Its `token` has every scope.
    pub fn gateway(&self, cluster: &TestCluster, member: MemberId) -> Gateway {
        self.gateway_with(cluster, member, &[])
    }

    pub fn gateway_with(&self, cluster: &TestCluster, member: MemberId, more: &[&str]) -> Gateway {
        let flags = [
            ["--tls-certificate", &self.file("tls.crt")],
            ["--tls-key", &self.file("tls.key")],
            ["--oidc-issuer", &self.url()],
            ["--oidc-audience", &audience(member)],
            ["--oidc-ca", &self.file("ca.crt")],
        ];
        let mut gateway = Gateway::launch(cluster, member, &[flags.as_flattened(), more].concat());
        fs::copy(self.file("ca.crt"), gateway.file("ca.crt")).unwrap();
        gateway.token = self.token(member, "read bill pay write monitor", &[]);
        gateway.when_ready()
    }

    pub fn token(&self, member: MemberId, scopes: &str, more: &[&str]) -> String {
        self.token_from("harbor", member, scopes, more)
    }

    pub fn token_from(
        &self,
        tenant: &str,
        member: MemberId,
        scopes: &str,
        more: &[&str],
    ) -> String {
        let scopes = Vec::from_iter(scopes.split(' ').map(|name| format!("ledgerline.{name}")));
        let (scope, resource) = (scopes.join(" "), audience(member));
        let form = format!("grant_type=client_credentials&resource={resource}&scope={scope}");
        let answer = self.post(&format!("{tenant}/token"), &[&[&*form], more].concat().join("&"));
        let parsed: Value = serde_json::from_str(&answer).unwrap();
        parsed["access_token"].as_str().unwrap_or_else(|| panic!("{answer}")).into()
    }

    pub fn replace_keys(&self) {
        self.post("rotate", "");
    }

    fn post(&self, path: &str, form: &str) -> String {
        let mut curl = Command::new("curl");
        curl.args(["--silent", "--show-error", "--noproxy", "*", "--cacert", &self.file("ca.crt")]);
        curl.args(["--user", "anything:secret", "--data", form]);
        succeed(curl.arg(format!("{}/{path}", self.origin)))
    }
}
