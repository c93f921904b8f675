//! Counters, latency histograms and the latest handoffs, for the node's status and its metrics endpoint.
//!
//! **Invariant:** nothing in the node reads what is kept here, so it cannot change what the node does.

use std::{collections::VecDeque, time::Duration};

use ledger::{Handoff, Outcome};
use wire::{Answer, Counters, HandoffReport, Note, Stage, Unavailable};

use crate::Effect;

const HANDOFFS_KEPT: usize = 32;

#[derive(Default)]
pub(crate) struct Metrics {
    counters: Counters,
    handoffs: VecDeque<Seen>,
}

/// What this node has seen of one handoff. Times are on the node's monotonic clock.
struct Seen {
    handoff: Handoff,
    stage: Stage,
    reason: Option<String>,
    first: Duration,
    stage_reached: Duration,
    /// How long the range went unserved, from the seal to the activation.
    gap: Option<Duration>,
}

impl Metrics {
    pub fn paid(&mut self, outcome: Outcome, replayed: bool, latency: Duration) {
        *match outcome {
            _ if replayed => &mut self.counters.replayed,
            Outcome::Committed { .. } | Outcome::Held { .. } | Outcome::NothingSwept { .. } => {
                &mut self.counters.committed
            }
            Outcome::Rejected(_) => &mut self.counters.rejected,
        } += 1;
        self.counters.latency.record(latency);
    }

    /// Counts a turn's effects. Call it exactly once for each turn.
    pub fn observe(&mut self, effects: &[Effect], now: Duration) {
        for effect in effects {
            match *effect {
                Effect::Respond(_, ref responses) => {
                    for response in responses {
                        if let Answer::Retry(reason) = response.answer {
                            *self.counters.refusals.entry(reason).or_default() += 1
                        }
                    }
                }
                Effect::Note(Note::Handoff { handoff, stage }) => self.reach(handoff, stage, now),
                Effect::Note(Note::Leads { .. }) => self.counters.elections_won += 1,
                Effect::Note(Note::Roster { .. }) => self.counters.roster_changes += 1,
                _ => {}
            }
        }
    }

    /// Counts calls that the HTTP server has refused by itself.
    pub fn refused_at_the_edge(&mut self, calls: u64) {
        if calls > 0 {
            *self.counters.refusals.entry(Unavailable::Overloaded).or_default() += calls;
        }
    }

    pub fn explain(&mut self, handoff: Handoff, reason: &str, now: Duration) {
        find(&mut self.handoffs, handoff, now).reason = Some(reason.into());
    }

    /// Records that a handoff has reached a stage. Followers call it too, so that one that becomes leader after the
    /// seal can still measure the gap.
    pub fn reach(&mut self, handoff: Handoff, stage: Stage, now: Duration) {
        let seen = find(&mut self.handoffs, handoff, now);
        if stage <= seen.stage {
            return;
        }
        if seen.stage == Stage::Sealed {
            seen.gap = Some(now - seen.stage_reached);
        }
        seen.stage = stage;
        seen.stage_reached = now;
        // Only the giver's leader reports an end.
        match stage {
            Stage::Released => {
                *if handoff.is_split() { &mut self.counters.splits } else { &mut self.counters.merges } += 1;
                if let Some(gap) = seen.gap {
                    self.counters.gaps.record(gap);
                }
            }
            Stage::Aborted => self.counters.aborts += 1,
            _ => {}
        }
    }

    pub fn counters(&self, now: Duration) -> Counters {
        let report = |seen: &Seen| HandoffReport {
            handoff: seen.handoff,
            stage: seen.stage,
            reason: seen.reason.clone(),
            age: now - seen.first,
            in_stage: now - seen.stage_reached,
            gap: seen.gap,
        };
        Counters { handoffs: self.handoffs.iter().map(report).collect(), ..self.counters.clone() }
    }
}

/// Finds or adds a handoff, and moves it to the back. The list is thus LRU, and handoffs under way are evicted last.
fn find(handoffs: &mut VecDeque<Seen>, handoff: Handoff, now: Duration) -> &mut Seen {
    let known = handoffs.iter().rposition(|seen| seen.handoff == handoff).and_then(|place| handoffs.remove(place));
    if handoffs.len() == HANDOFFS_KEPT {
        handoffs.pop_front();
    }
    let new = Seen { handoff, stage: Stage::Begun, reason: None, first: now, stage_reached: now, gap: None };
    handoffs.push_back_mut(known.unwrap_or(new))
}
