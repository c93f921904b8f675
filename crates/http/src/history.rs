//! Statements, and the outcomes of past transfers.

use std::{sync::Arc, time::Instant};

use access::TokenState;
use axum::{
    Json,
    extract::{Path, RawQuery, rejection::PathRejection},
    http::StatusCode,
};
use client::{Ask, Error, PastTransfer, Reply, Unknown};
use types::{AccountId, Bookmark, Page, Period, Query, TransferId, UsedKey};
use wire::{DataOp, Denial, Op};

use crate::{
    Answer, Load, Problem, Segment,
    guard::{Caller, CallersClient, charge_for_answer},
    output::Calls,
    parse,
    problem::MEDIA_TYPE,
    schema,
    timeouts::has_time_for_a_call,
    view,
};

/// List an account's entries
///
/// Newest first, starting with the very latest. A page of over 63 may be short and still have a `next`.
/// With `since` or `until`, send the same times with each `cursor`; any page may then be short, and the last empty.
#[utoipa::path(
    get, path = "/v1/accounts/{id}/entries",
    params(
        ("id" = schema::AccountId, Path),
        ("limit" = Option<schema::Limit>, Query, description = "At most this many; 20 if it is empty or left out"),
        ("cursor" = Option<String>, Query, description = "The `next` of the page before. It never expires"),
        ("since" = Option<schema::Time>, Query, description = "Only entries of this time or later"),
        ("until" = Option<schema::Time>, Query, description = "Only entries before this time"),
    ),
    responses(
        (status = 200, description = "One page", body = view::Statement),
        (status = 404, description = "There is no such account", body = Problem, content_type = MEDIA_TYPE),
        (status = "default", description = "Any other error", body = Problem, content_type = MEDIA_TYPE),
    )
)]
pub async fn get_entries(
    CallersClient(client): CallersClient,
    caller: Caller,
    id: Segment,
    RawQuery(query): RawQuery,
) -> Result<Json<view::Statement>, Problem> {
    let (id, (period, limit, from)) = (parse::text("id", &id?)?, parse::page(query.as_deref().unwrap_or_default())?);
    caller.permit(&Op::Data(DataOp::Read(id)))?;
    view_of(id, client.statement_in(id, period, limit, from).await).map(Json)
}

fn view_of(id: AccountId, found: Result<Option<Page>, Error>) -> Result<view::Statement, Problem> {
    Ok(found?.ok_or_else(|| Problem::no_such_account(id))?.into())
}

/// A page's period, its limit and where it starts.
pub(crate) type PageQuery = (Period, u16, Option<Bookmark>);

/// [`get_entries`] on the fast path.
pub(crate) struct Listing {
    caller: Arc<TokenState>,
    account: AccountId,
    query: PageQuery,
    began: Instant,
    pub found: Option<Result<Option<Page>, Error>>,
}

impl Listing {
    pub fn start(
        caller: Arc<TokenState>,
        account: AccountId,
        query: PageQuery,
        load: &mut Load,
        mut call: impl Calls,
    ) -> Result<Listing, Problem> {
        caller.permit(&Op::Data(DataOp::Read(account)))?;
        load.check_room_for_one().map_err(Error::Unknown)?;
        let listing = Listing { caller, account, query, began: load.now, found: None };
        call(0, listing.ask_from(query.2));
        Ok(listing)
    }

    fn ask_from(&self, from: Option<Bookmark>) -> Ask {
        let Listing { account, query: (period, limit, _), .. } = *self;
        Ask::Search(Query::Statement { account, period, limit, from })
    }

    pub fn hear(&mut self, found: Result<Option<Page>, Error>, mut call: impl Calls) {
        match found {
            // The shard has yet to reach the period.
            Ok(Some(page)) if page.entries.is_empty() && page.next.is_some() => match has_time_for_a_call(self.began) {
                true => call(0, self.ask_from(page.next)),
                false => self.found = Some(Err(Unknown::Silence.into())),
            },
            found => self.found = Some(found),
        }
    }

