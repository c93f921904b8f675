//! Hands each message from another node to the part of this one that it is for.

use wire::{Addr, Condition, Create, Envelope, Op, Packet, Payload, PeerMessage, PeerOp, Request, SnapshotEnd};

use crate::{
    Node,
    backup::fence::Fence,
    env::output::Caller,
    membership::upgrade::follow_format,
    replica::{Replica, rebuild, snapshot::SliceKind, tell_givers_voters},
};

impl Node {
    pub(super) fn receive_packet(&mut self, from: &Addr, packet: Packet) {
        let is_ours = packet.cluster.is_some()
            && packet.cluster == self.cx.env.cluster_config.map(|cluster_config| cluster_config.cluster);
        let lets_in = |it: &PeerMessage| matches!(it, PeerMessage::Welcome(to) if self.joining.may_join(to.cluster));
        let is_welcome = || packet.messages.iter().any(lets_in);
        if (is_ours || self.cluster().is_none() && is_welcome())
            && !follow_format(from, packet.format, &mut self.cx.env)
        {
            return;
        }
        if is_ours {
            self.cx.peers.hear(from, &packet, self.cx.env.now);
            self.cx.clock.hear(from, packet.clock, packet.trusted_time);
            self.cx.lease.hear_clock(from, &packet, self.cx.clock.vouched());
            self.cx.rebuilds.hear_clock(from, &packet, &self.cx.env);
            self.cx.cut = self.cx.cut.max(packet.cut);
            self.enrolment.hear(from, packet.tokens);
            self.token_checks.hear(from, packet.tokens);
            self.tokens.compare(from, packet.tokens, &mut self.cx.env);
        }
        for message in packet.messages {
            // A first lease must not come before the revocations that its lender has.
            if matches!(message, PeerMessage::ThisLease { .. })
                && self.awaits_inheritance()
                && !self.tokens.includes(packet.tokens)
            {
                continue;
            }
            if (is_ours || matches!(message, PeerMessage::Join | PeerMessage::Welcome(_)))
                && let Some(message) = self.cx.rebuilds.hold(from, message, &self.cx.env)
            {
                self.receive(from, message);
            }
        }
    }

