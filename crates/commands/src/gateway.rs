//! `ledgerline gateway`: a member's own HTTP front door, with the console.

use std::net::SocketAddr;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, ensure};
use ledgerline_client::{Client, read_charter, read_key};
use ledgerline_gateway::{Access, AccessLog, Gateway, Issuer, IssuerSettings, Tls, Token};
use ledgerline_protocol::SecretKey;
use tokio::net::{TcpListener, TcpSocket};
use tokio::signal::unix::{SignalKind, signal};

const TOKEN_FILE: &str = "gateway.token";

/// Connections that may wait to be taken. Any more are dropped, and their callers try again a second
/// or more later. With the usual 128, a burst of strangers did that to everyone.
const BACKLOG: u32 = 4_096;

const CHARTER_AWAITED_FOR: Duration = Duration::from_secs(5);

/// What an application adds to a gateway.
pub trait Extension {
    /// Whether the client's charter has the application's tables.
    fn is_in_charter(&self, client: &Client) -> bool;

    /// Adds its routes, and its part of the console.
    fn add_to(self, gateway: Gateway, client: Client) -> Gateway;
}

// `More` are the application's options.
#[derive(clap::Args)]
pub struct Arguments<More: clap::Args> {
    /// The consortium's charter.
    #[arg(long, value_name = "FILE", env = "LEDGERLINE_CHARTER")]
    charter: PathBuf,

    /// The member's secret key. Whoever has a token acts as this member.
    #[arg(long, value_name = "FILE", env = "LEDGERLINE_KEY", hide_env_values = true)]
    key: PathBuf,

    #[command(flatten)]
    keyring: crate::keyring::KeyringFile,

    /// Any address but loopback needs --tls-certificate or --behind-proxy.
    #[arg(long, value_name = "ADDRESS", default_value = "127.0.0.1:7600")]
    listen: SocketAddr,

    #[command(flatten)]
    more: More,

    /// Append a line here, in JSON, for who did what. It holds no patient's data.
    #[arg(long, value_name = "FILE")]
    access_log: Option<PathBuf>,

    #[command(flatten)]
    transport: Transport,

    #[command(flatten)]
    tokens: Tokens,
}

#[derive(clap::Args)]
#[command(next_help_heading = "TLS")]
struct Transport {
    /// The gateway's certificate in PEM, followed by any intermediate ones.
    #[arg(long, value_name = "FILE", requires = "tls_key")]
    tls_certificate: Option<PathBuf>,

    /// Its private key, in PEM.
    #[arg(long, value_name = "FILE", requires = "tls_certificate")]
    tls_key: Option<PathBuf>,

    /// Speak plain HTTP beyond loopback, because a proxy sees to TLS.
    #[arg(long, conflicts_with = "tls_certificate")]
    behind_proxy: bool,
}

#[derive(clap::Args)]
#[command(next_help_heading = "Tokens")]
struct Tokens {
    /// The file of a token that has every scope. If there is none, one is made
    /// [default: gateway.token, but none with --oidc-issuer]
    #[arg(long, value_name = "FILE")]
    token_file: Option<PathBuf>,

    /// Take the access tokens of this OpenID Connect issuer. See docs/build/access.md.
    #[arg(long, value_name = "URL", requires_all = ["oidc_audience", "access_log"])]
    oidc_issuer: Option<String>,

    /// What their `aud` must include. Give each member's gateways a name of their own.
    #[arg(long, value_name = "NAME", requires = "oidc_issuer")]
    #[arg(value_parser = clap::builder::NonEmptyStringValueParser::new())]
    oidc_audience: Option<String>,

    /// The claim that lists their scopes. Some issuers call it `scp` or `roles`.
    #[arg(long, value_name = "NAME", default_value = "scope", requires = "oidc_issuer")]
    oidc_scope_claim: String,

    /// The authorities, in PEM, that may vouch for the issuer's certificate [default: the system's]
    #[arg(long, value_name = "FILE", requires = "oidc_issuer")]
    oidc_ca: Option<PathBuf>,
}

