//! Tells whether this node is slow: running, but so much worse than its peers that it should lead nothing.
//!
//! **Invariant:** a node is slow only by comparison, and only on signals that leading does not cause. So nothing moves
//! when every node is equally slow, a leader is not blamed for being busy, and a slow node still looks slow once its
//! leads have gone. Latency and queue length would fail all three tests.
//!
//! These are the signals, which are sampled ten times a second:
//! - **Stalls**: the share of time in which the process could not run at all, whatever work it had. A quiet node samples too seldom to
//!   be sure that it has none, so it claims that only once a peer's stalls have made it look closely.
//! - **Loss**: the share of packets lost on the node's median link, in the worse direction. One bad link does not say
//!   which end is at fault, so a node that sees one probes it, and two other nodes, until it has enough to compare.
//!   Only packets sent since then count. A lossy link delivers reports late, and a clean figure from before the
//!   trouble would look like proof that the peer is spared.
//! - **Distance**, among three zones or more: the round trip to the nearest other zone, less the node's own queueing. Packets
//!   have no field for it, so it is published as stalls.
//!
//! The nodes of a zone tend to have their trouble together, so in every median a zone counts once.
//!
//! A slow disk is found in another way, by entries that other replicas commit first, and has the same probation.
//!
//! A node judges the best of its own recent figures against the worst that its peers admit to. That bias keeps noise,
//! and trouble that reaches all nodes at once, from singling one out.
//!
//! Where nodes compete for cores, each is the worst now and then. So a node whose peers stall too must stand out for seconds.
//!
//! As it starts, a sound node may still be the only one to stall for half a second. It gives up its leads then,
//! since it cannot know that the trouble will pass. But its probation is in proportion to how long it has been slow, as
//! in BGP's flap damping, so only trouble that lasts or recurs is held against it for long.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    time::Duration,
};

use wire::{Addr, Condition, Health, NodeRecord, PacketCounts};

use crate::{
    Peers, View,
    params::{
        CONTROL_PROBES, CROWDED_WINDOW, DEGRADED_AFTER, HEALTH_PERIOD, HEALTH_SAMPLES, LOSS_MARGIN, LOSS_WINDOW,
        LOSSY_PROBES, MAX_PROBATION, MIN_LINK_PACKETS, MIN_LOSS, MIN_STALLED, NOTABLE_STALLED, ONSET_WINDOW,
        PROBATION_FACTOR, ROUND_TRIP_PERIOD, ROUND_TRIP_WINDOW, SLOW_FACTOR, SLOW_ROUND_TRIP,
    },
};

type Records = BTreeMap<Addr, NodeRecord>;

/// What the driver has measured since its last sample, about [`HEALTH_PERIOD`] ago.
#[derive(Clone, Debug, Default)]
pub struct HealthSample {
    /// The share of that time in which the process could not run. None if it saw no stall, but may have slept through one.
    pub stalled: Option<f32>,
    /// What was sent to each other node.
    pub links: Vec<(Addr, PacketCounts)>,
}

/// One node's judgement of itself.
#[derive(Default)]
pub struct HealthMonitor {
    links: BTreeMap<Addr, LinkLoss>,
    /// The round trips to nodes in other zones, with when each ended.
    round_trips: VecDeque<(Duration, Addr, Duration)>,
    next_round_trip: Duration,
    /// Since when it has had a lossy link without a break.
    probing_since: Option<Duration>,
    /// When it last lost a packet that it had sent.
    last_loss: Option<Duration>,
    /// What its median peer has lately admitted to losing, in percent, while this node had long been probing too.
    shared_losses: VecDeque<(Duration, u8)>,
    /// When a peer last admitted to enough stalls to make it slow.
    peer_stalled: Option<Duration>,
    /// When a peer last admitted to any stalls worth noting. Those of its own zone do not count.
    crowded: Option<Duration>,
    /// The latest sample at which its stalls did not stand out.
    last_ordinary: Duration,
    /// The last [`HEALTH_SAMPLES`], oldest first.
    recent: VecDeque<Figures>,
    /// What it tells its peers.
    published: Health,
    spell: Option<SlowSpell>,
}

