//! What a [poll](Poll) of the stopwatches proves about a timeline, and which anchor should follow from it.
//!
//! **Invariant:** a timeline gains no more than the time that has passed, as long as most of its timekeepers are right, and the
//! store's clock does not jump ahead together with most of theirs while no node watches. Each stopwatch is compared only with
//! its own logged reading, so no date, and nothing that one node has taken from another, can end a hold.
//!
//! A timeline whose holds have not been [followed by a look](super::counting) at the store gains no outage but what uptimes show.
//!
//! | since the anchor | the timeline has gained |
//! | --- | --- |
//! | Some timekeepers have run on. | The median of what those have seen, but no more than most of the others allow. |
//! | All have been stopped or paused. | What they have seen, and as much of their outage, or of a pause that another node has watched, as the store's clock bears out. |
//! | None is left, as after a restore. | What the store's clock and the date have both gained. |

use std::collections::{BTreeMap, BTreeSet};

use ledger::{Anchor, Leap, Millis, Timekeeper, Timeline, TimelineId};
use wire::Addr;

use super::timeouts::{MAX_ANCHOR_AGE_MS, MAX_DEPARTURE_MS};
use crate::time::{Answer, Interval, MAX_GAP, MAX_UNWITNESSED, Poll, millis};

/// As many as a check of the clocks usually compares, so that holds need no questions of their own.
pub(super) const MAX_TIMEKEEPERS: usize = 7;
/// A key with so many timelines gets another only if none of its kind can do without the clocks that are away.
const USUAL_TIMELINES: usize = 4;

/// A stopwatch that seems to have had more gaps than this since an anchor has been restarted.
const MAX_GAPS: u32 = 256;

/// A poll, and the nodes that are meant to be on.
#[derive(Clone, Copy)]
pub(super) struct Evidence<'a> {
    pub poll: &'a Poll,
    pub members: &'a BTreeSet<Addr>,
}

#[derive(Clone, Copy)]
struct Measure {
    /// At the poll's moment. The low end has been reached.
    count: Interval,
    /// Whether no node that is away, and no reading of the store's clock, can prove more.
    is_settled: bool,
}

/// What one node has seen its clocks jump, and the most that they may have jumped while it was down.
#[derive(Clone, Copy)]
struct Jumps {
    seen: Millis,
    missed: Millis,
    /// One of its jumps was at least this long. None if that is not known.
    longest: Option<Millis>,
}

impl Jumps {
    /// Two nodes have seen the same if their sums agree, and one of them was not down for long enough to miss the other's.
    /// Leaps that are too short to notice pass for time anyway. Of several jumps, they need share only the long ones.
    fn sum_of_distinct(all: impl Iterator<Item = Jumps>) -> Millis {
        // Each with what the others that match it may have seen besides.
        let mut distinct = Vec::<(Jumps, Millis)>::new();
        for new in all {
            let is_same = |(it, _): &&mut (Jumps, _)| {
                let (least, most) = (it.seen.min(new.seen), it.seen.max(new.seen));
                most <= millis(MAX_GAP) || most - least <= millis(MAX_GAP) && it.missed.min(new.missed) < least
            };
            match distinct.iter_mut().find(is_same) {
                Some((same, besides)) => {
                    let missed = same.missed.min(new.missed);
                    let unshared = [*same, new].iter().filter_map(|it| it.unshared(missed)).min();
                    *besides = same.missed.min(*besides + unshared.unwrap_or(0));
                    same.seen = same.seen.max(new.seen);
                }
                None => distinct.push((new, 0)),
            }
        }
        distinct.iter().map(|(it, besides)| it.seen + besides).sum()
    }

    /// The most of them that can have come during another node's outage of this length.
    fn unshared(self, outage: Millis) -> Option<Millis> {
        let longest = self.longest?;
        Some(outage.min(if longest > outage { self.seen - longest } else { self.seen }))
    }
}

/// A timekeeper that has answered, by the stopwatch that its anchor names.
#[derive(Clone, Copy)]
struct Pair<'a> {
    then: &'a Timekeeper,
    now: &'a Answer,
}

