//! The reading of a node's stopwatch, which nodes send to each other and shards log.

/// A count of milliseconds. Only the difference between two of one stopwatch, or of one timeline, means anything.
pub type Millis = i64;

/// What a node has seen its clocks gain at once, which no other node has borne out. It is kept at the fence, in case that node
/// is down when the others ask.
#[derive(Clone, Copy, Debug, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub struct Leap {
    /// As in a [`Reading`].
    pub watch: u32,
    pub jumped: Millis,
    pub jumped_lately: Millis,
    /// The most that the store's clock showed soon afterwards.
    pub at: Millis,
}

impl Leap {
    /// The fence keeps so many, each of another stopwatch. All nodes that ran have seen the same leap, so any one of them will do.
    const MAX_KEPT: usize = 16;

    /// Adds it to those that the fence keeps, in the place of its stopwatch's last one, or else of the oldest.
    pub fn add_to(self, leaps: &mut Vec<Leap>) {
        leaps.retain(|it| it.watch != self.watch);
        leaps.insert(0, self);
        leaps.truncate(Leap::MAX_KEPT);
    }
}

crate::extensible! {
    /// What one node's stopwatch shows. Its four sums go on from one run of the node to the next, and no peer corrects them.
    #[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
    pub struct Reading {
        /// Names the stopwatch. A node with a new disk has a new one.
        pub watch: u32,
        /// Changes whenever the node starts or is paused. Between two readings of one stretch it has seen all time pass.
        pub stretch: u32,
        /// The time that the node has seen pass.
        pub seen: Millis,
        /// The time between its runs that its machine's uptime has borne out.
        pub stopped: Millis,
        /// The time between its runs that only its wall clock has shown, since its machine has rebooted.
        pub off: Millis,
        /// What its clocks have gained at once during its runs: in a pause, a leap or a step.
        pub jumped: Millis,
        /// The part of that which came in the ten minutes that began with some jump and had the last.
        pub jumped_lately: Millis,
        /// The date that its wall clock showed after the last.
        pub jumped_to: Millis,
        /// What it has seen since its last jump, or else since its node started.
        pub unbroken: Millis,
        /// The sum of its jumps' squares, from format 7 on. Unlike a maximum it can be compared with an earlier reading's, and then
        /// shows whether `jumped` has grown in one jump.
        pub jumps_squared: u128,
    }
}
