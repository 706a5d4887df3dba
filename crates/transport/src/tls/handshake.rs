//! The handshake, which rustls runs, up to the moment when it hands over the traffic keys.

use ledgerline_protocol::PublicKey;
use rustls::client::UnbufferedClientConnection;
use rustls::server::UnbufferedServerConnection;
use rustls::unbuffered::{ConnectionState, UnbufferedStatus};
use rustls::{AlertDescription, CommonState, Error};

use super::decode_key;
use super::records::{Records, Schedule};
use crate::Rejection;
use crate::fault::Fault;

/// The most that either end may send in a handshake. An honest one takes under 2 KB.
const HANDSHAKE_BYTES: usize = 8 << 10;

pub(super) enum Side {
    Dialling(UnbufferedClientConnection),
    Accepting(UnbufferedServerConnection),
}

pub(crate) struct Handshake {
    side: Side,
    /// Records that rustls is not done with, since it joins a message's fragments in place.
    incoming: Vec<u8>,
    received_bytes: usize,
}

impl Handshake {
    pub(super) fn new(side: Side) -> Handshake {
        Handshake { side, incoming: Vec::new(), received_bytes: 0 }
    }

    /// Takes one whole `record`, or none to begin with, and adds the answer to `outgoing`. Given
    /// more at once, rustls could read on into what follows the handshake.
    pub fn advance(&mut self, record: &[u8], outgoing: &mut Vec<u8>) -> Result<(), Fault> {
        self.received_bytes += record.len();
        if self.received_bytes > HANDSHAKE_BYTES {
            return Err(Fault::BadRecord(AlertDescription::HandshakeFailure));
        }
        self.incoming.extend_from_slice(record);
        while self.step(outgoing).inspect_err(|_| self.add_alert(outgoing))? {}
        Ok(())
    }

    fn add_alert(&mut self, outgoing: &mut Vec<u8>) {
        while self.common().wants_write() && self.step(outgoing).is_ok() {}
    }

    /// Says whether there is more to do.
    fn step(&mut self, outgoing: &mut Vec<u8>) -> Result<bool, Fault> {
        let (discard, result) = match &mut self.side {
            Side::Dialling(tls) => act(tls.process_tls_records(&mut self.incoming), outgoing),
            Side::Accepting(tls) => act(tls.process_tls_records(&mut self.incoming), outgoing),
        };
        self.incoming.drain(..discard);
        result
    }

    fn common(&self) -> &CommonState {
        match &self.side {
            Side::Dialling(tls) => tls,
            Side::Accepting(tls) => tls,
        }
    }

    pub fn is_over(&self) -> bool {
        !self.common().is_handshaking()
    }

    /// The key that the other end has proved to hold.
    pub fn peer(&self) -> Result<PublicKey, Rejection> {
        // TLS itself fails on a wrong protocol, but lets a missing one pass.
        self.common().alpn_protocol().ok_or(Rejection::OtherConsortium)?;
        let key = self.common().peer_certificates().and_then(<[_]>::first);
        key.and_then(|key| decode_key(key)).ok_or(Rejection::UnknownKey)
    }

    pub fn into_records(self) -> Result<Records, Error> {
        match self.side {
            Side::Dialling(tls) => {
                let (secrets, schedule) = tls.dangerous_into_kernel_connection()?;
                Records::new(secrets, Schedule::Dialling(schedule))
            }
            Side::Accepting(tls) => {
                let (secrets, schedule) = tls.dangerous_into_kernel_connection()?;
                Records::new(secrets, Schedule::Accepting(schedule))
            }
        }
    }
}

/// Does what rustls asks. Returns how many bytes it has used up, and whether to ask again.
fn act<Data>(
    status: UnbufferedStatus<Data>,
    outgoing: &mut Vec<u8>,
) -> (usize, Result<bool, Fault>) {
    let result = match status.state {
        Ok(ConnectionState::EncodeTlsData(mut record)) => {
            let mut bytes = [0; HANDSHAKE_BYTES];
            let encoded = record.encode(&mut bytes);
            let encoded = encoded.map_err(|error| Error::General(error.to_string()).into());
            encoded.map(|count| outgoing.extend_from_slice(&bytes[..count])).map(|()| true)
        }
        Ok(ConnectionState::TransmitTlsData(flight)) => {
            flight.done();
            Ok(true)
        }
        Ok(ConnectionState::BlockedHandshake | ConnectionState::WriteTraffic(_)) => Ok(false),
        Ok(_) => Err(Fault::Closed),
        Err(error) => Err(error.into()),
    };
    (status.discard, result)
}
