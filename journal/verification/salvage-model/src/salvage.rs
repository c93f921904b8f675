//! Salvages lost groups while all others go on paying, splitting and merging.
//!
//! 1. The lost group's lease runs out. What it has sent stays in the network.
//! 2. Its partners end their handoffs with it. A survey then names the lost keys.
//! 3. Each healthy key raises its cursors of the lost keys' streams beyond every old number, and reports its own stream.
//! 4. Only then does each report its history.
//! 5. New groups serve the lost keys in a far later epoch, from any past state of theirs and those reports.

use crate::{protocol::*, World};

/// Above every number and every epoch from before the loss.
const NUMBER_JUMP: u8 = TRANSFERS as u8;
const EPOCH_JUMP: u8 = 100;

#[derive(Clone, Copy, PartialEq, Eq, Hash, Debug)]
pub enum Act {
    /// This group will be lost, and a replica of it falls behind now.
    Lag,
    Lose,
    EndHandoff,
    Ask,
    Survey,
    Level(u8),
    Report(u8),
    Rebuild,
}

#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Stage {
    #[default]
    Sound,
    Lagging,
    Lost,
    Surveyed,
    Rebuilt,
}

#[derive(Clone, Default, Hash)]
pub struct Salvage {
    pub stage: Stage,
    /// The last to be lost, and the set of all.
    victim: u8,
    victims: u32,
    /// The groups that a survey in turns has asked, and the keys that they served.
    asked: (u32, Keys),
    lost: Keys,
    /// The backup, or the lagging replica's state.
    remnant: [Filed; KEYS],
    streams: [Option<Filed>; KEYS],
    histories: [Option<Filed>; KEYS],
    /// What the loss account has advanced.
    pub advanced: i8,
}

impl Salvage {
    pub fn new(setup: &Setup) -> Salvage {
        Salvage { remnant: Group::first(all_keys(setup), 0, setup.balances).filed, ..Salvage::default() }
    }

    pub fn is_under_way(&self) -> bool {
        self.victims != 0 && self.stage != Stage::Rebuilt
    }
}

fn all_keys(setup: &Setup) -> Keys {
    setup.shards.iter().fold(0, |keys, shard| keys | shard.0)
}

fn is_partner(group: &Group, victims: u32) -> bool {
    group.giving.is_some_and(|h| victims >> h.to & 1 == 1 && !group.sealed)
        || group.taking.is_some_and(|h| victims >> h.moving.group & 1 == 1)
}

pub fn acts(world: &World, setup: &Setup) -> Vec<(u8, Act)> {
    let (it, bug) = (&world.salvage, setup.bug);
    let at = |act, fits: &dyn Fn(&Group) -> bool| -> Vec<_> {
        (0..).zip(&world.groups).filter(|(_, group)| fits(group)).map(|(g, _)| (g, act)).collect()
    };
    let or = |acts: Vec<_>, act| if acts.is_empty() { vec![(0, act)] } else { acts };
    match it.stage {
        Stage::Sound => at(Act::Lag, &|group| group.life != Life::Tombstone),
        Stage::Lagging => vec![(it.victim, Act::Lose)],
        Stage::Lost => {
            let mut acts = at(Act::EndHandoff, &|g| is_partner(g, it.victims) && bug != Bug::HandoffsGoOn);
            if acts.is_empty() && bug == Bug::SurveyInTurns {
                acts = at(Act::Ask, &|_| true).into_iter().filter(|(g, _)| it.asked.0 >> g & 1 == 0).collect();
            }
            let further = at(Act::Lag, &|g| g.life != Life::Tombstone && it.victims.count_ones() < setup.losses);
            [or(acts, Act::Survey), further].concat()
        }
        Stage::Surveyed => {
            let due =
                |of: &[Option<Filed>]| Vec::from_iter(each(all_keys(setup) & !it.lost).filter(|&k| of[k].is_none()));
            let (keys, act): (_, fn(u8) -> Act) = match (due(&it.streams), due(&it.histories)) {
                (keys, _) if !keys.is_empty() => (keys, Act::Level),
                (_, keys) if !keys.is_empty() => (keys, Act::Report),
                _ => return vec![(0, Act::Rebuild)],
            };
            keys.into_iter().flat_map(|k| at(act(k as u8), &|group| has(group.serves, k))).collect()
        }
        Stage::Rebuilt if bug == Bug::TwoOperators => vec![(0, Act::Rebuild)],
        Stage::Rebuilt => vec![],
    }
}

