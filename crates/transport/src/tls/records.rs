//! TLS 1.3 records after the handshake (RFC 8446, section 5), sealed and opened where they lie.
//!
//! rustls still derives every key, and the cipher is the one that it would use. What is saved is
//! its buffers and its state, which have left the processor's caches between any two messages.

use std::mem;

use aws_lc_rs::aead::{AES_256_GCM, Aad, LessSafeKey, Nonce, UnboundKey};
use rustls::client::ClientConnectionData;
use rustls::crypto::cipher::{self, Iv};
use rustls::kernel::KernelConnection;
use rustls::server::ServerConnectionData;
use rustls::{AlertDescription, ConnectionTrafficSecrets, Error, ExtractedSecrets};

use crate::fault::Fault;

const HEADER_BYTES: usize = 5;
const TAG_BYTES: usize = 16;

/// The most that one record carries.
pub(crate) const CONTENT_BYTES: usize = 1 << 14;

/// The longest record, with its header.
pub(crate) const RECORD_BYTES: usize = HEADER_BYTES + CONTENT_BYTES + 256;

/// How many records one key may seal: under the 2^24.5 of section 5.5.
const RECORDS_PER_KEY: u64 = 1 << 24;

/// The types of content.
const CHANGE_CIPHER_SPEC: u8 = 20;
const ALERT: u8 = 21;
const HANDSHAKE: u8 = 22;
const DATA: u8 = 23;

const FATAL: u8 = 2;

/// The types of handshake message that may follow the handshake.
const NEW_SESSION_TICKET: u8 = 4;
const KEY_UPDATE: u8 = 24;

/// Takes the first record off `bytes`, if all of it is there.
pub(crate) fn next_record<'a>(bytes: &mut &'a mut [u8]) -> Result<Option<&'a mut [u8]>, Fault> {
    let [kind, _, _, high, low, ..] = **bytes else { return Ok(None) };
    if !matches!(kind, CHANGE_CIPHER_SPEC | ALERT | HANDSHAKE | DATA) {
        return Err(Fault::BadRecord(AlertDescription::UnexpectedMessage));
    }
    let length = HEADER_BYTES + usize::from(u16::from_be_bytes([high, low]));
    if length > RECORD_BYTES {
        return Err(Fault::BadRecord(AlertDescription::RecordOverflow));
    }
    Ok(bytes.split_off_mut(..length))
}

/// The key of one direction, and how many records it has been used for.
struct Direction {
    key: LessSafeKey,
    iv: Iv,
    sequence: u64,
}

impl Direction {
    fn new((sequence, secrets): (u64, ConnectionTrafficSecrets)) -> Result<Direction, Error> {
        let unusable = || Error::General("the traffic key is not one for AES-256-GCM".into());
        let ConnectionTrafficSecrets::Aes256Gcm { key, iv } = secrets else {
            return Err(unusable());
        };
        let key = UnboundKey::new(&AES_256_GCM, key.as_ref()).map_err(|_| unusable())?;
        Ok(Direction { key: LessSafeKey::new(key), iv, sequence })
    }

    fn next_nonce(&mut self) -> Nonce {
        let nonce = cipher::Nonce::new(&self.iv, self.sequence);
        self.sequence += 1;
        Nonce::assume_unique_for_key(nonce.0)
    }

    /// Writes a record at the start of `space`, and returns its length.
    fn seal(&mut self, kind: u8, content: &[u8], space: &mut [u8]) -> Result<usize, Error> {
        let length = content.len() + 1 + TAG_BYTES;
        let [high, low] = (length as u16).to_be_bytes();
        let (header, body) = space.split_at_mut(HEADER_BYTES);
        let (inner, tag) = body[..length].split_at_mut(content.len() + 1);
        header.copy_from_slice(&[DATA, 3, 3, high, low]);
        inner[..content.len()].copy_from_slice(content);
        inner[content.len()] = kind;
        let nonce = self.next_nonce();
        let sealed = self.key.seal_in_place_separate_tag(nonce, Aad::from(header), inner);
        tag.copy_from_slice(sealed.map_err(|_| Error::EncryptError)?.as_ref());
        Ok(HEADER_BYTES + length)
    }

    /// Returns the type of a whole record's content, and the content.
    fn open<'a>(&mut self, record: &'a mut [u8]) -> Result<(u8, &'a [u8]), AlertDescription> {
        let (header, body) = record.split_at_mut(HEADER_BYTES);
        if header[0] != DATA {
            return Err(AlertDescription::UnexpectedMessage);
        }
        let nonce = self.next_nonce();
        let opened = self.key.open_in_place(nonce, Aad::from(header), body);
        let inner = opened.map_err(|_| AlertDescription::BadRecordMac)?;
        if inner.len() > CONTENT_BYTES + 1 {
            return Err(AlertDescription::RecordOverflow);
        }
        let before_padding = inner.iter().rposition(|byte| *byte != 0);
        let end = before_padding.ok_or(AlertDescription::UnexpectedMessage)?;
        Ok((inner[end], &inner[..end]))
    }
}