#[derive(Clone, Copy)]
struct Figures {
    at: Duration,
    stalled: Option<f32>,
    loss: Option<LossBounds>,
}

/// The least and the most that a share of packets lost could plausibly be.
#[derive(Clone, Copy)]
struct LossBounds {
    low: f32,
    high: f32,
}

/// It lasts from a first verdict of "slow" until [`MAX_PROBATION`] has passed without one. So it may outlast a short
/// probation, and a relapse then adds to it.
#[derive(Default)]
struct SlowSpell {
    last_verdict: Duration,
    /// For how long it has been found slow in all.
    total: Duration,
    /// For how long it has been found slow while it led nothing.
    as_follower: Duration,
}

/// The packets between this node and one other in the last [`LOSS_WINDOW`].
#[derive(Default)]
struct LinkLoss {
    outgoing: VecDeque<(Duration, PacketCounts)>,
    /// The other end's own total, from its latest probe, and when that came.
    incoming: Option<(Duration, PacketCounts)>,
}

impl HealthMonitor {
    /// Takes a sample, and compares this node with the peers that it has heard since the last one.
    pub fn sample(
        &mut self,
        sample: HealthSample,
        leads: bool,
        zone: Option<&str>,
        peers: &dyn Peers,
        records: &Records,
        now: Duration,
    ) {
        for (peer, counts) in sample.links {
            self.last_loss = (counts.lost > 0).then_some(now).or(self.last_loss);
            self.links.entry(peer).or_default().outgoing.push_back((now, counts));
        }
        for (peer, link) in &mut self.links {
            // A peer that writes without probing no longer sees the loss that its last probe told of.
            link.incoming.take_if(|(at, _)| peers.report(peer).is_some_and(|it| it.heard > *at + HEALTH_PERIOD));
        }
        self.links.retain(|_, link| link.keep_recent(now));
        self.probing_since = self.links.values().any(LinkLoss::is_lossy).then(|| self.probing_since.unwrap_or(now));
        let previous = self.recent.back().map_or(now, |figures| figures.at);
        if self.recent.len() == HEALTH_SAMPLES {
            self.recent.pop_front();
        }
        self.round_trips.retain(|(ended, ..)| now - *ended < ROUND_TRIP_WINDOW);
        let distance = (MIN_STALLED * self.distance(records).div_duration_f32(SLOW_ROUND_TRIP)).min(1.0);
        let stalled = sample.stalled.or((distance >= NOTABLE_STALLED).then_some(0.0)).map(|share| share.max(distance));
        self.recent.push_back(Figures { at: now, stalled, loss: self.median_loss(records) });
        // An older figure that shows no loss is only vaguer than the latest, since it rests on fewer packets.
        let telling = |figures: &Figures| figures.loss.filter(|loss| loss.low > 0.0 || figures.at == now);
        self.published = Health {
            stalled_percent: self.worst_percent(|figures| figures.stalled),
            loss_percent: self.worst_percent(|figures| Some(telling(figures)?.high)),
        };

        // An older report may be from before some trouble that all nodes share.
        let fresh = peers.reports().into_iter().filter(|(_, report)| report.heard >= previous);
        let fresh = Vec::from_iter(fresh.map(|(peer, report)| (peer, report.health)));
        let stalls = self.judge_stalls(&fresh, zone, records, now);
        let shared = self.recall_shared_loss(&fresh, records, now);
        let peers_losses = fresh.iter().map(|(peer, it)| (peer, it.loss_percent.map(|percent| percent.max(shared))));
        let loses = self.stands_out(|it| Some(it.loss?.low), MIN_LOSS, peers_losses, records);
        if stalls || loses && !self.has_loss_ended(now) {
            let spell = self.spell.get_or_insert_default();
            spell.add_verdict(now);
            spell.as_follower += if leads { Duration::ZERO } else { HEALTH_PERIOD };
        }
        self.spell.take_if(|spell| now - spell.last_verdict > MAX_PROBATION);
    }

