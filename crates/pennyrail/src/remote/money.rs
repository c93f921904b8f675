//! `pennyrail currency`, `open`, `pay`, `cashiers` and `balance`.

use clap::Args;
use client::{Client, PayError, Wait, new_transfer_id};
use http::{Problem, cashiers, view};
use ledger::{
    AccountId, Amount, Currency, Fee, HoldTerm, Instruction, Invalid, Reference, Terms, Transfer, TransferId, UsedKey,
};

use super::{
    Action, Report,
    rules::{self, RuleOptions},
    values::{account, amount},
};

#[derive(Args)]
pub struct Issue {
    /// 3 to 6 capital letters or digits, such as PNY
    code: Currency,
    /// All that there will ever be, in the smallest unit
    #[arg(value_parser = amount, allow_negative_numbers = true)]
    supply: Amount,
}

impl Action for Issue {
    async fn act(self, client: &Client) -> Result<Report, Problem> {
        let Issue { code, supply } = self;
        let state = if client.issue(code, supply).await?.created { "created" } else { "already exists" };
        let text = format!("{code} {state}, with a supply of {}; top accounts up from reserve:{code}", supply.get());
        Ok(Report::new(text, view::Currency::new(code, supply)))
    }
}

#[derive(Args)]
pub struct Open {
    /// A number or a UUID, of your choosing
    account: AccountId,
    currency: Currency,
}

impl Action for Open {
    async fn act(self, client: &Client) -> Result<Report, Problem> {
        let opened = client.open(self.account, self.currency).await?;
        let state = if opened.created { "opened" } else { "is already open" };
        let text = format!("account {} {state}, in {}", self.account, self.currency);
        Ok(Report::new(text, view::Account::without_balance(self.account, self.currency)))
    }
}

#[derive(Args)]
pub struct Pay {
    /// An account, reserve:CODE for a currency's reserve, or cashier:CODE for the payee's cashier
    #[arg(value_parser = payer)]
    from: Payer,
    #[arg(value_parser = account)]
    to: AccountId,
    /// In the currency's smallest unit
    #[arg(value_parser = amount, allow_negative_numbers = true)]
    amount: Amount,
    /// The idempotency key, a UUIDv7. Repeat it to retry without paying twice [default: a new one]
    #[arg(long)]
    key: Option<TransferId>,
    /// Your own text of up to 64 bytes, which both statements will show
    #[arg(long)]
    reference: Option<Reference>,
    /// Also pay this much to this account, in the same debit. Give it up to 7 times
    #[arg(long = "fee", value_name = "ACCOUNT=AMOUNT", value_parser = fee)]
    fees: Vec<Fee>,
    /// Refund the payment that TO made to FROM with this key
    #[arg(long, value_name = "KEY")]
    refund_of: Option<UsedKey>,
    /// Capture the payer's open hold with this key, and free the rest of it unless --keep-rest
    #[arg(long, value_name = "KEY")]
    hold: Option<UsedKey>,
    #[command(flatten)]
    rules: RuleOptions,
    // This saves the wait for the credit: at the rush the median commit took about 8 ms, and the median settlement
    // about 21. It is off so that a read of the payee shows the payment once the command has returned. Turn it on if
    // nothing reads the payee next. See journal/measurements/three-days.md.
    /// Return once the payer is debited, without waiting to see the credit
    #[arg(long)]
    no_settle: bool,
}

#[derive(Clone)]
enum Payer {
    Account(AccountId),
    Cashier(Currency),
}

impl Action for Pay {
    async fn act(self, client: &Client) -> Result<Report, Problem> {
        let Pay { from, to, amount, key, reference, fees, refund_of, hold, rules, no_settle } = self;
        let [refund_of, hold] = [refund_of, hold].map(|key| key.map(|UsedKey(id)| id));
        let from = match from {
            Payer::Account(account) => account,
            Payer::Cashier(currency) => AccountId::cashier(currency, to),
        };
        let transfer = Transfer { id: given_or_new(key), from, to, amount };
        let wait = if no_settle { Wait::Committed } else { Wait::Settled };
        let terms = Terms { reference, fees, refund_of, hold: hold.map(HoldTerm::Capture), ..Terms::default() };
        let instruction = Instruction { transfer, terms: rules.add_to(terms) };
        let commit = client
            .transfer(instruction.clone(), wait)
            .await
            .map_err(|error| with_next_step(error, from, transfer.id))?;
        // Under a new key, only this command's own attempt can have paid.
        let paid = if commit.replayed && key.is_some() { "already paid" } else { "paid" };
        let view = view::Transfer::new(&instruction, wait, &commit);
        let text = format!(
            "{paid} {} from {from} to {to}{}{} ({}, key {})",
            view.amount,
            describe(&view.terms),
            view.balance.map(|balance| format!(", leaving {balance}")).unwrap_or_default(),
            view.status,
            view.id
        );
        Ok(Report::new(text, view))
    }
}

