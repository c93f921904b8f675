//! What a caller has noticed about each node. All of its calls share it, so only the first has to find out.

use std::time::Duration;

use rustc_hash::FxHashMap;
use wire::Addr;

/// How often a silent node is sent a copy of a call, to see whether it is back.
const PROBE_EVERY: Duration = Duration::from_millis(250);

/// A relayed answer teaches no route, so relaying lapses soon, and a redirect gets its chance to name a new leader.
const RELAY_FOR: Duration = Duration::from_millis(250);

/// How long a slow answer is remembered.
const SLOW_FOR: Duration = Duration::from_secs(2);

#[derive(Default)]
pub(crate) struct Contacts(FxHashMap<Addr, Contact>);

#[derive(Default)]
struct Contact {
    heard: Option<Duration>,
    /// When it last answered for a group.
    served: Option<Duration>,
    silence: Option<Silence>,
    /// How long its latest answer took, and until when that counts.
    lag: Duration,
    lag_until: Duration,
}

#[derive(Default)]
struct Silence {
    next_probe: Duration,
    /// Until then, others are taken to reach the node although we cannot.
    relay_until: Duration,
}

impl Contacts {
    pub fn hear(&mut self, now: Duration, node: &Addr) {
        match self.0.get_mut(node) {
            Some(contact) => (contact.heard, contact.silence) = (Some(now), None),
            None => _ = self.0.insert(node.clone(), Contact { heard: Some(now), ..Contact::default() }),
        }
    }

    pub fn last_heard(&self, node: &Addr) -> Option<Duration> {
        self.0.get(node)?.heard
    }

    pub fn note_lag(&mut self, now: Duration, node: &Addr, lag: Duration) {
        if let Some(contact) = self.0.get_mut(node) {
            (contact.lag, contact.lag_until) = (lag, now + SLOW_FOR);
        }
    }

    pub fn lag(&self, now: Duration, node: &Addr) -> Duration {
        self.0.get(node).filter(|contact| now < contact.lag_until).map_or(Duration::ZERO, |contact| contact.lag)
    }

    pub fn note_served(&mut self, now: Duration, node: &Addr) {
        self.0.entry(node.clone()).or_default().served = Some(now);
    }

    pub fn last_served(&self, node: &Addr) -> Option<Duration> {
        self.0.get(node)?.served
    }

    /// Returns whether that is news.
    pub fn note_silent(&mut self, node: &Addr) -> bool {
        let silence = &mut self.0.entry(node.clone()).or_default().silence;
        let news = silence.is_none();
        silence.get_or_insert_default();
        news
    }

    pub fn is_silent(&self, node: &Addr) -> bool {
        self.silence(node).is_some()
    }

    /// Whether a probe of this silent node is due. If so, it is counted as sent.
    pub fn take_probe(&mut self, now: Duration, node: &Addr) -> bool {
        let due = self.silence_mut(node).filter(|silence| silence.next_probe <= now);
        due.map(|silence| silence.next_probe = now + PROBE_EVERY).is_some()
    }

    /// Another node has just named `leader`. Returns whether it is silent, and so needs relaying to.
    pub fn note_named(&mut self, now: Duration, leader: &Addr) -> bool {
        self.silence_mut(leader).map(|silence| silence.relay_until = now + RELAY_FOR).is_some()
    }

    pub fn needs_relay(&self, now: Duration, leader: &Addr) -> bool {
        self.silence(leader).is_some_and(|silence| now < silence.relay_until)
    }

    fn silence(&self, node: &Addr) -> Option<&Silence> {
        self.0.get(node)?.silence.as_ref()
    }

    fn silence_mut(&mut self, node: &Addr) -> Option<&mut Silence> {
        self.0.get_mut(node)?.silence.as_mut()
    }
}