    /// Whether its stalls have stood out for long enough to make it slow.
    fn judge_stalls(&mut self, peers: &[(Addr, Health)], zone: Option<&str>, records: &Records, now: Duration) -> bool {
        for (peer, share) in peers.iter().map(|(peer, health)| (peer, stalled_share(*health))) {
            if share >= MIN_STALLED {
                self.peer_stalled = Some(now);
            }
            if share >= NOTABLE_STALLED && (zone.is_none() || records.get(peer).and_then(|it| it.domain.zone()) != zone)
            {
                self.crowded = Some(now);
            }
        }
        let percents = peers.iter().map(|(peer, it)| (peer, it.stalled_percent));
        if !self.stands_out(|it| it.stalled, MIN_STALLED, percents, records) {
            self.last_ordinary = now;
            return false;
        }
        self.crowded.is_none_or(|crowded| now - crowded.min(self.last_ordinary) >= CROWDED_WINDOW)
    }

    /// Whether a peer needs to know how much this node stalls, so that the driver should measure that closely.
    pub fn is_compared(&self, now: Duration) -> bool {
        self.peer_stalled.is_some_and(|at| now - at < CROWDED_WINDOW)
    }

    /// The node's disk keeps holding up entries that other replicas have committed. That starts a probation, or extends one.
    pub fn note_slow_disk(&mut self, now: Duration) {
        self.spell.get_or_insert_default().add_verdict(now);
    }

    /// Whether it is time to measure the round trips to other zones again.
    pub fn begin_round_trips(&mut self, now: Duration) -> bool {
        let is_due = now >= self.next_round_trip;
        if is_due {
            self.next_round_trip = now + ROUND_TRIP_PERIOD;
        }
        is_due
    }

    pub fn note_round_trip(&mut self, peer: Addr, took: Duration, now: Duration) {
        self.round_trips.retain(|(ended, ..)| now - *ended < ROUND_TRIP_WINDOW);
        self.round_trips.push_back((now, peer, took));
    }

    /// It is zero unless two zones have answered, since one that is far away could be at fault itself.
    fn distance(&self, records: &Records) -> Duration {
        let zones =
            BTreeSet::from_iter(self.round_trips.iter().filter_map(|(_, peer, _)| records.get(peer)?.domain.zone()));
        self.round_trips.iter().map(|&(.., took)| took).min().filter(|_| zones.len() >= 2).unwrap_or_default()
    }

    /// Takes a peer's count of what it has sent to this node.
    pub fn hear_probe(&mut self, from: &Addr, counts: PacketCounts, now: Duration) {
        self.links.entry(from.clone()).or_default().incoming = Some((now, counts));
    }

    /// Whether a link is lossy, so that each tick has probes to send.
    pub fn is_probing(&self) -> bool {
        self.probing_since.is_some()
    }

    /// The probes to send in this tick, each with this node's count for that link. There are none unless a link is lossy.
    pub fn probes(&self, view: &View) -> Vec<(Addr, PacketCounts)> {
        let Some(since) = self.probing_since else { return Vec::new() };
        let lossy = self.links.iter().filter(|(_, link)| link.is_lossy()).map(|(peer, _)| peer);
        let lossy: Vec<&Addr> = lossy.take(LOSSY_PROBES).collect();
        let ring = view.nodes.range(view.addr..).chain(view.nodes.range(..view.addr));
        let mut controls =
            Vec::from_iter(ring.filter(|node| !lossy.contains(node) && view.peers.report(node).is_some()));
        // If it is the zone that loses packets, only a link to a third zone can tell which.
        let is_in_zone_of = |node, other| view.zone_of(node).is_some() && view.zone_of(node) == view.zone_of(other);
        controls.sort_by_key(|&node| lossy.iter().chain([&view.addr]).any(|&other| is_in_zone_of(node, other)));
        let controls = controls.into_iter();
        let counts = |peer| self.links.get(peer).map_or_else(PacketCounts::default, |link| link.outgoing(since));
        let targets = lossy.iter().copied().chain(controls.take(CONTROL_PROBES));
        targets.map(|peer| (peer.clone(), counts(peer))).collect()
    }

    /// The figures that this node puts in every packet.
    pub fn published(&self) -> Health {
        self.published
    }