    pub(super) fn receive(&mut self, from: &Addr, message: PeerMessage) {
        let cx = &mut self.cx;
        cx.overlay.hear_directly(from, &message, cx.env.now);
        match message {
            _ if self.lost_disks.includes_own || self.salvage.halt.is_some() => {}
            PeerMessage::Raft(_)
            | PeerMessage::RaftWithBoots(..)
            | PeerMessage::Snapshot(_)
            | PeerMessage::SnapshotFragment(_)
            | PeerMessage::SnapshotEntries(_)
            | PeerMessage::LastSlice { .. }
            | PeerMessage::ToScribe(_)
            | PeerMessage::Create(_)
            | PeerMessage::CreateSized(..)
            | PeerMessage::Request(Request { op: Op::Peer(PeerOp::Capacity | PeerOp::Keep(_)), .. })
                if cx.env.disk_stall.must_go_silent() => {}
            // It was heard with the packet's condition.
            PeerMessage::Unfit(_) => {}
            PeerMessage::Raft(message) => self.receive_raft(from, message, &[]),
            PeerMessage::RaftWithBoots(message, boots) => self.receive_raft(from, message, &boots),
            PeerMessage::Unvouched { from, to } if from == to => {
                for Replica { leader, group, .. } in self.replicas.values_mut() {
                    leader.iter_mut().for_each(|leader| leader.first_member_refused(from, group));
                }
            }
            PeerMessage::Unvouched { from, to } => {
                let Some(Replica { leader, group, .. }) = self.replicas.get_mut(&to) else { return };
                group.consensus.hear_refusal(from);
                leader.iter_mut().for_each(|leader| leader.refused_by(from, &cx.env));
            }
            PeerMessage::ReceiverMoved(handoff, roster) => {
                let givers = self.replicas.values_mut().filter(|replica| replica.group.id == handoff.giver.group);
                givers.for_each(|giver| giver.receiver_moved(*handoff, &roster, &mut cx.env));
                // Only the hop from a member to an outsider is passed on, so the word cannot circle.
                let is_member = |node: &Addr| roster.members().any(|member| member.addr == *node);
                if is_member(from) && !is_member(&cx.env.config.addr) && self.replicas.of(handoff.giver.group).is_none()
                {
                    tell_givers_voters(*handoff, &roster, &cx.hints, &mut cx.env);
                }
            }
            PeerMessage::Absent { to, member, silence } => {
                let Some(replica) = self.replicas.get_mut(&to) else { return };
                replica.group.consensus.hear_of_absence(member, silence, &cx.env);
            }
            PeerMessage::Marked { to, mark } => {
                self.replicas.get_mut(&to).into_iter().for_each(|it| it.stand_in.hear_of_mark(mark.as_deref()))
            }
            PeerMessage::Stopping { from, to } => {
                self.replicas.get_mut(&to).into_iter().for_each(|it| it.stand_in.hear_of_stop(from, &cx.env))
            }
            PeerMessage::ToScribe(message) => {
                let is_fit = cx.condition() != Condition::Leaving && !cx.unfit().is_slow;
                self.replicas.posts.receive(from, *message, is_fit, &cx.hints, &mut cx.env)
            }
            PeerMessage::FromScribe(to, message) => {
                let Some(replica) = self.replicas.get_mut(&to) else { return };
                replica.hear_scribe(from, *message, &mut cx.env);
            }
            // The sender takes the silence for the end of its copy.
            _ if message.is_snapshot() && cx.env.disk_stall.have_snapshots_hung() => {}
            PeerMessage::LastSlice { mut slice, holds_entries, scribes } => {
                slice.end = slice.end.map(|end| SnapshotEnd { scribes, ..end });
                let kind = if holds_entries { SliceKind::Entries } else { SliceKind::Records };
                self.replicas.receive_slice(from, *slice, kind, cx)
            }
            PeerMessage::Snapshot(slice) => self.replicas.receive_slice(from, *slice, SliceKind::Records, cx),
            PeerMessage::SnapshotFragment(slice) => self.replicas.receive_slice(from, *slice, SliceKind::Fragment, cx),
            PeerMessage::SnapshotEntries(slice) => self.replicas.receive_slice(from, *slice, SliceKind::Entries, cx),
            PeerMessage::HeadStart { to, copy, index, terms } => {
                let Some(Replica { snapshots, group, .. }) = self.replicas.get_mut(&to) else { return };
                snapshots.outgoing.iter_mut().for_each(|it| it.take_head_start(copy, index, &terms, group));
            }
            PeerMessage::SnapshotAck { to, copy, next } => {
                cx.links.hear(from, copy, cx.env.now);
                let Some(replica) = self.replicas.get_mut(&to) else { return };
                replica.snapshots.outgoing.iter_mut().for_each(|sending| sending.acknowledged(copy, next, &cx.env));
            }
            PeerMessage::Create(create) => self.create_replica(from, *create, 0),
            PeerMessage::CreateSized(create, accounts) => self.create_replica(from, *create, accounts),
            PeerMessage::Request(request) => self.admit(Caller::Node(from.clone(), request.id), request),
            PeerMessage::ThisTime(question) => {
                cx.clock.hear_answer(question);
            }
            PeerMessage::Response(response) => self.answered(from, response),
            PeerMessage::Forward(envelope) => self.receive_envelope(from, envelope),
            PeerMessage::Mail(envelopes) => {
                for envelope in envelopes {
                    self.cx.overlay.lengthen(envelope).into_iter().for_each(|it| self.receive_envelope(from, it));
                }
            }
            PeerMessage::Join => {
                let Some(cluster_config) = cx.env.cluster_config else { return };
                cx.env.output.send(from, PeerMessage::Welcome(cluster_config));
            }
            PeerMessage::Welcome(cluster_config) => {
                self.joining.welcomed(from, cluster_config, &mut cx.hints, &mut cx.env);
            }
            PeerMessage::WhatTime(question) => cx.clock.answer(from, question, &mut cx.env),
            PeerMessage::ThisReading(question, reading) => cx.clock.hear_reading(question, *reading),
            PeerMessage::Jumps(jumps) => cx.clock.hear_jumps(jumps),
            PeerMessage::Halted(format) => self.halt(format),
            PeerMessage::Fenced => self.fence = Some(Fence::seen(&self.cx.hints, &mut self.cx.env)),
            PeerMessage::WhatLease(question) => cx.lease.hear_question(from, question),
            PeerMessage::ThisLease { question, left, length } => {
                cx.lease.hear_answer(from, question, left, length, &mut cx.hints)
            }
            PeerMessage::LookForMe(question) => cx.lease.hear_scouts_question(from, question),
            PeerMessage::Looked(report) => {
                if let Some(since) = cx.lease.hear_report(&report, cx.env.now, &mut cx.hints) {
                    self.hear_store(since, Some(report.earliest..=report.latest));
                }
            }
            PeerMessage::MemoryQuota(quota) => cx.quotas.hear(from, quota, &mut cx.env),
            PeerMessage::LinkProbe(counts) => cx.load.health.hear_probe(from, counts, cx.env.now),
            PeerMessage::WhichTokens(theirs) => self.tokens.note_request(from, theirs, &mut cx.hints, &mut cx.env),
            PeerMessage::Lapsed(until) => self.tokens.learn_lapse(until, &mut cx.env),
            PeerMessage::Tokens { tokens, .. } => tokens.into_iter().for_each(|it| self.tokens.learn(it, &mut cx.env)),
            PeerMessage::Rebuilds(rebuilds) => self.hear_of_rebuilds(rebuilds),
            PeerMessage::DiskFates(fates) => fates.into_iter().for_each(|it| self.lost_disks.learn(it, &mut cx.env)),
            PeerMessage::Settings(settings) => cx.hints.adopt_settings(*settings, &mut cx.env),
            PeerMessage::Gossip(gossip) => cx.hints.hear_gossip(from, *gossip, &mut cx.env),
        }
    }