#[derive(Args)]
pub struct Refill {
    currency: Currency,
    /// What each is to hold. With 0, they return everything to the reserve
    balance: u64,
}

impl Action for Refill {
    async fn act(self, client: &Client) -> Result<Report, Problem> {
        let view = cashiers::Refill::from(client.refill_cashiers(self.currency, self.balance).await?);
        let text = format!(
            "{} cashiers refilled to {}: {} drawn from the reserve and {} returned; the lowest had {}",
            view.cashiers, self.balance, view.drawn, view.returned, view.lowest
        );
        Ok(Report::new(text, view))
    }
}

#[derive(Args)]
pub struct Balance {
    /// An account, or reserve:CODE for a currency's reserve
    #[arg(value_parser = account)]
    account: AccountId,
    /// As it stood at this past time, as in 2027-01-05T00:00:00Z
    #[arg(long, value_name = "TIME")]
    at: Option<String>,
}

impl Action for Balance {
    async fn act(self, client: &Client) -> Result<Report, Problem> {
        if let Some(at) = self.at {
            let past = client.balance_at(self.account, http::parse::time("at", &at)?).await?;
            let past = past.ok_or_else(|| Problem::no_such_account(self.account))?;
            let text = format!("{} {}, after entry {}", past.balance, past.currency, past.sequence);
            return Ok(Report::new(text, http::finding::view::PastBalance::from(past)));
        }
        let wallet = client.wallet(self.account).await?.ok_or_else(|| Problem::no_such_account(self.account))?;
        let account = wallet.account;
        let pockets = String::from_iter(wallet.pockets.iter().map(|it| {
            let held = if it.available < it.balance { format!(", {} available", it.available) } else { String::new() };
            format!("\n  {}: {}{held}", it.name, it.balance)
        }));
        let held = if account.held > 0 { format!(", {} available", account.available()) } else { String::new() };
        let frozen = if account.frozen { ", frozen" } else { "" };
        let closed = if account.closed { ", closed" } else { "" };
        Ok(Report::new(
            format!("{} {}{held}{frozen}{closed}{pockets}", account.balance, account.currency),
            view::Account::from(wallet),
        ))
    }
}

/// A new key is printed before it is sent, since the command may be ended before it can print anything else.
pub fn given_or_new(key: Option<TransferId>) -> TransferId {
    key.unwrap_or_else(|| {
        let key = new_transfer_id();
        eprintln!("if this is interrupted, run it again with --key {key}");
        key
    })
}

/// Ends the error's advice with what to type.
pub fn with_next_step(error: PayError, payer: AccountId, id: TransferId) -> Problem {
    let next_step = match error {
        PayError::Rejected { .. } => String::new(),
        // Another cashier may have paid it.
        PayError::Conflict if payer.is_cashier() => format!(": pennyrail find {id}"),
        PayError::Conflict => format!(": pennyrail transfer {payer} {id}"),
        PayError::Invalid(_) | PayError::Unknown(_) => format!(": --key {id}"),
    };
    let mut problem = Problem::from(error);
    problem.detail += &next_step;
    problem
}

fn payer(text: &str) -> Result<Payer, Invalid> {
    match text.trim().strip_prefix("cashier:") {
        Some(code) => code.parse().map(Payer::Cashier),
        None => account(text).map(Payer::Account),
    }
}

fn fee(text: &str) -> Result<Fee, Invalid> {
    let (to, units) = text.split_once('=').ok_or(Invalid("a fee is an account and an amount, such as 1003=5"))?;
    Ok(Fee { to: account(to)?, amount: amount(units)? })
}

/// Each term after a comma. A reference is quoted and escaped, since whoever paid chose its characters.
pub fn describe(view::Terms { reference, fees, refund_of, hold, expires_in_s, token, rules }: &view::Terms) -> String {
    let fees = fees.iter().map(|view::Fee { to, amount }| format!(", fee of {amount} to {to}"));
    let refund = refund_of.iter().map(|key| format!(", refunding {key}"));
    let capture = hold.iter().map(|key| format!(", capturing hold {key}"));
    let opening = expires_in_s.iter().map(|seconds| format!(", as a hold for {seconds} s"));
    fees.chain(refund)
        .chain(capture)
        .chain(opening)
        .chain(rules.as_deref().map(rules::describe))
        .chain(reference.iter().map(|text| format!(", reference {text:?}")))
        .chain(token.iter().map(|token| format!(", by token {token}")))
        .collect()
}
