//! How short of CPU the node has lately been. The event loop writes it, and the door reads it.

use std::{
    sync::atomic::{AtomicU32, Ordering::Relaxed},
    time::Duration,
};

use crate::clients::staffing::WINDOW;

/// A node is busy if its event loop or any worker has worked for this share of one of so many windows.
const BUSY_ABOVE: f32 = 0.4;
const BUSY_WINDOWS: u32 = 20;
/// The same for a node that is behind.
const BEHIND_ABOVE: f32 = 0.9;
const BEHIND_WINDOWS: u32 = 6;

/// Windows are counted and not timed, so that a stall erases nothing.
#[derive(Default)]
pub struct Pressure {
    busy_windows_left: AtomicU32,
    behind_windows_left: AtomicU32,
}

impl Pressure {
    /// Takes a window's length, and the share of it for which the busiest thread worked. One that holds a stall may look idle.
    pub fn review(&self, window: Duration, busiest: f32) {
        let count = |left: &AtomicU32, is_renewed, windows| {
            left.store(if is_renewed { windows } else { left.load(Relaxed).saturating_sub(1) }, Relaxed)
        };
        count(&self.busy_windows_left, busiest > BUSY_ABOVE, BUSY_WINDOWS);
        count(&self.behind_windows_left, busiest > BEHIND_ABOVE || window > 2 * WINDOW, BEHIND_WINDOWS);
    }

    pub fn is_busy(&self) -> bool {
        self.busy_windows_left.load(Relaxed) > 0
    }

    pub fn is_behind(&self) -> bool {
        self.is_busy() && self.behind_windows_left.load(Relaxed) > 0
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_stall_puts_only_a_busy_node_behind_and_not_for_long() {
        let pressure = Pressure::default();
        let windows = [(4, 0.0, 1), (1, 0.6, 10), (4, 0.1, 1), (1, 0.6, 10), (1, 1.0, 1), (1, 0.1, 30)];
        let states = windows.map(|(length, busiest, count)| {
            (0..count).for_each(|_| pressure.review(length * WINDOW, busiest));
            u8::from(pressure.is_busy()) + u8::from(pressure.is_behind())
        });
        assert_eq!(states, [0, 1, 2, 1, 2, 0]);
    }
}
