//! A connection until its handshake has ended.
//!
//! **Invariant:** rustls is shown one more record at a time, and none after the handshake's last. So it holds nothing but
//! keys when it hands the connection over.

use rustls::{
    CommonState, Error, InvalidMessage, PeerMisbehaved,
    client::UnbufferedClientConnection,
    server::UnbufferedServerConnection,
    unbuffered::{ConnectionState, EncodeError, UnbufferedStatus},
};

use super::{
    record,
    traffic::{KeySchedule, MAX_MESSAGE_BYTES, Traffic},
};

pub struct Handshake {
    end: End,
    /// What waits to be sent until the handshake has ended.
    pub held: Vec<u8>,
    /// How many bytes at the start of the input are whole records that rustls has seen, and may have rearranged.
    shown: usize,
}

pub enum End {
    Client(UnbufferedClientConnection),
    Server(UnbufferedServerConnection),
}

enum Progress {
    Stepped,
    NeedsInput,
    Ended,
}

impl Handshake {
    pub fn new(end: End) -> Handshake {
        Handshake { end, held: Vec::new(), shown: 0 }
    }

    /// Removes from `incoming` what it has finished with. Returns whether the handshake has ended. After an error it must be
    /// dropped, since rustls may still point into bytes that have gone.
    pub fn advance(&mut self, incoming: &mut Vec<u8>, outgoing: &mut Vec<u8>) -> Result<bool, Error> {
        self.take_records(incoming, outgoing).inspect_err(|_| {
            // What is queued comes out before any input is looked at. It is the alert that says what went wrong.
            while self.end.state().wants_write() && self.end.step(&mut [], outgoing).is_ok() {}
        })
    }

    fn take_records(&mut self, incoming: &mut Vec<u8>, outgoing: &mut Vec<u8>) -> Result<bool, Error> {
        let mut used = 0;
        let has_ended = loop {
            // A part of a record is shown too, so that a caller who does not speak TLS is refused at once.
            let whole = record::whole(&incoming[self.shown..]).map(|record| self.shown + record.len());
            let end = whole.unwrap_or(incoming.len());
            let progress = loop {
                let (discarded, progress) = self.end.step(&mut incoming[used..end], outgoing)?;
                used += discarded;
                if !matches!(progress, Progress::Stepped) {
                    break progress;
                }
            };
            self.shown = whole.unwrap_or(self.shown);
            match progress {
                Progress::Ended if used == end => break true,
                Progress::Ended => return Err(PeerMisbehaved::KeyEpochWithPendingFragment.into()),
                _ if end - used > MAX_MESSAGE_BYTES => return Err(InvalidMessage::HandshakePayloadTooLarge.into()),
                _ if whole.is_none() => break false,
                _ => {}
            }
        };
        incoming.drain(..used);
        self.shown -= used;
        Ok(has_ended)
    }

    /// Appends what was held to `outgoing`.
    pub fn finish(mut self, outgoing: &mut Vec<u8>) -> Result<Traffic, Error> {
        let is_peer_certified = self.end.state().peer_certificates().is_some();
        let (secrets, schedule) = match self.end {
            End::Client(end) => end.dangerous_into_kernel_connection().map(|it| (it.0, KeySchedule::Client(it.1)))?,
            End::Server(end) => end.dangerous_into_kernel_connection().map(|it| (it.0, KeySchedule::Server(it.1)))?,
        };
        let mut traffic = Traffic::new(secrets, schedule, is_peer_certified)?;
        traffic.seal(&mut self.held, 0, false)?;
        outgoing.append(&mut self.held);
        Ok(traffic)
    }
}

impl End {
    fn state(&self) -> &CommonState {
        match self {
            End::Client(end) => end,
            End::Server(end) => end,
        }
    }

    /// Also returns how much of `incoming` it has finished with.
    fn step(&mut self, incoming: &mut [u8], outgoing: &mut Vec<u8>) -> Result<(usize, Progress), Error> {
        match self {
            End::Client(end) => follow(end.process_tls_records(incoming), outgoing),
            End::Server(end) => follow(end.process_tls_records(incoming), outgoing),
        }
    }
}

fn follow<D>(status: UnbufferedStatus<D>, outgoing: &mut Vec<u8>) -> Result<(usize, Progress), Error> {
    match status.state? {
        ConnectionState::EncodeTlsData(mut data) => {
            if let Err(EncodeError::InsufficientSize(short)) = data.encode(&mut []) {
                let end = outgoing.len();
                outgoing.resize(end + short.required_size, 0);
                data.encode(&mut outgoing[end..]).map_err(|_| Error::EncryptError)?;
            }
        }
        ConnectionState::TransmitTlsData(data) => data.done(),
        ConnectionState::BlockedHandshake => return Ok((status.discard, Progress::NeedsInput)),
        ConnectionState::WriteTraffic(_) => return Ok((status.discard, Progress::Ended)),
        _ => return Err(Error::HandshakeNotComplete),
    }
    Ok((status.discard, Progress::Stepped))
}