    /// None unless the node is slow, or on probation.
    pub(crate) fn condition(&self) -> Option<Condition> {
        let (spell, latest) = (self.spell.as_ref()?, self.recent.back()?);
        let well_for = latest.at.saturating_sub(spell.last_verdict);
        if well_for < LOSS_WINDOW && spell.as_follower >= DEGRADED_AFTER {
            Some(Condition::Degraded)
        } else {
            (well_for <= spell.total * PROBATION_FACTOR).then_some(Condition::Slow)
        }
    }

    /// Whether it was losing what it sent, and has just stopped. Its figures then fall later than a busier peer's, and what
    /// its peers have told of their losses is older still.
    fn has_loss_ended(&self, now: Duration) -> bool {
        self.last_loss.is_some_and(|at| (ONSET_WINDOW..2 * LOSS_WINDOW).contains(&(now - at)))
    }

    /// The worst loss that its peers have lately shared. If that comes back, their figures from the clean spell come late.
    /// Their first figures are left out, since those are vague enough to excuse a node that is alone in its trouble.
    fn recall_shared_loss(&mut self, peers: &[(Addr, Health)], records: &Records, now: Duration) -> u8 {
        if self.probing_since.is_some_and(|since| now - since >= 2 * LOSS_WINDOW) {
            let typical =
                median_of_zones(peers.iter().filter_map(|(peer, it)| Some((peer, it.loss_percent?.into()))), records);
            self.shared_losses.extend(typical.map(|percent| (now, percent as u8)));
        }
        self.shared_losses.retain(|(at, _)| now - *at < 4 * LOSS_WINDOW);
        self.shared_losses.iter().map(|&(_, percent)| percent).max().unwrap_or(0)
    }

    /// None unless it is probing and two links have carried enough packets. The loss on one could be the other end's fault.
    fn median_loss(&self, records: &Records) -> Option<LossBounds> {
        let since = self.probing_since?;
        let links = Vec::from_iter(self.links.iter().filter_map(|(peer, link)| Some((peer, link.loss(since)?))));
        let low = median_of_zones(links.iter().map(|&(peer, loss)| (peer, loss.low)), records)?;
        let high = median_of_zones(links.iter().map(|&(peer, loss)| (peer, loss.high)), records)?;
        (links.len() >= 2).then_some(LossBounds { low, high })
    }

    fn worst_percent(&self, signal: impl Fn(&Figures) -> Option<f32>) -> Option<u8> {
        self.recent.iter().filter_map(signal).reduce(f32::max).map(|share| (share * 100.0).ceil() as u8)
    }

    /// Whether a signal has been at least `min`, and far above the median peer's, in every recent sample.
    fn stands_out<'a>(
        &self,
        signal: impl Fn(&Figures) -> Option<f32>,
        min: f32,
        peers_percent: impl Iterator<Item = (&'a Addr, Option<u8>)>,
        records: &Records,
    ) -> bool {
        let shares = peers_percent.filter_map(|(peer, percent)| Some((peer, f32::from(percent?) / 100.0)));
        let Some(typical) = median_of_zones(shares, records) else { return false };
        let limit = min.max(typical * SLOW_FACTOR);
        self.recent.len() == HEALTH_SAMPLES && self.recent.iter().all(|it| signal(it).is_some_and(|own| own >= limit))
    }
}

impl SlowSpell {
    /// A verdict covers the last [`HEALTH_SAMPLES`], less what the one before it covered.
    fn add_verdict(&mut self, now: Duration) {
        self.total += (now - self.last_verdict).min(HEALTH_PERIOD * HEALTH_SAMPLES as u32);
        self.last_verdict = now;
    }
}

impl LinkLoss {
    /// Drops old counts, and returns whether any are left.
    fn keep_recent(&mut self, now: Duration) -> bool {
        self.outgoing.retain(|(at, _)| now - *at < LOSS_WINDOW);
        self.incoming.take_if(|(at, _)| now - *at >= LOSS_WINDOW);
        !self.outgoing.is_empty() || self.incoming.is_some()
    }

