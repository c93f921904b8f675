//! When a node takes a new replica.

use std::collections::BTreeSet;

use wire::{Addr, Birth, Create, Intent, Note, PeerMessage, ReplicaId, Roster};

use super::Replicas;
use crate::{
    cluster::gossip::Notice,
    context::Context,
    env::wal::Record,
    replica::{
        Replica,
        replay::{Recovered, Replay},
    },
};

impl Replica {
    /// Whether it is an earlier voter of that one's group, with a log, whose fellows are on the same disks. A replacement that has come
    /// since the machine went back shows nothing, and is listed after the voter that it replaces.
    fn is_forebear_of(&self, heir: &Create) -> bool {
        let disks = |roster: &Roster| BTreeSet::from_iter(roster.voters.iter().map(|voter| voter.disk));
        let roster = self.group.consensus.roster();
        self.group.applied.index > 0
            && self.origin.member != heir.member
            && roster.version <= heir.roster.version
            && roster.voters.iter().find(|it| it.disk == heir.member.disk) == Some(&self.origin.member)
            && disks(roster) == disks(&heir.roster)
    }
}

impl Replicas {
    fn has_forebear(&self, heir: &Create) -> bool {
        self.all_of(heir.group).any(|it| it.is_forebear_of(heir))
    }

    /// Whether it must be kept as the forebear of a replica that has no log yet, or of a voter that is to be made again.
    pub(super) fn awaits_heir(&self, replica: &Replica, cx: &Context) -> bool {
        let (group, (anchor, epoch), own) = (replica.group.id, replica.group.shard.anchor(), cx.env.identity);
        let route = cx.hints.routes().get(anchor).filter(|route| route.marker.group == group);
        let unmade = route.and_then(|route| {
            let voter = route.roster.voters.iter().find(|it| {
                (it.disk, it.boot) == (own.disk, own.boot)
                    && !self.contains_key(&it.replica)
                    && !self.tombstones.contains(&it.replica)
            })?;
            let (roster, birth) = (route.roster.clone(), Birth::Blank { anchor, epoch });
            Some(Create { member: voter.clone(), group, roster, birth })
        });
        let blank = self.all_of(group).filter(|it| it.group.applied.index == 0).map(|it| &it.origin);
        blank.chain(&unmade).any(|heir| replica.is_forebear_of(heir))
    }

    /// Call it when a replica is made or started.
    pub(super) fn recognize_heir(&mut self, id: ReplicaId) {
        if self.get(&id).is_some_and(|it| it.group.applied.index == 0 && self.has_forebear(&it.origin)) {
            self.get_mut(&id).into_iter().for_each(|it| it.group.consensus.note_that_it_is_an_heir());
        }
    }

    /// Creates a replica, unless it exists, this node is full, released or may be released, or the replica may have existed before.
    ///
    /// **A replica is made once.** A tombstone shows that it was deleted, but an old copy of the folder lacks the tombstone. So a replica is
    /// made only in the boot that it was meant for. A machine that is restored with its memory keeps even that, so no voter but an
    /// heir is made blank, and one that is made by a late invitation gives up as soon as another's log shows that (`consensus::infancy`).
    ///
    /// A [placeholder](wire::Member::placeholder_in) counts as having been here all along, and its group may need its vote. So it is
    /// made on a drained or full node too, and in any boot, though in another than its own it starts unvouched.
    pub fn create(&mut self, from: &Addr, create: Create, accounts: u64, cx: &mut Context) {
        let is_full = !self.contains_key(&create.member.replica) && !self.has_room_for(&create, accounts, &cx.env);
        let (id, group) = (create.member.replica, create.group);
        let is_placeholder = create.member.is_placeholder_in(group);
        let is_blank_voter = matches!(create.birth, Birth::Blank { .. })
            && create.roster.voters.contains(&create.member)
            && !self.has_forebear(&create);
        let is_too_late = (create.member.boot != cx.env.identity.boot || is_blank_voter)
            && !is_placeholder
            && !self.contains_key(&id);
        let may_have_existed = is_too_late || self.tombstones.contains(&id);
        // Its leader may have chosen it before the drain.
        let is_drained = (cx.hints.intent(&cx.env.config.addr) == Intent::Drain || cx.hints.notice != Notice::None)
            && !self.contains_key(&id);
        let may_be_gone = cx.hints.refuses_replicas() || cx.hints.notice == Notice::Met;
        let is_unwilling = may_be_gone || (is_full || is_drained) && !is_placeholder;
        if create.member.disk != cx.env.identity.disk || may_have_existed || is_unwilling {
            for member in create.roster.members().filter(|member| member.addr == *from) {
                cx.env.output.send(from, PeerMessage::Unvouched { from: id, to: member.replica });
            }
            if matches!(create.birth, Birth::Split(_)) {
                cx.env.output.send(from, PeerMessage::Unvouched { from: id, to: id });
            }
            return;
        }
        if self.contains_key(&id) || matches!(create.birth, Birth::Root | Birth::Founded) {
            return;
        }
        // It is invited again. A placeholder is a voter already, without which its shard needs the archive.
        if !(cx.archive.is_own(&cx.env) || is_placeholder && !cx.archive.is_foreign()) {
            return;
        }
        cx.env.wal.append(&Record::Created(create.clone()));
        let empty = Replay {
            recovered: Recovered::new(create),
            max_depth: cx.env.cluster_config().max_depth,
            secret: cx.env.config.hash_secret,
        };
        let mut replica = Replica::start(empty.apply().expect("an empty log could not be replayed"), cx);
        replica.reserved = accounts;
        replica.campaign_if_first();
        self.insert(replica);
        self.recognize_heir(id);
        cx.env.output.note(Note::Created { group, replica: id });
        // A late `Create` may be for a group that has ended already.
        cx.hints.owners_changed = true;
    }
}
