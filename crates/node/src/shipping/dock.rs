//! Answers polls, and stores the entries of all of a node's replicas together. It only passes on the bytes that their logs hold.
//!
//! **Invariant:** what a replica ships (a *leg*) has only committed entries, continues what the archive has with no gap, and is reported
//! only once it is durable. So any replica may ship one. If the archive's log ends at entry 90, and the leader n1 has restarted from a
//! snapshot of entry 100 or cannot reach the archive, then its follower n2 ships the entries from 91 up to the cut.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use bytes::Bytes;
use ledger::{Command, GroupId};
use rand::Rng;
use wire::{
    Answer, Base, Birth, Duty, Format, Leg, LegPart, LogReport, Poll, RaftEntry, Reach, ReplicaId, SegmentId, Tip,
};

use super::{
    Age, SEGMENT_BYTES,
    lead::Leading,
    probe::{PROBE_INTERVAL, Probe},
};
use crate::{
    ArchiveTask,
    consensus::GENESIS,
    context::PENDING_TIMEOUT,
    env::{Env, output::Caller},
    flow::upload_size::FileLimit,
    group::{Change, Group},
};

/// A node with no more bytes than this sends them for the waybill itself, so that a quiet cluster writes one object in a round.
const MAX_INLINE_BYTES: usize = 16 << 10;
/// The most that one node stores in a round. The next follows soon.
const MAX_ROUND_BYTES: u64 = 64 << 20;
/// The unit in which [`FileLimit`] counts here. Its floor is then 64 KiB, like that of a backup's parts.
const UNIT_BYTES: u64 = 128;
/// So many entries are worth a waybill even if they only read, so that memory need not keep more.
const MAX_IDLE_ENTRIES: u64 = 64;
/// A longer entry holds more than cuts.
const MAX_IDLE_ENTRY_BYTES: usize = 48;
/// For so long a poll makes those for earlier waybills stale. Not for ever, since the archive may have lost its newest objects.
const RIVAL_TTL: Duration = Duration::from_secs(2);

#[derive(Default)]
pub(crate) struct Dock {
    /// Each with the time at which it is answered at the latest.
    held: Vec<(Caller, Arc<Poll>, Duration)>,
    /// The waybill and the cut that the legs are for.
    round: (u64, u64),
    legs: BTreeMap<ReplicaId, Cargo>,
    storing: Option<Storing>,
    limit: FileLimit,
    probe: Probe,
    /// The waybill of the last poll that was taken, and when that was.
    latest: (u64, Duration),
    /// As the last poll has told.
    pub newest_cut: Option<Age>,
    /// That cut is in a waybill before this one.
    pub next_waybill: u64,
}

struct Cargo {
    plan: Plan,
    leg: Leg,
    has_failed: bool,
}

/// What a replica is to ship.
#[derive(Clone, Copy, PartialEq)]
struct Plan {
    base: Option<Base>,
    after: Tip,
    /// With none, all that it has applied.
    through: Option<u64>,
}

/// Segments that are with the driver.
struct Storing {
    segments: Vec<SegmentId>,
    bytes: u64,
    since: Duration,
    has_failed: bool,
}

/// One replica, as the dock sees it.
pub(crate) struct Berth<'a> {
    pub group: &'a Group,
    pub birth: Birth,
    pub leading: Option<Leading>,
}

impl Dock {
    pub fn take(&mut self, caller: Caller, poll: Arc<Poll>, env: &mut Env) {
        // Replicas have dropped the entries after such a poll's tips. It would find a gap, and have them drop the rest.
        if poll.waybill < self.latest.0 && env.now < self.latest.1 + RIVAL_TTL {
            return env.output.answer(caller, Answer::Logs(Vec::new()));
        }
        self.latest = (poll.waybill, env.now);
        self.newest_cut = poll.cut_age.map(|age| Age { age, as_of: env.now }).or(self.newest_cut);
        self.next_waybill = poll.cut_age.map_or(self.next_waybill, |_| poll.waybill);
        self.held.push((caller, poll, env.now + PENDING_TIMEOUT));
    }

    /// The polls that are worth another look. Each must be [served](Dock::serve).
    pub fn take_due(&mut self, env: &mut Env) -> Vec<(Caller, Arc<Poll>, Duration)> {
        let is_due = |it: &mut (_, Arc<Poll>, _)| self.storing.is_none() || it.1.cut.is_none() || env.is_due(it.2);
        self.held.extract_if(.., is_due).collect()
    }

