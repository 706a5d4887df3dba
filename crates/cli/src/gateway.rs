//! `ledgerline gateway`: a member's own HTTP front door, with the console.

pub mod claims;
mod fhir;
mod harbor;

use std::net::SocketAddr;
use std::path::PathBuf;
use std::sync::Arc;

use anyhow::Context;
use ledgerline_client::{Client, read_charter, read_key};
use ledgerline_gateway::{Application, Gateway, Token};
use ledgerline_harbor::Directory;
use tokio::net::TcpListener;
use tokio::signal::unix::{SignalKind, signal};

#[derive(clap::Args)]
pub struct Arguments {
    /// The consortium's charter.
    #[arg(long, value_name = "FILE", env = "LEDGERLINE_CHARTER")]
    charter: PathBuf,

    /// The member's secret key. Whoever has the token acts as this member.
    #[arg(long, value_name = "FILE", env = "LEDGERLINE_KEY")]
    key: PathBuf,

    /// The file that holds the token. If there is none, one is made.
    #[arg(long, value_name = "FILE", default_value = "gateway.token")]
    token_file: PathBuf,

    /// It speaks plain HTTP, so put a TLS proxy in front of any address but loopback.
    #[arg(long, value_name = "ADDRESS", default_value = "127.0.0.1:7600")]
    listen: SocketAddr,

    /// What the references in your FHIR Claims mean on the exchange. See docs/fhir.md.
    #[arg(long, value_name = "FILE")]
    directory: Option<PathBuf>,
}

pub fn run(arguments: Arguments) -> anyhow::Result<()> {
    tokio::runtime::Runtime::new()?.block_on(serve(arguments))
}

async fn serve(arguments: Arguments) -> anyhow::Result<()> {
    let Arguments { charter, key, token_file, listen, directory } = arguments;
    let directory = directory.map(|path| crate::shell::read_file(&path, Directory::from_json));
    let directory = directory.transpose()?.unwrap_or_default();
    let client = Client::connect(Arc::new(read_charter(charter)?), &read_key(key)?).await?;
    let token = Token::read_or_create(&token_file)?;
    let listener = bind(listen).await?;
    if !listen.ip().is_loopback() {
        tracing::warn!("beyond loopback, the token and the data are safe only behind a TLS proxy");
    }
    let mut interrupt = signal(SignalKind::interrupt())?;
    let mut terminate = signal(SignalKind::terminate())?;
    let stop = async move {
        tokio::select! { _ = interrupt.recv() => {}, _ = terminate.recv() => {} }
    };
    println!("The gateway of {} is at http://{}", client.name(), listener.local_addr()?);
    println!("Its token is in {}. Press Ctrl-C to stop it.", token_file.display());
    gateway(client, token, directory).serve(listener, stop).await;
    Ok(())
}

/// With routes for claims, and claims in its console, if the consortium has any.
pub fn gateway(client: Client, token: Token, directory: Directory) -> Gateway {
    let tables = &client.charter().terms().tables;
    let runs_harbor = ledgerline_harbor::tables()
        .iter()
        .all(|ours| tables.iter().any(|table| table.pattern == ours.pattern));
    let gateway = Gateway::new(client.clone(), token);
    if !runs_harbor {
        return gateway;
    }
    let routes = harbor::routes(client.clone()).merge(fhir::routes(client.clone(), directory));
    let application = Application { routes, open: fhir::open_routes(), wrap: fhir::with_outcomes };
    gateway.with_application(application).with_panel(claims::panel(client))
}

pub async fn bind(address: SocketAddr) -> anyhow::Result<TcpListener> {
    TcpListener::bind(address).await.with_context(|| format!("cannot listen on {address}"))
}
