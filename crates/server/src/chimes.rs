//! A count of the seconds that the kernel sees pass, which goes on while the process is paused.
//!
//! **Invariant:** two chimes are a second apart by the machine's clock, and a leap of that clock causes one at most.
//!
//! Every clock shows the same after a pause as after a leap. But the kernel sends a keep-alive probe on an idle connection each second,
//! and sets the next timer only once the last has fired. So the number of probes on a connection to itself tells the two apart.

use std::{
    io,
    net::{Ipv4Addr, TcpListener, TcpStream},
    time::Duration,
};

use node::Now;
use socket2::{SockRef, TcpKeepalive};

use crate::net::tcp_info;

/// The count costs a system call, so it is read again only after this long. Any pause that matters is longer.
const READ_INTERVAL: Duration = Duration::from_millis(10);

pub struct Chimes {
    /// The end that sends the probes, and the one that acknowledges them. Without loopback there is none, and no pause counts.
    ends: Option<[TcpStream; 2]>,
    count: u32,
    read_at: Duration,
}

impl Chimes {
    pub fn start() -> Chimes {
        Chimes { ends: connect().ok(), count: 0, read_at: Duration::ZERO }
    }

    /// Adds the count to a reading of the clocks that has just been taken.
    pub fn add_to(&mut self, now: Now) -> Now {
        if now.elapsed >= self.read_at + READ_INTERVAL
            && let Some(Ok(info)) = self.ends.as_ref().map(|[sender, _]| tcp_info::read(sender))
        {
            (self.count, self.read_at) = (info.tcpi_segs_out, now.elapsed);
        }
        Now { chimes: self.count, ..now }
    }
}

fn connect() -> io::Result<[TcpStream; 2]> {
    let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, 0))?;
    let sender = TcpStream::connect_timeout(&listener.local_addr()?, Now::CHIME)?;
    let (receiver, peer) = listener.accept()?;
    // Another program could make the sender acknowledge data, which would count too.
    if peer != sender.local_addr()? {
        return Err(io::ErrorKind::AddrInUse.into());
    }
    SockRef::from(&sender).set_tcp_keepalive(&TcpKeepalive::new().with_time(Now::CHIME).with_interval(Now::CHIME))?;
    Ok([sender, receiver])
}

#[cfg(test)]
mod tests {
    use std::time::Instant;

    use super::*;

    #[test]
    fn it_chimes_while_nobody_reads_it_and_never_more_than_once_a_second() {
        let (start, mut chimes) = (Instant::now(), Chimes::start());
        let mut read = || chimes.add_to(Now { elapsed: READ_INTERVAL + start.elapsed(), ..Now::default() }).chimes;
        let before = read();
        std::thread::sleep(3 * Now::CHIME);
        let count = read() - before;
        assert!(count >= 1 && Now::CHIME * count <= start.elapsed(), "{count} chimes in {:?}", start.elapsed());
    }
}
