//! Staggered attempts, as in Happy Eyeballs (RFC 8305).

use std::{io, time::Duration};

use futures_util::{StreamExt, stream::FuturesUnordered};
use tokio::{net::TcpStream, time::timeout};

/// How long an attempt runs alone before the next begins beside it.
const HEAD_START: Duration = Duration::from_millis(250);

/// Connects to whichever address of a `host:port` answers first. The timeout is for each address, and not for the look-up.
pub async fn connect(name: &str, address_timeout: Duration) -> io::Result<TcpStream> {
    let attempt = |address| async move { timeout(address_timeout, TcpStream::connect(address)).await? };
    let attempts = crate::resolve(name).await?.into_iter().map(attempt).collect();
    first_success(attempts).await.map_err(|last| last.unwrap_or_else(|| io::Error::other("the name has no address")))
}

/// Begins each attempt when the one before has failed or had its head start. If none succeeds, it gives the last failure, if any.
pub async fn first_success<T, E>(attempts: Vec<impl Future<Output = Result<T, E>>>) -> Result<T, Option<E>> {
    let (mut waiting, mut running, mut failure) = (attempts.into_iter(), FuturesUnordered::new(), None);
    loop {
        running.extend(waiting.next());
        match timeout(HEAD_START, running.next()).await {
            Ok(Some(Ok(success))) => return Ok(success),
            Ok(Some(Err(error))) => failure = Some(error),
            Ok(None) => return Err(failure),
            Err(_) => {}
        }
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::{Instant, sleep};

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_silent_attempt_costs_its_head_start_and_a_slow_one_may_still_win() {
        for (attempts, outcome, milliseconds) in [
            (vec![(9000, Err(1)), (10, Ok(2))], Ok(2), 260),
            (vec![(10, Err(1)), (10, Ok(2))], Ok(2), 20),
            (vec![(900, Ok(1)), (10, Err(2))], Ok(1), 900),
            (vec![(900, Err(1)), (10, Err(2))], Err(Some(1)), 900),
            (vec![], Err(None), 0),
        ] {
            let attempt = async |(takes, result)| {
                sleep(Duration::from_millis(takes)).await;
                result
            };
            let began = Instant::now();
            assert_eq!(first_success(attempts.into_iter().map(attempt).collect()).await, outcome);
            assert_eq!(began.elapsed().as_millis(), milliseconds);
        }
    }
}
