//! What a caller has noticed about each node. All of its calls share it, so only the first has to find out.

#![expect(clippy::disallowed_types, reason = "the keys are nodes' addresses, which no caller chooses")]

use std::{sync::Arc, time::Duration};

use rustc_hash::FxHashMap;
use wire::Addr;

/// How often a silent node is sent a copy of a call, to see whether it is back.
const PROBE_EVERY: Duration = Duration::from_millis(250);

/// A node that is only slow answers in the end, and probes would make it slower. So calls that have another way send
/// none until a copy has overtaken an overdue attempt, or for this long.
const SPARE_FOR: Duration = Duration::from_secs(2);

/// The least time between two leader probes that find nothing wrong. More would keep a slow cluster overloaded.
const LEADER_PROBE_INTERVAL: Duration = Duration::from_secs(5);

/// A node that has answered this quickly, this lately, has time for a leader probe.
const PROMPT: Duration = Duration::from_millis(100);
const LATELY: Duration = Duration::from_secs(2);

/// A relayed answer teaches no route, so relaying lapses soon, and a redirect gets its chance to name a new leader.
const RELAY_FOR: Duration = Duration::from_millis(250);

/// A node whose answers come closer together than this is known well enough for its silence to mean something.
const OFTEN: Duration = Duration::from_millis(250);

/// The slowest answer counts for half as much after this long.
const HALF_LIFE: Duration = Duration::from_secs(8);

#[derive(Default)]
pub(crate) struct PeerHealth {
    nodes: FxHashMap<Addr, Contact>,
    /// Of any node.
    slowest: Sample,
    next_leader_probe: Duration,
    /// When a copy last overtook an overdue attempt.
    overtaken: Duration,
}

/// How long a node is expected to take.
pub(crate) enum Lag {
    /// Its latest answer took this long.
    Known(Duration),
    /// It is asked too seldom to tell, so it may be as slow as any has lately been. A crowd of such callers cannot
    /// afford to find out for each node: their questions would overload its followers too.
    Feared(Duration),
}

/// How long an answer took, and when it came.
#[derive(Clone, Copy, Default)]
struct Sample {
    lag: Duration,
    at: Duration,
}

impl Sample {
    fn faded(self, now: Duration) -> Duration {
        let age = now.saturating_sub(self.at);
        self.lag.div_f32(1.0 + age.div_duration_f32(HALF_LIFE).powi(2))
    }
}

#[derive(Default)]
struct Contact {
    heard: Option<Duration>,
    /// When it last answered for a group, and which. It may lead one group and only follow in another.
    served: Option<(Duration, Arc<[Addr]>)>,
    silence: Option<Silence>,
    latest: Sample,
    /// A moving average of the time between its samples.
    gap: Duration,
}

#[derive(Default)]
struct Silence {
    next_probe: Duration,
    /// When its answer fell overdue. Zero if it was found silent in another way.
    overdue: Duration,
    /// Until then, others are taken to reach the node although we cannot.
    relay_until: Duration,
}

impl PeerHealth {
    pub fn hear(&mut self, now: Duration, node: &Addr) {
        match self.nodes.get_mut(node) {
            Some(contact) => (contact.heard, contact.silence) = (Some(now), None),
            None => _ = self.nodes.insert(node.clone(), Contact { heard: Some(now), ..Contact::default() }),
        }
    }

    pub fn last_heard(&self, node: &Addr) -> Option<Duration> {
        self.nodes.get(node)?.heard
    }

    pub fn note_lag(&mut self, now: Duration, node: &Addr, lag: Duration) {
        let sample = Sample { lag, at: now };
        if lag >= self.feared_lag(now) {
            self.slowest = sample;
        }
        if let Some(contact) = self.nodes.get_mut(node) {
            contact.gap = (contact.gap * 3 + (now - contact.latest.at).min(OFTEN * 8)) / 4;
            contact.latest = sample;
        }
    }

