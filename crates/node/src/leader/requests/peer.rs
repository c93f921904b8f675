//! Takes what other shards ask: deliveries, the steps of a handoff, and the cuts of audits and backups.

use ledger::{Command, Handoff, Step};
use wire::{Answer, Op, PeerOp, Unavailable};

use crate::{
    cluster::quotas::Fullness,
    context::{Context, PendingRequest, network},
    group::Group,
    leader::Leader,
    payments::proposals::Waiter,
};

/// A parcel of this size takes longer to import than a beat's payments take to apply.
const MIN_BULKY_PARCEL_BYTES: usize = 16 << 10;

impl Leader {
    pub(super) fn take_peer(&mut self, request: PendingRequest, group: &mut Group, cx: &mut Context) {
        let Op::Peer(op) = &request.op else { unreachable!("the request is not a node's") };
        let shard = &group.shard;
        let command = match op {
            &PeerOp::CurrencyOf(account) => return self.read(account, request),
            PeerOp::Deliver(_) => return self.incoming.push(request),
            PeerOp::Expect(_) if group.consensus.is_overruled() => Err(Answer::Retry(self.rollback.reason_to_wait())),
            // A member that has not been made by its node's next reboot never is, and an election after a power cut needs
            // every member. So a new group agrees to its split, and is sent a parcel, only once they all exist.
            PeerOp::Expect(_) if shard.marker().is_none() && !group.consensus.have_all_started() => {
                return self.awaiting_members.push(request);
            }
            PeerOp::Import { .. } if self.birthright.is_lacked(group, &cx.env) => {
                return self.awaiting_members.push(request);
            }
            // Any entry will do, and there is no cut 0.
            PeerOp::IsUnsealed { .. } | PeerOp::Cashiers { .. } => Ok(Command::Cut(0)),
            PeerOp::Expect(handoff) => {
                // The answer comes while the giver packs its first parcel.
                self.birthright.ask(group, network!(cx));
                Ok(Step::Expect(**handoff).into())
            }
            // No route names a new group, so its node passes for ready, and an operator may go on to restart the next.
            PeerOp::Import { is_sealed: false, .. }
                if shard.marker().is_none() && self.repair.is_refused_by_a_voter(group, &cx.env) =>
            {
                Err(Answer::Conflict("a node of the new shard has been rebooted or wiped; try again".into()))
            }
            // The giver aborts unless room is made soon.
            PeerOp::Import { handoff, is_sealed: false, .. } if overfills_a_node(**handoff, group, cx) => {
                Err(Answer::Retry(Unavailable::Overloaded))
            }
            PeerOp::Import { handoff, parcel, is_sealed } => {
                let handoff = **handoff;
                let taking = shard.taking().filter(|taking| taking.handoff() == handoff);
                let parcel =
                    taking.map_or_else(|| (**parcel).clone(), |it| self.parcel_dedup.admit(handoff, it.next(), parcel));
                // The giver seals straight after a small parcel, so that is not kept waiting.
                if !is_sealed && parcel.contents.len() >= MIN_BULKY_PARCEL_BYTES {
                    return self.proposals.push_copy(
                        Step::Import { handoff, parcel },
                        Waiter::Caller(request),
                        &cx.env,
                    );
                }
                let is_patch = *is_sealed && parcel.opens;
                Ok(if is_patch { Step::Patch { handoff, parcel } } else { Step::Import { handoff, parcel } }.into())
            }
            PeerOp::Load(_) => Err(self.placement.report_load(group, &mut cx.placing())),
            PeerOp::Copy { .. } if !self.rollback.has_passed(shard) => {
                Err(Answer::Retry(self.rollback.reason_to_wait()))
            }
            &PeerOp::Lull(key) => {
                self.lull.ask(cx.env.now);
                let op = Op::Peer(PeerOp::Cut { key, number: 0 });
                return self.take_peer(PendingRequest { op, ..request }, group, cx);
            }
            PeerOp::Cut { number, .. } | PeerOp::Copy { cut: number, .. } => Ok(Command::Cut(*number)),
            &PeerOp::EndCopy { backup, .. } => {
                self.uploads.end(backup, &mut group.shard);
                Err(Answer::Done)
            }
            PeerOp::Cursors { number, streams, .. } => {
                Err(Answer::Cursors(shard.cut(*number).map(|cut| (cut.sums.marker, cut.cursors(streams)))))
            }
            PeerOp::InFlight { .. } => return self.backlog_sums.push(request),
            PeerOp::CheckedImport { .. }
            | PeerOp::Census(_)
            | PeerOp::GroupStatus(_)
            | PeerOp::Capacity
            | PeerOp::Poll(_)
            | PeerOp::Keep(_)
            | PeerOp::Release { .. }
            | PeerOp::LogToken { .. }
            | PeerOp::ConfirmRevocation(_)
            | PeerOp::CurrenciesOf(_) => {
                unreachable!("a leader was given a request that the node itself should have answered")
            }
        };
        self.propose_or_answer(command, request, &mut cx.env);
    }
}

/// Whether a voter of the receiver is on a full node. One that also holds the giver gets its memory back when the handoff ends,
/// so it goes on until it is overfull.
fn overfills_a_node(handoff: Handoff, receiver: &Group, cx: &Context) -> bool {
    let giver = cx.hints.routes().get(handoff.moving().first());
    let gives =
        |node: &wire::Addr| giver.is_some_and(|route| route.roster.voters.iter().any(|voter| voter.addr == *node));
    let is_full = |node| cx.quotas.fullness(node) > if gives(node) { Fullness::Full } else { Fullness::Roomy };
    receiver.has_voter_short_of_disk(&cx.peers, &cx.env)
        || receiver.consensus.roster().voters.iter().any(|voter| is_full(&voter.addr))
}