impl Pair<'_> {
    fn has_run_on(self) -> bool {
        self.then.reading.stretch == self.now.reading.stretch
    }

    /// Whether its process has lived since the anchor, and so has seen every jump. Each gap adds one to a stretch, and a start draws it anew.
    fn has_lived_on(self) -> bool {
        self.now.reading.stretch.wrapping_sub(self.then.reading.stretch) < MAX_GAPS
    }

    /// The count, by the time that it has seen alone.
    fn seen(self) -> Interval {
        let count = self.then.count + self.now.reading.seen - self.then.reading.seen;
        Interval { low: count + self.now.age.low, high: count + self.now.age.high }
    }

    fn stopped(self) -> Millis {
        self.now.reading.stopped - self.then.reading.stopped
    }

    fn outage(self) -> Millis {
        self.stopped() + self.now.reading.off - self.then.reading.off
    }

    fn jumped(self) -> Millis {
        self.now.reading.jumped - self.then.reading.jumped
    }

    fn jumps(self) -> Jumps {
        let (seen, squares) =
            (self.jumped(), self.now.reading.jumps_squared.saturating_sub(self.then.reading.jumps_squared));
        let longest = squares.checked_div(seen.unsigned_abs().into()).filter(|&it| it > 0);
        Jumps { seen, missed: self.outage(), longest: longest.map(|it| seen.min(it.try_into().unwrap_or(seen))) }
    }

    /// The most that it can have missed.
    fn unseen(self) -> Millis {
        if self.has_run_on() { 0 } else { self.outage() + self.jumped() }
    }
}

