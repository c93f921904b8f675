//! Responses as `docs/reference/http.md` describes them. Nothing is shared with the server's side.

use std::{io, time::Duration};

use anyhow::{Context, Result, bail, ensure};
use client::{Ask, Commit, Held, PayError, Reply};
use ledger::{
    Account, AccountId, Amount, Cap, Fee, Hold, HoldTerm, Key, Prefix, ReceiptId, Reference, Rejection, SetFrozen,
    Stream, Terms, Transfer, TransferId,
};
use serde::Deserialize;
use slab::Slab;

use super::call::{Call, Sweep};
use crate::{clock, rules_json::RuleMembers};

/// HTTP does not name receipts. This one tells the checker that the credit may come later than the answer.
const UNNAMED_RECEIPT: ReceiptId = ReceiptId { stream: Stream(Key(0)), number: 0 };

#[derive(Debug, PartialEq)]
pub enum Answer {
    Final(Reply),
    VersionMismatch,
    Swept(Sweep),
    NotFinal { retry_after: Option<Duration> },
}

/// What a response tells a routed client, by the nodes' ids.
#[derive(Clone, Copy, Default)]
pub struct Directions {
    pub node: Option<u32>,
    pub leader: Option<(u32, Prefix)>,
    pub is_success: bool,
}

#[derive(Default)]
pub struct Response<'a> {
    pub directions: Directions,
    status: u16,
    replayed: bool,
    retry_after: Option<Duration>,
    /// The node closes the connection after it.
    pub is_last: bool,
    /// Its body follows in chunks, and is not part of this.
    pub is_chunked: bool,
    pub body: &'a [u8],
    /// Of its head and its body.
    pub length: usize,
}

#[derive(Deserialize)]
struct PaidBody<'a> {
    id: &'a str,
    status: &'a str,
    from: &'a str,
    to: &'a str,
    amount: Amount,
    reference: Option<Reference>,
    #[serde(default)]
    fees: Vec<FeeBody<'a>>,
    refund_of: Option<&'a str>,
    hold: Option<&'a str>,
    if_sequence: Option<u64>,
    #[serde(default)]
    up_to: bool,
    asked: Option<u64>,
    cap: Option<Box<Cap>>,
    #[serde(default)]
    partial: bool,
    refundable: Option<u64>,
    #[serde(default)]
    owed: u64,
    balance: u64,
    sequence: u64,
}

/// The look-up of a closing.
#[derive(Deserialize)]
struct PastSweepBody {
    amount: u64,
    balance: u64,
    sequence: u64,
}

#[derive(Deserialize)]
struct FeeBody<'a> {
    to: &'a str,
    amount: Amount,
}

#[derive(Deserialize)]
struct BatchBody<'a> {
    #[serde(borrow)]
    outcomes: Vec<OutcomeBody<'a>>,
}

#[derive(Deserialize)]
struct OutcomeBody<'a> {
    id: &'a str,
    status: u16,
    replayed: bool,
    transfer: Option<PaidBody<'a>>,
    problem: Option<ProblemBody<'a>>,
}

#[derive(Deserialize)]
struct HeldBody<'a> {
    id: &'a str,
    account: &'a str,
    amount: Amount,
    expires_at: &'a str,
}

