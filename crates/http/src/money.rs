//! Currencies, accounts and transfers.

use access::TokenState;
use axum::{
    Json,
    http::{HeaderMap, HeaderValue, StatusCode},
};
use client::{Ask, Commit, Error, Opened, PayError, Reply, Unknown, Wait};
use types::{Account, AccountId, Currency, Instruction, TransferId, Wallet};
use wire::{DataOp, Op};

use crate::{
    Answer, Body, Load, Problem, Segment,
    guard::{Caller, CallersClient},
    output::Calls,
    parse,
    problem::MEDIA_TYPE,
    schema, view,
};

/// Create a currency
#[utoipa::path(
    put, path = "/v1/currencies/{code}",
    params(("code" = schema::CurrencyCode, Path)),
    request_body = parse::NewCurrency,
    responses(
        (status = 201, description = "Created", body = view::Currency),
        (status = 200, description = "It exists just so", body = view::Currency),
        (status = 409, description = "It exists with another supply", body = Problem, content_type = MEDIA_TYPE),
        (status = "default", description = "Any other error", body = Problem, content_type = MEDIA_TYPE),
    )
)]
pub async fn put_currency(
    CallersClient(client): CallersClient,
    code: Segment,
    body: Body,
) -> Result<(StatusCode, Json<view::Currency>), Problem> {
    let (code, supply) = (parse::text("code", &code?)?, parse::supply(&body?)?);
    let opened = client.issue(code, supply).await?;
    Ok((status_of(opened), Json(view::Currency::new(code, supply))))
}

/// Open an account
#[utoipa::path(
    put, path = "/v1/accounts/{id}",
    params(("id" = schema::AccountId, Path)),
    request_body = parse::NewAccount,
    responses(
        (status = 201, description = "Opened, and empty", body = view::Account),
        (status = 200, description = "It exists with this currency", body = view::Account),
        (status = 409, description = "It exists with another currency, or has been closed", body = Problem, content_type = MEDIA_TYPE),
        (status = 422, description = "There is no such currency", body = Problem, content_type = MEDIA_TYPE),
        (status = 507, description = "A node has no memory for it", body = Problem, content_type = MEDIA_TYPE),
        (status = "default", description = "Any other error", body = Problem, content_type = MEDIA_TYPE),
    )
)]
pub async fn put_account(
    CallersClient(client): CallersClient,
    caller: Caller,
    id: Segment,
    body: Body,
) -> Result<(StatusCode, Json<view::Account>), Problem> {
    let mut opening = Opening::permit(&caller, parse::text("id", &id?)?, &body?)?;
    if opening.hear_opened(client.open(opening.account, opening.currency).await) {
        opening.hear_read(client.wallet(opening.account).await);
    }
    opening.take_outcome().map(|(status, view)| (status, Json(view)))
}

/// The steps of [`put_account`], which the fast path takes too.
pub(crate) struct Opening {
    pub account: AccountId,
    currency: Currency,
    may_read: bool,
    pub outcome: Option<Result<(StatusCode, view::Account), Problem>>,
}

impl Opening {
    pub fn permit(caller: &TokenState, account: AccountId, body: &[u8]) -> Result<Opening, Problem> {
        let currency = parse::currency(body)?;
        caller.permit(&Op::Data(DataOp::Open { account, currency }))?;
        Ok(Opening {
            account,
            currency,
            may_read: caller.grant.allows(&Op::Data(DataOp::Read(account))),
            outcome: None,
        })
    }

    pub fn start(self, load: &mut Load, mut call: impl Calls) -> Result<Opening, Problem> {
        load.check_room_for_one().map_err(Error::Unknown)?;
        call(0, Ask::Open(self.account, self.currency));
        Ok(self)
    }

    pub fn hear(&mut self, reply: Reply, mut call: impl Calls) {
        match reply {
            Reply::Opened(opened) => {
                if self.hear_opened(opened) {
                    call(0, Ask::ReadWallet(self.account));
                }
            }
            Reply::Wallet(found) => self.hear_read(found),
            other => unreachable!("each ask has its own kind of reply, but got {other:?}"),
        }
    }