impl<'a> Evidence<'a> {
    fn pair(self, then: &'a Timekeeper) -> Option<Pair<'a>> {
        let now = self.poll.answers.get(&Addr::from(&*then.node))?;
        (now.reading.watch == then.reading.watch).then_some(Pair { then, now })
    }

    fn pairs(self, anchor: &'a Anchor) -> Vec<Pair<'a>> {
        anchor.timekeepers.iter().filter_map(|it| self.pair(it)).collect()
    }

    /// The timekeepers that have not answered, and yet may.
    fn absent(self, anchor: &'a Anchor) -> impl Iterator<Item = (Addr, &'a Timekeeper)> {
        let named = anchor.timekeepers.iter().map(|it| (Addr::from(&*it.node), it));
        named.filter(move |(node, _)| self.members.contains(node) && !self.poll.answers.contains_key(node))
    }

    /// Whether the poll has waited for each timekeeper.
    pub fn has_asked_all(self, timeline: &'a Timeline) -> bool {
        anchors(timeline).flat_map(|it| self.absent(it)).all(|(node, _)| self.poll.silent.contains(&node))
    }

    /// Whether most timekeepers have answered.
    fn has_majority(self, anchor: &'a Anchor) -> bool {
        self.pairs(anchor).len() > self.absent(anchor).count()
    }

    /// A count that the timeline had reached at the poll's moment.
    pub fn reached(self, timeline: &'a Timeline) -> Millis {
        anchors(timeline).map(|it| self.measure(it).count.low).fold(Millis::MIN, Millis::max)
    }

    /// A count that no later poll will show to have been passed at this one's moment, if it was [chosen](Self::choose).
    pub fn not_passed(self, anchor: &'a Anchor) -> Millis {
        self.pairs(anchor).iter().map(|it| it.seen().high).fold(anchor.count, Millis::max)
    }

    fn measure(self, anchor: &'a Anchor) -> Measure {
        let pairs = self.pairs(anchor);
        let remaining = pairs.len() + self.absent(anchor).count();
        let majority = remaining / 2 + 1;
        // No stopwatch counts by itself while there are others.
        let has_second = pairs.len() >= remaining.min(2);
        let running = Vec::from_iter(pairs.iter().copied().filter(|it| it.has_run_on()));
        let Measure { count, is_settled } = if remaining == 0 {
            self.measure_by_dates(anchor)
        } else if has_second && !running.is_empty() {
            let count = |end: fn(Interval) -> Millis| {
                let allowed = reached_by(majority.min(pairs.len()), &pairs, |it| end(it.seen()) + it.unseen());
                median(&running, |it| end(it.seen())).min(allowed).unwrap_or(anchor.count)
            };
            Measure { count: Interval { low: count(|it| it.low), high: count(|it| it.high) }, is_settled: true }
        } else {
            let seen = median(&pairs, |it| it.seen().low).filter(|_| has_second).unwrap_or(anchor.count);
            let claimed = self.claimed(anchor, &pairs, majority).filter(|&it| it > seen + MAX_DEPARTURE_MS);
            let has_outage = pairs.iter().any(|it| it.outage() > 0);
            let store = self.poll.store.filter(|_| self.poll.leaps.is_some() || !has_outage);
            let proven = claimed.zip(store).map(|(claimed, store)| {
                if claimed <= store.high - anchor.store_origin { claimed } else { store.low - anchor.store_origin }
            });
            let count = proven.map_or(seen, |it| it.max(seen));
            let may_gain = has_outage || self.witnessed_pause(anchor, &pairs).is_some();
            let awaits_store = may_gain && store.is_none();
            let needs_more = awaits_store || self.needs_others(anchor);
            Measure { count: Interval { low: count, high: count }, is_settled: pairs.len() >= majority && !needs_more }
        };
        Measure { count: Interval { low: count.low.max(anchor.count), high: count.high.max(anchor.count) }, is_settled }
    }

    /// The count, if the timekeepers' outage is what they say. Any node whose clocks have jumped may have seen what misled theirs.
    /// Nothing but their wall clocks has measured a reboot, so that counts only once most of the cluster has been heard.
    fn claimed(self, anchor: &Anchor, pairs: &[Pair], majority: usize) -> Option<Millis> {
        let by_uptimes = reached_by(majority.min(pairs.len()), pairs, |it| it.seen().low + it.stopped());
        let claim = |it: Pair| it.seen().low + it.outage();
        let by_walls = reached_by(majority, pairs, claim).min(median(pairs, claim));
        let by_walls = by_walls.filter(|_| anchor.has_read_store && self.hears_most());
        let unrefuted = by_uptimes.max(by_walls).map(|claimed| {
            let watchers = pairs.iter().filter(|it| it.jumped() > 0);
            let noted = self.noted_jumps(anchor, pairs, claimed);
            let largest = noted.clone().fold(self.largest_jump_of_others(anchor, pairs), Millis::max);
            let by_one = watchers.clone().map(|&it| claim(it)).fold(claimed - largest, Millis::min);
            if pairs.iter().any(|it| it.has_lived_on()) {
                return by_one;
            }
            // Each watcher may have been down during the jumps that the others saw.
            let noted = noted.map(|seen| Jumps { seen, missed: Millis::MAX, longest: None });
            let all = Jumps::sum_of_distinct(watchers.clone().map(|it| it.jumps()).chain(noted));
            let by_all = watchers.map(|&it| claim(it) + it.jumped() - all).reduce(Millis::min);
            by_one.min(by_all.unwrap_or(claimed - all))
        });
        unrefuted.max(self.witnessed_pause(anchor, pairs))
    }

    /// The count, if the timekeepers were truly paused. Another node must have run all that time without a jump, and its wall
    /// clock must show what theirs have gained.
    fn witnessed_pause(self, anchor: &Anchor, pairs: &[Pair]) -> Option<Millis> {
        let claimed = reached_by(pairs.len() / 2 + 1, pairs, |it| it.seen().low + it.unseen())?;
        let bears_it_out = |it: &&Answer| {
            let count = it.wall.0 as Millis - anchor.store_origin;
            it.reading.unbroken + it.age.high >= claimed - anchor.count
                && is_near(Interval { low: count + it.age.low, high: count + it.age.high }, Interval::exactly(claimed))
        };
        self.others(pairs).find(bears_it_out).filter(|_| anchor.has_read_store).map(|_| claimed)
    }

    /// The answers of the nodes that are no timekeepers.
    fn others(self, pairs: &[Pair]) -> impl Iterator<Item = &'a Answer> {
        self.poll.answers.values().filter(|it| !pairs.iter().any(|pair| std::ptr::eq(pair.now, *it)))
    }

    /// The most that any node which is no timekeeper has seen its clocks jump, as far as that was since the anchor.
    fn largest_jump_of_others(self, anchor: &Anchor, pairs: &[Pair]) -> Millis {
        let since = earliest_date(anchor);
        let told = self.others(pairs).filter(|it| it.reading.jumped_to >= since);
        told.map(|it| it.reading.jumped_lately).fold(0, Millis::max)
    }

    /// The jumps since the anchor that each watcher has noted at the fence, as far as they are in no timekeeper's answer. One whose disk
    /// had hung answers without them. A note that is dated beyond both the `claimed` count and the store's clock is from a time when that was wrong.
    fn noted_jumps(self, anchor: &Anchor, pairs: &[Pair], claimed: Millis) -> impl Iterator<Item = Millis> + Clone {
        let since = earliest_date(anchor);
        let until =
            self.poll.store.map_or(0, |it| it.high).max(anchor.store_origin + claimed) + millis(MAX_UNWITNESSED);
        let untold = move |leap: &Leap| {
            let mut readings =
                pairs.iter().map(|it| it.now.reading).chain(anchor.timekeepers.iter().map(|it| it.reading));
            let known = readings.find(|it| it.watch == leap.watch);
            known.map_or(leap.jumped_lately, |it| (leap.jumped - it.jumped).max(0))
        };
        let noted = self.poll.leaps.as_deref().into_iter().flatten();
        noted.filter(move |it| (since..=until).contains(&it.at)).map(untold)
    }

    fn hears_most(self) -> bool {
        self.poll.is_wide || 2 * self.poll.answers.len() > self.members.len()
    }

    /// Whether more nodes must be asked, since the timekeepers have rebooted, or were paused while others may have run.
    fn needs_others(self, anchor: &'a Anchor) -> bool {
        let may_miss_one = self.members.len() > MAX_TIMEKEEPERS && !self.poll.is_wide;
        let is_open = |it: &Pair| it.outage() > it.stopped() && !self.hears_most() || it.jumped() > 0 && may_miss_one;
        self.pairs(anchor).iter().any(is_open)
    }

    /// Whether a poll of more nodes might prove an outage or a pause.
    pub fn is_too_narrow(self, timeline: &'a Timeline) -> bool {
        timeline.earlier.as_ref().is_some_and(|it| self.needs_others(it) && self.has_majority(it))
    }

    fn measure_by_dates(self, anchor: &Anchor) -> Measure {
        let agree = |&(store, date): &(Interval, Millis)| {
            (store.low - millis(MAX_UNWITNESSED)..=store.high + millis(MAX_UNWITNESSED)).contains(&date)
        };
        let shown = self.poll.store.zip(self.poll.date).filter(agree).map(|(store, date)| store.low.min(date));
        let count = shown.filter(|_| anchor.has_read_store).map_or(anchor.count, |it| it - anchor.store_origin);
        Measure { count: Interval { low: count, high: count }, is_settled: shown.is_some() || !anchor.has_read_store }
    }

    pub fn begin(self, id: TimelineId, has_read_store: bool) -> Timeline {
        let empty = Anchor { has_read_store, ..Anchor::default() };
        Timeline { id, anchor: self.follow(&empty, Interval::default(), true), earlier: None }
    }

    /// Which of a key's timelines a new hold may start on, and what that must first become.
    /// Timekeepers that have not answered, or the store's clock, may have left the count behind. So they must be unable to raise it.
    /// `has_read_store` says whether the poll's reading of that clock is from after the hold's opening.
    pub fn choose(self, timelines: &[&'a Timeline], has_read_store: bool) -> Option<(usize, Timeline)> {
        assert!(!has_read_store || self.poll.store.is_some(), "a hold is witnessed by no reading");
        let revised = timelines.iter().map(|it| self.revise(it, false)).enumerate().rev();
        let mut settled = revised.filter(|(place, new)| timelines[*place].earlier.is_none() && new.earlier.is_none());
        let fits = |(place, new): &(usize, Timeline)| {
            self.has_majority(&timelines[*place].anchor) && new.anchor.has_read_store == has_read_store
        };
        settled.clone().find(fits).or_else(|| {
            let alike = settled.find(|(_, new)| new.anchor.has_read_store == has_read_store);
            let (place, mut new) = alike.filter(|_| timelines.len() >= USUAL_TIMELINES)?;
            new.anchor.timekeepers.retain(|it| self.poll.answers.contains_key(&Addr::from(&*it.node)));
            Some((place, new))
        })
    }

    /// The timeline as it should be logged now. Unless the poll `is_whole`, a timekeeper that has not answered keeps its place.
    pub fn revise(self, timeline: &'a Timeline, is_whole: bool) -> Timeline {
        let measures = Vec::from_iter(anchors(timeline).map(|anchor| (anchor, self.measure(anchor))));
        let count = measures.iter().map(|(_, it)| it.count).max_by_key(|it| it.low).unwrap_or_default();
        let earlier = measures.iter().find(|(_, it)| !it.is_settled).map(|&(anchor, _)| anchor.clone());
        let mut revised = Timeline { id: timeline.id, anchor: self.follow(&timeline.anchor, count, is_whole), earlier };
        if revised != *timeline || count.low >= timeline.anchor.count + MAX_ANCHOR_AGE_MS {
            revised.anchor.count = count.low;
        }
        assert!(revised.anchor.count >= timeline.anchor.count, "a timeline has gone back");
        assert!(revised.anchor.timekeepers.len() <= MAX_TIMEKEEPERS, "an anchor has too many timekeepers");
        revised
    }

    /// Keeps each reading that still fits the count, so that no round trip is lost twice.
    fn follow(self, anchor: &'a Anchor, count: Interval, is_whole: bool) -> Anchor {
        let fits = |it: &Pair| it.has_run_on() && is_near(it.seen(), count);
        let answered = self.poll.answers.iter().map(|(node, now)| {
            let then = anchor.timekeepers.iter().find(|it| it.node == node.as_str());
            let kept = then.and_then(|it| self.pair(it)).filter(fits).map(|it| it.then.clone());
            let new = || Timekeeper { node: node.to_string(), reading: now.reading, count: count.low - now.age.high };
            let rank = match (is_whole, then.is_some()) {
                (true, is_old) => 2 * u8::from(!now.is_regular) + u8::from(!is_old),
                (false, true) => 0,
                (false, false) => u8::MAX,
            };
            (rank, kept.unwrap_or_else(new))
        });
        // Holds may start after time that the count has left out, so a timekeeper that is away must not bring that back.
        let allowed = self.pairs(anchor).iter().map(|it| it.seen().low + it.unseen()).max();
        let left_out = allowed.map(|it| it - count.high).filter(|&it| it > MAX_DEPARTURE_MS).unwrap_or(0);
        let absent = self.absent(anchor).map(|(_, it)| Timekeeper { count: it.count - left_out, ..it.clone() });
        let mut ranked = Vec::from_iter(answered.chain(absent.map(|it| (u8::MAX - 1, it))));
        ranked.sort_by_key(|&(rank, _)| rank);
        let mut timekeepers = Vec::from_iter(ranked.into_iter().take(MAX_TIMEKEEPERS).map(|(_, it)| it));
        timekeepers.sort_by(|one, other| one.node.cmp(&other.node));
        Anchor { timekeepers, store_origin: self.store_origin(anchor, count), ..*anchor }
    }

    /// A store may tell only whole seconds, so the date stands for its clock wherever it can.
    fn store_origin(self, anchor: &Anchor, count: Interval) -> Millis {
        let less_count = |time: Interval| Interval { low: time.low - count.high, high: time.high - count.low };
        let fits = |time| is_near(less_count(time), Interval::exactly(anchor.store_origin));
        let date = self.poll.date.map(Interval::exactly);
        let time = match self.poll.store {
            Some(store) => Some(date.filter(|&date| is_near(date, store)).unwrap_or(store)),
            None => date.filter(|_| !anchor.has_read_store),
        };
        time.filter(|&time| !fits(time)).map_or(anchor.store_origin, |time| time.high - count.low)
    }
}

/// No clock that agreed with the store's showed an earlier date when the anchor was made.
fn earliest_date(anchor: &Anchor) -> Millis {
    anchor.store_origin + anchor.count - millis(MAX_UNWITNESSED)
}

/// The earlier one first.
pub(super) fn anchors(timeline: &Timeline) -> impl Iterator<Item = &Anchor> {
    timeline.earlier.iter().chain([&timeline.anchor])
}

fn is_near(one: Interval, other: Interval) -> bool {
    one.low <= other.high + MAX_DEPARTURE_MS && other.low <= one.high + MAX_DEPARTURE_MS
}

/// The highest value that so many reach.
fn reached_by(count: usize, pairs: &[Pair], value: impl Fn(Pair) -> Millis) -> Option<Millis> {
    nth_highest(count, pairs.iter().map(|&it| value(it)).collect())
}

/// The lower median. The nodes of one machine share its clocks, so they count as one.
fn median(pairs: &[Pair], value: impl Fn(Pair) -> Millis) -> Option<Millis> {
    let mut machines = BTreeMap::<_, Vec<Millis>>::new();
    for &pair in pairs {
        machines.entry(pair.now.machine.as_deref().ok_or(&pair.then.node)).or_default().push(value(pair));
    }
    let middle = |values: Vec<Millis>| nth_highest(values.len() / 2 + 1, values);
    middle(machines.into_values().filter_map(middle).collect())
}

fn nth_highest(place: usize, mut values: Vec<Millis>) -> Option<Millis> {
    values.sort_unstable();
    values.get(values.len().checked_sub(place)?).copied()
}

#[cfg(test)]
mod tests;
