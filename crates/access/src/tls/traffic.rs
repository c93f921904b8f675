//! A connection after its handshake: data, alerts, changes of key and tickets.
//!
//! All that a request needs is in this struct itself. A connection of rustls has it behind several pointers, each of which
//! is a miss of the cache for a node with thousands of callers.

use std::mem;

use rustls::{
    AlertDescription, ContentType, Error, ExtractedSecrets, HandshakeType, InvalidMessage, PeerMisbehaved,
    client::ClientConnectionData, kernel::KernelConnection, server::ServerConnectionData,
};

use super::record::{self, Keys, MAX_CONTENT_BYTES};

/// A handshake message may span records. Ours are a few hundred bytes.
pub const MAX_MESSAGE_BYTES: usize = 64 << 10;

/// Half of what rustls allows a key of AES-GCM.
const MAX_RECORDS_PER_KEY: u64 = 1 << 23;

/// The most records on end that bring no data. Each is work that no token pays for.
const MAX_IDLE_RECORDS: u8 = 32;

/// The levels of an alert.
const WARNING: u8 = 1;
const FATAL: u8 = 2;

pub struct Traffic {
    sending: Keys,
    receiving: Keys,
    pub is_peer_certified: bool,
    pub has_peer_ended: bool,
    /// The other end has asked this one to change its key.
    owes_key_update: bool,
    idle_records: u8,
    /// The start of a handshake message.
    message: Vec<u8>,
    schedule: Box<KeySchedule>,
}

/// The part of rustls that derives the next keys, and stores a client's tickets.
pub enum KeySchedule {
    Client(KernelConnection<ClientConnectionData>),
    Server(KernelConnection<ServerConnectionData>),
}

impl Traffic {
    pub fn new(secrets: ExtractedSecrets, schedule: KeySchedule, is_peer_certified: bool) -> Result<Traffic, Error> {
        Ok(Traffic {
            sending: Keys::new(secrets.tx)?,
            receiving: Keys::new(secrets.rx)?,
            is_peer_certified,
            has_peer_ended: false,
            owes_key_update: false,
            idle_records: 0,
            message: Vec::new(),
            schedule: Box::new(schedule),
        })
    }

    /// It lasts until a key changes.
    pub fn keep_keys_expanded(&mut self) {
        self.sending.keep_expanded();
        self.receiving.keep_expanded();
    }

    /// Replaces `bytes[from..]` with records, or with nothing after an error.
    pub fn seal(&mut self, bytes: &mut Vec<u8>, from: usize, is_last: bool) -> Result<(), Error> {
        let sealed = if (1..=MAX_CONTENT_BYTES).contains(&(bytes.len() - from)) && !self.must_update_key() {
            self.sending.seal(ContentType::ApplicationData, bytes, from)
        } else {
            bytes.split_off(from).chunks(MAX_CONTENT_BYTES).try_for_each(|content| {
                if self.must_update_key() {
                    self.update_key(bytes)?;
                }
                self.append(ContentType::ApplicationData, content, bytes)
            })
        };
        sealed.inspect_err(|_| bytes.truncate(from))?;
        if is_last {
            self.append(ContentType::Alert, &[WARNING, AlertDescription::CloseNotify.into()], bytes)?;
        }
        Ok(())
    }

    /// Takes the whole records from `sealed`, and appends their data to `plain`. After an error it must be dropped, and
    /// `outgoing` has any alert for the other end.
    pub fn open(&mut self, sealed: &mut &[u8], plain: &mut Vec<u8>, outgoing: &mut Vec<u8>) -> Result<(), Error> {
        self.take_records(sealed, plain).inspect_err(|error| {
            let alert = match error {
                Error::AlertReceived(_) => return,
                Error::DecryptError => AlertDescription::BadRecordMac,
                Error::PeerSentOversizedRecord => AlertDescription::RecordOverflow,
                _ => AlertDescription::UnexpectedMessage,
            };
            _ = self.append(ContentType::Alert, &[FATAL, alert.into()], outgoing);
        })
    }

