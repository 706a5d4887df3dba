//! TLS to a server whose certificate the driver cannot check as the settings ask.
//!
//! The driver always trusts the system's authorities, checks only the name that it connects to, and takes no stream
//! but one that it opens. So it is given a Unix socket in a private folder, which leads to a connection that has been
//! checked here.

use std::fs::Permissions;
use std::io;
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use ledgerline_input::pem;
use rustls::client::WebPkiServerVerifier;
use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::crypto::aws_lc_rs::default_provider;
use rustls::pki_types::{CertificateDer, ServerName, UnixTime};
use rustls::{
    CertificateError, ClientConfig, DigitallySignedStruct, RootCertStore, SignatureScheme,
};
use rustls_native_certs::load_native_certs;
use sqlx::ConnectOptions;
use sqlx::postgres::{PgConnectOptions, PgConnection};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt, copy_bidirectional};
use tokio::net::{TcpStream, UnixListener};
use tokio_rustls::TlsConnector;

use crate::Error;

/// PostgreSQL's `SSLRequest`: its length, and its code. The server answers `S` or `N`.
const ASK_FOR_TLS: [u8; 8] = [0, 0, 0, 8, 4, 210, 22, 47];

/// Who may certify the server.
pub(super) enum Authorities {
    System,
    /// Those in this file, and no other.
    In(PathBuf),
}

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
        authorities: &Authorities,
        identity: Option<(PathBuf, PathBuf)>,
        insists: bool,
    ) -> Result<Tunnel, Error> {
        let unfit = |error: rustls::Error| Error::Setting(error.to_string());
        let (mut listed, mut roots) = (Vec::new(), RootCertStore::empty());
        match authorities {
            Authorities::System => _ = roots.add_parsable_certificates(load_native_certs().certs),
            Authorities::In(file) => listed = read(file, pem::certificates)?,
        }
        listed.iter().try_for_each(|it| roots.add(it.clone())).map_err(unfit)?;
        let provider = Arc::new(default_provider());
        let by_chain = WebPkiServerVerifier::builder_with_provider(roots.into(), provider.clone());
        let by_chain = by_chain.build().map_err(|error| Error::Setting(error.to_string()))?;
        let builder = ClientConfig::builder_with_provider(provider)
            .with_safe_default_protocol_versions()
            .map_err(unfit)?
            .dangerous()
            .with_custom_certificate_verifier(Arc::new(Trust { listed, by_chain }));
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

/// Checks a server's certificate as the web does, with one exception. A self-signed one, as `openssl req -x509` makes
/// it, calls itself an authority. That is accepted if the root file has this very certificate, and no other.
#[derive(Debug)]
struct Trust {
    listed: Vec<CertificateDer<'static>>,
    by_chain: Arc<WebPkiServerVerifier>,
}

/// Whether the web's rules refuse a certificate for this `flaw`, for which rustls has no name of its own.
fn has_flaw(error: &rustls::Error, flaw: webpki::Error) -> bool {
    let rustls::Error::InvalidCertificate(CertificateError::Other(other)) = error else {
        return false;
    };
    other.0.downcast_ref() == Some(&flaw)
}

impl ServerCertVerifier for Trust {
    fn verify_server_cert(
        &self,
        own: &CertificateDer<'_>,
        chain: &[CertificateDer<'_>],
        name: &ServerName<'_>,
        ocsp: &[u8],
        now: UnixTime,
    ) -> Result<ServerCertVerified, rustls::Error> {
        let is_pinned = matches!(&self.listed[..], [only] if only == own);
        match self.by_chain.verify_server_cert(own, chain, name, ocsp, now) {
            // Its dates have been checked by then.
            Err(error) if is_pinned && has_flaw(&error, webpki::Error::CaUsedAsEndEntity) => {
                Ok(ServerCertVerified::assertion())
            }
            verdict => verdict,
        }
    }

    fn verify_tls12_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer<'_>,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, rustls::Error> {
        self.by_chain.verify_tls12_signature(message, certificate, signature)
    }

    fn verify_tls13_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer<'_>,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, rustls::Error> {
        self.by_chain.verify_tls13_signature(message, certificate, signature)
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        self.by_chain.supported_verify_schemes()
    }
}

/// Says what to do about a certificate that OpenSSL would take, and the web's rules do not.
pub(super) fn with_remedy(error: sqlx::Error) -> sqlx::Error {
    let sqlx::Error::Io(cause) = &error else { return error };
    let Some(cause) = cause.get_ref().and_then(|it| it.downcast_ref()) else { return error };
    let is_unnamed = matches!(
        cause,
        rustls::Error::InvalidCertificate(CertificateError::NotValidForNameContext { presented, .. })
            if presented.is_empty()
    );
    let flaws = [webpki::Error::UnsupportedCertVersion, webpki::Error::CaUsedAsEndEntity];
    if !is_unnamed && !flaws.into_iter().any(|flaw| has_flaw(cause, flaw)) {
        return error;
    }
    let remedy = "give the server a certificate of version 3 that is no authority's, with its host as a \
                  subjectAltName. `openssl x509 -req` makes one if its -extfile has subjectAltName=DNS:HOST";
    sqlx::Error::Tls(format!("{cause}: {remedy}").into())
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
