//! Whether a replica has anything to do in a turn. Most turns bring a message for one replica, and the others' state has
//! long left the processor's caches.
//!
//! A replica is *stirred* by anything that may change it, and at every tick that runs. So whatever else it depends on is
//! noticed at the next tick at the latest.

use std::time::Duration;

use crate::env::Env;

/// The times at which a replica has asked for turns. By default it wants the very next.
#[derive(Clone, Copy, Default)]
pub(crate) struct Agenda {
    next_turn: Duration,
    next_turn_on_beat: Duration,
    is_settled: bool,
}

impl Agenda {
    pub fn stir(&mut self) {
        self.is_settled = false;
    }

    pub fn is_due(&self, now: Duration) -> bool {
        !self.is_settled || now >= self.next_turn.min(self.next_turn_on_beat) || !crate::sw(2)
    }

    /// Takes the turns that have been asked for so far out of `env`.
    pub fn take(env: &mut Env) -> Agenda {
        let [next_turn, next_turn_on_beat] =
            [&mut env.next_turn, &mut env.next_turn_on_beat].map(|time| std::mem::replace(time, Duration::MAX));
        Agenda { next_turn, next_turn_on_beat, is_settled: true }
    }

    pub fn ask_for_turns(&self, env: &mut Env) {
        env.wake_by(self.next_turn);
        env.wake_on_beat(self.next_turn_on_beat);
    }
}
