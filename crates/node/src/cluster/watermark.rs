//! The latest time that a node has had reason to believe in.
//!
//! **Invariant:** the watermark runs on by the faster of the node's two clocks, and a packet that comes unasked can only
//! raise it. Such a packet may have waited, so it shows that a time has come, but never that one has not. Only answers to a
//! question, whose delay the node has measured, take the watermark back. No entry is dated before it.
//!
//! When it is ahead of the [clocks that the node hears](super::clock), either their packets are old or one of the node's own
//! clocks has erred. So the node *challenges* the peers that it hears. As many must answer as a shard needs for a commit,
//! so a shard that can commit can also date its entries.

use std::{collections::BTreeMap, time::Duration};

use ledger::Timestamp;
use wire::Addr;

use super::{
    clock::{MAX_SLEW, TOLERANCE, agree, carry, distance},
    poll::POLL_TIMEOUT,
};

/// A watermark that is ahead by no more than this is not worth a question. It slews back within ten seconds.
const MAX_LEAD: Duration = Duration::from_millis(50);
/// A challenge is repeated this often, since its packets may be lost.
const REPEAT_INTERVAL: Duration = Duration::from_millis(200);

pub(crate) struct Watermark {
    origin: Timestamp,
    /// The lowest that the node's own origin has been since the last review.
    own: Timestamp,
    challenge: Option<Challenge>,
    standing: Standing,
    /// A question is this number plus the microsecond at which it was asked, so each answer shows its own delay.
    salt: u64,
}

#[derive(Clone, Copy, PartialEq)]
enum Standing {
    /// It agrees with the clocks that the node hears.
    Agreed,
    /// It is far ahead of them, or ahead at all since a small jump of the node's clocks, so entries wait for the answers.
    Contested,
    /// It is far ahead of them, and the answers have not refuted it. Entries are dated by it while the node asks again.
    Upheld,
    /// One of the node's clocks has stepped or stood still, so it may be wrong either way. Entries wait for the answers.
    Lost,
}

struct Challenge {
    since: Duration,
    next_at: Duration,
    answers: BTreeMap<Addr, Answer>,
}

#[derive(Clone, Copy)]
struct Answer {
    origin: Timestamp,
    round_trip: Duration,
}

impl Watermark {
    /// `salt` must differ from one run of the node to the next.
    pub fn new(own: Timestamp, salt: u64) -> Watermark {
        Watermark { origin: own, own, challenge: None, standing: Standing::Agreed, salt }
    }

    /// Takes the node's own origin whenever that is read, and what it was the time before. Says whether it has jumped.
    pub fn read(&mut self, before: Timestamp, own: Timestamp) -> bool {
        let has_jumped = distance(own, before) > MAX_LEAD;
        // A lesser fall is jitter, and to keep every rise between two of those would drive the watermark ahead.
        if has_jumped && own < before {
            (self.origin, self.own) = (self.origin(before), own);
        }
        self.own = self.own.min(own);
        // A delay cannot be measured across a step.
        if !agree(own, before) {
            (self.challenge, self.standing) = (None, Standing::Lost);
        } else if has_jumped && !self.awaits_answers() {
            (self.challenge, self.standing) = (None, Standing::Contested);
        }
        has_jumped
    }

    /// Where it stands, now that the node's own origin is this.
    pub fn origin(&self, own: Timestamp) -> Timestamp {
        carry(self.origin, self.own, own).1
    }

    pub fn awaits_answers(&self) -> bool {
        matches!(self.standing, Standing::Contested | Standing::Lost)
    }

    /// Holds it against the `latest` origin that the node's readings allow. `heard` counts the peers that it challenges, and itself.
    pub fn review(&mut self, latest: Timestamp, own: Timestamp, heard: usize, quorum: usize, now: Duration) {
        (self.origin, self.own) = (self.origin(own).minus(MAX_SLEW).max(latest), own);
        if self.standing != Standing::Lost && self.origin <= latest.plus(MAX_LEAD) {
            (self.challenge, self.standing) = (None, Standing::Agreed);
            return;
        }
        if self.standing == Standing::Agreed && !agree(self.origin, latest) {
            (self.challenge, self.standing) = (None, Standing::Contested);
        }
        let origin = self.origin;
        let challenge = self.challenge.get_or_insert(Challenge { since: now, next_at: now, answers: BTreeMap::new() });
        if let Some(bound) = challenge.bound(latest, origin, heard, quorum, now) {
            let at_most = if self.standing == Standing::Lost { origin.max(latest.plus(TOLERANCE)) } else { origin };
            self.origin = bound.min(at_most);
            self.standing = if agree(self.origin, latest) { Standing::Agreed } else { Standing::Upheld };
            self.challenge = None;
        }
    }

    /// The question for the peers that the node hears, if one is due.
    pub fn ask(&mut self, now: Duration) -> Option<u64> {
        self.challenge.as_mut().filter(|challenge| now >= challenge.next_at)?.next_at = now + REPEAT_INTERVAL;
        Some(self.salt.wrapping_add(now.as_micros() as u64))
    }

    /// Says whether this answers the open challenge.
    pub fn hear(&mut self, from: &Addr, question: u64, time: Timestamp, now: Duration) -> bool {
        let asked = question.wrapping_sub(self.salt);
        let is_its =
            |challenge: &&mut Challenge| (challenge.since.as_micros()..=now.as_micros()).contains(&asked.into());
        let Some(challenge) = self.challenge.as_mut().filter(is_its) else { return false };
        let answer = Answer { origin: time.minus(now), round_trip: now - Duration::from_micros(asked) };
        challenge.answers.insert(from.clone(), answer);
        true
    }
}

impl Challenge {
    /// An origin that the time has not passed, once most of the clocks that are `heard` have freshly agreed with `latest`.
    /// If they do not do so soon, any `quorum` of answers must serve, and those count that the `watermark` bears out.
    fn bound(
        &self,
        latest: Timestamp,
        watermark: Timestamp,
        heard: usize,
        quorum: usize,
        now: Duration,
    ) -> Option<Timestamp> {
        let is_late = now >= self.since + POLL_TIMEOUT;
        let answers = self.answers.values().filter(|answer| is_late || agree(answer.origin, latest));
        let needed = if is_late { quorum } else { quorum.max(heard / 2 + 1) };
        let bound = |answer: &Answer| {
            let is_credible = agree(answer.origin, answer.origin.clamp(latest, watermark));
            if is_credible { answer.origin } else { latest }.plus(answer.round_trip)
        };
        (1 + answers.clone().count() >= needed).then(|| answers.map(bound).fold(latest, Timestamp::max))
    }
}
