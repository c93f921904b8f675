//! caps NODES COUNT AT_ONCE: clears COUNT caps, AT_ONCE at a time, while the same client pays every 10 ms.
use pennyrail_client::*;
use std::{collections::BTreeMap, sync::Arc, time::{Duration, Instant}};
#[tokio::main]
async fn main() {
    let args = Vec::from_iter(std::env::args());
    let seeds = Vec::from_iter(args[1].split(',').map(Addr::from));
    let client = Client::connect(seeds.clone(), Credentials::from_env().unwrap()).await.unwrap();
    let (gate, began) = (Arc::new(tokio::sync::Semaphore::new(args[3].parse().unwrap())), Instant::now());
    let tasks = Vec::from_iter((1..=args[2].parse::<u128>().unwrap()).map(|n| {
        let (client, gate) = (client.clone(), gate.clone());
        tokio::spawn(async move {
            let _place = gate.acquire().await;
            client.clear_cap(ClearCap { account: n.into(), name: "day".parse().unwrap(), sequence: 1 }).await
        })
    }));
    let (mut worst, mut failed, mut no_file, mut files) = (Duration::ZERO, 0, 0, 0);
    while !tasks.iter().all(|it| it.is_finished()) {
        let asked = Instant::now();
        let transfer = Transfer { id: new_transfer_id(), from: 1u128.into(), to: 2u128.into(), amount: 1u64.try_into().unwrap() };
        failed += client.transfer_batch(&[transfer], Wait::Committed).await[0].is_err() as u32;
        worst = worst.max(asked.elapsed());
        match std::fs::read_dir("/proc/self/fd") { Ok(it) => files = files.max(it.count()), Err(_) => no_file += 1 }
        tokio::time::sleep(Duration::from_millis(10)).await;
    }
    let mut outcomes = BTreeMap::<String, u32>::new();
    for task in tasks { *outcomes.entry(format!("{:?}", task.await.unwrap())).or_default() += 1; }
    println!("{outcomes:?} in {:?}; slowest payment {worst:?}, {failed} failed; {files} files open at most, and {no_file} times none could be opened", began.elapsed());
    std::process::exit((worst.as_secs() > 0 || no_file > 0 || outcomes.keys().any(|it| it != "Ok(())")) as i32)
}
