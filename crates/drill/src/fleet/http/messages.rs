//! Requests and responses as `docs/reference/http.md` describes them. Nothing is shared with the server's side.

use std::{
    io::{self, Write},
    time::Duration,
};

use anyhow::{Context, Result, bail, ensure};
use client::{Commit, PayError, Reply, Unknown, Wait};
use ledger::{Account, AccountId, Key, ReceiptId, Rejection, Stream, Transfer};
use serde::Deserialize;
use wire::{Addr, Secret};

/// HTTP does not name receipts. This one tells the checker that the credit may come later than the answer.
const UNNAMED_RECEIPT: ReceiptId = ReceiptId { stream: Stream(Key(0)), number: 0 };

/// What a common library would send besides.
const USUAL_HEADERS: &str = "User-Agent: pennyrail-drill\r\nAccept: application/json\r\n";

#[derive(Clone, Copy, Debug)]
pub enum Operation {
    Pay(Transfer, Wait),
    Read(AccountId),
}

#[derive(Debug, PartialEq)]
pub enum Answer {
    Final(Reply),
    NotFinal { retry_after: Option<Duration> },
}

impl Operation {
    pub fn write(self, node: &Addr, token: &Secret, bytes: &mut Vec<u8>) {
        let common =
            format_args!("HTTP/1.1\r\nHost: {node}\r\n{USUAL_HEADERS}Authorization: Bearer {}", token.reveal());
        let written = match self {
            Operation::Read(account) => write!(bytes, "GET /v1/accounts/{account} {common}\r\n\r\n"),
            Operation::Pay(Transfer { id, from, to, amount }, wait) => {
                let wait = if wait == Wait::Settled { "settled" } else { "committed" };
                let body = format!(r#"{{"from":"{from}","to":"{to}","amount":{},"wait":"{wait}"}}"#, amount.get());
                let head = format_args!("Content-Type: application/json\r\nContent-Length: {}", body.len());
                write!(bytes, "POST /v1/transfers {common}\r\nIdempotency-Key: {id}\r\n{head}\r\n\r\n{body}")
            }
        };
        written.expect("writing to memory failed");
    }

    pub fn unanswered(self) -> Reply {
        match self {
            Operation::Pay(..) => Reply::Paid(Err(PayError::Unknown(Unknown::Silence))),
            Operation::Read(_) => Reply::Read(Err(Unknown::Silence.into())),
        }
    }
}

#[derive(Default)]
pub struct Response<'a> {
    status: u16,
    replayed: bool,
    retry_after: Option<Duration>,
    /// The node closes the connection after it.
    pub is_last: bool,
    body: &'a [u8],
}

#[derive(Deserialize)]
struct PaidBody<'a> {
    id: &'a str,
    status: &'a str,
    from: &'a str,
    to: &'a str,
    amount: u64,
    balance: u64,
    sequence: u64,
}

#[derive(Deserialize)]
struct AccountBody<'a> {
    id: &'a str,
    currency: &'a str,
    balance: u64,
    sequence: u64,
}

#[derive(Deserialize)]
struct ProblemBody<'a> {
    code: &'a str,
    field: Option<&'a str>,
    balance: Option<u64>,
    sequence: Option<u64>,
}

