//! Streams a leader's shard to one member, with a sliding window and go-back-N retransmission.
//!
//! A copy goes on for as long as the member answers, however slow its disk or its link. Starting again would only find a
//! larger shard, and add to the queue. Whether another node would do better is for `membership::repair` to find out.
//! `flow::links` keeps slices from filling the link, and a slice that is long for its link goes in fragments.

use std::{collections::VecDeque, time::Duration};

use bytes::Bytes;
use ledger::{CopyId, Slice};
use rand::Rng;
use wire::{Member, PeerMessage, ReplicaId, SnapshotSlice, Tip};

use super::{file::WINDOW, head_start::Missing, kind::SliceKind};
use crate::{
    env::Env,
    flow::{
        backpressure::Bounds,
        budget::{CopyJob, Priority, Slots},
        links::{CopyLink, CopyLinks},
    },
    group::Group,
    membership::repair::Repair,
};

/// A slice is sent this many times before the copy counts as stalled.
const ATTEMPTS: u32 = 10;
/// So many answers that all ask for the same fragment have it sent again at once: a fast retransmit.
const MAX_REPEATS: u32 = 3;
/// How often an overdue copy looks whether the link has carried its slices. That leaves most members time to write them.
const LINK_POLL_TICKS: u32 = 10;
/// However small its link's window, a slice covers about twice what has been added to the shard since the last. A busy
/// member keeps that window small too.
const MIN_RECORDS_PER_INFLOW: u64 = 4;

fn resend_time(env: &Env) -> Duration {
    env.now + env.config.limits.abort_after / ATTEMPTS
}

/// A copy has been *outgrown* once more has been added to the shard than it had to copy, in which a record of history counts
/// as three accounts. A sound copy ends after about a tenth of that.
fn max_inflow(group: &Group, env: &Env) -> u64 {
    let shard = &group.shard;
    shard.size()
        + shard.fingerprints()
        + shard.receipts()
        + 3 * shard.records()
        + Bounds::uncopied(&env.config.limits).soft()
}

/// One of a copy's messages: a slice, or a part of one.
#[derive(Clone)]
struct Fragment {
    slice: SnapshotSlice,
    kind: SliceKind,
}

/// What a copy's next slices are taken from.
enum Source {
    Shard(CopyId),
    /// The member has a head start.
    Log(Box<Missing>),
}

pub(crate) struct Sending {
    to: Member,
    term: u64,
    source: Source,
    /// The last entry that the snapshot stands for. It is known once the last slice is taken.
    end: Option<Tip>,
    /// A random id, by which the member tells this copy's slices from an earlier copy's.
    nonce: u64,
    /// How many messages have been sent, not counting repeats.
    sent: u64,
    unacknowledged: VecDeque<Fragment>,
    /// What is left of the slice that was last taken.
    unsent: VecDeque<Fragment>,
    job: CopyJob,
    resend_at: Duration,
    /// How many answers in a row have acknowledged nothing new.
    repeats: u32,
    /// When it may next ask for a sign of life, while it waits for the link.
    ask_at: Duration,
    /// When the member last answered, or last had nothing to answer.
    heard_at: Duration,
    /// Whether the member has lost slices that it had acknowledged.
    is_lost: bool,
    /// The link's marker after the slice that was last sent.
    marker: u64,
    /// The group's inflow when the last slice was taken.
    inflow: u64,
    /// The group's inflow when the member made room for this copy, and [`max_inflow`] at that time.
    first_inflow: u64,
    max_inflow: u64,
}

/// The snapshots that one replica is sending.
#[derive(Default)]
pub(crate) struct Outgoing {
    sending: Vec<Sending>,
}

impl Outgoing {
    pub(super) fn end_all(&mut self, group: &mut Group) {
        self.sending.drain(..).for_each(|sending| sending.end(group));
    }

    pub fn iter_mut(&mut self) -> impl Iterator<Item = &mut Sending> {
        self.sending.iter_mut()
    }

