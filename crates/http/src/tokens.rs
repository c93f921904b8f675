//! Making, listing and revoking tokens.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::{Arc, Mutex},
    time::{Duration, SystemTime, UNIX_EPOCH},
};

use axum::{Extension, Json, extract::State, http::StatusCode};
use client::{Client, Spread};
use serde::{Deserialize, Serialize};
use tokio::sync::Semaphore;
use types::{AccountId, Amount};
use utoipa::ToSchema;
use wire::{AdminOp, Grant, Op, Scope, TokenId};

use crate::{
    Body, Problem, Segment,
    guard::{Caller, CallersClient, ConnectionAuth},
    parse,
    problem::MEDIA_TYPE,
    schema,
};

pub const DEFAULT_CONNECTIONS: u32 = 1_000;
pub const DEFAULT_RATE: u32 = 10_000;

/// The longest list takes about 100 MB while it is being answered, and is charged to its token's rate only afterwards.
const MAX_LISTS_AT_ONCE: usize = 2;

/// Makes each token's requests for the list of tokens take turns.
#[derive(Clone, Default)]
pub(crate) struct ListTurns(Arc<Mutex<BTreeMap<TokenId, Arc<Semaphore>>>>);

impl ListTurns {
    fn of(&self, token: TokenId) -> Arc<Semaphore> {
        let mut turns = self.0.lock().expect("a thread panicked while it held this lock");
        turns.entry(token).or_insert_with(|| Semaphore::new(MAX_LISTS_AT_ONCE).into()).clone()
    }
}

#[derive(Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct NewToken {
    #[schema(pattern = "^[A-Za-z0-9._-]{1,64}$", example = "gate-17")]
    pub name: String,
    #[schema(value_type = Vec<schema::Scope>, min_items = 1, example = json!(["pay"]))]
    pub scopes: Vec<String>,
    /// The only accounts that it may pay from, open, freeze or read. Without this, any. Not for an admin.
    #[schema(value_type = Option<Vec<schema::AccountId>>, min_items = 1, max_items = 100)]
    pub payers: Option<Vec<String>>,
    /// The only accounts that it may pay, with a transfer or with a fee. Without this, any. Not for an admin.
    /// Payers and payees are 100 at most in all.
    #[schema(value_type = Option<Vec<schema::AccountId>>, min_items = 1, max_items = 100)]
    pub payees: Option<Vec<String>>,
    /// The most that it may debit or hold under one key, fees included. Without this, any amount. Not for an admin.
    #[schema(value_type = Option<schema::Amount>)]
    pub max_amount: Option<u64>,
    /// Open at once, at each node.
    #[schema(minimum = 1, maximum = 4294967295u32, default = 1000)]
    pub connections: Option<u32>,
    /// Requests a second, at each node.
    #[schema(minimum = 1, maximum = 4294967295u32, default = 10000)]
    pub rate: Option<u32>,
    /// In RFC 3339. From then on, by the cluster's clocks, it is refused and its connections are closed. Not for an admin.
    #[schema(value_type = Option<crate::schema::Time>)]
    pub expires_at: Option<String>,
}

#[derive(Debug, Serialize, ToSchema)]
pub struct Token {
    /// Names it, and is no secret. The outcomes that it asks for show the last 8 digits, as `token`.
    pub id: String,
    pub name: String,
    pub scopes: Vec<String>,
    pub payers: Option<Vec<String>>,
    pub payees: Option<Vec<String>>,
    pub max_amount: Option<u64>,
    pub connections: u32,
    pub rate: Option<u32>,
    /// In RFC 3339. Left out if it lasts until it is revoked.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    pub expires_at: Option<String>,
    pub revoked: bool,
}

#[derive(Debug, Serialize, ToSchema)]
pub struct Tokens {
    pub tokens: Vec<Token>,
}

#[derive(Serialize, ToSchema)]
pub struct TokenChange {
    #[serde(flatten)]
    pub about: Token,
    /// The secret of a token that has just been made. It cannot be shown again.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    pub token: Option<String>,
    /// The change is in force on every node but these, which learn it when they next hear from another.
    pub unconfirmed: Vec<String>,
}

impl From<&wire::Token> for Token {
    fn from(&wire::Token { fingerprint, ref grant, revoked }: &wire::Token) -> Token {
        let listed = |accounts: &BTreeSet<AccountId>| accounts.iter().map(ToString::to_string).collect();
        Token {
            id: format!("{:016x}", fingerprint.id()),
            name: grant.name.clone(),
            scopes: grant.scopes.iter().map(Scope::to_string).collect(),
            payers: grant.payers.as_ref().map(listed),
            payees: grant.payees.as_ref().map(listed),
            max_amount: grant.max_amount.map(Amount::get),
            connections: grant.connections,
            rate: grant.rate,
            expires_at: grant.expires.map(crate::view::rfc3339),
            revoked,
        }
    }
}

impl From<Spread> for TokenChange {
    fn from(Spread { token, unconfirmed }: Spread) -> TokenChange {
        let unconfirmed = unconfirmed.iter().map(ToString::to_string).collect();
        TokenChange { about: token.as_ref().into(), token: None, unconfirmed }
    }
}