    fn is_lossy(&self) -> bool {
        let latest = self.outgoing.back().map(|(at, _)| self.outgoing(at.saturating_sub(ONSET_WINDOW)));
        self.directions(Duration::ZERO).chain(latest).any(|counts| LossBounds::of(counts).low >= MIN_LOSS)
    }

    fn outgoing(&self, since: Duration) -> PacketCounts {
        self.outgoing.iter().filter(|(at, _)| *at > since).fold(PacketCounts::default(), |total, (_, counts)| {
            PacketCounts { sent: total.sent.saturating_add(counts.sent), lost: total.lost.saturating_add(counts.lost) }
        })
    }

    fn directions(&self, since: Duration) -> impl Iterator<Item = PacketCounts> {
        [self.outgoing(since)].into_iter().chain(self.incoming.map(|(_, counts)| counts))
    }

    /// The loss in the worse direction, of those that have carried enough packets to tell.
    fn loss(&self, since: Duration) -> Option<LossBounds> {
        let known = self.directions(since).filter(|counts| counts.sent >= MIN_LINK_PACKETS).map(LossBounds::of);
        known.reduce(|one, other| LossBounds { low: one.low.max(other.low), high: one.high.max(other.high) })
    }
}

impl LossBounds {
    fn of(counts: PacketCounts) -> LossBounds {
        let (sent, lost) = (counts.sent.max(1) as f32, counts.lost as f32);
        LossBounds { low: (lost - LOSS_MARGIN).max(0.0) / sent, high: (lost + LOSS_MARGIN) / sent }
    }
}

pub(crate) fn stalled_share(health: Health) -> f32 {
    f32::from(health.stalled_percent.unwrap_or(0)) / 100.0
}

/// The median of the zones' medians. A node that names no zone counts by itself.
fn median_of_zones<'a>(values: impl Iterator<Item = (&'a Addr, f32)>, records: &Records) -> Option<f32> {
    let mut values =
        Vec::from_iter(values.map(|(node, value)| (records.get(node).and_then(|it| it.domain.zone()), value)));
    values.sort_by_key(|&(zone, _)| zone);
    let zones = values.chunk_by(|one, other| one.0.is_some() && one.0 == other.0);
    lower_median(zones.filter_map(|zone| lower_median(zone.iter().map(|&(_, value)| value))))
}