impl Transport {
    fn tls(&self, listen: SocketAddr) -> anyhow::Result<Option<Tls>> {
        if let (Some(chain), Some(key)) = (&self.tls_certificate, &self.tls_key) {
            return Ok(Some(Tls::read(chain, key)?));
        }
        ensure!(
            listen.ip().is_loopback() || self.behind_proxy,
            "on {listen}, tokens and patients' records would cross the network in the clear: give \
             --tls-certificate and --tls-key, or --behind-proxy"
        );
        Ok(None)
    }
}

impl Tokens {
    /// With a sentence that says which they are.
    async fn access(self) -> anyhow::Result<(Access, String)> {
        let (mut access, mut sources) = (Access { token: None, issuer: None }, Vec::new());
        if let Some((url, audience)) = self.oidc_issuer.zip(self.oidc_audience) {
            sources.push(format!("tokens from {url} for {audience}"));
            let (scope_claim, authorities) = (self.oidc_scope_claim, self.oidc_ca);
            let settings = IssuerSettings { url, audience, scope_claim, authorities };
            access.issuer = Some(Issuer::discover(settings).await?);
        }
        let by_default = access.issuer.is_none().then(|| TOKEN_FILE.into());
        if let Some(path) = self.token_file.or(by_default) {
            sources.push(format!("the token in {}", path.display()));
            access.token = Some(Token::read_or_create(&path)?);
        }
        Ok((access, format!("It takes {}.", sources.join(", and "))))
    }
}

pub fn run<More: clap::Args, E: Extension>(
    arguments: Arguments<More>,
    extension: fn(More) -> anyhow::Result<E>,
) -> anyhow::Result<()> {
    tokio::runtime::Runtime::new()?.block_on(serve(arguments, extension))
}

async fn serve<More: clap::Args, E: Extension>(
    arguments: Arguments<More>,
    extension: fn(More) -> anyhow::Result<E>,
) -> anyhow::Result<()> {
    let Arguments { charter, key: key_file, keyring, listen, more, access_log, transport, tokens } =
        arguments;
    let tls = transport.tls(listen)?;
    let extension = extension(more)?;
    let key = read_key(&key_file)?;
    let client = Client::connect(Arc::new(read_charter(&charter)?), &key).await?;
    client.keep_charter_in(charter);
    keyring.give(&client, &key_file)?;
    // The application's tables may have come with a later charter. In an outage it must start all the same.
    if !extension.is_in_charter(&client) {
        _ = client.learn_charter(CHARTER_AWAITED_FOR).await;
    }
    let (access, it_takes) = tokens.access().await?;
    let access_log = access_log.as_deref().map(AccessLog::open).transpose()?;
    let listener = bind(listen)?;
    let mut interrupt = signal(SignalKind::interrupt())?;
    let mut terminate = signal(SignalKind::terminate())?;
    let stop = async move {
        tokio::select! { _ = interrupt.recv() => {}, _ = terminate.recv() => {} }
    };
    let scheme = if tls.is_some() { "https" } else { "http" };
    println!("The gateway of {} is at {scheme}://{}", client.name(), listener.local_addr()?);
    println!("{it_takes} Press Ctrl-C to stop it.");
    let gateway =
        gateway(client, &key, access, extension).with_tls(tls).with_access_log(access_log);
    gateway.serve(listener, stop).await;
    Ok(())
}

/// With the application's routes, if the consortium has its tables.
pub fn gateway(
    client: Client,
    key: &SecretKey,
    access: Access,
    extension: impl Extension,
) -> Gateway {
    let gateway = Gateway::new(client.clone(), key, access);
    if extension.is_in_charter(&client) { extension.add_to(gateway, client) } else { gateway }
}

pub fn bind(address: SocketAddr) -> anyhow::Result<TcpListener> {
    let listen = || {
        let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
        socket.set_reuseaddr(true)?;
        socket.bind(address)?;
        socket.listen(BACKLOG)
    };
    listen().with_context(|| format!("cannot listen on {address}"))
}

#[cfg(test)]
mod tests {
    use std::net::TcpStream;

    use super::*;

    #[tokio::test]
    async fn a_burst_of_connections_waits_to_be_taken() {
        let listener = bind(([127, 0, 0, 1], 0).into()).unwrap();
        let address = listener.local_addr().unwrap();
        for _ in 0..500 {
            TcpStream::connect_timeout(&address, Duration::from_secs(20)).unwrap();
        }
    }
}
