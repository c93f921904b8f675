//! Measures the memory that the process holds, so that the node can refuse work before the kernel ends it.

use std::{fs, io, thread, time::Duration};

use node::Event;

use crate::inbox::{InboxSender, Message};

/// Within these bounds, it is measured again before a process that takes a megabyte a millisecond could reach its limit.
const MEASURE_INTERVAL: [Duration; 2] = [Duration::from_millis(50), Duration::from_secs(2)];

/// Posts an [`Event::Resident`] again and again, for as long as the process lives.
pub(crate) fn watch(limit: u64, to_loop: InboxSender) -> io::Result<()> {
    let watch = move || {
        loop {
            // Where `/proc` is hidden, or no file can be opened just now, the node goes by its own counts.
            let bytes = resident_bytes().inspect(|&bytes| to_loop.post(Message::Event(Event::Resident(bytes))));
            let pause = Duration::from_millis(limit.saturating_sub(bytes.unwrap_or(0)) >> 20);
            thread::sleep(pause.clamp(MEASURE_INTERVAL[0], MEASURE_INTERVAL[1]));
        }
    };
    thread::Builder::new().name("resident".into()).spawn(watch).map(drop)
}

/// The pages of files are left out, since the kernel can take them back.
fn resident_bytes() -> Option<u64> {
    let status = fs::read_to_string("/proc/self/status").ok()?;
    let kibibytes = status.lines().find_map(|line| line.strip_prefix("RssAnon:"))?.trim().strip_suffix(" kB")?;
    Some(kibibytes.parse::<u64>().ok()? << 10)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_counts_the_memory_that_has_been_touched() {
        let block = std::hint::black_box(vec![1u8; 64 << 20]);
        assert!((block.len() as u64..1 << 36).contains(&resident_bytes().unwrap()));
    }
}