    fn take_records(&mut self, sealed: &mut &[u8], plain: &mut Vec<u8>) -> Result<(), Error> {
        while !self.has_peer_ended {
            record::check_header(sealed)?;
            let (Some(record), from) = (record::whole(sealed), plain.len()) else { return Ok(()) };
            *sealed = &sealed[record.len()..];
            match self.receiving.open(record, plain)? {
                ContentType::ApplicationData if self.message.is_empty() => {}
                kind => self.take_control(kind, &plain.split_off(from))?,
            }
            self.idle_records = if plain.len() > from { 0 } else { self.idle_records + 1 };
            if self.idle_records > MAX_IDLE_RECORDS {
                return Err(PeerMisbehaved::TooManyEmptyFragments.into());
            }
        }
        *sealed = &[];
        Ok(())
    }

    /// Nothing may come between the parts of a handshake message.
    fn take_control(&mut self, kind: ContentType, content: &[u8]) -> Result<(), Error> {
        match (kind, content) {
            (ContentType::Handshake, [_, ..]) => return self.take_messages(content),
            (ContentType::Alert, &[_, alert]) if self.message.is_empty() => match alert.into() {
                AlertDescription::CloseNotify => self.has_peer_ended = true,
                // Java says this before it closes.
                AlertDescription::UserCanceled => {}
                fatal => return Err(Error::AlertReceived(fatal)),
            },
            _ => return Err(InvalidMessage::InvalidContentType.into()),
        }
        Ok(())
    }

    fn take_messages(&mut self, content: &[u8]) -> Result<(), Error> {
        let mut joined = mem::take(&mut self.message);
        joined.extend_from_slice(content);
        let mut rest = &joined[..];
        while let Some((&[kind, high, middle, low], after)) = rest.split_first_chunk() {
            let length = u32::from_be_bytes([0, high, middle, low]) as usize;
            if length > MAX_MESSAGE_BYTES {
                return Err(InvalidMessage::HandshakePayloadTooLarge.into());
            }
            let Some((body, after)) = after.split_at_checked(length) else { break };
            match (kind.into(), body, &mut *self.schedule) {
                // A change of key must end its record, since what follows has the next key.
                (HandshakeType::KeyUpdate, &[asks_for_update @ (0 | 1)], schedule) if after.is_empty() => {
                    self.owes_key_update |= asks_for_update == 1;
                    self.receiving = Keys::new(match schedule {
                        KeySchedule::Client(schedule) => schedule.update_rx_secret()?,
                        KeySchedule::Server(schedule) => schedule.update_rx_secret()?,
                    })?;
                }
                (HandshakeType::NewSessionTicket, _, KeySchedule::Client(it)) => it.handle_new_session_ticket(body)?,
                _ => return Err(InvalidMessage::UnexpectedMessage("after the handshake").into()),
            }
            rest = after;
        }
        self.message = rest.to_vec();
        Ok(())
    }

    fn must_update_key(&self) -> bool {
        self.owes_key_update || self.sending.records() >= MAX_RECORDS_PER_KEY
    }

    fn update_key(&mut self, bytes: &mut Vec<u8>) -> Result<(), Error> {
        // Its one byte says that the other end need not do likewise.
        self.append(ContentType::Handshake, &[HandshakeType::KeyUpdate.into(), 0, 0, 1, 0], bytes)?;
        self.owes_key_update = false;
        self.sending = Keys::new(match &mut *self.schedule {
            KeySchedule::Client(schedule) => schedule.update_tx_secret()?,
            KeySchedule::Server(schedule) => schedule.update_tx_secret()?,
        })?;
        Ok(())
    }

    fn append(&mut self, kind: ContentType, content: &[u8], bytes: &mut Vec<u8>) -> Result<(), Error> {
        let from = bytes.len();
        bytes.extend_from_slice(content);
        self.sending.seal(kind, bytes, from)
    }
}
