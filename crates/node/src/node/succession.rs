//! How a disk learns that it hides no volume that matters.
//!
//! **Invariant:** a disk *has succeeded* only if every key, at some time since the disk was empty, had a roster with no member on
//! another disk at this address.
//!
//! A node that starts on an empty folder cannot tell a new machine or a wiped disk from a volume that is mounted late, however often
//! it reboots. Until it has succeeded, it therefore does not say in a roll call that it knows of no later roster.
//!
//! A route may be stale. One that names this disk is younger than the disk. Any other must be confirmed by a quorum of its voters,
//! since one of those would hold whatever entry had changed the roster or begun to give the keys away. Only the first disk at an
//! address need not ask. The archive has listed any earlier one, unless that joined with the last release: then the upgrade changed its record.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use ledger::Key;
use wire::{Addr, DiskId, Format, PeerMessage, Route};

use crate::{Node, env::wal::Record, group::Group};

/// A newcomer is often given a replica within this time, and then need not ask.
const FIRST_QUESTION_AFTER: Duration = Duration::from_secs(1);

pub(super) enum Succession {
    /// The keys below `next` are done.
    Checking {
        next: Key,
        asks_from: Duration,
        is_unlisted: bool,
        poll: Option<(Arc<Route>, BTreeSet<Addr>)>,
    },
    Unlogged,
    Logged,
}

impl Succession {
    pub fn new(is_logged: bool, now: Duration) -> Succession {
        let asks_from = now + FIRST_QUESTION_AFTER;
        if is_logged {
            Succession::Logged
        } else {
            Succession::Checking { next: Key(0), asks_from, is_unlisted: false, poll: None }
        }
    }

    pub fn note_listing(&mut self, is_new: bool) {
        if let Succession::Checking { is_unlisted, .. } = self {
            *is_unlisted = is_new;
        }
    }

    pub fn is_done(&self) -> bool {
        !matches!(self, Succession::Checking { .. })
    }

    pub fn restate(&self) -> Option<Record> {
        self.is_done().then_some(Record::Succeeded)
    }
}

impl Node {
    pub(super) fn ask_about_routes(&mut self) {
        self.advance_succession();
        let env = &mut self.cx.env;
        if let Succession::Checking { asks_from, poll: Some((route, confirmers)), .. } = &self.succession
            && env.now >= *asks_from
        {
            for voter in route.roster.voters.iter().filter(|it| !confirmers.contains(&it.addr)) {
                env.output.send(&voter.addr, PeerMessage::ConfirmRoute(env.identity.disk, route.clone()));
            }
        }
    }

    /// Passes the routes that are known to be young enough, and opens a poll about the next one.
    pub(super) fn advance_succession(&mut self) {
        let (env, hints) = (&self.cx.env, &self.cx.hints);
        while let Succession::Checking { next, is_unlisted, poll, .. } = &mut self.succession {
            let route = hints.routes().get(*next).filter(|it| it.term > 0 && env.format >= Format::REPAIRS);
            poll.take_if(|(asked, _)| Some(&*asked) != route);
            let Some(route) = route else { return };
            let Route { marker, roster, .. } = &**route;
            if roster.members().any(|it| it.addr == env.config.addr && it.disk != env.identity.disk) {
                return;
            }
            let is_first = *is_unlisted && hints.node_records().get(&env.config.addr).is_some_and(|it| it.version == 1);
            if !is_first && roster.members().all(|it| it.disk != env.identity.disk) {
                let (_, confirmers) = poll.get_or_insert_with(|| (route.clone(), BTreeSet::new()));
                if !roster.is_quorum(|voter| roster.member(voter).is_some_and(|it| confirmers.contains(&it.addr))) {
                    return;
                }
            }
            match marker.prefix.last().0.checked_add(1) {
                Some(key) => *next = Key(key),
                None => self.succession = Succession::Unlogged,
            }
        }
    }

    /// Even an idle node logs its time now and then, so the record shares a write.
    pub(super) fn log_succession(&mut self) {
        let wal = &mut self.cx.env.wal;
        if matches!(self.succession, Succession::Unlogged) && wal.has_open_write() {
            wal.append(&Record::Succeeded);
            self.succession = Succession::Logged;
        }
    }

    pub(super) fn confirm_route(&mut self, from: &Addr, disk: DiskId, route: Arc<Route>) {
        if self.replicas.all_of(route.marker.group).any(|it| stands_by(&it.group, &route)) {
            self.cx.env.output.send(from, PeerMessage::RouteConfirmed(disk, route));
        }
    }

    pub(super) fn hear_route_confirmed(&mut self, from: &Addr, disk: DiskId, route: &Arc<Route>) {
        if let Succession::Checking { poll: Some((asked, confirmers)), .. } = &mut self.succession
            && (disk, route) == (self.cx.env.identity.disk, asked)
        {
            confirmers.insert(from.clone());
        }
    }
}

/// Whether this replica is one of the route's voters, has forgotten nothing, and holds no entry that would outdate the route.
fn stands_by(group: &Group, route: &Route) -> bool {
    let Group { consensus, shard, applied, .. } = group;
    consensus.is_vouched_outright()
        && route.roster.voters.iter().any(|it| it.replica == consensus.id())
        && *consensus.roster() == route.roster
        // A joint roster may have two voters at one address.
        && route.roster.leaving.is_none()
        && shard.marker() == Some(route.marker)
        && shard.giving().is_none()
        && !group.has_unapplied_handoff_step()
        && !consensus.entries_after(applied.index).iter().any(|entry| entry.changes_roster)
}
