//! TLS to a server that must have its certificate from the authorities in one file, and from no other.
//!
//! The driver always trusts the system's authorities as well, and takes no stream but one that it opens. So
//! it is given a Unix socket in a private folder, which leads to a connection that has been checked here.

use std::fs::Permissions;
use std::io;
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use ledgerline_input::pem;
use rustls::crypto::aws_lc_rs::default_provider;
use rustls::pki_types::ServerName;
use rustls::{ClientConfig, RootCertStore};
use sqlx::ConnectOptions;
use sqlx::postgres::{PgConnectOptions, PgConnection};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt, copy_bidirectional};
use tokio::net::{TcpStream, UnixListener};
use tokio_rustls::TlsConnector;

use crate::Error;

/// PostgreSQL's `SSLRequest`: its length, and its code. The server answers `S` or `N`.
const ASK_FOR_TLS: [u8; 8] = [0, 0, 0, 8, 4, 210, 22, 47];

#[derive(Clone)]
pub(super) struct Tunnel {
    server: (String, u16),
    name: ServerName<'static>,
    connector: TlsConnector,
    /// Whether to refuse a server that offers no TLS.
    insists: bool,
}

impl Tunnel {
    /// `identity` is the files of a client's certificate and key.
    pub fn new(
        server: (String, u16),
        name: &str,
        root: &Path,
        identity: Option<(PathBuf, PathBuf)>,
        insists: bool,
    ) -> Result<Tunnel, Error> {
        let unfit = |error: rustls::Error| Error::Setting(error.to_string());
        let mut roots = RootCertStore::empty();
        read(root, pem::certificates)?
            .into_iter()
            .try_for_each(|it| roots.add(it))
            .map_err(unfit)?;
        let builder = ClientConfig::builder_with_provider(default_provider().into())
            .with_safe_default_protocol_versions()
            .map_err(unfit)?
            .with_root_certificates(roots);
        let config = match identity {
            Some((chain, key)) => {
                let (chain, key) =
                    (read(&chain, pem::certificates)?, read(&key, pem::private_key)?);
                builder.with_client_auth_cert(chain, key).map_err(unfit)?
            }
            None => builder.with_no_client_auth(),
        };
        let name = ServerName::try_from(name.to_owned());
        let name = name.map_err(|_| Error::Setting("no certificate can name that host".into()))?;
        Ok(Tunnel { server, name, connector: Arc::new(config).into(), insists })
    }

    pub async fn connect(&self, options: PgConnectOptions) -> Result<PgConnection, sqlx::Error> {
        let mut stream = TcpStream::connect(self.server.clone()).await?;
        stream.set_nodelay(true)?;
        stream.write_all(&ASK_FOR_TLS).await?;
        match stream.read_u8().await? {
            b'S' => over(self.connector.connect(self.name.clone(), stream).await?, options).await,
            b'N' if !self.insists => over(stream, options).await,
            _ => Err(sqlx::Error::Tls("server does not support TLS".into())),
        }
    }
}

/// The socket has a name only until the driver has connected, and either end's closing closes the other.
async fn over(
    mut server: impl AsyncRead + AsyncWrite + Unpin + Send + 'static,
    options: PgConnectOptions,
) -> Result<PgConnection, sqlx::Error> {
    let folder = tempfile::Builder::new().permissions(Permissions::from_mode(0o700)).tempdir()?;
    let listener =
        UnixListener::bind(folder.path().join(format!(".s.PGSQL.{}", options.get_port())))?;
    let relay = async {
        let (mut driver, _) = listener.accept().await?;
        tokio::spawn(async move { copy_bidirectional(&mut driver, &mut server).await });
        Ok(())
    };
    let options = options.socket(folder.path());
    Ok(tokio::try_join!(options.connect(), relay)?.0)
}

fn read<T>(path: &Path, parse: fn(&Path) -> io::Result<T>) -> Result<T, Error> {
    parse(path).map_err(|error| {
        Error::Setting(format!("cannot read PEM from {}: {error}", path.display()))
    })
}
