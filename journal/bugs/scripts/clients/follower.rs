//! follower NODES [busy]: follows the feed, and prints the error that ends that. Each line of input makes it print a read's outcome.
use pennyrail_client::*;
#[tokio::main]
async fn main() {
    let seeds = Vec::from_iter(std::env::args().nth(1).unwrap().split(',').map(Addr::from));
    let client = Client::connect(seeds, Credentials::from_env().unwrap()).await.unwrap();
    let mut follower = client.follow(FeedCursor::beginning("".parse().unwrap()), 1000);
    tokio::spawn(async move {
        loop {
            if let Err(error) = follower.next().await {
                return println!("follow ended: {error:?}");
            }
        }
    });
    if std::env::args().nth(2).is_some() {
        let client = client.clone();
        tokio::spawn(async move {
            loop {
                let client = client.clone();
                tokio::spawn(async move { client.account(1u128.into()).await });
                tokio::time::sleep(std::time::Duration::from_millis(100)).await;
            }
        });
    }
    for _ in std::io::stdin().lines() {
        println!("a read: {:?}", client.account(1u128.into()).await.map(drop));
    }
}
