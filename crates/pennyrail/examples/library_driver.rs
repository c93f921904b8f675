//! Pays and closes accounts through the Rust library, for `bench/rules/run`. It speaks the JSON of the packages' test drivers.

use std::{env, io};

use anyhow::{Context, Result};
use client::{Cap, Client, Closing, Credentials, Instruction, Rules, Terms, Transfer, Wait};
use serde_json::{Value, json};

#[tokio::main]
async fn main() -> Result<()> {
    let seeds = env::var("PENNYRAIL_NODE")?.split(',').map(Into::into).collect();
    let client = Client::connect(seeds, Credentials::from_env()?).await?;
    for line in io::stdin().lines() {
        let calls: Vec<_> = serde_json::from_str::<Vec<Value>>(&line?)?.iter().map(read).collect::<Result<_>>()?;
        let outcomes = client.transfer_batch(&calls, Wait::Settled).await;
        let results = calls.iter().zip(outcomes).map(|(Instruction { transfer, terms }, outcome)| match outcome {
            Ok(commit) if terms.rules().closes => json!({ "swept": commit.paid(transfer.amount) }),
            Ok(commit) => json!({ "amount": commit.paid(transfer.amount) }),
            Err(error) => json!({ "error": error.to_string() }),
        });
        println!("{}", serde_json::to_string(&Value::from_iter(results))?);
    }
    Ok(())
}

fn read(call: &Value) -> Result<Instruction> {
    let (id, body) = (text(&call[1])?.parse()?, &call[2]);
    if call[0] == "close_account" {
        return Ok(Closing { id, account: text(&call[2])?.parse()?, sweep_to: text(&call[3])?.parse()? }.into());
    }
    let cap = |it: &Value| -> Result<Cap> {
        Ok(Cap {
            name: text(&it["name"])?.parse()?,
            period: number(&it["period"])?,
            max: number(&it["max"])?.try_into()?,
        })
    };
    let rules = Rules {
        if_sequence: body["if_sequence"].as_u64(),
        up_to: body["up_to"] == true,
        cap: body.get("cap").map(cap).transpose()?,
        partial: body["partial"] == true,
        ..Rules::default()
    };
    let terms = Terms { refund_of: body["refund_of"].as_str().map(str::parse).transpose()?, ..Terms::default() };
    let (from, to) = (text(&body["from"])?.parse()?, text(&body["to"])?.parse()?);
    Ok(Instruction {
        transfer: Transfer { id, from, to, amount: number(&body["amount"])?.try_into()? },
        terms: terms.with(rules),
    })
}

fn text(value: &Value) -> Result<&str> {
    value.as_str().with_context(|| format!("{value} is not text"))
}

fn number(value: &Value) -> Result<u64> {
    value.as_u64().with_context(|| format!("{value} is not a whole number"))
}