pub fn take(world: &mut World, g: u8, act: Act, setup: &Setup) {
    let (it, group, bug) = (&mut world.salvage, &mut world.groups[g as usize], setup.bug);
    match act {
        Act::Lag => {
            (it.stage, it.victim) = (Stage::Lagging, g);
            each(group.serves).for_each(|k| it.remnant[k] = group.filed[k]);
        }
        Act::Lose => {
            (it.stage, it.victims) = (Stage::Lost, it.victims | 1 << g);
            if bug != Bug::EpochAlone {
                group.retire(Bug::None);
            }
        }
        Act::EndHandoff if group.giving.is_some() => group.apply(g, &Entry::Abort, setup, &mut world.seen),
        Act::EndHandoff => {
            group.apply(g, &Entry::Aborted(group.taking.unwrap()), setup, &mut world.seen);
            // Its giver may have sealed, so the old messages could take it through the whole handoff again.
            group.epoch += (group.serves != 0 && bug != Bug::ReceiverKeepsEpoch) as u8;
        }
        Act::Ask => {
            let moving = group.giving.or(group.taking).filter(|h| it.victims >> h.to & 1 == 0);
            it.asked = (it.asked.0 | 1 << g, it.asked.1 | group.serves | moving.map_or(0, |h| h.moving.keys));
        }
        Act::Survey if bug == Bug::SurveyInTurns => {
            (it.stage, it.lost) = (Stage::Surveyed, all_keys(setup) & !it.asked.1)
        }
        Act::Survey => {
            let live = || (0..).zip(&world.groups).filter(|(g, _)| it.victims >> *g & 1 == 0).map(|(_, group)| group);
            let awaited = live().filter_map(|s| s.giving).filter(|&h| live().any(|d| d.taking == Some(h)));
            let safe = live().map(|s| s.serves).chain(awaited.map(|h| h.moving.keys)).fold(0, |all, keys| all | keys);
            (it.stage, it.lost) = (Stage::Surveyed, all_keys(setup) & !safe);
        }
        Act::Level(key) => {
            let streams = if bug == Bug::StreamsStayOpen { 0 } else { it.lost };
            group.apply(g, &Entry::Level { key, streams, upto: NUMBER_JUMP }, setup, &mut world.seen);
            it.streams[key as usize] = Some(group.filed[key as usize]);
            it.histories[key as usize] = it.streams[key as usize].filter(|_| bug == Bug::OneRound);
        }
        Act::Report(key) => it.histories[key as usize] = Some(group.filed[key as usize]),
        Act::Rebuild => rebuild(world, setup),
    }
}

fn rebuild(world: &mut World, setup: &Setup) {
    let (it, seen) = (&mut world.salvage, &mut world.seen);
    let (lost, streams) = (it.lost, it.streams);
    let mut filed: [Filed; KEYS] = std::array::from_fn(|k| it.histories[k].unwrap_or(it.remnant[k]));
    for k in each(lost) {
        (filed[k].last, filed[k].outbox) = (NUMBER_JUMP, [0; TRANSFERS]);
        each(all_keys(setup)).for_each(|s| filed[k].cursor[s] = streams[s].map_or(NUMBER_JUMP, |stream| stream.last));
    }
    for (t, &(payer, payee)) in setup.transfers.iter().enumerate() {
        let is_sent = streams.iter().flatten().any(|stream| stream.outbox[t] > 0) && setup.bug != Bug::OutboxesUnread;
        if has(lost, payer) && !has(filed[payer].debited, t) && (has(filed[payee].credited, t) || is_sent) {
            let account = &mut filed[payer];
            it.advanced += (account.balance == 0) as i8;
            account.balance = (account.balance - 1).max(0);
            account.debited |= 1 << t;
            account.remembered |= 1 << t;
        }
        if has(filed[payer].debited, t) && !has(filed[payee].credited, t) {
            let receipt = filed[payer].receipts[t].map(|(stream, number)| (stream as usize, number));
            if has(lost, payee) && receipt.is_none_or(|(s, number)| number <= filed[payee].cursor[s]) {
                filed[payee].balance += 1;
                filed[payee].credited |= 1 << t;
            } else if let Some((s, _)) = receipt.filter(|&(s, _)| has(lost, s)) {
                filed[s].last += 1;
                filed[s].outbox[t] = filed[s].last;
            }
        }
        // Only a lost key's answers may be undone.
        if has(lost, payer) {
            seen.debits[t] = has(filed[payer].debited, t) as u8;
            seen.rejected &= !(1 << t) | filed[payer].remembered;
        }
        if has(lost, payee) {
            seen.credits[t] = has(filed[payee].credited, t) as u8;
        }
    }
    let mut left = lost;
    for keys in [0b1111, 0b0011, 0b1100, 1, 2, 4, 8] {
        if left & keys == keys {
            left &= !keys;
            let mut group = Group::first(keys, EPOCH_JUMP, [0; KEYS]);
            each(keys).for_each(|k| group.filed[k] = filed[k]);
            world.groups.push(group);
        }
    }
    *it = Salvage { stage: Stage::Rebuilt, lost, advanced: it.advanced, ..Salvage::default() };
}