    /// Returns whether the account has yet to be read.
    fn hear_opened(&mut self, opened: Result<Opened, Error>) -> bool {
        let Opening { account, currency, .. } = *self;
        self.outcome = Some(match opened {
            Err(error) => Err(error.into()),
            Ok(opened) if !self.may_read => Ok((status_of(opened), view::Account::without_balance(account, currency))),
            Ok(opened) if opened.created => Ok((StatusCode::CREATED, Account::new(account, currency, 0, 0).into())),
            Ok(_) => return true,
        });
        false
    }

    fn hear_read(&mut self, found: Result<Option<Wallet>, Error>) {
        self.outcome = Some(view_of(self.account, found).map(|view| (StatusCode::OK, view)));
    }

    fn take_outcome(&mut self) -> Result<(StatusCode, view::Account), Problem> {
        self.outcome.take().expect("an opening was answered before its replies")
    }

    pub fn answer(&mut self, json: &mut Vec<u8>) -> Answer {
        match self.take_outcome() {
            Ok((status, view)) => Answer::new(status, Ok(view), json),
            Err(problem) => Answer::refusing(problem, json),
        }
    }
}

/// Read a balance
///
/// The read is linearizable: it reflects everything that was applied to the account before it was sent.
#[utoipa::path(
    get, path = "/v1/accounts/{id}",
    params(("id" = schema::AccountId, Path)),
    responses(
        (status = 200, description = "The account", body = view::Account),
        (status = 404, description = "There is no such account", body = Problem, content_type = MEDIA_TYPE),
        (status = "default", description = "Any other error", body = Problem, content_type = MEDIA_TYPE),
    )
)]
pub async fn get_account(
    CallersClient(client): CallersClient,
    caller: Caller,
    id: Segment,
) -> Result<Json<view::Account>, Problem> {
    let id = parse::text("id", &id?)?;
    caller.permit(&Op::Data(DataOp::Read(id)))?;
    view_of(id, client.wallet(id).await).map(Json)
}

fn view_of(id: AccountId, found: Result<Option<Wallet>, Error>) -> Result<view::Account, Problem> {
    Ok(found?.ok_or_else(|| Problem::no_such_account(id))?.into())
}

/// [`get_account`] on the fast path.
pub(crate) struct Reading {
    pub id: AccountId,
    pub found: Option<Result<Option<Wallet>, Error>>,
}

impl Reading {
    pub fn start(
        caller: &TokenState,
        id: AccountId,
        load: &mut Load,
        mut call: impl Calls,
    ) -> Result<Reading, Problem> {
        caller.permit(&Op::Data(DataOp::Read(id)))?;
        load.check_room_for_one().map_err(Error::Unknown)?;
        call(0, Ask::ReadWallet(id));
        Ok(Reading { id, found: None })
    }

    pub fn answer(&self, json: &mut Vec<u8>) -> Answer {
        let found = self.found.clone().unwrap_or(Err(Unknown::Silence.into()));
        Answer::new(StatusCode::OK, view_of(self.id, found), json)
    }
}

/// Pay
///
/// Only a 201 or a 422 is final. After anything else, a 400 included, or no answer, send the same key again.
/// After `idempotency_conflict` the key may have paid with other contents: look it up before you take a new one.
#[utoipa::path(
    post, path = "/v1/transfers",
    params(("Idempotency-Key" = schema::IdempotencyKey, Header)),
    request_body = parse::NewTransfer,
    responses(
        (status = 201, description = "Paid", body = view::Transfer,
            headers(("Idempotent-Replayed" = bool, description = "An earlier attempt had this outcome"))),
        (status = 400, description = "Malformed; an earlier attempt may have paid", body = Problem, content_type = MEDIA_TYPE),
        (status = 409, description = "The key is dated in the future, or a salvage keeps it from an outcome", body = Problem, content_type = MEDIA_TYPE),
        (status = 422, description = "These contents are rejected for good", body = Problem, content_type = MEDIA_TYPE),
        (status = "default", description = "The outcome is unknown", body = Problem, content_type = MEDIA_TYPE),
    )
)]
pub(crate) fn post_transfer(
    caller: &TokenState,
    body: &[u8],
    key: TransferId,
    load: &mut Load,
    call: impl Calls,
) -> Result<Payment, Problem> {
    let (transfer, wait) = parse::keyed_transfer(key, body)?;
    permit_payment(caller, &transfer)?;
    if !transfer.terms.fees.is_empty() {
        caller.spend_more(transfer.terms.fees.len() as u32);
    }
    Ok(match load.check_room_for_one() {
        Ok(()) => Payment::start(0, transfer, wait, call),
        Err(why) => Payment { instruction: transfer, wait, outcome: Err(PayError::Unknown(why)), calls: 0, credits: 0 },
    })
}

