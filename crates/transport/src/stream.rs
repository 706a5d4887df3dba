//! A TLS stream over a socket. Between two calls it holds no buffer, unless a record has come in
//! pieces or the socket is full: the work is done in scratch space that all streams share.

use std::io::{self, ErrorKind, Read};
use std::mem;

use ledgerline_protocol::PublicKey;
use mio::net::TcpStream;
use rustix::net::SendFlags;
use rustls::AlertDescription;

use crate::Rejection;
use crate::fault::Fault;
use crate::tls::{CONTENT_BYTES, Handshake, RECORD_BYTES, Records, next_record};

/// The most that one read takes from a socket.
pub(crate) const READ_BYTES: usize = 32 << 10;

/// Room for a read behind the beginning of a record, and for four records in one write.
pub(crate) const SCRATCH_BYTES: usize = 4 * RECORD_BYTES;

enum Tls {
    Handshake(Box<Handshake>),
    Records(Records),
    /// The handshake yielded no keys.
    Failed,
}

pub(crate) struct Stream {
    pub socket: TcpStream,
    tls: Tls,
    /// The beginning of a record.
    unopened: Vec<u8>,
    /// Records that the socket has not taken yet: one write's worth.
    unsent: Vec<u8>,
    peer: Result<PublicKey, Rejection>,
}

impl Stream {
    pub fn new(socket: TcpStream, mut handshake: Handshake) -> Result<Stream, Fault> {
        let mut unsent = Vec::new();
        handshake.advance(&[], &mut unsent)?;
        let tls = Tls::Handshake(Box::new(handshake));
        Ok(Stream { socket, tls, unopened: Vec::new(), unsent, peer: Err(Rejection::UnknownKey) })
    }

    pub fn is_handshaking(&self) -> bool {
        !matches!(self.tls, Tls::Records(_))
    }

    pub fn wants_write(&self) -> bool {
        !self.unsent.is_empty()
    }

    /// The key that the other end proved to hold in the handshake.
    pub fn peer(&self) -> Result<PublicKey, Rejection> {
        self.peer
    }

    /// Reads once, and returns how many bytes came, if any were there. `take` is called for each
    /// record that they complete, with its data.
    pub fn read(
        &mut self,
        scratch: &mut [u8],
        mut take: impl FnMut(&[u8]) -> Result<(), Fault>,
    ) -> Result<Option<usize>, Fault> {
        let start = self.unopened.len();
        let count = match self.socket.read(&mut scratch[start..][..READ_BYTES]) {
            Ok(0) => return Err(Fault::Closed),
            Err(error) if error.kind() == ErrorKind::WouldBlock => return Ok(None),
            count => count?,
        };
        scratch[..start].copy_from_slice(&mem::take(&mut self.unopened));
        let mut bytes = &mut scratch[..start + count];
        while let Some(record) = next_record(&mut bytes)? {
            take(self.open(record)?)?;
        }
        self.unopened = bytes.to_vec();
        Ok(Some(count))
    }

    fn open<'a>(&mut self, record: &'a mut [u8]) -> Result<&'a [u8], Fault> {
        if let Tls::Records(records) = &mut self.tls {
            return records.open(record);
        }
        let Tls::Handshake(mut handshake) = mem::replace(&mut self.tls, Tls::Failed) else {
            return Err(Fault::Closed);
        };
        handshake.advance(record, &mut self.unsent)?;
        self.tls = if handshake.is_over() {
            self.peer = handshake.peer();
            Tls::Records(handshake.into_records()?)
        } else {
            Tls::Handshake(handshake)
        };
        Ok(&[])
    }

    /// Writes until the socket is full, which is an error, or nothing is left. What it has taken of
    /// `data` it cuts off, and that is nothing before the handshake is over.
    pub fn write(&mut self, scratch: &mut [u8], data: &mut &[u8]) -> io::Result<()> {
        if self.wants_write() {
            let unsent = mem::take(&mut self.unsent);
            self.send(&unsent)?;
        }
        while let (Tls::Records(records), [_, ..]) = (&mut self.tls, *data) {
            let mut filled = 0;
            while !data.is_empty() && scratch.len() - filled >= RECORD_BYTES {
                let (content, rest) = data.split_at(data.len().min(CONTENT_BYTES));
                filled +=
                    records.seal(content, &mut scratch[filled..]).map_err(io::Error::other)?;
                *data = rest;
            }
            self.send(&scratch[..filled])?;
        }
        Ok(())
    }

    /// Queues the last record of a stream whose other end has broken the rules of TLS.
    pub fn alert(&mut self, scratch: &mut [u8], alert: AlertDescription) {
        if let Tls::Records(records) = &mut self.tls
            && let Ok(filled) = records.seal_alert(alert, scratch)
        {
            self.unsent.extend_from_slice(&scratch[..filled]);
        }
    }

    fn send(&mut self, mut bytes: &[u8]) -> io::Result<()> {
        while !bytes.is_empty() {
            match rustix::net::send(&self.socket, bytes, SendFlags::NOSIGNAL) {
                Ok(count) => bytes = &bytes[count..],
                Err(error) => {
                    self.unsent = bytes.to_vec();
                    return Err(error.into());
                }
            }
        }
        Ok(())
    }
}
