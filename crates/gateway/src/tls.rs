//! The certificate that the gateway shows its callers.

use std::path::{Path, PathBuf};
use std::sync::Arc;

use ledgerline_input::pem;
use rustls::ServerConfig;
use rustls::crypto::aws_lc_rs::default_provider;
use rustls::pki_types::CertificateDer;
use tokio_rustls::TlsAcceptor;

/// TLS 1.2 and 1.3, with the cipher suites that rustls chooses.
#[derive(Clone)]
pub struct Tls(pub(crate) TlsAcceptor);

#[derive(Debug, thiserror::Error)]
pub enum TlsError {
    #[error("cannot read a certificate, in PEM, from {}: {}", .0.display(), .1)]
    Certificate(PathBuf, String),
    #[error("cannot read an unencrypted private key, in PEM, from {}: {}", .0.display(), .1)]
    Key(PathBuf, String),
    #[error("cannot serve that certificate with that key")]
    Unfit(#[from] rustls::Error),
}

impl Tls {
    /// `chain` has the gateway's own certificate first.
    pub fn read(chain: &Path, key: &Path) -> Result<Tls, TlsError> {
        let chain = read_certificates(chain)?;
        let key =
            pem::private_key(key).map_err(|error| TlsError::Key(key.into(), error.to_string()))?;
        let mut config = ServerConfig::builder_with_provider(default_provider().into())
            .with_safe_default_protocol_versions()?
            .with_no_client_auth()
            .with_single_cert(chain, key)?;
        config.alpn_protocols = vec![b"http/1.1".into()];
        Ok(Tls(Arc::new(config).into()))
    }
}

/// There is at least one.
pub(crate) fn read_certificates(path: &Path) -> Result<Vec<CertificateDer<'static>>, TlsError> {
    pem::certificates(path).map_err(|error| TlsError::Certificate(path.into(), error.to_string()))
}
