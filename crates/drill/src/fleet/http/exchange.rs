//! One request on one connection, until its response has ended. A batch's outcomes come in lines, as they are ready.

use anyhow::{Result, ensure};
use ledger::TransferId;
use rustc_hash::FxHashMap;
use slab::Slab;

use super::{
    call::Call,
    responses::{self, Answer, Directions, Response},
};

/// A pulse, before a response and within one.
const PULSE: &[u8] = b"HTTP/1.1 102 Processing\r\n\r\n";
const EMPTY_LINE: &[u8] = br#"{"outcomes":[]}"#;

/// The calls that have had no answer to it so far.
pub enum Exchange {
    /// An empty batch, which only tries its node.
    Greeting,
    Single(usize),
    Batch {
        open: FxHashMap<TransferId, usize>,
        /// The start of the next line, once the head of a response in chunks has come.
        line: Option<Vec<u8>>,
    },
}

#[derive(Default)]
pub struct Heard {
    pub answers: Vec<(usize, Answer)>,
    pub directions: Directions,
    /// The node has said that the request is slow, and that it lives.
    pub has_pulse: bool,
    pub is_over: bool,
    /// The node closes the connection after this response.
    pub is_last: bool,
}

impl Exchange {
    pub fn calls(&self) -> Vec<usize> {
        match self {
            Exchange::Greeting => Vec::new(),
            Exchange::Single(id) => vec![*id],
            Exchange::Batch { open, .. } => open.values().copied().collect(),
        }
    }

    /// Takes what it can from `unread`.
    pub fn hear(&mut self, unread: &mut Vec<u8>, calls: &Slab<Call>) -> Result<Heard> {
        let mut heard = Heard::default();
        if !matches!(self, Exchange::Batch { line: Some(_), .. }) {
            heard.has_pulse = take_pulse(unread);
            let Some(response) = Response::parse(unread)? else { return Ok(heard) };
            (heard.is_over, heard.is_last) = (!response.is_chunked, response.is_last);
            heard.directions = response.directions;
            match self {
                Exchange::Batch { line, .. } if response.is_ok() && response.is_chunked => *line = Some(Vec::new()),
                _ if response.is_chunked => anyhow::bail!("it comes in chunks"),
                Exchange::Batch { open, .. } if response.is_ok() => {
                    heard.answers = responses::outcomes(response.body, |key| open.remove(&key), calls)?;
                    ensure!(open.is_empty(), "it lacks some outcomes");
                }
                Exchange::Batch { open, .. } => {
                    heard.answers.extend(open.values().map(|&id| (id, response.not_final())))
                }
                Exchange::Greeting => {}
                Exchange::Single(id) => heard.answers.push((*id, response.answer_to(&calls[*id].ask)?)),
            }
            unread.drain(..response.length);
        }
        if let Exchange::Batch { open, line: Some(line) } = self {
            heard.is_over = take_chunks(unread, line)?;
            let whole = line.iter().rposition(|&byte| byte == b'\n' || heard.is_over).map_or(0, |last| last + 1);
            heard.has_pulse |= line.windows(EMPTY_LINE.len()).any(|it| it == EMPTY_LINE);
            heard.answers = responses::outcomes(line.drain(..whole).as_slice(), |key| open.remove(&key), calls)?;
            ensure!(open.is_empty() || !heard.is_over, "it lacks some outcomes");
        }
        Ok(heard)
    }
}

/// Returns whether a pulse had come before the response.
pub fn take_pulse(unread: &mut Vec<u8>) -> bool {
    unread.starts_with(PULSE).then(|| drop(unread.drain(..PULSE.len()))).is_some()
}

/// Moves the contents of each whole chunk to `body`, and returns whether the last has come.
fn take_chunks(unread: &mut Vec<u8>, body: &mut Vec<u8>) -> Result<bool> {
    const END: usize = b"\r\n".len();
    while let httparse::Status::Complete((start, size)) =
        httparse::parse_chunk_size(unread).map_err(anyhow::Error::msg)?
        && let end = start + size as usize
        && end + END <= unread.len()
    {
        body.extend_from_slice(&unread[start..end]);
        unread.drain(..end + END);
        if size == 0 {
            return Ok(true);
        }
    }
    Ok(false)
}

#[cfg(test)]
mod tests {
    use client::{Ask, Wait};
    use ledger::{Timestamp, Transfer};

    use super::*;
    use crate::fleet::recorder::Ticket;

    fn key(number: usize) -> TransferId {
        TransferId::new(Timestamp(1_800_000_000_000), number as u128)
    }

    fn line(number: usize) -> String {
        format!("{{\"outcomes\": [{{\"id\": \"{}\", \"status\": 503, \"replayed\": false}}]}}\n", key(number))
    }

    /// The order in which a batch of the calls 0 and 1 is answered, if its response comes a byte at a time.
    fn order(head: &str, body: &str) -> Result<Vec<usize>> {
        let transfer = |id| Transfer { id, from: 1.into(), to: 2.into(), amount: 5.try_into().unwrap() };
        let call = |number| (number, Call::new(0, Ask::Pay(transfer(key(number)), Wait::Settled), Ticket::default()));
        let mut exchange = Exchange::Batch { open: (0..2).map(|number| (key(number), number)).collect(), line: None };
        let (calls, mut unread, mut order) = (Slab::from_iter((0..2).map(call)), Vec::new(), Vec::new());
        let response = format!("HTTP/1.1 200 OK\r\n{head}\r\n\r\n{body}");
        for (byte, count) in response.bytes().zip(1..) {
            unread.push(byte);
            let heard = exchange.hear(&mut unread, &calls)?;
            assert_eq!(heard.is_over, count == response.len());
            order.extend(heard.answers.into_iter().map(|(id, _)| id));
        }
        Ok(order)
    }

    fn in_chunks(numbers: &[usize]) -> Result<Vec<usize>> {
        let text = String::from_iter(numbers.iter().copied().map(line));
        let chunks =
            text.as_bytes().chunks(30).map(|it| format!("{:x}\r\n{}\r\n", it.len(), String::from_utf8_lossy(it)));
        order("Transfer-Encoding: chunked", &(String::from_iter(chunks) + "0\r\n\r\n"))
    }

    #[test]
    fn outcomes_may_come_in_any_order_and_in_any_pieces() {
        assert_eq!(in_chunks(&[1, 0]).unwrap(), [1, 0]);
        let body = line(0) + &line(1);
        assert_eq!(order(&format!("Content-Length: {}", body.len()), &body).unwrap(), [0, 1]);
    }

    #[test]
    fn an_outcome_that_is_missing_repeated_or_foreign_is_an_error() {
        assert!([&[1][..], &[0, 0, 1], &[0, 1, 2]].into_iter().all(|numbers| in_chunks(numbers).is_err()));
    }
}
