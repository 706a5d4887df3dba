//! A PostgreSQL server as its URL names it, and whom to trust on the way there.
//!
//! The driver reads URLs otherwise than libpq does, checks less, and passes over the settings that it lacks.
//! So every setting that bears on trust, or on which server is reached, is read here, and is kept, made stricter
//! or refused.

mod tunnel;
mod uri;

use std::collections::BTreeMap;
use std::net::IpAddr;
use std::path::PathBuf;
use std::sync::mpsc;
use std::time::Duration;
use std::{env, fmt, io};

use sqlx::ConnectOptions;
use sqlx::postgres::{PgConnectOptions, PgConnection, PgSslMode};
use tracing::field::Field;
use tracing::level_filters::LevelFilter;
use tracing::{Event, Subscriber};
use tracing_subscriber::layer::{Context, Layer, SubscriberExt};

use self::tunnel::{Authorities, Tunnel};
use crate::Error;

/// The parameters that take effect.
const USED: [&str; 13] = [
    "application_name",
    "connect_timeout",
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

/// Those that have no effect here, and no bearing on trust. The mirror finds a dead connection by its own timeout.
const IGNORED: [&str; 8] = [
    "client_encoding",
    "fallback_application_name",
    "keepalives",
    "keepalives_count",
    "keepalives_idle",
    "keepalives_interval",
    "sslcompression",
    "tcp_user_timeout",
];

/// What libpq can do and the driver cannot: each one's parameter, its variable, and the values
/// that ask for nothing.
const LACKING: [(&str, &str, &[&str]); 13] = [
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
    ("sslsni", "PGSSLSNI", &["1"]),
    ("target_session_attrs", "PGTARGETSESSIONATTRS", &["any", "primary", "read-write"]),
];

/// How long one of several hosts is given to answer, if `connect_timeout` does not say.
const HOST_PATIENCE: Duration = Duration::from_secs(10);

/// It is shown without its password.
#[derive(Clone)]
pub struct Postgres {
    /// Those that are tried first, if the URL names several hosts.
    preferred: Vec<Server>,
    last: Server,
    /// How long each host is given to answer.
    connect_timeout: Option<Duration>,
}

#[derive(Clone)]
struct Server {
    options: PgConnectOptions,
    /// If the driver cannot check the server's certificate as the settings ask.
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

    fn list(&self, parameter: &str, variable: &str) -> Vec<String> {
        self.get(parameter, variable)
            .iter()
            .flat_map(|it| it.split(','))
            .map(String::from)
            .collect()
    }

    /// What the driver makes of them, and of `.pgpass`, for one host. An empty value stands for its default.
    fn options(&self, host: &str, port: &str) -> Result<PgConnectOptions, Error> {
        let mut all = self.0.clone();
        let is_for_driver = |name: &str| !["connect_timeout", "hostaddr"].contains(&name);
        all.retain(|name, _| USED.contains(&name.as_str()) && is_for_driver(name));
        let usual_user = || PgConnectOptions::new_without_pgpass().get_username().to_owned();
        let database = self.get("dbname", "PGDATABASE").or(self.get("user", "PGUSER"));
        all.insert("dbname".into(), database.unwrap_or_else(usual_user));
        all.extend([("host".into(), host.into()), ("port".into(), port.into())]);
        all.retain(|_, value| !value.is_empty());
        Ok(parse_discreetly(&uri::of(&all))?.disable_statement_logging())
    }

    /// If none is named, libpq uses the `usual` one if it is there.
    fn file(&self, parameter: &str, variable: &str, usual: &str) -> Option<PathBuf> {
        self.get(parameter, variable).map(PathBuf::from).or_else(|| in_home(usual))
    }

    /// As in libpq, zero or less sets no limit.
    fn connect_timeout(&self) -> Result<Option<Duration>, Error> {
        let Some(seconds) = self.get("connect_timeout", "PGCONNECT_TIMEOUT") else {
            return Ok(None);
        };
        let unfit = |_| Error::Setting("connect_timeout must be a whole number of seconds".into());
        let seconds: i32 = seconds.trim().parse().map_err(unfit)?;
        Ok((seconds > 0).then(|| Duration::from_secs(seconds.unsigned_abs().into())))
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
                    "the mirror cannot do what {parameter} or {variable} asks: leave it out. To \
                     verify the server, use sslmode=verify-full"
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
        let settings = Settings(uri::parse(url)?);
        settings.check()?;
        let [hosts, addresses, mut ports] =
            [("host", "PGHOST"), ("hostaddr", "PGHOSTADDR"), ("port", "PGPORT")]
                .map(|(parameter, variable)| settings.list(parameter, variable));
        let count = hosts.len().max(addresses.len()).max(1);
        if let [port] = &ports[..] {
            ports = vec![port.clone(); count];
        }
        if [&hosts, &addresses, &ports].iter().any(|list| ![0, count].contains(&list.len())) {
            return Err(Error::Setting("its hosts, addresses and ports differ in number".into()));
        }
        let server = |place: usize| {
            let entries = [&hosts, &addresses, &ports].map(|it| it.get(place).map_or("", |it| it));
            Server::new(&settings, entries)
        };
        let preferred = (0..count - 1).map(server).collect::<Result<_, _>>()?;
        let connect_timeout = settings.connect_timeout()?;
        Ok(Postgres { preferred, last: server(count - 1)?, connect_timeout })
    }

    /// To the first host that answers, and is no standby.
    pub(crate) async fn connect(&self) -> Result<PgConnection, sqlx::Error> {
        let patience = self.connect_timeout.unwrap_or(HOST_PATIENCE);
        for server in &self.preferred {
            match within(patience, server.connect_to_write()).await {
                Ok(Some(connection)) => return Ok(connection),
                Err(error) if !is_away(&error) => return Err(error),
                _ => {}
            }
        }
        within(self.connect_timeout.unwrap_or(Duration::MAX), self.last.connect()).await
    }
}

/// A call that is late fails as a lost connection does.
pub(crate) async fn within<T>(
    limit: Duration,
    call: impl Future<Output = Result<T, sqlx::Error>>,
) -> Result<T, sqlx::Error> {
    let late = |_| sqlx::Error::Io(io::ErrorKind::TimedOut.into());
    tokio::time::timeout(limit, call).await.map_err(late)?
}

/// Whether an error in connecting says that the server is down or busy, and not that it is the wrong one.
pub(crate) fn is_away(error: &sqlx::Error) -> bool {
    let code = error.as_database_error().and_then(|it| it.code()).unwrap_or_default();
    match error {
        // A certificate that is not trusted is invalid data.
        sqlx::Error::Io(it) => it.kind() != io::ErrorKind::InvalidData,
        // The classes of a lost connection, of a lack of resources, and of starting or stopping.
        // And a standby is read-only until it takes over, and a lock is given up in the end.
        _ => ["08", "53", "57", "25006", "55P03"].iter().any(|it| code.starts_with(it)),
    }
}

impl Server {
    fn new(settings: &Settings, [host, address, port]: [&str; 3]) -> Result<Server, Error> {
        if !port.is_empty() && port.parse::<u16>().is_err() {
            return Err(Error::Setting("invalid port number".into()));
        }
        if !address.is_empty() && address.parse::<IpAddr>().is_err() {
            return Err(Error::Setting("hostaddr must be an IP address".into()));
        }
        // An address says where to connect. The host then only names the server, which a socket's folder cannot.
        let is_unnamed = !address.is_empty() && (host.is_empty() || host.starts_with('/'));
        let options = settings.options(if is_unnamed { address } else { host }, port)?;
        if options.get_socket().is_some() || options.get_host().starts_with('/') {
            return Ok(Server { options: options.ssl_mode(PgSslMode::Disable), tunnel: None });
        }

        let host = options.get_host().to_owned();
        let address = if address.is_empty() { host.clone() } else { address.into() };
        // The driver would take `sslrootcert=system` for a file's name.
        let options = options.host(&address).ssl_root_cert_from_pem(Vec::new());
        let direct = |mode| Server { options: options.clone().ssl_mode(mode), tunnel: None };
        let root = settings.file("sslrootcert", "PGSSLROOTCERT", "root.crt");
        let mode = match settings.get("sslmode", "PGSSLMODE") {
            Some(mode) => mode.parse()?,
            None if is_this_machine(&host) && is_this_machine(&address) => PgSslMode::Prefer,
            None => PgSslMode::VerifyFull,
        };
        let (mode, authorities) = match (mode, root) {
            (_, Some(root)) if root.as_os_str() == "system" => {
                (PgSslMode::VerifyFull, Authorities::System)
            }
            (PgSslMode::Disable, _) | (PgSslMode::Require, None) => return Ok(direct(mode)),
            (PgSslMode::Allow | PgSslMode::Prefer, None) => return Ok(direct(PgSslMode::Prefer)),
            // Any public authority will certify anyone for some name, so the name is checked too.
            (PgSslMode::VerifyCa | PgSslMode::VerifyFull, None) => {
                (PgSslMode::VerifyFull, Authorities::System)
            }
            (_, Some(_)) if in_home("root.crl").is_some() => {
                let why = "the mirror cannot check the revocations in ~/.postgresql/root.crl";
                return Err(Error::Setting(why.into()));
            }
            (_, Some(root)) => (mode, Authorities::In(root)),
        };
        // The driver knows no other authorities, and checks the name that it connects to.
        if matches!(authorities, Authorities::System) && address == host {
            return Ok(direct(mode));
        }
        let certificate = settings.file("sslcert", "PGSSLCERT", "postgresql.crt");
        let identity = certificate.zip(settings.file("sslkey", "PGSSLKEY", "postgresql.key"));
        let insists = !matches!(mode, PgSslMode::Allow | PgSslMode::Prefer);
        let server = (address, options.get_port());
        let tunnel = Tunnel::new(server, &host, &authorities, identity, insists)?;
        Ok(Server { tunnel: Some(tunnel), ..direct(PgSslMode::Disable) })
    }

    async fn connect(&self) -> Result<PgConnection, sqlx::Error> {
        let connection = match &self.tunnel {
            Some(tunnel) => tunnel.connect(self.options.clone()).await,
            None => self.options.connect().await,
        };
        connection.map_err(tunnel::with_remedy)
    }

    async fn connect_to_write(&self) -> Result<Option<PgConnection>, sqlx::Error> {
        let mut connection = self.connect().await?;
        let read_only: String =
            sqlx::query_scalar("SHOW transaction_read_only").fetch_one(&mut connection).await?;
        Ok((read_only == "off").then_some(connection))
    }
}

fn is_this_machine(host: &str) -> bool {
    host == "localhost" || host.parse::<IpAddr>().is_ok_and(|address| address.is_loopback())
}

impl fmt::Display for Postgres {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let it = &self.last.options;
        let name = it.get_database().unwrap_or(it.get_username());
        let all = self.preferred.iter().map(|server| &server.options).chain([it]);
        let hosts = Vec::from_iter(all.map(|it| format!("{}:{}", it.get_host(), it.get_port())));
        write!(formatter, "postgres://{}/{name}", hosts.join(","))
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