#[derive(Deserialize)]
struct AccountBody<'a> {
    id: &'a str,
    currency: &'a str,
    balance: u64,
    sequence: u64,
    available: u64,
    frozen: bool,
    version: u64,
    #[serde(default)]
    closed: bool,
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
        let is_chunked = header("transfer-encoding") == Some("chunked");
        let length = length.or((is_chunked || head.code == Some(204)).then_some(0));
        let length: usize = length.ok_or_else(|| io::Error::other("a response has no Content-Length"))?;
        let about = |name| {
            let (id, rest) = header(name)?.split_once(';')?;
            Some((u32::from_str_radix(id, 16).ok()?, rest))
        };
        let node = about("pennyrail-node").map(|(id, _)| id);
        let leader = node.and_then(|_| about("pennyrail-leader")).and_then(|(id, bits)| Some((id, bits.parse().ok()?)));
        Ok(bytes.get(start..start + length).map(|body| Response {
            directions: Directions { node, leader, is_success: matches!(head.code, Some(200 | 201)) },
            status: head.code.unwrap_or_default(),
            replayed: header("idempotent-replayed") == Some("true"),
            retry_after: header("retry-after").and_then(|seconds| seconds.parse().ok()).map(Duration::from_secs),
            is_last: header("connection") == Some("close"),
            is_chunked,
            body,
            length: start + length,
        }))
    }

    /// An error means that a final answer is malformed, or is about something else.
    pub fn answer_to(&self, ask: &Ask) -> Result<Answer> {
        let (payment, replayed) = (ask.payment(), self.replayed);
        let problem = || self.json::<ProblemBody>();
        let expect = |code| problem().and_then(|it| (it.code == code).then_some(()).context("its code is unexpected"));
        Ok(Answer::Final(match (ask, self.status) {
            (_, 201) if payment.is_some_and(|(_, terms, _)| terms.rules().closes) => {
                return Ok(Answer::Swept(Sweep { replayed, ..self.json()? }));
            }
            (Ask::Search(_), 200) => {
                let PastSweepBody { amount, balance, sequence } = self.json()?;
                let (receipt, unpaid) = (Some(UNNAMED_RECEIPT), Amount::MAX.get().saturating_sub(amount));
                Reply::Paid(Ok(Commit {
                    effects: None,
                    sequence,
                    balance: Some(balance),
                    receipt,
                    settled: false,
                    replayed,
                    unpaid,
                    refundable: 0,
                }))
            }
            (_, 201) if let Some((transfer, terms, _)) = payment => {
                Reply::Paid(Ok(self.json::<PaidBody>()?.commit(transfer, terms, replayed)?))
            }
            (_, 422) if let Some((transfer, terms, _)) = payment => {
                Reply::Paid(Err(problem()?.rejection(terms.least_total(transfer.amount), replayed)?))
            }
            (Ask::Hold(hold), 201) => Reply::Held(Ok(self.json::<HeldBody>()?.held(hold, replayed)?)),
            (Ask::Hold(hold), 422) => Reply::Held(Err(problem()?.rejection(hold.amount.get(), replayed)?)),
            // Neither answer says that this call was the one to close the hold.
            (Ask::ReleaseHold(..), 204) => Reply::Released(Ok(false)),
            (Ask::ReleaseHold(..), 404) => expect("hold_not_found").map(|()| Reply::Released(Ok(false)))?,
            (&Ask::Read(account) | &Ask::SetFrozen(SetFrozen { account, .. }), 200) => {
                Reply::Read(Ok(Some(self.json::<AccountBody>()?.account(account)?)))
            }
            (Ask::Read(_) | Ask::SetFrozen(_), 404) => expect("account_not_found").map(|()| Reply::Read(Ok(None)))?,
            (Ask::SetFrozen(_), 409) => return expect("version_mismatch").map(|()| Answer::VersionMismatch),
            _ => return Ok(self.not_final()),
        }))
    }

    pub fn is_ok(&self) -> bool {
        self.status == 200
    }

    pub fn not_final(&self) -> Answer {
        Answer::NotFinal { retry_after: self.retry_after }
    }

    fn json<T: Deserialize<'a>>(&self) -> Result<T> {
        Ok(serde_json::from_str(str::from_utf8(self.body)?)?)
    }
}

/// The answers in these lines of a batch's response. `take` gives the call that a key is for, once.
pub fn outcomes(
    lines: &[u8],
    mut take: impl FnMut(TransferId) -> Option<usize>,
    calls: &Slab<Call>,
) -> Result<Vec<(usize, Answer)>> {
    let mut answers = Vec::new();
    for line in serde_json::Deserializer::from_str(str::from_utf8(lines)?).into_iter::<BatchBody>() {
        for outcome in line?.outcomes {
            let id = take(outcome.id.parse()?).with_context(|| format!("no outcome of {} is awaited", outcome.id))?;
            let ask = &calls[id].ask;
            answers.push((id, outcome.answer_to(ask).with_context(|| format!("in the outcome of {ask:?}"))?));
        }
    }
    Ok(answers)
}

impl OutcomeBody<'_> {
    fn answer_to(self, ask: &Ask) -> Result<Answer> {
        let (transfer, terms, _) = ask.payment().expect("a batch has a call that is no transfer");
        let total = terms.least_total(transfer.amount);
        Ok(Answer::Final(Reply::Paid(match self.status {
            201 => Ok(self.transfer.context("it has no transfer")?.commit(transfer, terms, self.replayed)?),
            422 => Err(self.problem.context("it has no problem")?.rejection(total, self.replayed)?),
            _ => return Ok(Answer::NotFinal { retry_after: None }),
        })))
    }
}

