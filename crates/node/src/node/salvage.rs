//! Takes the steps of a salvage, and every event of a node that one has [halted](crate::backup::halt).

use wire::{
    AdminOp, Answer, DataOp, Format, Op, Packet, PeerMessage, Request, SalvageAnswer, SalvageStep, Survivor, TokenId,
    Unavailable,
};

use crate::{
    ArchiveResult, Event, Node,
    backup::{
        fence::Fence,
        halt::{Halt, log_end},
    },
    context::View,
    env::output::Caller,
};

const HALTED: &str = "a salvage has ended this cluster. If it has not printed a backup's name, run `pennyrail salvage` \
                      again, with the nodes' secret in PENNYRAIL_TOKEN. Then restore that backup, as \
                      docs/guides/salvage.md says";

impl Node {
    pub(super) fn paused_shards(&self) -> Answer {
        let led = self.replicas.values().map(|replica| &replica.group).filter(|group| group.consensus.leads());
        let paused = led.filter(|group| group.shard.has_paused_keys()).filter_map(|group| group.shard.served());
        Answer::Salvage(SalvageAnswer::Paused(paused.collect()))
    }

    /// Tells the node where its driver reaches the archive, which it passes on to a salvage.
    pub fn name_archive(&mut self, address: &str) {
        self.salvage.archive = Some(address.into());
    }

    /// `format` is the one in which the cluster has served, as far as the caller knows.
    pub(super) fn halt(&mut self, format: Format) {
        self.salvage.halt.get_or_insert_with(|| Halt::begin(format, &mut self.cx.env));
    }

    pub(super) fn take_salvage_step(&mut self, token: TokenId, step: SalvageStep) -> Answer {
        self.salvage.operators.insert(token);
        if matches!(step, SalvageStep::Halt(cluster) if Some(cluster) == self.cluster()) {
            self.halt(self.cx.env.format);
        }
        let halt = self.salvage.halt.as_mut().filter(|halt| halt.is_durable(&self.cx.env));
        match (step, halt) {
            (SalvageStep::NodeRecords, _) => {
                Answer::Salvage(SalvageAnswer::NodeRecords(self.cx.hints.current_node_records().cloned().collect()))
            }
            (SalvageStep::Survey, _) | (SalvageStep::Halt(_), Some(_)) => {
                Answer::Salvage(SalvageAnswer::of_survivor(self.survivor()))
            }
            (_, None) => Answer::Retry(Unavailable::Overloaded),
            (SalvageStep::Copy(backup, replica), Some(halt)) => match self.replicas.get_mut(&replica) {
                Some(replica) => halt.copy(backup, &mut replica.group, &mut self.cx.env),
                None => Answer::Conflict("the node does not have that replica".into()),
            },
            (SalvageStep::TokensAfter(after), Some(_)) => {
                Answer::Salvage(SalvageAnswer::Tokens(self.tokens.page(after)))
            }
        }
    }

    fn survivor(&self) -> Survivor {
        let (mut status, halt) = (self.status(), self.salvage.halt.as_ref());
        status.format = halt.map_or(status.format, |halt| halt.format);
        Survivor {
            status,
            logs: self.replicas.values().map(|replica| log_end(&replica.group)).collect(),
            is_halted: halt.is_some(),
            time: self.cx.clock.time(self.cx.env.now),
            archive: self.salvage.archive.clone(),
            policy_version: self.cx.hints.settings().version,
            tokens: self.tokens.version(),
            scribing: self.scribing(),
        }
    }

    pub(super) fn handle_while_halted(&mut self, event: Event) {
        match event {
            Event::Requests(client, requests) => {
                for Request { id, token, op, .. } in requests {
                    let caller = Caller::Client(client, token, id);
                    let answer = self.answer_while_halted(token, op, &caller);
                    self.cx.env.output.answer_in_any_state(caller, answer);
                }
            }
            Event::Packet(from, Packet { cluster, messages, .. }) if cluster == self.cluster() => {
                if messages.contains(&PeerMessage::Fenced) {
                    self.fence = Some(Fence::seen(&self.cx.hints, &mut self.cx.env));
                } else if let Some(halt) = &self.salvage.halt
                    && !messages.iter().any(|message| matches!(message, PeerMessage::Halted(_)))
                {
                    self.cx.env.output.send(&from, PeerMessage::Halted(halt.format));
                }
            }
            Event::Archive(ArchiveResult::PartWritten(part, result)) => {
                let Some(halt) = &mut self.salvage.halt else { return };
                let groups = self.replicas.values_mut().map(|replica| &mut replica.group);
                groups.for_each(|group| halt.part_written(part, &result, group, &mut self.cx.env));
            }
            Event::Archive(fenced @ (ArchiveResult::Fenced | ArchiveResult::FenceClosed)) => self.hear_archive(fenced),
            _ => {}
        }
    }

    /// It names what is allowed, so a new operation is refused.
    fn answer_while_halted(&mut self, token: TokenId, op: Op, caller: &Caller) -> Answer {
        let is_operator =
            token == TokenId::NONE || self.salvage.operators.contains(&token) && !self.tokens.is_revoked(token);
        match op {
            Op::Data(DataOp::Cluster) => Answer::Cluster(self.cluster()),
            Op::Data(DataOp::Routes) => self.show(View::Routes, caller).1,
            Op::Admin(AdminOp::Salvage(step)) if is_operator => self.take_salvage_step(token, *step),
            Op::Admin(_) => Answer::Conflict(HALTED.into()),
            Op::Data(_) | Op::Peer(_) => Answer::Retry(Unavailable::NoOwner),
        }
    }
}