/// A transfer that has no terms is not copied for this.
pub(crate) fn permit_payment(caller: &TokenState, instruction: &Instruction) -> Result<(), Problem> {
    let is_plain = instruction.terms.is_empty();
    Ok(caller.permit(&if is_plain {
        Op::Data(DataOp::Pay(instruction.transfer))
    } else {
        Op::pay(instruction.clone())
    })?)
}

/// One transfer, alone or in a batch, on its way to an outcome.
pub(crate) struct Payment {
    pub instruction: Instruction,
    wait: Wait,
    pub outcome: Result<Commit, PayError>,
    /// Its calls that have had no reply.
    calls: u8,
    /// The payees that are awaited, and not known to be credited.
    credits: u8,
}

impl Payment {
    pub fn start(place: u16, instruction: Instruction, wait: Wait, mut call: impl Calls) -> Payment {
        match instruction.terms.is_empty() {
            true => call(place, Ask::Pay(instruction.transfer, Wait::Committed)),
            false => call(place, Ask::pay(instruction.clone(), Wait::Committed)),
        }
        Payment { instruction, wait, outcome: Err(PayError::Unknown(Unknown::Silence)), calls: 1, credits: 0 }
    }

    pub fn hear(&mut self, place: u16, reply: Reply, mut call: impl Calls) {
        self.calls -= 1;
        match (reply, &mut self.outcome) {
            (Reply::Paid(outcome), _) => {
                if let (&Ok(Commit { receipt: Some(first), .. }), Wait::Settled) = (&outcome, self.wait) {
                    let Instruction { transfer, terms } = &self.instruction;
                    for (payee, receipt) in terms.receipts(*transfer, first) {
                        call(place, Ask::Settle { payee, receipt });
                        self.calls += 1;
                    }
                }
                (self.outcome, self.credits) = (outcome, self.calls);
            }
            (Reply::Settled(credit), Ok(commit)) => {
                self.credits -= u8::from(credit.is_ok());
                commit.settled = self.credits == 0;
            }
            (other, _) => unreachable!("each ask has its own kind of reply, but got {other:?}"),
        }
    }

    pub fn is_done(&self) -> bool {
        self.calls == 0
    }

    pub fn is_replayed(&self) -> bool {
        matches!(self.outcome, Ok(Commit { replayed: true, .. }) | Err(PayError::Rejected { replayed: true, .. }))
    }

    pub fn view(&self) -> Result<view::Transfer, Problem> {
        match (&self.outcome, self.instruction.transfer.from) {
            // Its caller may know the payer only as `cashier:CODE`.
            (Err(PayError::Conflict), payer) if payer.is_cashier() => {
                let mut problem = Problem::from(PayError::Conflict);
                problem.detail += &format!(". Search for the key to find its top-up. This payee's cashier is {payer}");
                Err(problem)
            }
            (Err(error), _) => Err(error.clone().into()),
            (Ok(commit), _) => Ok(view::Transfer::new(&self.instruction, self.wait, commit)),
        }
    }

    pub fn answer(&self, json: &mut Vec<u8>) -> Answer {
        Answer::new(StatusCode::CREATED, self.view(), json).keyed(self.instruction.transfer.id, self.is_replayed())
    }
}

pub(crate) fn idempotency_keys(headers: &HeaderMap) -> Vec<&[u8]> {
    headers.get_all("idempotency-key").iter().map(HeaderValue::as_bytes).collect()
}

/// That of a change which names a version. Any text will do as its key, since gateways add keys of their own, and earlier versions
/// ignored the header.
pub(crate) fn nonce(headers: &HeaderMap) -> u64 {
    let keys = idempotency_keys(headers);
    if keys.is_empty() { types::digest(&client::new_transfer_id()) } else { types::digest(&keys) }
}

fn status_of(opened: Opened) -> StatusCode {
    if opened.created { StatusCode::CREATED } else { StatusCode::OK }
}
