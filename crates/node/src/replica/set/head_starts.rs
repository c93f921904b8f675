//! Pairs a blank replica with the unvouched one that it replaces on the same node, and paces their work on the head start.

use wire::{Addr, PeerMessage, SnapshotSlice};

use super::Replicas;
use crate::{
    context::Context,
    env::Env,
    flow::budget::{CopyJob, Priority},
    replica::Replica,
};

/// So many of a copy's first messages are each answered with the offer of a head start, in case some offers are lost.
const MAX_OFFERS: u64 = 4;
/// The most entries that an offer names. A replica seldom holds more than a few that it does not know to be committed.
const MAX_TERMS: usize = 4096;

impl Replicas {
    /// The leader takes the offer by going on with entries, and declines it by going on as before.
    pub(super) fn offer_head_start(&self, leader: &Addr, slice: &SnapshotSlice, env: &mut Env) {
        if slice.number < MAX_OFFERS
            && let Some(blank) = self.get(&slice.to).filter(|it| !it.snapshots.incoming.head_start_differs)
            && let Some(donor) = self.donor_of(blank)
        {
            let index = donor.group.applied.index;
            let terms = (index..).map_while(|index| donor.group.consensus.term_at(index)).take(MAX_TERMS).collect();
            env.output.send(leader, PeerMessage::HeadStart { to: slice.from, copy: slice.copy, index, terms });
        }
    }

    /// The replica whose shard could give this one a head start. An unvouched one follows no leader, and so stands still.
    fn donor_of(&self, blank: &Replica) -> Option<&Replica> {
        let can_give = |it: &&Replica| !it.group.consensus.is_vouched() && it.group.applied.index > 0;
        let donor = self.all_of(blank.group.id).filter(can_give).max_by_key(|it| it.group.applied.index);
        donor.filter(|_| blank.group.applied.index == 0)
    }

    /// Takes one step of one head start. They go one after another, so that a node's turns stay short however many it has.
    /// They are urgent, since their groups lack a voter and their leaders keep only so much log. A node that leads nothing
    /// delays no payment by them, and takes a step in every turn.
    pub fn advance_head_starts(&mut self, cx: &mut Context) {
        self.has_head_starts = self.values().any(|it| it.snapshots.incoming.has_head_start());
        if !self.has_head_starts {
            return;
        }
        let Some((&id, blank)) = self.by_id.iter().find(|(_, it)| it.snapshots.incoming.can_step()) else { return };
        let donor_id = self.donor_of(blank).map(|donor| donor.group.consensus.id());
        if self.values().all(|replica| replica.leader.is_none()) {
            cx.env.wake_by(cx.env.now);
        } else if !cx.budget.slots(&cx.delay).take(&mut self.head_starts, Priority::Urgent, &mut cx.env) {
            return;
        }
        let records = CopyJob::new(0).step_size(Priority::Urgent, 0, &cx.env.config.limits);
        let (mut blank, mut donor) = (None, None);
        for (&other, replica) in &mut self.by_id {
            if other == id {
                blank = Some(replica);
            } else if Some(other) == donor_id {
                donor = Some(replica.snapshots.donor(&mut replica.group));
            }
        }
        let Replica { snapshots, group, .. } = blank.expect("a replica vanished while it was being looked at");
        snapshots.incoming.step(records, donor, group, &mut cx.env);
    }
}
