//! A rustls connection over a non-blocking socket.

use std::io::{self, BufRead, ErrorKind, IoSlice, Read, Write};

use ledgerline_protocol::PublicKey;
use mio::net::TcpStream;
use rustix::net::{SendAncillaryBuffer, SendFlags};

use crate::Rejection;
use crate::bounds::HANDSHAKE_BYTES;
use crate::fault::Fault;
use crate::tls::proven_key;

/// The most that one read takes from a socket.
pub(crate) const READ_BYTES: usize = 32 << 10;

/// The least that TLS 1.3 adds to the data in a record: a header, a content type and a tag.
const RECORD_OVERHEAD_BYTES: isize = 22;

pub(crate) struct Stream {
    pub socket: TcpStream,
    tls: rustls::Connection,
    /// How much more the other end may send before its handshake must be over.
    handshake_bytes_left: usize,
    /// Bytes that came in and yielded no data, less those that `take_record_count` has reported.
    /// It is negative after half a record was reported, once the rest has yielded its data.
    overhead_bytes: isize,
}

impl Stream {
    pub fn new(socket: TcpStream, tls: rustls::Connection) -> Stream {
        Stream { socket, tls, handshake_bytes_left: HANDSHAKE_BYTES, overhead_bytes: 0 }
    }

    pub fn is_handshaking(&self) -> bool {
        self.tls.is_handshaking()
    }

    pub fn wants_write(&self) -> bool {
        self.tls.wants_write()
    }

    /// The key that the other end proved to hold in the handshake.
    pub fn peer(&self) -> Result<PublicKey, Rejection> {
        proven_key(&self.tls)
    }

    /// Reads once into `scratch`, and returns how many bytes came, if any were there. `take` is
    /// given the data in them, including any that precedes a fault.
    pub fn read(
        &mut self,
        scratch: &mut [u8],
        mut take: impl FnMut(&[u8]) -> Result<(), Fault>,
    ) -> Result<Option<usize>, Fault> {
        let count = match self.socket.read(scratch) {
            Ok(0) => return Err(Fault::Closed),
            Err(error) if error.kind() == ErrorKind::WouldBlock => return Ok(None),
            count => count?,
        };
        let mut bytes = &scratch[..count];
        while !bytes.is_empty() {
            let fed = self.feed(&mut bytes);
            self.drain(&mut take)?;
            fed?;
        }
        Ok(Some(count))
    }

    /// The same, within the bytes that the handshake has left, for someone whom that did not identify.
    pub fn read_as_handshake(
        &mut self,
        scratch: &mut [u8],
        take: impl FnMut(&[u8]) -> Result<(), Fault>,
    ) -> Result<Option<usize>, Fault> {
        let most = scratch.len().min(self.handshake_bytes_left);
        let count = self.read(&mut scratch[..most], take)?;
        self.handshake_bytes_left -= count.unwrap_or(0);
        if self.handshake_bytes_left == 0 { Err(Fault::LongHandshake) } else { Ok(count) }
    }

    /// Has rustls process the beginning of `bytes`, and cuts that off.
    fn feed(&mut self, bytes: &mut &[u8]) -> Result<(), Fault> {
        let limit = if self.is_handshaking() { self.handshake_bytes_left } else { bytes.len() };
        if limit == 0 {
            return Err(Fault::LongHandshake);
        }
        let count = self.tls.read_tls(&mut bytes.take(limit as u64))?;
        let processed = self.tls.process_new_packets();
        if self.is_handshaking() {
            self.handshake_bytes_left -= count;
        } else {
            self.overhead_bytes += count as isize;
        }
        if processed?.peer_has_closed() { Err(Fault::Closed) } else { Ok(()) }
    }

    /// Gives `take` all the data that rustls has decrypted.
    fn drain(&mut self, mut take: impl FnMut(&[u8]) -> Result<(), Fault>) -> Result<(), Fault> {
        let mut reader = self.tls.reader();
        while let Ok(data @ [_, ..]) = reader.fill_buf() {
            let count = data.len();
            self.overhead_bytes -= count as isize;
            take(data)?;
            reader.consume(count);
        }
        Ok(())
    }

    /// Counts the records that have come since the last call. rustls does not say, so this divides
    /// what yielded no data by the least that a record takes. The running total is never too low.
    pub fn take_record_count(&mut self) -> usize {
        let records = self.overhead_bytes.max(0) / RECORD_OVERHEAD_BYTES;
        self.overhead_bytes -= records * RECORD_OVERHEAD_BYTES;
        records as usize
    }

    /// Writes until the socket is full, which is an error, or nothing is left. What it has taken of
    /// `data` it cuts off, and that is nothing before the handshake is over. rustls takes no more
    /// than 64 KiB ahead of the socket.
    pub fn write(&mut self, data: &mut &[u8]) -> io::Result<()> {
        loop {
            while self.tls.wants_write() {
                self.tls.write_tls(&mut WithoutSignal(&self.socket))?;
            }
            if data.is_empty() || self.is_handshaking() {
                return Ok(());
            }
            let taken = self.tls.writer().write(data)?;
            if taken == 0 && !self.tls.wants_write() {
                return Err(ErrorKind::WriteZero.into());
            }
            *data = &data[taken..];
        }
    }
}

/// Writes to a socket without raising `SIGPIPE`, which a program that embeds the client may not expect.
struct WithoutSignal<'a>(&'a TcpStream);

impl Write for WithoutSignal<'_> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        Ok(rustix::net::send(self.0, bytes, SendFlags::NOSIGNAL)?)
    }

    fn write_vectored(&mut self, records: &[IoSlice<'_>]) -> io::Result<usize> {
        // The kernel takes one buffer sooner than a list of one.
        if let [only] = records {
            return self.write(only);
        }
        let mut no_control = SendAncillaryBuffer::default();
        Ok(rustix::net::sendmsg(self.0, records, &mut no_control, SendFlags::NOSIGNAL)?)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
