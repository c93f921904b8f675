use std::{
    env,
    time::{Duration, UNIX_EPOCH},
};

use pennyrail_client::{Client, Credentials, PayError, Transfer, Unknown, Wait, transfer_id_for};

#[tokio::main]
async fn main() -> Result<(), Box<dyn std::error::Error>> {
    let node = env::var("PENNYRAIL_NODE").unwrap_or("127.0.0.1:7100".into());
    let client = Client::connect(vec![node.as_str().into()], Credentials::from_env()?).await?;

    // Both come from your stored order, never from the clock. So every run has the same id, and it is paid once.
    let (order, created) = ("order-17", UNIX_EPOCH + Duration::from_millis(1_767_225_600_000));
    let id = transfer_id_for(order, created);
    let transfer = Transfer { id, from: 1001.into(), to: 1002.into(), amount: 250.try_into()? };
    loop {
        match client.transfer(transfer, Wait::Settled).await {
            Ok(commit) => break println!("paid, as entry {}; replayed: {}", commit.sequence, commit.replayed),
            Err(PayError::Rejected { reason, .. }) => break println!("not paid: {reason}"),
            Err(PayError::Conflict) => {
                break println!("the id was used: {:?}", client.look_up(transfer.from, id).await?);
            }
            Err(PayError::Unknown(Unknown::Silence | Unknown::Unavailable(_))) => eprintln!("sending it again"),
            Err(error) => return Err(error.to_string().into()), // It may have been paid. Fix the cause, and run again.
        }
    }
    Ok(())
}