    /// Starts and ends the sending of snapshots to members that need one. A new leader does this even before it has
    /// committed anything, since it may need that member for a majority.
    pub fn review(&mut self, mut repair: Option<&mut Repair>, group: &mut Group, env: &mut Env) {
        let (consensus, term) = (&group.consensus, group.consensus.term());
        let followers = consensus.roster().members().filter(|it| consensus.leads() && it.replica != consensus.id());
        let mut lagging: Vec<Member> =
            followers.filter(|member| consensus.progress(member.replica).needs_snapshot).cloned().collect();
        // The log may have moved on again by the time that a snapshot arrives. The member then needs another.
        let is_over = |it: &mut Sending| {
            it.term != term
                || !lagging.contains(&it.to)
                || it.has_failed(group, env)
                || it.has_arrived(group)
                || it.lacks_entries(group)
        };
        let over: Vec<Sending> = self.sending.extract_if(.., is_over).collect();
        for sending in over {
            // A member that has installed the snapshot answers a duplicate of its last slice as one would that has lost it.
            let has_failed = sending.term == term && sending.has_failed(group, env) && !sending.has_arrived(group);
            // A member that has given up its head start may well take a whole copy.
            let is_excused = sending.is_lost && matches!(sending.source, Source::Log(_));
            if let Some(repair) = repair.as_mut().filter(|_| has_failed && !is_excused) {
                repair.copy_failed(sending.to.replica, group);
            }
            sending.end(group);
        }
        lagging.retain(|member| {
            group.is_responsive(member, env) && self.sending.iter().all(|sending| sending.to != *member)
        });
        if let Some(repair) = &mut repair {
            lagging.iter().for_each(|member| repair.copy_began(member.replica, group));
            self.sending.iter().for_each(|it| repair.copy_goes_on(it.to.replica, it.times_outgrown(group), group));
        }
        if !lagging.is_empty() {
            // A member takes slices only from a leader that it has heard from.
            group.consensus.send_heartbeat();
        }
        self.sending.extend(lagging.into_iter().map(|member| Sending::new(member, group, env)));
    }
}

impl Sending {
    fn new(to: Member, group: &mut Group, env: &mut Env) -> Sending {
        Sending {
            to,
            term: group.consensus.term(),
            source: Source::Shard(group.shard.start_copy()),
            end: None,
            nonce: env.rng.random(),
            sent: 0,
            unacknowledged: VecDeque::new(),
            unsent: VecDeque::new(),
            job: CopyJob::new(group.inflow()),
            resend_at: resend_time(env),
            ask_at: env.now,
            heard_at: env.now,
            is_lost: false,
            repeats: 0,
            marker: 0,
            inflow: group.inflow(),
            first_inflow: group.inflow(),
            max_inflow: u64::MAX,
        }
    }

    pub fn advance(
        &mut self,
        priority: Priority,
        group: &mut Group,
        links: &mut CopyLinks,
        slots: &mut Slots,
        env: &mut Env,
    ) {
        let has_begun = self.has_begun();
        let link = links.to(&self.to.addr, env.now);
        if !has_begun {
            (self.first_inflow, self.max_inflow) = (group.inflow(), max_inflow(group, env));
        }
        if env.now >= self.resend_at {
            if link.has_room(has_begun) && link.has_carried(self.marker) {
                self.resend_at = resend_time(env);
                self.unacknowledged.clone().into_iter().for_each(|fragment| self.send(fragment, link, group, env));
            } else {
                self.wait_for_link(link, group.consensus.id(), env);
            }
        }
        if !link.has_room(has_begun) {
            return;
        }
        if self.unacknowledged.is_empty() {
            self.heard_at = env.now;
        }
        // The window opens once the member has made room for this copy.
        if self.unacknowledged.len() as u64 >= if has_begun { WINDOW } else { 1 } {
            return;
        }
        if self.unsent.is_empty() {
            self.take_slice(priority, group, links, slots, env);
        } else if !slots.take(&mut self.job.job, priority, env) {
            return;
        }
        let Some(fragment) = self.unsent.pop_front() else { return };
        self.sent += 1;
        self.send(fragment.clone(), links.to(&self.to.addr, env.now), group, env);
        self.unacknowledged.push_back(fragment);
    }

