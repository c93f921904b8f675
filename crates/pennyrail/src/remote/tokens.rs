//! `pennyrail token`

use std::time::{Duration, SystemTime};

use clap::{Args, Subcommand};
use client::Client;
use http::{
    Problem,
    tokens::{self, DEFAULT_CONNECTIONS, DEFAULT_RATE, NewToken, Token, TokenChange},
};
use ledger::AccountId;

use super::{Action, Remote, Report, values::account};

#[derive(Subcommand)]
pub enum Command {
    /// Make a token, and print its secret. That cannot be shown again
    Create(Remote<Create>),
    /// List the tokens, without their secrets
    List(Remote<List>),
    /// Revoke a token for good, on open connections too
    Revoke(Remote<Revoke>),
}

impl Command {
    pub fn run(self) -> anyhow::Result<()> {
        match self {
            Command::Create(remote) => remote.run(),
            Command::List(remote) => remote.run(),
            Command::Revoke(remote) => remote.run(),
        }
    }
}

#[derive(Args)]
pub struct Create {
    /// Who it is for
    #[arg(value_parser = crate::typed::word)]
    name: String,
    /// Any of read, open, pay, reserve, balance, freeze, feed and admin
    #[arg(long, value_name = "SCOPE,...", value_delimiter = ',', required = true, value_parser = crate::typed::word)]
    scopes: Vec<String>,
    /// The only accounts that it may pay from, open, freeze or read [default: any]
    #[arg(long, value_name = "ACCOUNT,...", value_delimiter = ',', value_parser = account)]
    payers: Option<Vec<AccountId>>,
    /// The only accounts that it may pay, with a transfer or with a fee [default: any]
    #[arg(long, value_name = "ACCOUNT,...", value_delimiter = ',', value_parser = account)]
    payees: Option<Vec<AccountId>>,
    /// The most that it may debit or hold under one key, fees included [default: any]
    #[arg(long, value_name = "AMOUNT")]
    max_amount: Option<u64>,
    /// Open at once, at each node
    #[arg(long, value_name = "N", default_value_t = DEFAULT_CONNECTIONS)]
    connections: u32,
    /// Requests a second, at each node
    #[arg(long, value_name = "N", default_value_t = DEFAULT_RATE)]
    rate: u32,
    /// How long it lasts, such as 8h or 90days [default: until it is revoked]
    #[arg(long, value_name = "TIME", value_parser = crate::typed::duration)]
    expires_in: Option<Duration>,
    /// When it expires, such as 2027-04-01T00:00:00Z
    #[arg(long, value_name = "DATE", conflicts_with = "expires_in", value_parser = crate::typed::word)]
    expires_at: Option<String>,
}

impl Action for Create {
    async fn act(self, client: &Client) -> Result<Report, Problem> {
        let Create { name, scopes, payers, payees, max_amount, connections, rate, expires_in, expires_at } = self;
        let now = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
        let after = |span| ledger::Timestamp(now.saturating_add(span).as_millis().try_into().unwrap_or(u64::MAX));
        let expires_at = expires_at.or(expires_in.map(after).map(http::view::rfc3339));
        let [payers, payees] = [payers, payees].map(|ids| Some(ids?.iter().map(AccountId::to_string).collect()));
        let new = NewToken {
            name,
            scopes,
            payers,
            payees,
            max_amount,
            connections: Some(connections),
            rate: Some(rate),
            expires_at,
        };
        let made = tokens::make(client, new).await?;
        // The secret is alone on standard output, for a script to take.
        eprintln!("{}", describe_change(&made));
        Ok(Report::new(made.token.clone().unwrap_or_default(), made))
    }
}

#[derive(Args)]
pub struct List {}

impl Action for List {
    async fn act(self, client: &Client) -> Result<Report, Problem> {
        let list = tokens::list(client).await?;
        Ok(Report::new(list.tokens.iter().map(describe).collect::<Vec<_>>().join("\n"), list))
    }
}

#[derive(Args)]
pub struct Revoke {
    /// As `token list` shows it. Never the secret
    #[arg(value_parser = crate::typed::word)]
    id: String,
}

impl Action for Revoke {
    async fn act(self, client: &Client) -> Result<Report, Problem> {
        let revoked = tokens::revoke(client, &self.id).await?;
        Ok(Report::new(describe_change(&revoked), revoked))
    }
}

fn describe(Token { id, name, scopes, payers, payees, max_amount, expires_at, revoked, .. }: &Token) -> String {
    let payers = payers.as_ref().map_or(String::new(), |payers| format!(" from {}", payers.join(",")));
    let payees = payees.as_ref().map_or(String::new(), |payees| format!(" to {}", payees.join(",")));
    let most = max_amount.map_or(String::new(), |most| format!(" up to {most}"));
    let until = expires_at.as_ref().map_or(String::new(), |time| format!(" until {time}"));
    format!(
        "{id}  {name}  {}{payers}{payees}{most}{until}{}",
        scopes.join(","),
        if *revoked { "  revoked" } else { "" }
    )
}

fn describe_change(TokenChange { about, unconfirmed, .. }: &TokenChange) -> String {
    match &unconfirmed[..] {
        [] => describe(about),
        nodes => format!(
            "{}\nNot confirmed by {}: each learns it on hearing from another node.",
            describe(about),
            nodes.join(", ")
        ),
    }
}
