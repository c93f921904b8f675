//! The record of each node: its name, its machine and zone, and whether an operator has drained, released or removed it.
//!
//! **Invariant:** a node record is replaced only by a later version, so records are hints like any other and merge in
//! any order. Every node logs every record. A drain therefore survives the drained node's restart, and even the loss of
//! its disk.
//!
//! Only a node itself agrees to its **release**, and only while it holds nothing. From then until its process ends it
//! creates no replica, whatever any record says. Nor does it while an offer to be released may still be accepted. So stopping
//! a released node never takes a vote from any group.

use wire::{Addr, FailureDomain, Intent, Member, NodeRecord, Spread};

use super::gossip::{Hints, Notice};
use crate::env::Env;

/// A change of intent raises a record's version to the next multiple of this, and any other change adds one. So a node that
/// has missed an order cannot outbid it by publishing a new label or release.
const INTENT_STEP: u64 = 1 << 16;

/// The version of the record that follows `known` with this intent.
fn next_version(known: &NodeRecord, intent: Intent) -> u64 {
    (known.version | if intent == known.intent { 0 } else { INTENT_STEP - 1 }).saturating_add(1)
}

/// The version of an operator's order that follows `known`. It leaves out a step, which the node may have taken to be released.
pub(crate) fn ordered_version(known: &NodeRecord) -> u64 {
    (known.version | (INTENT_STEP - 1)).saturating_add(1 + INTENT_STEP)
}

impl Hints {
    pub fn has_notice(&self, node: &Addr) -> bool {
        self.node_records().get(node).is_some_and(NodeRecord::has_notice)
    }

    pub fn intent(&self, node: &Addr) -> Intent {
        self.node_records().get(node).map_or(Intent::Serve, |node_record| node_record.intent)
    }

    pub fn domain_of<'a>(&'a self, member: &'a Member) -> &'a FailureDomain {
        member.present_domain(self.node_records())
    }

    pub fn current_node_records(&self) -> impl Iterator<Item = &NodeRecord> {
        self.node_records().values().filter(|node_record| node_record.intent != Intent::Removed)
    }

    /// Publishes this node's own record if it is missing or out of date. A node that was released or removed, and runs
    /// again, returns to service. One that is removed after its release stays removed until it is next started.
    pub fn introduce(&mut self, env: &mut Env) {
        let (config, known) = (&env.config, self.node_records().get(&env.config.addr));
        let node_record = NodeRecord {
            addr: config.addr.clone(),
            version: known.map_or(0, |node_record| node_record.version),
            intent: match self.intent(&config.addr) {
                // A release that was never confirmed must not undo it.
                Intent::Drain => Intent::Drain,
                Intent::Removed if self.refuses_replicas() => Intent::Removed,
                Intent::Removed if known.is_some_and(NodeRecord::keeps_drain) => Intent::Drain,
                _ if self.is_released => Intent::Released,
                Intent::Released if self.is_offered => Intent::Released,
                Intent::Serve | Intent::Released | Intent::Removed => Intent::Serve,
            },
            name: config.name.clone(),
            domain: config.domain.clone(),
            formats: config.formats,
        };
        if known != Some(&node_record) {
            let version = known.map_or(1, |known| next_version(known, node_record.intent));
            self.adopt_node_record(NodeRecord { version, ..node_record }, env);
        }
        self.publish_notice(env);
    }

    /// A notice belongs to a disk. So a node that has a new disk, at the address of one that left, takes that one's notice back.
    fn publish_notice(&mut self, env: &mut Env) {
        let known = self.node_records()[&env.config.addr].clone();
        match (self.notice != Notice::None, known.has_notice()) {
            (true, false) if !self.refuses_replicas() => self.adopt_node_record(known.with_notice(), env),
            (false, true) => self.adopt_node_record(known.without_notice(), env),
            _ => {}
        }
    }

    /// Whether this node has been released, or may have been.
    pub fn refuses_replicas(&self) -> bool {
        self.is_released || self.is_offered
    }

    /// Whether that is so, or it has had a termination notice.
    pub fn is_going(&self) -> bool {
        self.refuses_replicas() || self.notice != Notice::None
    }

    /// Why the node with this record, which is known to hold so many `replicas`, cannot be released, if so.
    pub fn why_not_release(&self, node_record: &NodeRecord, replicas: usize, env: &Env) -> Option<String> {
        let name = &node_record.name;
        match node_record.intent {
            _ if replicas > 0 || self.is_member(&node_record.addr) => {
                Some(format!("{name} has replicas, or is being given one"))
            }
            Intent::Drain => Some(format!("{name} is drained, and may be stopped as it is")),
            _ => self.why_still_needed(node_record, env),
        }
    }