    pub fn lag(&self, now: Duration, sent: Duration, node: &Addr) -> Lag {
        match self.nodes.get(node) {
            Some(Contact { latest, gap, .. }) if *gap < OFTEN && sent < latest.at + OFTEN * 2 => Lag::Known(latest.lag),
            _ => Lag::Feared(self.feared_lag(now)),
        }
    }

    pub fn feared_lag(&self, now: Duration) -> Duration {
        self.slowest.faded(now)
    }

    pub fn note_served(&mut self, now: Duration, node: &Addr, group: &Arc<[Addr]>) {
        self.nodes.entry(node.clone()).or_default().served = Some((now, group.clone()));
    }

    pub fn last_served(&self, node: &Addr, group: &[Addr]) -> Option<Duration> {
        let (at, served) = self.nodes.get(node)?.served.as_ref()?;
        (**served == *group).then_some(*at)
    }

    /// Returns whether that is news.
    pub fn note_silent(&mut self, node: &Addr) -> bool {
        let silence = &mut self.nodes.entry(node.clone()).or_default().silence;
        let news = silence.is_none();
        silence.get_or_insert_default();
        news
    }

    /// Like `note_silent`, for a node whose answer may yet come.
    pub fn note_overdue(&mut self, now: Duration, node: &Addr) {
        let silence = &mut self.nodes.entry(node.clone()).or_default().silence;
        silence.get_or_insert(Silence { overdue: now, ..Silence::default() });
    }

    /// A copy has been answered before the attempt that was overdue, so the trouble was no mere slowness.
    pub fn note_overtaken(&mut self, now: Duration) {
        self.overtaken = now;
    }

    pub fn is_spared(&self, now: Duration, node: &Addr) -> bool {
        self.silence(node).is_some_and(|silence| self.overtaken < silence.overdue && now < silence.overdue + SPARE_FOR)
    }

    pub fn is_silent(&self, node: &Addr) -> bool {
        self.silence(node).is_some()
    }

    /// Whether a probe of this silent node is due. If so, it is counted as sent.
    pub fn take_probe(&mut self, now: Duration, node: &Addr) -> bool {
        let due = self.silence_mut(node).filter(|silence| silence.next_probe <= now);
        due.map(|silence| silence.next_probe = now + PROBE_EVERY).is_some()
    }

    /// Whether a leader probe may be sent. If so, it is counted as sent.
    pub fn take_leader_probe(&mut self, now: Duration) -> bool {
        let is_due = self.next_leader_probe <= now;
        if is_due {
            self.next_leader_probe = now + LEADER_PROBE_INTERVAL;
        }
        is_due
    }

    /// A leader probe has shown that `node` no longer leads. That one was needed, and does not count.
    pub fn note_deposed(&mut self, node: &Addr) {
        self.note_silent(node);
        self.next_leader_probe = Duration::ZERO;
    }

    /// The last node but `other_than` to have answered promptly, if any has lately.
    pub fn last_prompt(&self, now: Duration, other_than: &Addr) -> Option<&Addr> {
        let is_prompt = |it: &Contact| it.silence.is_none() && it.latest.lag < PROMPT && now < it.latest.at + LATELY;
        let prompt = self.nodes.iter().filter(|(node, contact)| *node != other_than && is_prompt(contact));
        prompt.max_by_key(|(node, contact)| (contact.latest.at, *node)).map(|(node, _)| node)
    }

    /// Another node has just named `leader`. Returns whether it is silent, and so needs relaying to.
    pub fn note_named(&mut self, now: Duration, leader: &Addr) -> bool {
        self.silence_mut(leader).map(|silence| silence.relay_until = now + RELAY_FOR).is_some()
    }

    pub fn needs_relay(&self, now: Duration, leader: &Addr) -> bool {
        self.silence(leader).is_some_and(|silence| now < silence.relay_until)
    }

    fn silence(&self, node: &Addr) -> Option<&Silence> {
        self.nodes.get(node)?.silence.as_ref()
    }

    fn silence_mut(&mut self, node: &Addr) -> Option<&mut Silence> {
        self.nodes.get_mut(node)?.silence.as_mut()
    }
}
