//! Whom the mirror gives its password to. The server is a mock on loopback, which asks for it in the clear.

use std::io::{self, Read, Write};
use std::net::{TcpListener, TcpStream};
use std::path::Path;
use std::process::Command;
use std::sync::{Arc, mpsc};
use std::{fs, thread};

use ledgerline_input::pem;
use rustls::{ServerConfig, ServerConnection, StreamOwned};

use crate::common::databases::PASSWORD;
use crate::common::tools::succeed;
use crate::common::{BINARY, TestCluster};
use crate::exchange::harbor_plan;

fn message(stream: &mut impl Read) -> io::Result<Vec<u8>> {
    let mut length = [0; 4];
    stream.read_exact(&mut length)?;
    let mut body = vec![0; u32::from_be_bytes(length) as usize - 4];
    stream.read_exact(&mut body).map(|()| body)
}

/// Tells before it hangs up, so that a mirror that has exited has been heard.
fn ask_for_password(stream: &mut (impl Read + Write), tell: impl Fn()) -> io::Result<()> {
    stream.write_all(b"R\0\0\0\x08\0\0\0\x03")?;
    stream.read_exact(&mut [0])?;
    message(stream).map(|it| it.starts_with(PASSWORD.as_bytes()).then(tell)).map(drop)
}

fn serve(
    mut stream: TcpStream,
    tls: Option<Arc<ServerConfig>>,
    heard: &mpsc::Sender<&str>,
) -> io::Result<()> {
    let asks_for_tls = message(&mut stream)?.len() == 4;
    if asks_for_tls {
        stream.write_all(if tls.is_some() { b"S" } else { b"N" })?;
        if let Some(tls) = tls {
            let mut stream = StreamOwned::new(ServerConnection::new(tls).unwrap(), stream);
            message(&mut stream)?;
            return ask_for_password(&mut stream, || heard.send("encrypted").unwrap());
        }
        message(&mut stream)?;
    }
    ask_for_password(&mut stream, || heard.send("clear").unwrap())
}

/// Its port, and how it was given each password.
fn mock(folder: &Path, name: &str, offers_tls: bool) -> (u16, mpsc::Receiver<&'static str>) {
    let chain = pem::certificates(&folder.join(format!("{name}.pem"))).unwrap();
    let key = pem::private_key(&folder.join(format!("{name}.key"))).unwrap();
    let provider = rustls::crypto::aws_lc_rs::default_provider().into();
    let builder =
        ServerConfig::builder_with_provider(provider).with_safe_default_protocol_versions();
    let tls = builder.unwrap().with_no_client_auth().with_single_cert(chain, key).unwrap();
    let tls = offers_tls.then(|| Arc::new(tls));
    let (listener, (tell, heard)) = (TcpListener::bind("127.0.0.1:0").unwrap(), mpsc::channel());
    let port = listener.local_addr().unwrap().port();
    thread::spawn(move || {
        listener.incoming().for_each(|it| _ = serve(it.unwrap(), tls.clone(), &tell))
    });
    (port, heard)
}

