//! Asks the other nodes what time it is, until most of all agree.
//!
//! **Invariant:** while most of the cluster's clocks are right, a poll's time is no earlier than the moment at which it was
//! asked. Each answer repeats the poll's question, so it was made afterwards, and a majority has a right clock in it.
//! The clocks in other packets prove no such thing: those may have waited, and a frozen machine cannot tell for how long.

use std::{collections::BTreeMap, time::Duration};

use ledger::Timestamp;
use wire::Addr;

use super::clock::Census;

/// A poll fails if most clocks have not agreed so long after its last question. A working majority answers well within this.
pub(crate) const POLL_TIMEOUT: Duration = Duration::from_millis(500);
/// Questions go in waves of this many. A larger one would hold up heartbeats with its handshakes, and could take the
/// place of every link that the node has.
const WAVE: usize = 32;
/// Waves are this far apart for each node that they ask, so that a node sends a thousand questions a second at most.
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
    unasked: Vec<Addr>,
    deadline: Duration,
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

    pub fn is_open(&self) -> bool {
        self.open.is_some()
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

    /// When the next wave is to go.
    pub fn due(&self) -> Option<Duration> {
        self.open.as_ref().map_or(self.is_wanted, |open| !open.unasked.is_empty()).then_some(self.next_at)
    }

    /// Gives the question and the nodes of the next wave. If no poll is open, it begins one that asks the `others` in that order.
    /// `own` is then this node's answer, and `question` must be one that no poll of any of its runs has had.
    pub fn ask<'a>(
        &mut self,
        question: u64,
        own: Timestamp,
        others: impl Iterator<Item = &'a Addr>,
        now: Duration,
    ) -> (u64, Vec<Addr>) {
        let open = self.open.get_or_insert_with(|| {
            (self.begun, self.is_wanted) = (self.begun + 1, false);
            let (unasked, answers) = (others.cloned().collect(), BTreeMap::new());
            Open { question, asked: now, unasked, deadline: now, own, answers, has_news: true }
        });
        let wave = Vec::from_iter(open.unasked.drain(..WAVE.min(open.unasked.len())));
        (open.deadline, self.next_at) = (now + POLL_TIMEOUT, now + QUESTION_INTERVAL * (1 + wave.len() as u32));
        (open.question, wave)
    }

    pub fn hear(&mut self, from: &Addr, question: u64, time: Timestamp) {
        if let Some(open) = self.open.as_mut().filter(|open| open.question == question) {
            open.has_news |= open.answers.insert(from.clone(), time).is_none();
        }
    }

    /// Ends the open poll if it has been decided, and says whether it has.
    pub fn count(&mut self, census: &Census, now: Duration) -> bool {
        let Some(open) = &mut self.open else { return false };
        let may_be_decided = std::mem::take(&mut open.has_news) && open.answers.len() >= census.nodes.len() / 2;
        let time = may_be_decided.then(|| census.agreed(open.own, &open.answers)).flatten();
        if time.is_none() && now < open.deadline {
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
        polls.ask(7, Timestamp(HOUR), nodes.iter().skip(1), Duration::ZERO);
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