    /// Takes the next slice if that is due, and cuts it into equal fragments. Nothing else bounds its bytes: records differ
    /// in size, and a giver's last slice holds its parcels and its backlog.
    fn take_slice(
        &mut self,
        priority: Priority,
        group: &mut Group,
        links: &mut CopyLinks,
        slots: &mut Slots,
        env: &mut Env,
    ) {
        if self.end.is_some() || self.lacks_entries(group) {
            return;
        }
        let Some(records) = slots.next_step(&mut self.job, priority, group.inflow(), env) else { return };
        let link = links.to(&self.to.addr, env.now);
        let added = group.inflow().saturating_sub(std::mem::replace(&mut self.inflow, group.inflow()));
        let needed = if self.has_begun() { added.saturating_mul(MIN_RECORDS_PER_INFLOW) } else { 0 };
        let records = needed.max(link.max_records().into()).min(records.into()) as u32;
        let (mut contents, mut end, kind) = match &mut self.source {
            Source::Shard(copy) => {
                group.shard.limit_next_slice(*copy, link.max_change_bytes());
                let Slice { contents, last } = group.shard.next_slice(*copy, records);
                (contents, last.then(|| group.snapshot_end()), SliceKind::Records)
            }
            Source::Log(missing) => {
                let Slice { contents, last } = missing.next_slice(records, group);
                (contents, last.then(|| missing.end.clone()), SliceKind::Entries)
            }
        };
        self.end = end.as_ref().map(|end| group.consensus.tip_at(end.index));

        let max_bytes = link.max_message_bytes(added == 0);
        for (left, number) in (1..=contents.len().div_ceil(max_bytes)).rev().zip(self.sent..) {
            let slice = SnapshotSlice {
                from: group.consensus.id(),
                to: self.to.replica,
                term: self.term,
                copy: self.nonce,
                number,
                contents: contents.split_to(contents.len() / left),
                end: end.take_if(|_| left == 1),
            };
            self.unsent.push_back(Fragment { slice, kind: if left > 1 { SliceKind::Fragment } else { kind } });
        }
    }

    fn send(&mut self, Fragment { mut slice, kind }: Fragment, link: &mut CopyLink, group: &Group, env: &mut Env) {
        link.count(slice.contents.len(), env.now);
        let (from, end) = (slice.from, self.end.filter(|_| slice.end.is_some()));
        let scribes = slice.end.as_mut().map_or_else(Vec::new, |end| std::mem::take(&mut end.scribes));
        let (slice, holds_entries) = (Box::new(slice), kind == SliceKind::Entries);
        let message = match kind {
            _ if !scribes.is_empty() => PeerMessage::LastSlice { slice, holds_entries, scribes },
            SliceKind::Records => PeerMessage::Snapshot(slice),
            SliceKind::Entries => PeerMessage::SnapshotEntries(slice),
            SliceKind::Fragment => PeerMessage::SnapshotFragment(slice),
        };
        env.output.send(&self.to.addr, message);
        end.into_iter().for_each(|end| group.consensus.name_snapshot_end(self.to.replica, self.term, end, env));
        (self.marker, self.resend_at) = (link.marker(), resend_time(env));
        self.ask(self.marker, from, env);
    }

    /// Neither end is to take the wait for the other's silence, and the last marker may have been lost.
    fn wait_for_link(&mut self, link: &CopyLink, from: ReplicaId, env: &mut Env) {
        self.resend_at = env.now + env.config.limits.tick * LINK_POLL_TICKS;
        if env.now >= self.ask_at {
            self.ask_at = resend_time(env);
            self.ask(self.nonce, from, env);
            self.ask(link.marker(), from, env);
        }
    }

    /// Sends an empty slice that is in no copy's order. A member of any release answers how much it has of the copy that is
    /// named, and so echoes that name.
    fn ask(&self, copy: u64, from: ReplicaId, env: &mut Env) {
        let (to, term, contents) = (self.to.replica, self.term, Bytes::new());
        let slice = SnapshotSlice { from, to, term, copy, number: u64::MAX, contents, end: None };
        env.output.send(&self.to.addr, PeerMessage::Snapshot(Box::new(slice)));
    }

    /// Goes on with the entries after the member's head start, if the log has them.
    pub fn take_head_start(&mut self, nonce: u64, index: u64, terms: &[u64], group: &mut Group) {
        if let Source::Shard(copy) = self.source
            && nonce == self.nonce
            && self.end.is_none()
            && let Some(missing) = Missing::after(index, terms, group)
        {
            group.shard.cancel_copy(copy);
            self.source = Source::Log(Box::new(missing));
        }
    }

    /// Whether the log has dropped entries that this copy has yet to send. The next copy then sends the shard.
    fn lacks_entries(&self, group: &Group) -> bool {
        self.end.is_none() && matches!(&self.source, Source::Log(missing) if missing.is_trimmed(group))
    }

    /// The shard's copy, until its last slice is taken.
    fn running_copy(&self) -> Option<CopyId> {
        if let (&Source::Shard(copy), None) = (&self.source, self.end) { Some(copy) } else { None }
    }

