//! The format that the cluster writes, and how it is raised.
//!
//! **Invariant:** a node logs a format before anything that is written in it, and names it in every packet. A node that
//! hears of a later format takes it up before it reads that packet's messages, or else stops. So no build ever meets
//! what it cannot read: it first meets the number, and refuses by name.
//!
//! The format only rises, and only on an operator's order, which is refused unless every node's record says that its
//! build supports it. The leader of the first key takes the order, because a leader's disk is vouched for: an old copy
//! could know of too few nodes. A record may still trail gossip. Then a node stops until it is given the right build, and
//! nothing is lost.

use wire::{Addr, Answer, Format, Order};

use crate::{
    Effect, Node,
    env::{Env, output::Caller, wal::Record},
};

impl Env {
    /// The format must be one that this build supports.
    pub(super) fn raise_format(&mut self, format: Format) {
        if format > self.format {
            self.format = format;
            self.wal.append(&Record::Format(format));
        }
    }
}

impl Node {
    /// Carries out an operator's order to write this format from now on. It is idempotent.
    pub(crate) fn upgrade(&mut self, caller: Caller, format: Format) {
        let (hints, env) = (&self.cx.hints, &mut self.cx.env);
        if format > env.format {
            if let Err(unsupported) = env.config.formats.check(format) {
                let objection = format!("{} supports only {}", env.config.name, unsupported.supported);
                return env.output.answer(caller, Answer::Conflict(objection));
            }
            // A node that is known only by its address has not said what it supports. A released one holds nothing.
            let supports = |addr| hints.node_records().get(addr).is_some_and(|it| it.formats.check(format).is_ok());
            if let Some(addr) = hints.nodes().iter().find(|addr| !supports(*addr)) {
                let name = hints.node_records().get(addr).map_or(addr.as_str(), |it| &it.name);
                let objection = format!("{name} does not support format {format}; upgrade or remove it first");
                return env.output.answer(caller, Answer::Conflict(objection));
            }
            env.raise_format(format);
        }
        self.copy_order(caller, Order::Format);
    }

    /// Takes up the format of a packet from this node's cluster, or from the one that it is joining. Returns whether the
    /// packet may be read. An earlier format is that of a node which has yet to hear of an upgrade, and is no reason to stop.
    pub(super) fn follow_format(&mut self, from: &Addr, format: Format) -> bool {
        let env = &mut self.cx.env;
        match env.config.formats.check(format) {
            Ok(()) => env.raise_format(format),
            Err(_) if format < env.format && env.cluster_config.is_some() => {}
            Err(unsupported) => {
                env.output.effects.push(Effect::Stop(format!("the cluster of the node at {from} {unsupported}")));
                return false;
            }
        }
        true
    }
}