#[test]
fn the_password_goes_only_to_a_server_that_the_settings_trust() {
    let (cluster, folder) = (TestCluster::create(&harbor_plan(1, 8)), tempfile::tempdir().unwrap());
    let script = "new='openssl req -x509 -nodes -newkey ec -pkeyopt ec_paramgen_curve:P-256'
        for name in right wrong; do $new -subj /CN=$name -keyout $name.key -out $name.pem; done
        $new -subj /CN=server -keyout server.key -out server.pem -CA right.pem -CAkey right.key \\
            -addext subjectAltName=IP:127.0.0.1,DNS:db.test -addext basicConstraints=CA:FALSE
        $new -subj /CN=named -keyout named.key -out named.pem -CA right.pem -CAkey right.key \\
            -addext subjectAltName=DNS:db.test -addext basicConstraints=CA:FALSE
        mkdir -p home/.postgresql; cp wrong.pem home/.postgresql/root.crt";
    succeed(Command::new("sh").args(["-ec", script]).current_dir(&folder));
    let marked =
        format!("\u{feff}{}", fs::read_to_string(folder.path().join("right.pem")).unwrap());
    fs::write(folder.path().join("marked.pem"), marked).unwrap();
    let (secure, plain) =
        (mock(folder.path(), "server", true), mock(folder.path(), "server", false));
    let self_signed = mock(folder.path(), "right", true);
    let named = mock(folder.path(), "named", true);
    let second_host = format!("host={},127.0.0.1", folder.path().display());

    // A name that is not this machine's, though the connection goes to the mock.
    let (far, public) = ("host=db.test&hostaddr=127.0.0.1", "SSL_CERT_FILE=right.pem");
    for ((port, heard), parameters, variable, expected) in [
        (&secure, "", "", "encrypted"),
        (&plain, "", "", "clear"),
        (&secure, far, "", "certificate"),
        (&plain, far, "", "does not support TLS"),
        (&secure, far, public, "encrypted"),
        (&named, far, public, "encrypted"),
        (&named, &format!("{far}&sslrootcert=system"), public, "encrypted"),
        (&named, "sslmode=verify-full", public, "certificate"),
        (&secure, "host=other.test&hostaddr=127.0.0.1", public, "certificate"),
        (&secure, far, "PGSSLROOTCERT=marked.pem", "encrypted"),
        (&plain, far, "PGSSLMODE=disable", "clear"),
        (&secure, "host=other.test&hostaddr=127.0.0.1&sslrootcert=right.pem", "", "certificate"),
        (&secure, "sslmode=require", "", "encrypted"),
        (&secure, "sslmode=require", "HOME=home", "certificate"),
        (&secure, "sslmode=require&sslrootcert=right.pem", "", "encrypted"),
        (&plain, "sslmode=require&sslrootcert=right.pem", "", "does not support TLS"),
        (&secure, "sslmode=require&sslrootcert=wrong.pem", public, "certificate"),
        (&secure, "sslmode=require&sslrootcert=none.pem", "", "none.pem"),
        (&secure, "sslmode=verify-ca&sslrootcert=wrong.pem", public, "certificate"),
        (&secure, "sslmode=verify-full&sslrootcert=wrong.pem", public, "certificate"),
        (&secure, "sslrootcert=wrong.pem", "", "certificate"),
        (&secure, "sslrootcert=system", "", "certificate"),
        (&secure, "sslrootcert=system", public, "encrypted"),
        (&self_signed, "sslmode=verify-ca&sslrootcert=right.pem", "", "encrypted"),
        (&self_signed, "sslmode=verify-ca&sslrootcert=wrong.pem", "", "subjectAltName"),
        (&secure, "host=/nowhere&hostaddr=127.0.0.1&sslmode=require", "", "encrypted"),
        (&plain, "host=/nowhere&sslmode=require", "PGHOSTADDR=127.0.0.1", "does not support TLS"),
        (&secure, &second_host, "", "encrypted"),
        (&secure, "sslmode=allow", "", "encrypted"),
        (&secure, "", "PGSSLMODE=verify_full", "verify_full"),
        (&secure, "sslmod=verify-full", "", "unrecognized"),
        (&secure, "channel_binding=require", "", "channel_binding"),
        (&secure, "", "PGREQUIREAUTH=scram-sha-256", "require_auth"),
        (&secure, "target_session_attrs=standby", "", "target_session_attrs"),
        (&secure, "target_session_attrs=read-write&connect_timeout=0", "", "encrypted"),
        (&secure, "connect_timeout=soon", "", "whole number of seconds"),
    ] {
        let url = format!("postgres://office:{PASSWORD}@127.0.0.1:{port}/db?{parameters}");
        let mut command = Command::new(BINARY);
        command.args(["mirror", "--once", &url]).current_dir(&folder).env_clear().env("HOME", ".");
        command.env("LEDGERLINE_CHARTER", cluster.charter_path()).envs(variable.split_once('='));
        let said = String::from_utf8(command.output().unwrap().stderr).unwrap();
        let is_as_expected = match heard.try_recv() {
            Ok(how) => how == expected,
            Err(_) => said.contains(expected),
        };
        assert!(is_as_expected && !said.contains(PASSWORD), "{parameters} {variable}: {said}");
    }
}
