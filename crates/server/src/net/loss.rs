//! Packet loss on one TCP connection: the kernel's count of it, and a way for a drill to cause it.

use std::io;

use socket2::{SockFilter, SockRef};
use wire::PacketCounts;

/// The segments of data sent since the connection opened, and how many of them were lost. Both counts wrap around.
pub fn counts(info: &libc::tcp_info) -> PacketCounts {
    // A segment that the receiver reports as a duplicate was sent again because its acknowledgement was late.
    PacketCounts { sent: info.tcpi_data_segs_out, lost: info.tcpi_total_retrans.wrapping_sub(info.tcpi_dsack_dups) }
}

/// Makes the kernel drop this percentage of the socket's incoming segments, at random, before TCP sees them.
pub fn drop_incoming(socket: SockRef, percent: u8) -> io::Result<()> {
    use libc::{BPF_ABS, BPF_JGE, BPF_JMP, BPF_K, BPF_LD, BPF_RET, BPF_W, SKF_AD_OFF, SKF_AD_RANDOM};
    // In classic BPF: load a random number, and keep the whole segment if that is at least the threshold.
    socket.attach_filter(&[
        SockFilter::new((BPF_LD | BPF_W | BPF_ABS) as u16, 0, 0, (SKF_AD_OFF + SKF_AD_RANDOM) as u32),
        SockFilter::new((BPF_JMP | BPF_JGE | BPF_K) as u16, 0, 1, u32::MAX / 100 * u32::from(percent.min(100))),
        SockFilter::new((BPF_RET | BPF_K) as u16, 0, 0, u32::MAX),
        SockFilter::new((BPF_RET | BPF_K) as u16, 0, 0, 0),
    ])
}

#[cfg(test)]
mod tests {
    use std::{
        io::{Read, Write},
        net::{TcpListener, TcpStream},
    };

    use super::*;
    use crate::net::tcp_info;

    #[test]
    fn a_dropped_segment_is_counted_as_lost() {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let mut sender = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        let (mut receiver, _) = listener.accept().unwrap();
        sender.write_all(b"a").unwrap();
        receiver.read_exact(&mut [0]).unwrap();
        assert_eq!(counts(&tcp_info::read(&sender).unwrap()), PacketCounts { sent: 1, lost: 0 });

        sender.set_nodelay(true).unwrap();
        drop_incoming((&receiver).into(), 100).unwrap();
        sender.write_all(b"b").unwrap();
        while counts(&tcp_info::read(&sender).unwrap()).lost == 0 {
            std::thread::sleep(std::time::Duration::from_millis(10));
        }
        drop_incoming((&receiver).into(), 0).unwrap();
        receiver.read_exact(&mut [0]).unwrap();
    }
}