    /// It holds the poll for a moment while a cut is being logged, or a segment stored.
    pub fn serve(
        &mut self,
        (caller, poll, deadline): (Caller, Arc<Poll>, Duration),
        berths: &[Berth],
        may_store: bool,
        env: &mut Env,
    ) {
        let is_logging = berths.iter().flat_map(|it| &it.leading).any(|it| it.report.is_logging);
        if let Some(cut) = poll.cut {
            if self.storing.is_none() && (!is_logging || env.is_due(deadline)) {
                self.ship((poll.waybill, cut), &poll, berths, may_store, env);
            }
            if env.format >= Format::V7 && self.needs_probe(&poll, env.now) {
                self.probe.start(poll.waybill, env);
            }
            let is_at_work = is_logging || self.storing.is_some() || self.probe.reach(env.now) == Reach::Trying;
            if is_at_work && !env.is_due(deadline) {
                return self.held.push((caller, poll, deadline));
            }
        }
        let reports = berths.iter().map(|it| (it.group.id, it.group.consensus.id(), self.report(it, &poll, env.now)));
        env.output.answer(caller, Answer::Logs(reports.collect::<Vec<(GroupId, _, _)>>()));
    }

    fn needs_probe(&self, poll: &Poll, now: Duration) -> bool {
        self.storing.as_ref().is_some_and(|it| now >= it.since + PROBE_INTERVAL)
            || self.legs.values().any(|it| it.has_failed)
            || self.probe.reach(now) == Reach::Stalled
            || poll.duties.values().any(|duty| duty.must_probe)
    }

    fn report(&self, berth: &Berth, poll: &Poll, now: Duration) -> LogReport {
        let (group, duty) = (berth.group, poll.duties.get(&berth.group.id));
        let start = duty.and_then(|duty| berth.continuation(duty));
        let plan = poll.cut.and_then(|_| berth.plan(duty?));
        let is_current =
            |it: &&Cargo| Some(it.plan) == plan && poll.cut.map(|cut| (poll.waybill, cut)) == Some(self.round);
        let shipped = self.legs.get(&group.consensus.id()).filter(is_current);
        LogReport {
            term: group.consensus.term(),
            last_index: group.consensus.last_index(),
            applied: group.applied.index,
            is_vouched: group.consensus.is_vouched(),
            can_continue: duty.map(|_| start.is_some()),
            has_news: berth.leading.as_ref().is_some_and(|it| it.base.is_some())
                || start.is_some_and(|(base, after)| base.is_some() || has_news(group, after.index)),
            leg: shipped.filter(|it| !it.has_failed && self.storing.is_none()).map(|it| it.leg.clone()),
            is_storing: plan.is_some() && self.storing.is_some(),
            lead: berth.leading.as_ref().map(|it| it.report.clone()),
            reach: self.probe.reach(now),
        }
    }

    fn ship(&mut self, round: (u64, u64), poll: &Poll, berths: &[Berth], may_store: bool, env: &mut Env) {
        if std::mem::replace(&mut self.round, round) != round {
            self.legs.clear();
        }
        let mut room = self.limit.rows().saturating_mul(UNIT_BYTES).min(MAX_ROUND_BYTES);
        let mut cargo = Vec::new();
        for berth in berths {
            let replica = berth.group.consensus.id();
            if let Some(plan) = poll.duties.get(&berth.group.id).and_then(|duty| berth.plan(duty))
                && self.legs.get(&replica).is_none_or(|it| it.plan != plan)
            {
                let (leg, entries) = gather(plan, berth.group, &mut room);
                cargo.push((replica, Cargo { plan, leg, has_failed: false }, entries));
            }
        }
        let bytes: u64 = cargo.iter().map(|(_, it, _)| it.leg.bytes).sum();
        let is_inline = bytes as usize <= MAX_INLINE_BYTES.min(env.config.limits.tail_bytes / 16);
        let mut packer = Packer::new(SegmentId { waybill: poll.waybill, name: 0 });
        for (replica, mut shipped, entries) in cargo {
            match is_inline {
                true => shipped.leg.parts.extend((!entries.is_empty()).then_some(LegPart::Inline(entries))),
                false if may_store => shipped.leg.parts = packer.add(entries, env),
                false => shipped.has_failed = true,
            }
            self.legs.insert(replica, shipped);
        }
        let segments = packer.finish(env);
        self.storing = (!segments.is_empty()).then_some(Storing { segments, bytes, since: env.now, has_failed: false });
    }

    pub fn segment_written(&mut self, segment: SegmentId, is_durable: bool, env: &Env) {
        self.probe.segment_written(segment, is_durable, env.now);
        let Some(storing) = self.storing.as_mut().filter(|it| it.segments.contains(&segment)) else { return };
        storing.segments.retain(|it| *it != segment);
        storing.has_failed |= !is_durable;
        for shipped in self.legs.values_mut() {
            shipped.has_failed |= !is_durable && shipped.leg.segments().any(|it| it == segment);
        }
        if let Some(Storing { bytes, since, has_failed, .. }) = self.storing.take_if(|it| it.segments.is_empty()) {
            self.limit.note(bytes / UNIT_BYTES, env.now.saturating_sub(since), !has_failed);
        }
    }
}