impl PaidBody<'_> {
    fn commit(self, transfer: Transfer, terms: &Terms, replayed: bool) -> Result<Commit> {
        let PaidBody { id, status, from, to, amount, reference, fees, refund_of, hold, balance, sequence, .. } = self;
        let PaidBody { if_sequence, up_to, asked, cap, partial, refundable, owed, .. } = self;
        let rules = RuleMembers { if_sequence, up_to, asked, cap, partial, refundable, closes: false, owed }
            .into_rules(amount)?;
        let (unpaid, refundable) = (rules.ruling.unpaid, rules.ruling.refundable);
        let effects = rules.extras.as_ref().map(|it| it.effects.clone().into());
        let told = Transfer { id: id.parse()?, from: from.parse()?, to: to.parse()?, amount };
        let told_terms = Terms {
            breakdown: None,
            labels: None,
            reference,
            fees: fees.iter().map(|fee| Ok(Fee { to: fee.to.parse()?, amount: fee.amount })).collect::<Result<_>>()?,
            refund_of: refund_of.map(str::parse).transpose()?,
            hold: hold.map(str::parse).transpose()?.map(HoldTerm::Capture),
            rules: None,
        };
        let request = told_terms.with(rules).request(told);
        ensure!(request.transfer == transfer && request.terms == *terms, "it is another transfer");
        ensure!(matches!(status, "committed" | "settled"), "its status is unknown");
        Ok(Commit {
            sequence,
            balance: Some(balance),
            receipt: Some(UNNAMED_RECEIPT),
            settled: status == "settled",
            replayed,
            unpaid,
            refundable,
            effects,
        })
    }
}

impl HeldBody<'_> {
    fn held(self, hold: &Hold, replayed: bool) -> Result<Held> {
        let told = Hold { id: self.id.parse()?, account: self.account.parse()?, amount: self.amount, ..*hold };
        ensure!(told == *hold, "it is another hold");
        Ok(Held {
            expires: clock::date(humantime::parse_rfc3339(self.expires_at)?),
            replayed,
            drawn: Default::default(),
        })
    }
}

impl AccountBody<'_> {
    fn account(self, asked: AccountId) -> Result<Account> {
        let AccountBody { id, currency, balance, sequence, available, frozen, version, closed } = self;
        ensure!(id.parse() == Ok(asked), "it is another account");
        let held = balance.checked_sub(available).context("more than its balance is available")?;
        Ok(Account { held, frozen, version, closed, ..Account::new(asked, currency.parse()?, balance, sequence) })
    }
}

impl ProblemBody<'_> {
    /// `total` is the least that the payer would have been debited, or had held.
    fn rejection(self, total: u64, replayed: bool) -> Result<PayError> {
        let reason = match (self.code, self.field) {
            ("idempotency_conflict", _) => return Ok(PayError::Conflict),
            ("insufficient_funds", _) => match self.sequence.zip(self.balance) {
                Some((sequence, balance)) if balance < total => Rejection::InsufficientFunds { sequence, balance },
                Some((sequence, balance)) => Rejection::FundsHeld { sequence, balance },
                None => bail!("it does not give the payer's balance"),
            },
            ("unknown_account", Some("from")) => Rejection::UnknownPayer,
            ("unknown_account", Some("to")) => Rejection::UnknownPayee,
            ("unknown_account", Some("fees")) => Rejection::UnknownFeePayee,
            ("currency_mismatch", _) => Rejection::CurrencyMismatch,
            ("unknown_payment", _) => Rejection::UnknownPayment,
            ("refund_exceeds_payment", _) => Rejection::RefundExceedsPayment,
            ("already_refunded", _) => Rejection::AlreadyRefunded,
            ("account_frozen", _) => Rejection::AccountFrozen,
            ("hold_not_open", _) => Rejection::HoldNotOpen,
            ("too_many_holds", _) => Rejection::TooManyHolds,
            ("sequence_mismatch", _) => Rejection::SequenceMismatch,
            ("cap_exceeded", _) => Rejection::CapExceeded,
            ("cap_period_over", _) => Rejection::CapPeriodOver,
            ("too_many_caps", _) => Rejection::TooManyCaps,
            ("too_many_refunds", _) => Rejection::TooManyRefunds,
            ("account_closed", _) => Rejection::AccountClosed,
            ("holds_open", _) => Rejection::HoldsOpen,
            _ => bail!("its reason is unknown"),
        };
        Ok(PayError::Rejected { reason, replayed })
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
        Response::parse(&bytes)?.unwrap().answer_to(&Ask::Pay(transfer, client::Wait::Settled))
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
