//! Speaking to a gateway byte by byte, and reading its access log.

use std::fs;
use std::io::{Read, Write};
use std::net::TcpStream;

use ledgerline_protocol::MemberId;
use serde_json::{Value, json};

use super::gateway::{Gateway, patiently};
use super::issuer::{Issuer, audience};
use super::{PATIENCE, TestCluster};

pub fn access_log(gateway: &Gateway) -> Vec<Value> {
    let text = fs::read_to_string(gateway.file("access.log")).unwrap();
    text.lines().map(|line| serde_json::from_str(line).unwrap()).collect()
}

pub fn put(key: &str) -> Value {
    json!({"writes": [{"op": "put", "key": format!("rec/r0/g/{key}"), "value": {"text": "x"}}]})
}

/// Without TLS, so that a test can speak to it byte by byte.
pub fn plain_gateway(cluster: &TestCluster, issuer: &Issuer, member: MemberId) -> Gateway {
    let flags = [
        ["--oidc-issuer", &issuer.url()],
        ["--oidc-audience", &audience(member)],
        ["--oidc-ca", &issuer.file("ca.crt")],
        ["--token-file", "gateway.token"],
    ];
    Gateway::of(cluster, member, flags.as_flattened())
}

pub fn request(route: &str, token: &str, body: &str) -> String {
    let headers = format!("Authorization: Bearer {token}\r\nContent-Length: {}", body.len());
    format!("{route} HTTP/1.1\r\n{headers}\r\n\r\n{body}")
}

impl Gateway {
    pub fn send(&self, text: &str) -> TcpStream {
        let mut caller = TcpStream::connect(self.url.strip_prefix("http://").unwrap()).unwrap();
        caller.set_read_timeout(Some(PATIENCE)).unwrap();
        caller.write_all(text.as_bytes()).unwrap();
        caller
    }

    pub fn logged(&self, event: &str) -> Vec<Value> {
        access_log(self).into_iter().filter(|line| line["event"] == event).collect()
    }

    /// JSON makes each of its bytes six.
    pub fn create_controls(&self, key: &str, bytes: usize) {
        let write = json!({"op": "create", "key": key, "value": {"text": "\x01".repeat(bytes)}});
        let body = self.file("body");
        std::fs::write(&body, json!({"writes": [write]}).to_string()).unwrap();
        let body = format!("@{}", body.display());
        patiently(|| self.json("/v1/commit", &["--json", &body]));
    }
}

/// How many answers come before the gateway hangs up.
pub fn answers(mut caller: TcpStream) -> usize {
    let mut heard = Vec::new();
    let _ = caller.read_to_end(&mut heard);
    String::from_utf8_lossy(&heard).matches("HTTP/1.1 ").count()
}