impl Berth<'_> {
    /// Where this replica can take up the group's trail, or begin one without a copy.
    fn continuation(&self, duty: &Duty) -> Option<(Option<Base>, Tip)> {
        let consensus = &self.group.consensus;
        // Old copies may have another history, and a survivor's entries are on one disk.
        let is_sound = consensus.is_vouched()
            && !(consensus.is_in_doubt()
                || consensus.is_contradicted()
                || consensus.has_forked()
                || consensus.leads_alone())
            && !self.group.shard.is_outdated();
        let start = match (duty.trail, self.birth) {
            (Some((tip, _)), _) => (None, tip),
            (None, Birth::Split(split)) => {
                (Some(Base::Birth(split)), Tip { term: GENESIS.term, index: GENESIS.index, digest: None })
            }
            (None, _) => return None,
        };
        (is_sound && self.group.continues(start.1)).then_some(start)
    }

    /// None if it is not the shipper, or has nothing to add.
    fn plan(&self, duty: &Duty) -> Option<Plan> {
        if duty.shipper != Some(self.group.consensus.id()) {
            return None;
        }
        let lead = self.leading.as_ref();
        if lead.is_some_and(|it| it.report.is_logging) {
            return None;
        }
        // The leader has applied its stand, so a follower whose log has that entry need not wait to hear that it is committed.
        let consensus = &self.group.consensus;
        let told = duty.stand.filter(|&it| consensus.term_at(it.index).is_some() && consensus.holds(it));
        let through = lead.and_then(|it| it.report.stand.as_ref()).map(|it| it.tip).or(told).map(|it| it.index);
        let copy = lead.filter(|it| it.report.has_logged).and_then(|it| it.base);
        let copy = copy.filter(|&(_, end)| Some(end.index) <= through && self.group.continues(end));
        let (base, after) = copy.map(|(base, end)| (Some(base), end)).or_else(|| self.continuation(duty))?;
        (base.is_some() || after.index < through.unwrap_or(self.group.applied.index)).then_some(Plan {
            base,
            after,
            through,
        })
    }
}

/// Takes the plan's entries, or as many as there is room for, but at least one.
fn gather(Plan { base, after, through }: Plan, group: &Group, room: &mut u64) -> (Leg, Vec<Bytes>) {
    let through = through.unwrap_or(group.applied.index);
    let (mut entries, mut bytes, mut end) = (Vec::new(), 0, after.index);
    for entry in group.consensus.iter_after(after.index).take_while(|entry| entry.index <= through) {
        if bytes > *room {
            break;
        }
        end = entry.index;
        if Change::is_batch(&entry) {
            bytes += entry.data.len() as u64;
            entries.push(entry.data);
        }
    }
    *room = room.saturating_sub(bytes);
    (Leg { base, after: after.index, parts: Vec::new(), end: group.consensus.tip_at(end), bytes }, entries)
}

/// Whether the entries that have been applied since this one do more than read, take cuts, and change rosters or leaders.
fn has_news(group: &Group, after: u64) -> bool {
    let is_news = |entry: RaftEntry| match entry.data.len() {
        _ if !Change::is_batch(&entry) => false,
        ..=MAX_IDLE_ENTRY_BYTES => {
            matches!(Change::of(&entry), Ok(Change::Batch(it)) if it.commands.iter().any(|it| !matches!(it, Command::Cut(_))))
        }
        _ => true,
    };
    let count = group.applied.index - after;
    count > MAX_IDLE_ENTRIES || group.consensus.iter_after(after).take(count as usize).any(is_news)
}

/// Puts entries into segments, and has those written side by side.
struct Packer {
    id: SegmentId,
    open: Vec<Bytes>,
    open_bytes: usize,
    closed: Vec<SegmentId>,
}

impl Packer {
    fn new(id: SegmentId) -> Packer {
        Packer { id, open: Vec::new(), open_bytes: 0, closed: Vec::new() }
    }

    fn add(&mut self, entries: Vec<Bytes>, env: &mut Env) -> Vec<LegPart> {
        let mut parts = Vec::new();
        for entry in entries {
            if self.open.is_empty() {
                self.id.name = env.rng.random();
            }
            match parts.last_mut() {
                Some(LegPart::Stored { segment, count, .. }) if *segment == self.id => *count += 1,
                _ => parts.push(LegPart::Stored { segment: self.id, first: self.open.len() as u32, count: 1 }),
            }
            self.open_bytes += entry.len();
            self.open.push(entry);
            if self.open_bytes >= SEGMENT_BYTES {
                self.close(env);
            }
        }
        parts
    }

    fn close(&mut self, env: &mut Env) {
        if !self.open.is_empty() {
            self.closed.push(self.id);
            self.open_bytes = 0;
            env.use_archive(ArchiveTask::WriteSegment(self.id, std::mem::take(&mut self.open)));
        }
    }

    fn finish(mut self, env: &mut Env) -> Vec<SegmentId> {
        self.close(env);
        self.closed
    }
}