    fn receive_raft(&mut self, from: &Addr, message: wire::RaftMessage, boots: &[wire::LatestBoot]) {
        let Some(replica) = self.replicas.get_mut(&message.to) else { return };
        replica.group.consensus.receive(from, message, boots, &mut self.cx.env);
        if replica.group.consensus.remembers_nothing() {
            self.replicas.drop_those_that_remember_nothing(&mut self.cx);
        }
    }

    /// An acknowledgement commits as it is received, so a leader cannot wait for its turn to heed them.
    pub(super) fn hear_of_rebuilds(&mut self, rebuilds: Vec<wire::Rebuilt>) {
        rebuilds.into_iter().for_each(|it| self.cx.rebuilds.learn(it, &mut self.cx.env));
        self.replicas.values_mut().for_each(|it| rebuild::shut_out(&mut it.group, &self.cx.rebuilds));
    }

    fn create_replica(&mut self, from: &Addr, create: Create, accounts: u64) {
        let was_idle = self.replicas.is_empty();
        self.replicas.create(from, create, accounts, &mut self.cx);
        if was_idle && !self.replicas.is_empty() && self.cx.overlay.is_large() {
            self.payees.copy_cache_of(from, &mut self.cx.env);
        }
    }

    fn receive_envelope(&mut self, neighbour: &Addr, envelope: Envelope) {
        let Some(envelope) = self.cx.overlay.receive(neighbour, envelope, &self.cx.env) else { return };
        match envelope.payload {
            Payload::Request(request) => self.admit(Caller::Overlay(envelope.from, request.id), request),
            Payload::Response(response) => self.answered(&envelope.from, response),
            Payload::Letter(letter) => self.read_letter(envelope.from, letter),
            Payload::Probe => {}
        }
    }
}