    pub fn acknowledged(&mut self, nonce: u64, next: u64, env: &Env) {
        if nonce != self.nonce {
            return;
        }
        // A lower count is an old answer, or that of a member that has dropped the copy and begun it again with a duplicate of
        // the first slice. That one waits for a slice that is no longer kept, so its answers must not keep the copy alive.
        if next >= self.sent - self.unacknowledged.len() as u64 {
            self.heard_at = env.now;
        }
        self.is_lost |= next == 0 && self.has_begun();
        // The member answers a fragment that goes on as soon as it has it, so only its loss explains these answers.
        if self.unacknowledged.front().is_some_and(|it| it.kind == SliceKind::Fragment && it.slice.number == next) {
            self.repeats += 1;
            if self.repeats == MAX_REPEATS {
                self.resend_at = env.now;
            }
        }
        while self.unacknowledged.pop_front_if(|fragment| fragment.slice.number < next).is_some() {
            (self.resend_at, self.repeats) = (resend_time(env), 0);
        }
    }

    /// Whether the member has acknowledged anything.
    fn has_begun(&self) -> bool {
        (self.unacknowledged.len() as u64) < self.sent
    }

    fn has_arrived(&self, group: &Group) -> bool {
        let is_member = group.consensus.roster().member(self.to.replica).is_some();
        is_member && self.end.is_some_and(|end| group.consensus.progress(self.to.replica).next > end.index)
    }

    /// Whether to abandon this copy and start another. While a copy gets nowhere, its unsent changes pile up in memory.
    fn has_failed(&self, group: &Group, env: &Env) -> bool {
        let is_swamped = self.running_copy().is_some_and(|copy| group.shard.unsent_changes(copy) > self.max_inflow);
        self.is_lost || is_swamped || self.is_unanswered(env)
    }

    fn is_unanswered(&self, env: &Env) -> bool {
        env.now - self.heard_at > env.config.limits.abort_after
    }

    /// How many times over the shard has been given what there was to copy. It is 0 again once the last slice is taken.
    fn times_outgrown(&self, group: &Group) -> u64 {
        let added = group.inflow().saturating_sub(self.first_inflow);
        if self.end.is_none() { added / self.max_inflow.max(1) } else { 0 }
    }

    pub(super) fn end(self, group: &mut Group) {
        if let Some(copy) = self.running_copy() {
            group.shard.cancel_copy(copy);
        }
    }
}

#[cfg(test)]
mod tests {
    use ledger::{GroupId, HashSecret, Shard};
    use wire::{Boot, DiskId};

    use super::*;
    use crate::{env::wal::Wal, testing};

    const NONCE: u64 = 7;

    /// A copy whose first two slices have been acknowledged, and whose third has not.
    fn under_way() -> Sending {
        let (replica, name, addr, domain) = (ReplicaId(2), "n2".into(), "n2".into(), "n2".into());
        let (from, to, contents) = (ReplicaId(1), replica, Bytes::new());
        let slice = SnapshotSlice { from, to, term: 1, copy: NONCE, number: 2, contents, end: None };
        Sending {
            to: Member { replica, name, addr, domain, disk: DiskId(0), boot: Boot(0) },
            term: 1,
            source: Source::Shard(Shard::root(GroupId(1), 8, HashSecret::new(0)).start_copy()),
            end: None,
            nonce: NONCE,
            sent: 3,
            unacknowledged: [Fragment { slice, kind: SliceKind::Records }].into(),
            unsent: VecDeque::new(),
            job: CopyJob::new(0),
            resend_at: Duration::ZERO,
            ask_at: Duration::ZERO,
            heard_at: Duration::ZERO,
            is_lost: false,
            repeats: 0,
            marker: 0,
            inflow: 0,
            first_inflow: 0,
            max_inflow: u64::MAX,
        }
    }

    #[test]
    fn a_member_that_wants_a_slice_which_it_has_acknowledged_does_not_keep_its_copy_alive() {
        for (next, fails) in [(1, true), (2, false)] {
            let (config, wal) = (testing::config("n1"), Wal::new(0, 1));
            let mut env = Env::new(config, testing::IDENTITY, Some(testing::CLUSTER), wal, Duration::ZERO);
            let mut sending = under_way();
            for _ in 0..=ATTEMPTS {
                env.now = resend_time(&env);
                sending.acknowledged(NONCE, next, &env);
            }
            assert_eq!(sending.is_unanswered(&env), fails);
        }
    }
}