    pub fn answer(&mut self, json: &mut Vec<u8>) -> Answer {
        let found = self.found.take().expect("a statement was answered before its reply");
        let answer = Answer::new(StatusCode::OK, view_of(self.account, found), json);
        charge_for_answer(&self.caller, json.len() as u64);
        answer
    }
}

/// Look up a transfer
///
/// A 404 is not final: an attempt may still be on its way. To be sure, send the transfer again.
#[utoipa::path(
    get, path = "/v1/accounts/{id}/transfers/{key}",
    params(
        ("id" = schema::AccountId, Path, description = "The paying account"),
        ("key" = schema::UsedKey, Path),
    ),
    responses(
        (status = 200, description = "It was committed or rejected", body = view::PastTransfer),
        (status = 404, description = "Neither has happened so far", body = Problem, content_type = MEDIA_TYPE),
        (status = "default", description = "Any other error", body = Problem, content_type = MEDIA_TYPE),
    )
)]
pub async fn get_transfer(
    CallersClient(client): CallersClient,
    caller: Caller,
    segments: Result<Path<(String, String)>, PathRejection>,
) -> Result<Json<view::PastTransfer>, Problem> {
    let Path((payer, id)) = segments?;
    if payer.starts_with("cashier:") {
        let advice = "give the cashier's own id, which the payment's answer or its conflict names, or use /v1/transfers/search?key=";
        return Err(Problem::invalid(format!("id: each payee has a cashier of its own; {advice}")));
    }
    let (payer, UsedKey(id)) = (parse::text("id", &payer)?, parse::text("key", &id)?);
    let mut look_up = LookUp::permit(&caller, payer, id)?;
    look_up.found = Some(client.look_up(payer, id).await);
    look_up.take_view(&caller).map(Json)
}

/// The steps of [`get_transfer`], which the fast path takes too.
pub(crate) struct LookUp {
    pub payer: AccountId,
    id: TransferId,
    found: Option<Result<Option<PastTransfer>, Error>>,
    /// Its calls that have had no reply.
    pub calls: u8,
}

impl LookUp {
    pub fn permit(caller: &TokenState, payer: AccountId, id: TransferId) -> Result<LookUp, Problem> {
        caller.permit(&Op::Data(DataOp::Search(Query::Outcome { payer, id })))?;
        Ok(LookUp { payer, id, found: None, calls: 0 })
    }

    pub fn start(self, load: &mut Load, mut call: impl Calls) -> Result<LookUp, Problem> {
        load.check_room_for_one().map_err(Error::Unknown)?;
        call(0, Ask::Search(Query::Outcome { payer: self.payer, id: self.id }));
        Ok(LookUp { calls: 1, ..self })
    }

    pub fn hear(&mut self, reply: Reply, mut call: impl Calls) {
        self.calls -= 1;
        match (reply, &mut self.found) {
            (Reply::LookedUp(Ok(Some(found))), _) => {
                let (past, asks) = PastTransfer::with_credits(*found);
                (self.found, self.calls) = (Some(Ok(Some(past))), asks.len() as u8);
                asks.into_iter().for_each(|ask| call(0, ask));
            }
            (Reply::LookedUp(nothing), _) => self.found = Some(nothing.map(|_| None)),
            (Reply::Settled(credit), Some(Ok(Some(past)))) => past.settled &= credit.is_ok(),
            (other, _) => unreachable!("each ask has its own kind of reply, but got {other:?}"),
        }
    }

    fn take_view(&mut self, caller: &TokenState) -> Result<view::PastTransfer, Problem> {
        let found = self.found.take().expect("a look-up was answered before its reply");
        let past = found?.ok_or_else(|| Problem::no_such_transfer(self.payer, self.id))?;
        if caller.grant.may_see(&past.record) { Ok(past.into()) } else { Err(Denial::Forbidden.into()) }
    }

    pub fn answer(&mut self, caller: &TokenState, json: &mut Vec<u8>) -> Answer {
        Answer::new(StatusCode::OK, self.take_view(caller), json)
    }
}
