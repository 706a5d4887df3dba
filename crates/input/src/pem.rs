//! Certificates and keys. No error quotes the file, which may hold a key.

use std::path::Path;
use std::{fs, io};

use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer};

use crate::without_mark;

/// There is at least one.
pub fn certificates(path: &Path) -> io::Result<Vec<CertificateDer<'static>>> {
    let found = Result::from_iter(CertificateDer::pem_slice_iter(without_mark(&fs::read(path)?)));
    found.ok().filter(|found: &Vec<_>| !found.is_empty()).ok_or_else(malformed)
}

pub fn private_key(path: &Path) -> io::Result<PrivateKeyDer<'static>> {
    PrivateKeyDer::from_pem_slice(without_mark(&fs::read(path)?)).map_err(|_| malformed())
}

fn malformed() -> io::Error {
    io::Error::other("it holds none that is well-formed")
}