pub async fn make(client: &Client, new: NewToken) -> Result<TokenChange, Problem> {
    let scopes = new.scopes.iter().map(|scope| scope.parse()).collect::<Result<_, _>>();
    let scopes = scopes
        .map_err(|_| Problem::invalid("the scopes are read, open, pay, reserve, balance, freeze, feed and admin"))?;
    let payers = new.payers.map(|ids| accounts("payers", &ids)).transpose()?;
    let payees = new.payees.map(|ids| accounts("payees", &ids)).transpose()?;
    let max_amount = new.max_amount.map(|units| parse::amount("max_amount", Some(units))).transpose()?;
    let (connections, rate) = (new.connections.unwrap_or(DEFAULT_CONNECTIONS), new.rate.or(Some(DEFAULT_RATE)));
    let expires = new.expires_at.map(|text| parse::time("expires_at", &text)).transpose()?;
    if expires.is_some_and(|it| UNIX_EPOCH + Duration::from_millis(it.0) <= SystemTime::now()) {
        return Err(Problem::invalid("expires_at: that time has passed; check its date and its offset"));
    }
    let grant = Grant { name: new.name, scopes, payers, payees, max_amount, connections, rate, expires };
    let (secret, spread) = client.make_token(grant).await?;
    Ok(TokenChange { token: Some(secret.reveal().into()), ..spread.into() })
}

fn accounts(name: &str, ids: &[String]) -> Result<BTreeSet<AccountId>, Problem> {
    // Counted before those that are named twice become one.
    if ids.len() > Grant::MAX_ACCOUNTS {
        return Err(Problem::invalid(format!("{name}: give {} at most", Grant::MAX_ACCOUNTS)));
    }
    ids.iter().map(|id| parse::text(name, id)).collect()
}

pub async fn list(client: &Client) -> Result<Tokens, Problem> {
    Ok(Tokens { tokens: client.tokens().await?.iter().map(|token| token.as_ref().into()).collect() })
}

/// The id is never repeated in an error, since somebody will give the secret by mistake.
pub async fn revoke(client: &Client, id: &str) -> Result<TokenChange, Problem> {
    let id = u64::from_str_radix(id, 16).map_err(|_| Problem::no_such_token())?;
    Ok(client.revoke_token(id).await?.ok_or_else(Problem::no_such_token)?.into())
}

/// Make a token
#[utoipa::path(
    post, path = "/v1/tokens",
    request_body = NewToken,
    responses(
        (status = 201, description = "Made, and as durable as a payment", body = TokenChange),
        (status = "default", description = "An error", body = Problem, content_type = MEDIA_TYPE),
    )
)]
pub(crate) async fn post_token(
    State(client): State<Client>,
    caller: Caller,
    body: Body,
) -> Result<(StatusCode, Json<TokenChange>), Problem> {
    let new = parse::object(&body?, r#"{"name": "gate-17", "scopes": ["pay"]}"#)?;
    // The body may have been held back until after a revocation.
    caller.permit(&Op::Admin(AdminOp::TokensAfter(None)))?;
    // On the caller's behalf, so that the nodes which know that its token is revoked refuse.
    Ok((StatusCode::CREATED, Json(make(&client.on_behalf_of(&caller), new).await?)))
}

/// List the tokens
#[utoipa::path(
    get, path = "/v1/tokens",
    responses(
        (status = 200, description = "Every token, without its secret", body = Tokens),
        (status = "default", description = "An error", body = Problem, content_type = MEDIA_TYPE),
    )
)]
pub(crate) async fn get_tokens(
    CallersClient(client): CallersClient,
    caller: Caller,
    turns: Extension<ListTurns>,
) -> Result<Json<Tokens>, Problem> {
    let turns = turns.of(caller.id);
    let must_wait = turns.available_permits() == 0;
    let _turn = turns.acquire().await;
    // The lists that went before it may have used up the rate.
    if must_wait {
        caller.spend(0)?;
    }
    Ok(Json(list(&client).await?))
}

/// Revoke a token
#[utoipa::path(
    delete, path = "/v1/tokens/{id}",
    params(("id" = String, Path, description = "The token's id, not its secret")),
    responses(
        (status = 200, description = "Revoked for good, open connections included", body = TokenChange),
        (status = 404, description = "There is no such token", body = Problem, content_type = MEDIA_TYPE),
        (status = "default", description = "Any other error", body = Problem, content_type = MEDIA_TYPE),
    )
)]
pub(crate) async fn delete_token(
    State(client): State<Client>,
    caller: Caller,
    connection: Extension<Arc<ConnectionAuth>>,
    id: Segment,
) -> Result<Json<TokenChange>, Problem> {
    let id = id?;
    // A token that revokes itself would be refused by each node that had already heard.
    let is_own = u64::from_str_radix(&id, 16).is_ok_and(|id| TokenId::of(id) == caller.id);
    if is_own {
        connection.begin_to_revoke_itself();
    }
    Ok(Json(revoke(&if is_own { client } else { client.on_behalf_of(&caller) }, &id).await?))
}
