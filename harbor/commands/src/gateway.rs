//! Harbor's routes in a member's gateway, and its claims in the console.

mod claims;
mod discretion;
mod fhir;
mod harbor;
mod running;

use std::path::PathBuf;

use ledgerline_client::Client;
use ledgerline_commands::files;
use ledgerline_commands::gateway::Extension;
use ledgerline_gateway::{Application, Gateway};
use ledgerline_harbor::{Directory, claims_tables};

#[derive(clap::Args)]
pub struct Options {
    /// What the references in your FHIR Claims mean on the exchange. See harbor/docs/fhir.md.
    #[arg(long, value_name = "FILE")]
    directory: Option<PathBuf>,
}

#[derive(Default)]
pub struct Billing {
    directory: Directory,
}

impl Billing {
    pub fn new(Options { directory }: Options) -> anyhow::Result<Billing> {
        let directory = directory.map(|path| files::read(&path, Directory::from_json));
        Ok(Billing { directory: directory.transpose()?.unwrap_or_default() })
    }
}

impl Extension for Billing {
    fn is_in_charter(&self, client: &Client) -> bool {
        let tables = &client.charter().terms().tables;
        let is_there = |pattern: &String| tables.iter().any(|table| table.pattern == *pattern);
        claims_tables(client.vault().hides_names()).iter().all(|ours| is_there(&ours.pattern))
    }

    fn add_to(self, gateway: Gateway, client: Client) -> Gateway {
        let routes = harbor::routes(client.clone())
            .merge(running::routes(client.clone()))
            .merge(fhir::routes(client.clone(), self.directory));
        let open = harbor::open_routes(&routes).merge(fhir::open_routes());
        let application =
            Application { stored_key: harbor::stored_key, routes, open, wrap: fhir::with_outcomes };
        gateway.with_application(application).with_panel(claims::panel(client))
    }
}
