use std::{env, time::SystemTime};

use client::{Client, Credentials, PayError, Unknown, Wait, transfer_id_for};
use ledger::Transfer;

#[tokio::main]
async fn main() -> Result<(), Box<dyn std::error::Error>> {
    let node = env::var("PENNYRAIL_NODE").unwrap_or("127.0.0.1:7100".into());
    let client = Client::connect(vec![node.as_str().into()], Credentials::from_env()?).await?;

    // Store these two with the order. They give the same id after a crash, and an id is paid at most once.
    let (order, created) = ("order-17", SystemTime::now());
    let id = transfer_id_for(order, created);
    let transfer = Transfer { id, from: 1001.into(), to: 1002.into(), amount: 250.try_into()? };
    loop {
        match client.transfer(transfer, Wait::Settled).await {
            Ok(commit) => break println!("paid; {} left", commit.balance),
            Err(PayError::Unknown(Unknown::Denied(why))) => break eprintln!("send it again later, because {why}"),
            Err(PayError::Unknown(why)) => eprintln!("sending it again, because {why}"),
            Err(refusal) => break println!("not paid: {refusal}"),
        }
    }
    Ok(())
}