impl<'a> Response<'a> {
    /// None until it has arrived whole.
    pub fn parse(bytes: &'a [u8]) -> io::Result<Option<Response<'a>>> {
        let mut headers = [httparse::EMPTY_HEADER; 16];
        let mut head = httparse::Response::new(&mut headers);
        let httparse::Status::Complete(start) = head.parse(bytes).map_err(io::Error::other)? else { return Ok(None) };
        let header = |name: &str| {
            let header = head.headers.iter().find(|header| header.name.eq_ignore_ascii_case(name))?;
            str::from_utf8(header.value).ok()
        };
        let length = header("content-length").and_then(|length| length.parse().ok());
        let length: usize = length.ok_or_else(|| io::Error::other("a response has no Content-Length"))?;
        Ok(bytes.get(start..start + length).map(|body| Response {
            status: head.code.unwrap_or_default(),
            replayed: header("idempotent-replayed") == Some("true"),
            retry_after: header("retry-after").and_then(|seconds| seconds.parse().ok()).map(Duration::from_secs),
            is_last: header("connection") == Some("close"),
            body,
        }))
    }

    /// An error means that a final answer is malformed, or is about something else.
    pub fn answer_to(&self, operation: Operation) -> Result<Answer> {
        Ok(Answer::Final(match (operation, self.status) {
            (Operation::Pay(transfer, _), 201) => Reply::Paid(Ok(self.commit(transfer)?)),
            (Operation::Pay(..), 422) => Reply::Paid(Err(self.rejection()?)),
            (Operation::Read(account), 200) => {
                let AccountBody { id, currency, balance, sequence } = serde_json::from_slice(self.body)?;
                ensure!(id.parse() == Ok(account), "it is another account");
                Reply::Read(Ok(Some(Account::new(account, currency.parse()?, balance, sequence))))
            }
            (Operation::Read(_), 404) => {
                let ProblemBody { code, .. } = serde_json::from_slice(self.body)?;
                ensure!(code == "account_not_found", "it is not about the account");
                Reply::Read(Ok(None))
            }
            _ => return Ok(Answer::NotFinal { retry_after: self.retry_after }),
        }))
    }

    fn commit(&self, transfer: Transfer) -> Result<Commit> {
        let PaidBody { id, status, from, to, amount, balance, sequence } = serde_json::from_slice(self.body)?;
        let told = Transfer { id: id.parse()?, from: from.parse()?, to: to.parse()?, amount: amount.try_into()? };
        ensure!(told == transfer, "it is another transfer");
        ensure!(matches!(status, "committed" | "settled"), "its status is unknown");
        let (settled, replayed) = (status == "settled", self.replayed);
        Ok(Commit { sequence, balance, receipt: Some(UNNAMED_RECEIPT), settled, replayed })
    }

    fn rejection(&self) -> Result<PayError> {
        let ProblemBody { code, field, balance, sequence } = serde_json::from_slice(self.body)?;
        let reason = match (code, field) {
            ("idempotency_conflict", _) => return Ok(PayError::Conflict),
            ("insufficient_funds", _) => {
                let (sequence, balance) = sequence.zip(balance).context("it does not give the payer's balance")?;
                Rejection::InsufficientFunds { sequence, balance }
            }
            ("unknown_account", Some("from")) => Rejection::UnknownPayer,
            ("unknown_account", Some("to")) => Rejection::UnknownPayee,
            ("currency_mismatch", _) => Rejection::CurrencyMismatch,
            _ => bail!("its reason is unknown"),
        };
        Ok(PayError::Rejected { reason, replayed: self.replayed })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const KEY: &str = "01a2f0c8-7b10-7c3e-9d41-5be0a6f2c917";

    fn answer(status: u16, headers: &str, body: &str) -> Result<Answer> {
        let bytes =
            format!("HTTP/1.1 {status} X\r\n{headers}Content-Length: {}\r\n\r\n{body}", body.len()).into_bytes();
        assert!((0..bytes.len()).all(|end| Response::parse(&bytes[..end]).unwrap().is_none()));
        let transfer = Transfer { id: KEY.parse()?, from: 1.into(), to: 2.into(), amount: 5.try_into()? };
        Response::parse(&bytes)?.unwrap().answer_to(Operation::Pay(transfer, Wait::Settled))
    }

    #[test]
    fn only_a_201_or_a_422_is_final() {
        let retry_after = Some(Duration::from_secs(2));
        for status in [200, 400, 404, 409, 429, 503] {
            assert_eq!(answer(status, "Retry-After: 2\r\n", "{}").unwrap(), Answer::NotFinal { retry_after });
        }
        let body = r#"{"code": "insufficient_funds", "balance": 4, "sequence": 9}"#;
        let reason = Rejection::InsufficientFunds { sequence: 9, balance: 4 };
        let rejected = Answer::Final(Reply::Paid(Err(PayError::Rejected { reason, replayed: true })));
        assert_eq!(answer(422, "idempotent-replayed: true\r\n", body).unwrap(), rejected);
    }

    #[test]
    fn an_answer_about_another_transfer_is_an_error() {
        let body = format!(
            r#"{{"id": "{KEY}", "status": "settled", "from": "1", "to": "2", "amount": 5, "balance": 0, "sequence": 1}}"#
        );
        assert!(matches!(answer(201, "", &body), Ok(Answer::Final(Reply::Paid(Ok(Commit { settled: true, .. }))))));
        for (right, wrong) in [("c917", "c918"), (r#""1""#, r#""3""#), (r#""2""#, r#""3""#), (": 5", ": 6")] {
            assert!(answer(201, "", &body.replace(right, wrong)).is_err(), "{wrong}");
        }
    }
}