    /// The record that accepts or refuses a node's offer to be released. If that offer still stands, this intent is `wanted`, and the
    /// version rises either way, which voids it.
    pub fn settled(&self, known: &NodeRecord, wanted: Option<Intent>, least_version: u64, env: &Env) -> NodeRecord {
        let Some(wanted) = wanted else { return known.clone() };
        let intent = if self.why_not_release(known, 0, env).is_none() { wanted } else { Intent::Serve };
        NodeRecord { version: ordered_version(known).max(least_version), intent, ..known.clone() }
    }

    /// The record that an operator's order to drain, remove or restore a node leaves, or why that is refused. Even an order that
    /// changes nothing takes a new version, of `least_version` at least, so that any earlier one which is still on its way is refused.
    ///
    /// A removal that `is_automatic` must not undo an operator's drain.
    pub fn assigned(
        &self,
        node: &Addr,
        intent: Intent,
        is_automatic: bool,
        least_version: u64,
        env: &Env,
    ) -> Result<NodeRecord, String> {
        let node_record = self.node_records()[node].clone();
        let objection = match intent {
            // The node itself outbids these when it starts.
            Intent::Released | Intent::Removed
                if node_record.intent == intent && (is_automatic || !node_record.keeps_drain()) =>
            {
                return Ok(node_record);
            }
            _ if node_record.intent == intent => None,
            _ if node_record.intent == Intent::Removed => {
                Some(format!("{} has been removed; start it to bring it back", node_record.name))
            }
            Intent::Removed => self.why_not_remove(&node_record),
            Intent::Released => Some(format!("only {} itself can agree to be released", node_record.name)),
            _ if node_record.intent == Intent::Released => {
                Some(format!("{} has been released; start it again to bring it back", node_record.name))
            }
            Intent::Serve if node_record.has_notice() => {
                Some(format!("{} is leaving; run `pennyrail leave --undo` on its machine", node_record.name))
            }
            Intent::Serve => None,
            Intent::Drain => self.why_still_needed(&node_record, env),
        };
        if let Some(why) = objection {
            return Err(why);
        }
        let version = ordered_version(&node_record).max(least_version);
        let keeps_drain = is_automatic && intent == Intent::Removed && node_record.has_notice_after_drain();
        let ordered = NodeRecord { version, intent, ..node_record };
        Ok(if keeps_drain { ordered.keeping_drain() } else { ordered })
    }

    /// Why too few machines would serve without this node, if so.
    pub fn why_still_needed(&self, node_record: &NodeRecord, env: &Env) -> Option<String> {
        let others = self
            .node_records()
            .values()
            .filter(|other| other.intent == Intent::Serve && other.addr != node_record.addr);
        let spread = self.zones.spread_without(node_record, env.replicas());
        let (name, machines) = (&node_record.name, spread.places(others.map(|other| &other.domain)));
        (machines < spread.replicas)
            .then(|| format!("each shard needs {spread}, and without {name} there are {machines}; add one first"))
    }

    /// Why shards cannot be given so many replicas, if so.
    pub fn why_not_replicas(&self, replicas: u8, env: &Env) -> Option<String> {
        let (founded, spread) = (env.cluster_config(), self.zones.spread(replicas));
        let serving = self.node_records().values().filter(|record| record.intent == Intent::Serve);
        match spread.places(serving.map(|record| &record.domain)) {
            _ if replicas < founded.min_replicas() => Some(format!(
                "a cluster that was founded with {} replicas keeps {} at least",
                founded.replicas,
                founded.min_replicas()
            )),
            _ if self.zones.count() > 0
                && let Some(why) = Spread::why_not_in_zones(replicas) =>
            {
                Some(why)
            }
            machines if machines < spread.replicas && replicas > env.replicas() => {
                Some(format!("each shard would need {spread}, and there are {machines}; add or start more first"))
            }
            _ => None,
        }
    }

    pub fn is_member(&self, node: &Addr) -> bool {
        self.routes().spans().any(|(_, route)| route.roster.members().any(|member| member.addr == *node))
    }

    fn why_not_remove(&self, node_record: &NodeRecord) -> Option<String> {
        self.is_member(&node_record.addr)
            .then(|| format!("{} still has replicas; drain it, or wait until they are replaced", node_record.name))
    }
}
