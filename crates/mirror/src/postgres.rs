//! A PostgreSQL server as its URL names it, and whom to trust on the way there.
//!
//! The driver reads libpq's URLs, but checks less than libpq does, and passes over the settings that it lacks.
//! So every setting that bears on trust is read here, and is kept, made stricter or refused.

mod tunnel;

use std::collections::BTreeMap;
use std::net::IpAddr;
use std::path::PathBuf;
use std::sync::mpsc;
use std::{env, fmt};

use sqlx::ConnectOptions;
use sqlx::postgres::{PgConnectOptions, PgConnection, PgSslMode};
use tracing::field::Field;
use tracing::level_filters::LevelFilter;
use tracing::{Event, Subscriber};
use tracing_subscriber::layer::{Context, Layer, SubscriberExt};
use url::Url;

use self::tunnel::Tunnel;
use crate::Error;

/// The parameters that take effect.
const USED: [&str; 12] = [
    "application_name",
    "dbname",
    "host",
    "hostaddr",
    "options",
    "password",
    "port",
    "sslcert",
    "sslkey",
    "sslmode",
    "sslrootcert",
    "user",
];

/// Those that have no effect here, and no bearing on trust.
const IGNORED: [&str; 11] = [
    "client_encoding",
    "connect_timeout",
    "fallback_application_name",
    "keepalives",
    "keepalives_count",
    "keepalives_idle",
    "keepalives_interval",
    "sslcompression",
    "sslsni",
    "target_session_attrs",
    "tcp_user_timeout",
];

/// The checks that libpq can make and the driver cannot: each one's parameter, its variable, and the values
/// that ask for nothing.
const LACKING: [(&str, &str, &[&str]); 11] = [
    ("channel_binding", "PGCHANNELBINDING", &["disable", "prefer"]),
    ("gssencmode", "PGGSSENCMODE", &["disable", "prefer"]),
    ("require_auth", "PGREQUIREAUTH", &[]),
    ("requirepeer", "PGREQUIREPEER", &[]),
    ("requiressl", "PGREQUIRESSL", &["0"]),
    ("service", "PGSERVICE", &[]),
    ("ssl_max_protocol_version", "PGSSLMAXPROTOCOLVERSION", &["TLSv1.3"]),
    ("ssl_min_protocol_version", "PGSSLMINPROTOCOLVERSION", &["TLSv1", "TLSv1.1", "TLSv1.2"]),
    ("sslcertmode", "PGSSLCERTMODE", &["allow"]),
    ("sslcrl", "PGSSLCRL", &[]),
    ("sslcrldir", "PGSSLCRLDIR", &[]),
];

/// It is shown without its password.
#[derive(Clone)]
pub struct Postgres {
    options: PgConnectOptions,
    /// If the server must have its certificate from one of some named authorities.
    tunnel: Option<Tunnel>,
}

/// A URL's parameters.
struct Settings(BTreeMap<String, String>);

impl Settings {
    fn get(&self, parameter: &str, variable: &str) -> Option<String> {
        self.0
            .get(parameter)
            .cloned()
            .or_else(|| env::var(variable).ok())
            .filter(|it| !it.is_empty())
    }

    /// If none is named, libpq uses the `usual` one if it is there.
    fn file(&self, parameter: &str, variable: &str, usual: &str) -> Option<PathBuf> {
        self.get(parameter, variable).map(PathBuf::from).or_else(|| in_home(usual))
    }

    /// An unknown name is not repeated, since it may be the end of a password.
    fn check(&self) -> Result<(), Error> {
        let is_known = |name: &str| {
            USED.contains(&name) || IGNORED.contains(&name) || LACKING.iter().any(|it| it.0 == name)
        };
        if !self.0.keys().all(|name| is_known(name)) {
            let known = USED.join(", ");
            return Err(Error::Setting(format!("a parameter is unrecognized: it takes {known}")));
        }
        for (parameter, variable, harmless) in LACKING {
            if self.get(parameter, variable).is_some_and(|it| !harmless.contains(&it.as_str())) {
                return Err(Error::Setting(format!(
                    "the mirror cannot do what {parameter} or {variable} asks: leave it out, and \
                     use sslmode=verify-full"
                )));
            }
        }
        Ok(())
    }
}

fn in_home(name: &str) -> Option<PathBuf> {
    Some(env::home_dir()?.join(".postgresql").join(name)).filter(|path| path.exists())
}

