//! When each of a stream's queues is next to be looked at, so that a turn costs nothing for those that must wait.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use ledger::Prefix;

use super::queue::DeliveryQueue;
use crate::env::Env;

#[derive(Default)]
pub(super) struct Agenda(BTreeSet<(Duration, Prefix)>);

impl Agenda {
    /// Has the queue looked at by `time`.
    pub fn add(&mut self, time: Duration, prefix: Prefix, queue: &mut DeliveryQueue) {
        if queue.appointment.is_none_or(|present| time < present) {
            if let Some(later) = queue.appointment.replace(time) {
                self.0.remove(&(later, prefix));
            }
            self.0.insert((time, prefix));
        }
    }

    /// Takes a queue whose time has come. With none, there will be a turn when there is one.
    pub fn next_due<'a>(
        &mut self,
        queues: &'a mut BTreeMap<Prefix, DeliveryQueue>,
        env: &mut Env,
    ) -> Option<(Prefix, &'a mut DeliveryQueue)> {
        let prefix = loop {
            let &(time, prefix) = self.0.first()?;
            if time > env.now {
                env.wake_on_beat(time);
                return None;
            }
            self.0.pop_first();
            // A new layout may have done away with it.
            if queues.contains_key(&prefix) {
                break prefix;
            }
        };
        let queue = queues.get_mut(&prefix)?;
        queue.appointment = None;
        Some((prefix, queue))
    }
}
