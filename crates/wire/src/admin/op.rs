//! The operations of an operator.

use std::sync::Arc;

use types::{Handoff, Key, Prefix};

use crate::{Addr, Fingerprint, Format, Intent, NodesDigest, PolicyDigest, PolicyEdit, Token, Trust};

/// What operators and their tools ask about the cluster itself. Each variant names its answer.
#[derive(Clone, Debug, PartialEq, strum::IntoStaticStr)]
#[strum(serialize_all = "snake_case")]
pub enum AdminOp {
    /// `Status` of this node.
    Status,
    /// `StatusAndFacts`.
    StatusAndFacts,
    /// What this other node answers to `StatusAndFacts`, passed on by the node that is asked. It is sent like `Census`.
    StatusOf(Addr),
    /// `NodeRecords` of every node that has not been removed.
    NodeRecords,
    /// `ReceiverRoster` of the group that this split makes.
    ReceiverRoster(Box<Handoff>),
    /// `Reached`, once the node that is asked has called this one. It calls only a node of which it has a record.
    Reach(Addr),
    /// `Whole`, from a census that begins after this request has arrived.
    Census,
    /// `Audited` or `Unaudited`. Any node gathers it.
    Audit,
    /// `AuditedInFull`, or `Unaudited`.
    AuditInFull,
    /// `Backup`, at once. The first request with this number starts a backup at this node, and repeats ask after it.
    Backup(u64),
    /// `Salvage`, as the step says.
    Salvage(Box<crate::SalvageStep>),
    /// `Salvage`, with `Paused`. It pauses this key's shard. Since [`Format::V6`].
    Pause(Key),
    /// `Salvage`, with `Resumed`. It ends the pause of this key's shard. Since [`Format::V5`].
    Resume(Key),
    /// `Salvage`, with `Admitted`. The payer's leader reinstates this key during a pause, for as long as it leads.
    /// If its shard has no paused key, the answer is an empty `Paused`.
    Admit(Box<types::Admission>),
    /// `Salvage`, with `Paused`. Since [`Format::V5`].
    Paused,
    /// `Shipped`, from the node that is asked. Since [`Format::V6`].
    Shipped,
    /// `Scribing`, from the node that is asked. Since [`Format::V6`].
    Scribing,
    /// `Backlogs`, from the node that is asked. Since [`Format::V7`].
    Backlogs,

    /// `Begun` or `Conflict`. The prefix must be exactly a shard's.
    Split(Prefix),
    /// `Begun` or `Conflict`. The prefix must be exactly that of either sibling.
    Merge(Prefix),
    /// `Done` or `Conflict`, for this version of the node's record, and otherwise like `EditPolicyIf`. A release goes to the
    /// node that is to be released. Any other node can only have it confirmed again.
    AssignIf(Addr, Intent, u64),
    /// `OtherVersion`, with the version of that record as this node knows it. It goes before an `AssignIf` with this intent.
    ProbeAssign(Addr, Intent),
    /// `OtherVersion`, with the version of that node's record at the leader of the first key.
    NodeVersion(Addr),
    /// `Policy`, with every change that was confirmed before the request arrived. Since [`Format::V6`].
    Policy,
    /// `Done`, once it is in the log of the first key's shard, whose leader takes it. `Conflict` if the policy is none of these;
    /// with none, it may be any. `OtherVersion` if the policy does not have this version.
    EditPolicyIf(Box<PolicyEdit>, Vec<PolicyDigest>, u64),
    /// `EditPolicyIf` of any policy with this version, which also sets the number of replicas. `Conflict` if the cluster cannot have
    /// so many. Since [`Format::V4`].
    SetReplicasIf(Box<PolicyEdit>, u8, u64),
    /// `OtherVersion`, with the policy's version at that leader, or `Invalid` if an `EditPolicyIf` with these fields would be.
    ProbeEdit(Box<PolicyEdit>, Vec<PolicyDigest>),
    /// `Done` like `EditPolicyIf`: the cluster writes this format or a later one. `Conflict` if a node does not support it.
    /// It goes to the leader of the first key.
    Upgrade(Format),

    /// `Tokens`: a page of those that this node knows, in order of their fingerprints. The last page is empty.
    TokensAfter(Option<Fingerprint>),
    /// `Tokens`: one with this id, or none. Only the node at this address answers it.
    TokenAt(Addr, u64),
    /// `TokenPut`, once the node at this address has the token or its revocation on disk, and from format 6 on once that is confirmed.
    /// Or `Conflict`, if there are too many.
    /// The digest is of the nodes that the caller will ask in any case.
    PutTokenAt(Addr, Arc<Token>, NodesDigest),

    /// `Trusted`: this node's leaderless replicas may vote again, though nothing vouches for its disk.
    TrustWithout(Box<Trust>),
    /// `Trusted`: this node's leaders that wait for the archive after a reboot may serve without it.
    /// Only those of shards whose lowest key is under the prefix.
    TrustWithoutArchive(Prefix),
    /// `Trusted`. It trusts nothing, but is refused to a caller who may not.
    MayTrust,
    /// `Rebuild`, at once. The first request has this replica of the node rebuild its shard, and repeats ask after that.
    /// Since [`Format::V6`].
    Rebuild(crate::ReplicaId),

    /// `Invalid`. It stands for every row that no supported program sends.
    Retired,
}

impl AdminOp {
    /// The key whose owner must answer. With none, the request is for the node that is asked.
    pub fn key(&self) -> Option<Key> {
        use AdminOp::*;
        match self {
            Pause(key) | Resume(key) => Some(*key),
            Admit(request) => Some(request.0.key()),
            Split(prefix) => Some(prefix.first()),
            // The 1-sibling gives, so it decides.
            Merge(prefix) => Some(prefix.parent().unwrap_or(*prefix).last()),
            AssignIf(..) | NodeVersion(_) | EditPolicyIf(..) | SetReplicasIf(..) | ProbeEdit(..) | Policy
            | Upgrade(_) => Some(Key(0)),
            Status | StatusAndFacts | StatusOf(_) | NodeRecords | ReceiverRoster(_) | Reach(_) | Census | Paused => {
                None
            }
            Audit | AuditInFull | Backup(_) | Shipped | Scribing | Backlogs | Salvage(_) | ProbeAssign(..) => None,
            TokensAfter(_) | TokenAt(..) | PutTokenAt(..) => None,
            TrustWithout(_) | TrustWithoutArchive(_) | MayTrust | Rebuild(_) | Retired => None,
        }
    }

    /// Whether it vouches for a disk or a shard on the operator's word, which takes the nodes' own secret.
    pub fn is_trust(&self) -> bool {
        use AdminOp::*;
        matches!(self, TrustWithout(_) | TrustWithoutArchive(_) | MayTrust | Rebuild(_))
    }
}
