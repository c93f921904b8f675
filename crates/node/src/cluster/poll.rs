//! Asks every node what time it is.
//!
//! **Invariant:** while most of the cluster's clocks are right, a poll's time is no earlier than the moment at which it was
//! asked. Each answer repeats the poll's question, so it was made afterwards, and a majority has a right clock in it.
//! The clocks in other packets prove no such thing: those may have waited, and a frozen machine cannot tell for how long.

use std::{collections::BTreeMap, time::Duration};

use ledger::Timestamp;
use wire::Addr;

use super::clock::Census;

/// A poll fails if most clocks have not agreed by then. A working majority answers well within this.
pub(crate) const POLL_TIMEOUT: Duration = Duration::from_millis(500);
/// Polls are this far apart for each node that they ask, so that a node sends a thousand questions a second at most.
const QUESTION_INTERVAL: Duration = Duration::from_millis(1);

#[derive(Default)]
pub(crate) struct Polls {
    /// How many have begun, which is the number of the next.
    begun: u64,
    is_wanted: bool,
    next_at: Duration,
    open: Option<Open>,
    /// How many have ended.
    ended: u64,
    /// What the last of those found, unless it failed.
    verdict: Option<Verdict>,
}

struct Open {
    question: u64,
    asked: Duration,
    own: Timestamp,
    answers: BTreeMap<Addr, Timestamp>,
    has_news: bool,
}

/// A time on which most clocks agreed, and which most had not passed.
#[derive(Clone, Copy)]
pub(crate) struct Verdict {
    pub time: Timestamp,
    pub asked: Duration,
}

impl Polls {
    /// The number of the first poll that will be asked after this moment.
    pub fn next(&self) -> u64 {
        self.begun
    }

    /// Has the poll of that number begin soon, unless it has begun.
    pub fn want(&mut self, number: u64) {
        self.is_wanted |= number >= self.begun;
    }

    pub fn has_ended(&self, number: u64) -> bool {
        number < self.ended
    }

    /// Whether the last poll to end has failed.
    pub fn are_failing(&self) -> bool {
        self.ended > 0 && self.verdict.is_none()
    }

    /// The verdict of the last poll to end, if that has this number or a later one.
    pub fn verdict_since(&self, number: u64) -> Option<Verdict> {
        self.verdict.filter(|_| self.has_ended(number))
    }

    /// When the next is to begin.
    pub fn due(&self) -> Option<Duration> {
        (self.is_wanted && self.open.is_none()).then_some(self.next_at)
    }

    /// `own` is this node's answer. The question must be one that no poll of any of its runs has had.
    pub fn begin(&mut self, question: u64, own: Timestamp, nodes: usize, now: Duration) {
        self.open = Some(Open { question, asked: now, own, answers: BTreeMap::new(), has_news: true });
        (self.begun, self.is_wanted, self.next_at) = (self.begun + 1, false, now + QUESTION_INTERVAL * nodes as u32);
    }

    pub fn hear(&mut self, from: &Addr, question: u64, time: Timestamp) {
        if let Some(open) = self.open.as_mut().filter(|open| open.question == question) {
            open.has_news |= open.answers.insert(from.clone(), time).is_none();
        }
    }

    /// Ends the open poll if it has been decided, and says whether it has.
    pub fn count(&mut self, census: &Census, now: Duration) -> bool {
        let Some(open) = &mut self.open else { return false };
        let time = std::mem::take(&mut open.has_news).then(|| census.agreed(open.own, &open.answers)).flatten();
        if time.is_none() && now < open.asked + POLL_TIMEOUT {
            return false;
        }
        self.verdict = time.map(|time| Verdict { time, asked: open.asked });
        (self.open, self.ended) = (None, self.begun);
        true
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    const HOUR: u64 = 3_600_000;

    /// Plays poll 7 among five nodes, whose first asks at time `HOUR`. Each answer is a node, its question and its time.
    fn verdict(answers: &[(&str, u64, u64)]) -> Option<u64> {
        let (nodes, mut polls) = (BTreeSet::from(["a", "b", "c", "d", "e"].map(Addr::from)), Polls::default());
        let machine_of = &|node: &Addr| Some(node.as_str().into());
        let census = Census { nodes: &nodes, machines: 5, own_machine: "a".into(), machine_of, quorum: 2 };
        polls.begin(7, Timestamp(HOUR), 5, Duration::ZERO);
        for &(node, question, time) in answers {
            polls.hear(&node.into(), question, Timestamp(time));
            polls.count(&census, Duration::ZERO);
        }
        polls.count(&census, POLL_TIMEOUT);
        assert!(polls.has_ended(0) && polls.verdict_since(polls.next()).is_none());
        polls.verdict_since(0).map(|verdict| verdict.time.0)
    }

    #[test]
    fn a_minority_decides_no_poll_however_soon_it_answers() {
        for (wrong, time) in [(0, HOUR), (2 * HOUR, HOUR + 2)] {
            let answers = [("b", 7, wrong), ("c", 7, wrong), ("d", 7, HOUR + 2), ("e", 7, HOUR + 1)];
            assert_eq!((verdict(&answers[..3]), verdict(&answers)), (None, Some(time)));
        }
    }

    #[test]
    fn old_and_repeated_answers_and_those_of_strangers_do_not_count() {
        assert_eq!(verdict(&[("b", 7, HOUR), ("b", 7, HOUR), ("c", 6, HOUR), ("z", 7, HOUR)]), None);
    }
}