/// Of an even number of values, this takes the lower of the middle two.
fn lower_median(values: impl Iterator<Item = f32>) -> Option<f32> {
    let mut values: Vec<f32> = values.collect();
    values.sort_unstable_by(f32::total_cmp);
    values.get(values.len().checked_sub(1)? / 2).copied()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::testing::Fixture;

    const HEALTHY: Health = Health { stalled_percent: Some(0), loss_percent: Some(2) };

    fn stalled(share: f32) -> HealthSample {
        HealthSample { stalled: Some(share), links: Vec::new() }
    }

    /// Each of these links carries 100 packets, and loses so many.
    fn losing(links: &[(&str, u32)]) -> HealthSample {
        let links = links.iter().map(|&(peer, lost)| (peer.into(), PacketCounts { sent: 100, lost }));
        HealthSample { stalled: None, links: links.collect() }
    }

    /// Repeats a sample for `span`, while "b" and "c" report `peers`. Returns the node's condition.
    fn run(it: &mut Fixture, span: Duration, sample: HealthSample, peers: Health) -> Condition {
        for _ in 0..span.as_millis() / HEALTH_PERIOD.as_millis() {
            it.now += HEALTH_PERIOD;
            for peer in ["b", "c"] {
                (it.world.peer(peer).heard, it.world.peer(peer).health) = (it.now, peers);
            }
            it.world.node.sample_health(sample.clone(), None, &it.world.peers, &it.world.records, it.now);
        }
        it.view().condition
    }

    /// One period, in which the probes of "b" and "c" say that a tenth of what they sent was lost.
    fn probed(it: &mut Fixture) -> Condition {
        for peer in ["b", "c"] {
            it.world.node.health.hear_probe(&peer.into(), PacketCounts { sent: 100, lost: 10 }, it.now);
        }
        run(it, HEALTH_PERIOD, losing(&[("b", 0), ("c", 0)]), HEALTHY)
    }

    fn follower() -> Fixture {
        let mut it = Fixture::new();
        it.world.node.recount([].into_iter());
        it
    }

    #[test]
    fn stalls_must_last_and_then_probation_must_pass() {
        let mut it = follower();
        assert_eq!(run(&mut it, 3 * HEALTH_PERIOD, stalled(0.8), HEALTHY), Condition::Fit);
        assert_eq!(run(&mut it, HEALTH_PERIOD, stalled(0.8), HEALTHY), Condition::Slow);
        assert_eq!(run(&mut it, 26 * HEALTH_PERIOD, stalled(0.8), HEALTHY), Condition::Slow);
        assert_eq!(run(&mut it, MAX_PROBATION, stalled(0.0), HEALTHY), Condition::Slow);
        assert_eq!(run(&mut it, HEALTH_PERIOD, stalled(0.0), HEALTHY), Condition::Fit);
    }

    #[test]
    fn brief_stalls_bring_a_short_probation_which_grows_if_they_soon_recur() {
        let mut it = follower();
        let mut probation_after = |well_for| {
            run(&mut it, well_for, stalled(0.0), HEALTHY);
            run(&mut it, 4 * HEALTH_PERIOD, stalled(0.3), HEALTHY);
            let is_slow = |_: &u32| run(&mut it, HEALTH_PERIOD, stalled(0.0), HEALTHY) == Condition::Slow;
            (HEALTH_PERIOD * (0..).take_while(is_slow).count() as u32).as_secs()
        };
        assert_eq!([Duration::ZERO; 9].map(&mut probation_after), [4, 8, 12, 16, 20, 24, 28, 30, 4]);
        assert_eq!(probation_after(MAX_PROBATION), 4);
    }

    #[test]
    fn a_node_is_not_slow_among_equals_whatever_it_once_heard_of_others() {
        let mut it = follower();
        ["d", "e", "f"].into_iter().for_each(|peer| it.world.peer(peer).health = HEALTHY);
        let troubled = Health { stalled_percent: Some(70), loss_percent: Some(8) };
        let sample = HealthSample { stalled: Some(0.8), ..losing(&[("b", 10), ("c", 10)]) };
        assert_eq!(run(&mut it, 2 * DEGRADED_AFTER, sample, troubled), Condition::Fit);
    }

    #[test]
    fn peers_that_have_not_looked_closely_prove_nothing_and_a_peers_stalls_make_a_node_look() {
        let mut it = follower();
        assert_eq!(run(&mut it, LOSS_WINDOW, stalled(0.4), Health::default()), Condition::Fit);
        run(&mut it, LOSS_WINDOW, HealthSample::default(), HEALTHY);
        assert!(it.world.node.health.published() == Health::default() && !it.world.node.health.is_compared(it.now));
        run(&mut it, HEALTH_PERIOD, HealthSample::default(), Health { stalled_percent: Some(40), ..HEALTHY });
        assert!(it.world.node.health.is_compared(it.now));
    }

    #[test]
    fn among_peers_that_stall_too_a_node_is_slow_only_if_it_stays_the_worst() {
        let (mut it, crowded) = (follower(), Health { stalled_percent: Some(15), ..HEALTHY });
        for _ in 0..20 {
            run(&mut it, 2 * HEALTH_PERIOD, stalled(0.1), crowded);
            assert_eq!(run(&mut it, CROWDED_WINDOW / 2, stalled(0.6), HEALTHY), Condition::Fit);
        }
        assert_eq!(run(&mut it, CROWDED_WINDOW, stalled(0.6), crowded), Condition::Slow);
    }

    #[test]
    fn a_node_is_degraded_only_while_it_is_slow_with_no_leads_to_blame() {
        assert_eq!(run(&mut Fixture::new(), 2 * DEGRADED_AFTER, stalled(0.8), HEALTHY), Condition::Slow);
        let mut it = follower();
        assert_eq!(run(&mut it, 2 * DEGRADED_AFTER, stalled(0.8), HEALTHY), Condition::Degraded);
        assert_eq!(run(&mut it, LOSS_WINDOW, stalled(0.0), HEALTHY), Condition::Slow);
    }

    #[test]
    fn loss_counts_only_on_most_of_a_nodes_links() {
        let condition = |links| run(&mut follower(), LOSS_WINDOW, losing(links), HEALTHY);
        assert_eq!(condition(&[("b", 10)]), Condition::Fit);
        assert_eq!(condition(&[("b", 10), ("c", 0)]), Condition::Fit);
        assert_eq!(condition(&[("b", 10), ("c", 10), ("d", 0)]), Condition::Slow);
    }

    #[test]
    fn loss_on_the_way_in_is_learned_from_probes() {
        let mut it = follower();
        (0..4).for_each(|_| _ = probed(&mut it));
        assert_eq!(probed(&mut it), Condition::Slow);
    }

    #[test]
    fn a_peer_that_has_stopped_probing_tells_of_no_more_loss() {
        let mut it = follower();
        probed(&mut it);
        assert_eq!(run(&mut it, LOSS_WINDOW, losing(&[("b", 0), ("c", 0)]), HEALTHY), Condition::Fit);
    }

    #[test]
    fn a_node_is_not_slow_for_a_shared_loss_that_its_peers_have_forgotten_first() {
        let (mut it, troubled) = (follower(), Health { loss_percent: Some(20), ..HEALTHY });
        run(&mut it, LOSS_WINDOW, losing(&[("b", 20), ("c", 20)]), troubled);
        run(&mut it, ONSET_WINDOW, losing(&[("b", 0), ("c", 0)]), troubled);
        assert_eq!(run(&mut it, LOSS_WINDOW, losing(&[("b", 0), ("c", 0)]), HEALTHY), Condition::Fit);
    }

    #[test]
    fn probing_begins_before_the_packets_from_before_the_loss_are_forgotten() {
        let mut it = follower();
        let link = |sent, lost| HealthSample { stalled: None, links: vec![("b".into(), PacketCounts { sent, lost })] };
        run(&mut it, LOSS_WINDOW, link(200, 0), HEALTHY);
        run(&mut it, ONSET_WINDOW, link(10, 1), HEALTHY);
        assert!(!it.world.node.health.probes(&it.view()).is_empty());
    }

    #[test]
    fn a_node_claims_to_be_spared_only_by_packets_sent_since_it_saw_loss() {
        let mut it = follower();
        let mut claim = |links| {
            run(&mut it, HEALTH_PERIOD, losing(links), HEALTHY);
            it.world.node.health.published().loss_percent
        };
        assert_eq!(claim(&[("b", 0), ("c", 0)]), None);
        assert_eq!(claim(&[("b", 0), ("c", 10)]), None);
        assert_eq!(claim(&[("b", 0), ("c", 10)]), Some(2));
    }

    #[test]
    fn a_node_that_is_spared_publishes_its_surest_figure_and_one_that_is_not_its_worst() {
        let published = |lost: [u32; 3]| {
            let mut it = follower();
            for (sent, lost) in [(50, 0)].into_iter().chain([50, 50, 100].into_iter().zip(lost)) {
                let links = [("b", lost), ("c", 20)].map(|(peer, lost)| (peer.into(), PacketCounts { sent, lost }));
                run(&mut it, HEALTH_PERIOD, HealthSample { stalled: None, links: links.into() }, HEALTHY);
            }
            it.world.node.health.published().loss_percent
        };
        assert_eq!([published([0, 0, 0]), published([6, 0, 0])], [Some(1), Some(16)]);
    }

    #[test]
    fn a_lossy_link_is_probed_along_with_two_others() {
        let mut it = follower();
        let mut probed = |links| {
            run(&mut it, LOSS_WINDOW, losing(links), HEALTHY);
            it.world.node.health.probes(&it.view()).iter().map(|(peer, _)| peer.as_str()).collect::<String>()
        };
        assert_eq!(probed(&[("b", 0), ("c", 10)]), "cbd");
        assert_eq!(probed(&[("b", 0), ("c", 0)]), "");
    }
}
