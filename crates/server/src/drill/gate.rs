//! Where faults take effect: all that the node hears and says passes through here. With none set, it passes untouched.

use std::{
    collections::{BTreeMap, VecDeque},
    time::Instant,
};

use ledger::Timestamp;
use node::{ArchiveResult, Effect, Event};
use wire::{Addr, Packet, PeerMessage};

use crate::control::{Faults, Order};

/// Packets that are held or delayed. More are lost, as they would be on a network.
const MAX_WAITING: usize = 16 << 10;
const RELEASED_PER_PASS: usize = 64;

#[derive(Default)]
pub struct Gate {
    faults: Faults,
    held: VecDeque<Event>,
    /// The packets for its own zone, and for the others. Those of one queue have one delay, so they fall due in order.
    delayed: [VecDeque<(Instant, Addr, Packet)>; 2],
}

impl Gate {
    /// Returns the event for the node, if the order is for it.
    pub fn obey(&mut self, order: Order) -> Option<Event> {
        match order {
            Order::Faults(faults) => self.faults = faults,
            Order::Holds(holds) => return Some(Event::Failpoints(holds)),
            Order::Report => {}
        }
        None
    }

    pub fn skew_ms(&self) -> i64 {
        self.faults.skew_ms
    }

    pub fn loss_percent(&self) -> &BTreeMap<Addr, u8> {
        &self.faults.loss_percent
    }

    pub fn admit(&mut self, event: Event) -> Option<Event> {
        match event {
            Event::Requests(..) if self.faults.deaf_to_clients => None,
            Event::Packet(from, _) if self.faults.deaf_to.contains(&from) => None,
            Event::Packet(from, packet) if self.faults.hold_replication => {
                let (held, passed): (Vec<_>, _) = packet.messages.into_iter().partition(PeerMessage::is_replication);
                if !held.is_empty() && self.held.len() < MAX_WAITING {
                    self.held.push_back(Event::Packet(from.clone(), Packet { messages: held, ..packet }));
                }
                Some(Event::Packet(from, Packet { messages: passed, ..packet }))
            }
            // The task has been done, so this is the hard kind of failure: a file can exist though its write failed.
            Event::Archive(result) if self.faults.without_archive => {
                let cut = Err("a drill has cut this node off from the archive".to_string());
                Some(Event::Archive(match result {
                    ArchiveResult::Checked(_) | ArchiveResult::Fenced | ArchiveResult::Foreign(_) => {
                        ArchiveResult::Checked(cut)
                    }
                    ArchiveResult::Lease(_) | ArchiveResult::FenceClosed | ArchiveResult::Halted => {
                        ArchiveResult::Lease(cut.map(|()| Default::default()))
                    }
                    ArchiveResult::StoreTime { since, .. } => ArchiveResult::StoreTime { since, shown: None },
                    kept @ (ArchiveResult::KeptLease(_) | ArchiveResult::FirstStart(_)) => kept,
                    ArchiveResult::Owner(_) => ArchiveResult::Owner(None),
                    ArchiveResult::Founding(_) => ArchiveResult::Founding(None),
                    ArchiveResult::Written(file, _) => ArchiveResult::Written(file, cut),
                    ArchiveResult::MarkWritten(mark, _) => ArchiveResult::MarkWritten(mark, cut),
                    ArchiveResult::LogMarkRead(office, _) | ArchiveResult::LogMarkRuined(office, ..) => {
                        ArchiveResult::LogMarkRead(office, cut.map(|()| None))
                    }
                    ArchiveResult::LogMarkWritten(office, _) => {
                        ArchiveResult::LogMarkWritten(office, cut.map(|()| false))
                    }
                    ArchiveResult::Read(query, _) => ArchiveResult::Read(query, None),
                    ArchiveResult::Replayed(ended) => ArchiveResult::Replayed(Box::new((ended.0, None))),
                    ArchiveResult::Found(ended) => ArchiveResult::Found(Box::new((ended.0, None))),
                    ArchiveResult::Marks(group, _) => ArchiveResult::Marks(group, cut.map(|()| Vec::new())),
                    ArchiveResult::PartWritten(part, _) => ArchiveResult::PartWritten(part, cut),
                    ArchiveResult::PartRead(part, _) => ArchiveResult::PartRead(part, None),
                    ArchiveResult::ManifestWritten(_) => ArchiveResult::ManifestWritten(cut.map(|()| true)),
                    ArchiveResult::BackupFound(_) => ArchiveResult::BackupFound(cut.map(|()| None)),
                    ArchiveResult::RevocationsWritten(had) => ArchiveResult::RevocationsWritten(cut.and(had)),
                    ArchiveResult::RebuildsRecorded(rebuilds) => ArchiveResult::RebuildsRecorded(cut.and(rebuilds)),
                    ArchiveResult::Rebuilds { since, .. } => ArchiveResult::Rebuilds { since, found: None },
                    ArchiveResult::SegmentWritten(segment, _) => ArchiveResult::SegmentWritten(segment, false),
                    ArchiveResult::WaybillWritten(_) => ArchiveResult::WaybillWritten(None),
                    ArchiveResult::WaybillRead(_) => ArchiveResult::WaybillRead(None),
                    ArchiveResult::KeptAtFence(_) => ArchiveResult::KeptAtFence(None),
                    ArchiveResult::Leaps(_) | ArchiveResult::Revoked(_) | ArchiveResult::FenceTakesWrites(_) => {
                        return None;
                    }
                    lost @ (ArchiveResult::Lost(_) | ArchiveResult::LogLacks(_)) => lost,
                }))
            }
            Event::Archive(ArchiveResult::StoreTime { since, shown }) => {
                let skewed = |time: &Timestamp| Timestamp(time.0.saturating_add_signed(self.faults.store_skew_ms));
                let shown = shown.map(|it| skewed(it.start())..=skewed(it.end()));
                Some(Event::Archive(ArchiveResult::StoreTime { since, shown }))
            }
            event => Some(event),
        }
    }

    pub fn has_released(&self) -> bool {
        !self.faults.hold_replication && !self.held.is_empty()
    }

    /// One pass's share of what is no longer held.
    pub fn released(&mut self) -> impl Iterator<Item = Event> {
        let count = if self.has_released() { self.held.len().min(RELEASED_PER_PASS) } else { 0 };
        self.held.drain(..count)
    }

    pub fn emit(&mut self, now: Instant, effect: Effect) -> Option<Effect> {
        match effect {
            Effect::Respond(..) if self.faults.mute_to_clients => None,
            Effect::Send(to, _) if self.faults.mute_to.contains(&to) => None,
            Effect::Send(to, packet) => {
                let delay = self.faults.delay.saturating_add(self.faults.zone_delay_to(&to));
                if delay.is_zero() {
                    return Some(Effect::Send(to, packet));
                }
                let queue = &mut self.delayed[usize::from(delay != self.faults.delay)];
                // The delay counts from the end of the turn, which may have begun well before.
                if let Some(due) = now.max(Instant::now()).checked_add(delay).filter(|_| queue.len() < MAX_WAITING) {
                    queue.push_back((due, to, packet));
                }
                None
            }
            effect => Some(effect),
        }
    }

    pub fn next_due(&self) -> Option<Instant> {
        self.delayed.iter().filter_map(VecDeque::front).map(|&(due, ..)| due).min()
    }

    pub fn take_due(&mut self, now: Instant) -> Option<(Addr, Packet)> {
        let due = self.delayed.iter_mut().find_map(|queue| queue.pop_front_if(|(due, ..)| *due <= now));
        due.map(|(_, to, packet)| (to, packet))
    }
}