impl Postgres {
    pub(crate) fn from_url(url: &str) -> Result<Postgres, Error> {
        let parsed = Url::parse(url).map_err(|error| Error::Setting(error.to_string()))?;
        let settings = Settings(parsed.query_pairs().into_owned().collect());
        settings.check()?;
        let options = parse_discreetly(url)?.disable_statement_logging();
        if options.get_socket().is_some() || options.get_host().starts_with('/') {
            return Ok(Postgres { options: options.ssl_mode(PgSslMode::Disable), tunnel: None });
        }

        let host = options.get_host().trim_matches(['[', ']']).to_owned();
        let address = settings.get("hostaddr", "PGHOSTADDR").unwrap_or(host.clone());
        let root = settings.file("sslrootcert", "PGSSLROOTCERT", "root.crt");
        let mode = match settings.get("sslmode", "PGSSLMODE") {
            Some(mode) => mode.parse()?,
            None if is_this_machine(&host) && is_this_machine(&address) => PgSslMode::Prefer,
            None => PgSslMode::VerifyFull,
        };
        let (mode, tunnel) = match (mode, root) {
            (_, Some(root)) if root.as_os_str() == "system" => {
                let options = options.ssl_root_cert_from_pem(Vec::new());
                return Ok(Postgres {
                    options: options.ssl_mode(PgSslMode::VerifyFull),
                    tunnel: None,
                });
            }
            (PgSslMode::Disable, _) => (mode, None),
            (_, Some(_)) if in_home("root.crl").is_some() => {
                let why = "the mirror cannot check the revocations in ~/.postgresql/root.crl";
                return Err(Error::Setting(why.into()));
            }
            (_, Some(root)) => {
                let certificate = settings.file("sslcert", "PGSSLCERT", "postgresql.crt");
                let identity =
                    certificate.zip(settings.file("sslkey", "PGSSLKEY", "postgresql.key"));
                let insists = !matches!(mode, PgSslMode::Allow | PgSslMode::Prefer);
                let server = (address, options.get_port());
                (PgSslMode::Disable, Some(Tunnel::new(server, &host, &root, identity, insists)?))
            }
            (PgSslMode::Allow | PgSslMode::Prefer, None) => (PgSslMode::Prefer, None),
            (PgSslMode::Require, None) => (mode, None),
            // Any public authority will certify anyone for some name, so the name is checked too.
            (PgSslMode::VerifyCa | PgSslMode::VerifyFull, None) => (PgSslMode::VerifyFull, None),
        };
        Ok(Postgres { options: options.ssl_mode(mode), tunnel })
    }

    pub(crate) async fn connect(&self) -> Result<PgConnection, sqlx::Error> {
        let Some(tunnel) = &self.tunnel else { return self.options.connect().await };
        tunnel.connect(self.options.clone()).await
    }
}

fn is_this_machine(host: &str) -> bool {
    host == "localhost" || host.parse::<IpAddr>().is_ok_and(|address| address.is_loopback())
}

impl fmt::Display for Postgres {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let it = &self.options;
        let name = it.get_database().unwrap_or(it.get_username());
        write!(formatter, "postgres://{}:{}/{name}", it.get_host(), it.get_port())
    }
}

/// The driver warns of a parameter that it does not use, and of a bad line in `.pgpass`, and quotes them.
/// Either may hold a password, so its warnings are repeated without those fields.
fn parse_discreetly(url: &str) -> Result<PgConnectOptions, sqlx::Error> {
    struct Warnings(mpsc::Sender<String>);

    impl<S: Subscriber> Layer<S> for Warnings {
        fn on_event(&self, event: &Event<'_>, _: Context<'_, S>) {
            let mut words = Vec::new();
            event.record(&mut |field: &Field, value: &dyn fmt::Debug| {
                if ["message", "path"].contains(&field.name()) {
                    words.push(format!("{value:?}"));
                }
            });
            let _ = self.0.send(words.join(": "));
        }
    }

    let (sender, warnings) = mpsc::channel();
    let listener = tracing_subscriber::registry().with(Warnings(sender)).with(LevelFilter::WARN);
    let options = tracing::subscriber::with_default(listener, || url.parse());
    warnings.try_iter().for_each(|warning| tracing::warn!("{warning}"));
    options
}