/// Where the next keys come from.
pub(super) enum Schedule {
    Dialling(KernelConnection<ClientConnectionData>),
    Accepting(KernelConnection<ServerConnectionData>),
}

pub(crate) struct Records {
    sealing: Direction,
    opening: Direction,
    /// The other end has asked for a new key before anything more is sent.
    owes_update: bool,
    /// The fragments so far of a handshake message.
    message: Vec<u8>,
    schedule: Box<Schedule>,
}

impl Records {
    pub(super) fn new(secrets: ExtractedSecrets, schedule: Schedule) -> Result<Records, Error> {
        Ok(Records {
            sealing: Direction::new(secrets.tx)?,
            opening: Direction::new(secrets.rx)?,
            owes_update: false,
            message: Vec::new(),
            schedule: Box::new(schedule),
        })
    }

    /// Seals up to [`CONTENT_BYTES`] of `data` into `space`, which has at least [`RECORD_BYTES`].
    /// Returns how much of `space` it has filled.
    pub fn seal(&mut self, data: &[u8], space: &mut [u8]) -> Result<usize, Error> {
        let mut filled = 0;
        if self.owes_update || self.sealing.sequence >= RECORDS_PER_KEY - 1 {
            let next = Direction::new(match &mut *self.schedule {
                Schedule::Dialling(schedule) => schedule.update_tx_secret()?,
                Schedule::Accepting(schedule) => schedule.update_tx_secret()?,
            })?;
            let mut last = mem::replace(&mut self.sealing, next);
            filled = last.seal(HANDSHAKE, &[KEY_UPDATE, 0, 0, 1, 0], space)?;
            self.owes_update = false;
        }
        Ok(filled + self.sealing.seal(DATA, data, &mut space[filled..])?)
    }

    /// Like [`seal`](Self::seal), for the last record of a connection that has gone wrong.
    pub fn seal_alert(
        &mut self,
        alert: AlertDescription,
        space: &mut [u8],
    ) -> Result<usize, Error> {
        self.sealing.seal(ALERT, &[FATAL, alert.into()], space)
    }

    /// Returns the data in a whole `record`, which may be none.
    pub fn open<'a>(&mut self, record: &'a mut [u8]) -> Result<&'a [u8], Fault> {
        match self.opening.open(record).map_err(Fault::BadRecord)? {
            (DATA, data) if self.message.is_empty() => Ok(data),
            (HANDSHAKE, fragment @ [_, ..]) => self.take_fragment(fragment).map(|()| &[][..]),
            (ALERT, &[_, alert]) => Err(match alert.into() {
                AlertDescription::CloseNotify | AlertDescription::UserCanceled => Fault::Closed,
                alert => Error::AlertReceived(alert).into(),
            }),
            _ => Err(Fault::BadRecord(AlertDescription::UnexpectedMessage)),
        }
    }

    fn take_fragment(&mut self, fragment: &[u8]) -> Result<(), Fault> {
        let joined = [&mem::take(&mut self.message), fragment].concat();
        let mut rest = joined.as_slice();
        while let Some((&[kind, high, middle, low], after)) = rest.split_first_chunk() {
            let length = u32::from_be_bytes([0, high, middle, low]) as usize;
            if length > CONTENT_BYTES {
                return Err(Fault::BadRecord(AlertDescription::DecodeError));
            }
            let Some((body, after)) = after.split_at_checked(length) else { break };
            match (kind, body, &*self.schedule) {
                // Nothing may follow it under the old key.
                (KEY_UPDATE, &[asks @ (0 | 1)], _) if after.is_empty() => {
                    self.owes_update |= asks == 1;
                    self.update_opening()?;
                }
                // Sessions are never resumed.
                (NEW_SESSION_TICKET, _, Schedule::Dialling(_)) => {}
                _ => return Err(Fault::BadRecord(AlertDescription::UnexpectedMessage)),
            }
            rest = after;
        }
        self.message = rest.to_vec();
        Ok(())
    }

    fn update_opening(&mut self) -> Result<(), Error> {
        self.opening = Direction::new(match &mut *self.schedule {
            Schedule::Dialling(schedule) => schedule.update_rx_secret()?,
            Schedule::Accepting(schedule) => schedule.update_rx_secret()?,
        })?;
        Ok(())
    }
}

#[cfg(test)]
mod hostile;
#[cfg(test)]
mod tests;
