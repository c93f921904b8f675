//! A node's state, and what it takes in and lets out in each.
//!
//! **Invariant:** only a node that [serves](State::Serving) speaks for the ledger. Every request passes [`need`] as it is
//! admitted, and every answer passes [`withhold`] as it leaves. Neither has a catch-all, so a new operation or answer does not
//! compile until it has been placed.
#![deny(clippy::wildcard_enum_match_arm)]

#[cfg(test)]
mod tests;

use wire::{Addr, AdminOp, Answer, DataOp, Envelope, Op, Payload, PeerMessage, PeerOp, Response, Unavailable};

use crate::Effect;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum State {
    /// It knows no cluster. Its volume may just not be mounted yet.
    Joining,
    /// It has no [lease](crate::context::lease), so a restore may have replaced its cluster.
    Unleased,
    Serving,
    /// A salvage has [ended](crate::backup::halt) its cluster.
    Halted,
    /// A restore has [replaced](crate::backup::fence) its cluster.
    Fenced,
}

/// What a node must have before it acts on a request.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Need {
    /// The request is about the node itself.
    Nothing,
    /// It keeps the cluster's own machinery going, which misleads nobody if the cluster has been replaced.
    Membership,
    /// It reads or changes the ledger. A node without a lease may pass it on, but does not carry it out.
    Lease,
}

pub(crate) fn need(op: &Op) -> Need {
    match op {
        Op::Data(op) => need_of_data(op),
        Op::Admin(op) => need_of_admin(op),
        Op::Peer(op) => need_of_peer(op),
    }
}

fn need_of_data(op: &DataOp) -> Need {
    use DataOp::*;
    match op {
        Routes | Cluster => Need::Nothing,
        WhoLeads { .. } => Need::Membership,
        Pay(_) | PayWith(_) | AwaitCredit { .. } | Read(_) | Search(_) | Feed(_) | RehearsalFeed(_) => Need::Lease,
        Find(_) | SetLabels(_) => Need::Lease,
        Open { .. } | ProbeOpen { .. } | OpenAs { .. } => Need::Lease,
        Issue { .. } | ProbeIssue { .. } | IssueAs { .. } => Need::Lease,
        SetFrozen(_)
        | ProbeFrozen(_)
        | ReadHold { .. }
        | ReleaseHold { .. }
        | ClearCap(_)
        | MakePocket { .. }
        | ReadCaps(_) => Need::Lease,
    }
}

fn need_of_admin(op: &AdminOp) -> Need {
    use AdminOp::*;
    match op {
        Status | StatusAndFacts | NodeRecords | ReceiverRoster(_) | Salvage(_) | Paused | Shipped => Need::Nothing,
        Scribing | Backlogs => Need::Nothing,
        Rebuild(_) => Need::Membership,
        TrustWithout(_) | TrustWithoutArchive(_) | MayTrust | Retired => Need::Nothing,
        StatusOf(_) | Reach(_) | Census | Backup(_) | TokensAfter(_) | TokenAt(..) | Policy => Need::Membership,
        // A revocation should be in force by the time that a lease returns. Only its confirmation is withheld.
        PutTokenAt(..) => Need::Membership,
        Audit | AuditInFull | Split(_) | Merge(_) | Pause(_) | Resume(_) | Admit(_) | Upgrade(_) => Need::Lease,
        AssignIf(..) | ProbeAssign(..) | NodeVersion(_) => Need::Lease,
        EditPolicyIf(..) | SetReplicasIf(..) | ProbeEdit(..) => Need::Lease,
    }
}

fn need_of_peer(op: &PeerOp) -> Need {
    use PeerOp::*;
    match op {
        Capacity | GroupStatus(_) => Need::Nothing,
        Cashiers { .. } => Need::Lease,
        CurrencyOf(_) | CurrenciesOf(_) | Deliver(_) | Load(_) | Census(_) | Lull(_) => Need::Membership,
        Expect(_) | Import { .. } | CheckedImport { .. } | IsUnsealed { .. } => Need::Membership,
        Cut { .. } | Cursors { .. } | InFlight { .. } | Copy { .. } | EndCopy { .. } | Poll(_) => Need::Membership,
        Keep(_) | Release { .. } | LogToken { .. } | ConfirmRevocation(_) => Need::Membership,
    }
}

/// Whether a caller would take the answer for a fact about the live ledger, and not just about these nodes.
fn speaks_for_ledger(answer: &Answer) -> bool {
    use Answer::*;
    match answer {
        Paid { .. } | Ruled(_) | Account(_) | ClosedAccount(_) | Found(_) | Find(_) | Feed(_) | Audited(_) => true,
        AuditedInFull(_) => true,
        Opened { .. } | NotOpen { .. } | OpenerForgotten | UnknownCurrency | Released { .. } | HoldIsOpen => true,
        PaidConcealed(_) | FoundConcealed(_) | WithTokens(_) | Detailed(_) | Wallet(_) | Caps(_) => true,
        Done | Conflict(_) | OtherVersion(_) | Begun(_) | TokenPut(_) => true,
        Redirect(_) | Retry(_) | Invalid(_) | Denied(_) | Unaudited(_) => false,
        Routes(_) | Cluster(_) | StillLeads { .. } | NodeRecords(_) | Tokens(_) => false,
        Status(_) | StatusAndFacts(..) | ReceiverRoster(_) | Reached(_) | Whole(_) | Capacity(_) => false,
        Backlogs(_) => false,
        Trusted(_) | Rebuild(_) | Backup(_) | Shipped(_) | Scribing(_) | Salvage(_) | Policy(..) => false,
        // Only nodes get these, and what they conclude passes their own gates.
        Holds(_) | Currencies { .. } | Delivered(_) | Load { .. } | Logged(_) => false,
        FullCut(_) | Cashiers(_) => false,
        Staged { .. } | Spoiled { .. } | SpoiledInPart { .. } => false,
        Cut { .. } | Copy { .. } | Cursors(_) | Backlog { .. } | InFlight(_) | Logs(_) => false,
    }
}

/// Turns each answer among a turn's effects in which the node at `own` speaks for the ledger into "try again".
pub(super) fn withhold(effects: &mut [Effect], own: &Addr) {
    let check = |response: &mut Response| {
        if speaks_for_ledger(&response.answer) {
            response.answer = Answer::Retry(Unavailable::NoOwner);
        }
    };
    for effect in effects {
        if let Effect::Respond(_, responses) = effect {
            responses.iter_mut().for_each(check);
        } else if let Effect::Send(_, packet) = effect {
            packet.messages.iter_mut().filter_map(|message| own_response(message, own)).for_each(check);
        }
    }
}

fn own_response<'a>(message: &'a mut PeerMessage, own: &Addr) -> Option<&'a mut Response> {
    if let PeerMessage::Response(response) = message {
        Some(response)
    } else if let PeerMessage::Forward(Envelope { from, payload: Payload::Response(response), .. }) = message {
        (from == own).then_some(response)
    } else {
        None
    }
}
