//! Converts the `raft` crate's messages to and from our wire format, so that its protobuf decoder never sees input from
//! the network.

use raft::eraftpb::{
    ConfChangeSingle, ConfChangeTransition, ConfChangeType, ConfChangeV2, ConfState, Entry, EntryType, Message,
    MessageType,
};
use wire::{Member, RaftEntry, RaftMessage, ReplicaId, Roster};

/// The only kinds that cross the network, by their number on the wire. Nothing is forwarded to a leader.
const KINDS: [MessageType; 9] = [
    MessageType::MsgAppend,
    MessageType::MsgAppendResponse,
    MessageType::MsgHeartbeat,
    MessageType::MsgHeartbeatResponse,
    MessageType::MsgRequestPreVote,
    MessageType::MsgRequestPreVoteResponse,
    MessageType::MsgRequestVote,
    MessageType::MsgRequestVoteResponse,
    MessageType::MsgTimeoutNow,
];

/// Whether the message grants a vote.
pub(crate) fn is_vote(message: &RaftMessage) -> bool {
    KINDS.get(usize::from(message.kind)) == Some(&MessageType::MsgRequestVoteResponse) && !message.reject
}

pub(super) fn is_append(message: &RaftMessage) -> bool {
    KINDS.get(usize::from(message.kind)) == Some(&MessageType::MsgAppend)
}

pub(crate) fn is_acknowledgement(message: &RaftMessage) -> bool {
    KINDS.get(usize::from(message.kind)) == Some(&MessageType::MsgAppendResponse) && !message.reject
}

/// The fields for vouching and flow control are left at their defaults, for the caller to fill in.
pub(super) fn encode(message: &Message) -> RaftMessage {
    let kind = KINDS
        .iter()
        .position(|&kind| kind == message.msg_type)
        .expect("Raft produced a kind of message that has no encoding");
    RaftMessage {
        from: ReplicaId(message.from),
        to: ReplicaId(message.to),
        kind: kind as u8,
        term: message.term,
        log_term: message.log_term,
        index: message.index,
        commit: message.commit,
        commit_term: message.commit_term,
        reject: message.reject,
        reject_hint: message.reject_hint,
        context: message.context.clone(),
        entries: message.entries.iter().map(encode_entry).collect(),
        vouched: false,
        run: None,
        echo: None,
        replicated: 0,
        unapplied: 0,
    }
}

pub(super) fn decode(message: &RaftMessage) -> Option<Message> {
    // Raft takes term 0 to mean "from this replica itself".
    let msg_type = *KINDS.get(usize::from(message.kind)).filter(|_| message.term > 0)?;
    Some(Message {
        msg_type,
        from: message.from.0,
        to: message.to.0,
        term: message.term,
        log_term: message.log_term,
        index: message.index,
        commit: message.commit,
        commit_term: message.commit_term,
        reject: message.reject,
        reject_hint: message.reject_hint,
        context: message.context.clone(),
        entries: message.entries.iter().cloned().map(decode_entry).collect(),
        ..Message::default()
    })
}

/// A roster is kept in the entry's `context`, because Raft would try to parse the `data` of a configuration change.
pub(super) fn encode_entry(entry: &Entry) -> RaftEntry {
    let changes_roster = entry.entry_type != EntryType::EntryNormal;
    let data = if changes_roster { &entry.context } else { &entry.data };
    RaftEntry { term: entry.term, index: entry.index, data: data.clone(), changes_roster }
}

pub(super) fn decode_entry(RaftEntry { term, index, data, changes_roster }: RaftEntry) -> Entry {
    if changes_roster {
        Entry { term, index, entry_type: EntryType::EntryConfChange, context: data, ..Entry::default() }
    } else {
        Entry { term, index, data, ..Entry::default() }
    }
}

pub(super) fn conf_state(roster: &Roster) -> ConfState {
    let id = |member: &Member| member.replica.0;
    let mut state = ConfState::from((roster.new_voters().map(id), roster.learners.iter().map(id)));
    if roster.joint.is_some() {
        state.voters_outgoing = roster.old_voters().iter().map(id).collect();
        state.learners_next = roster.leavers().map(id).collect();
    }
    state
}

/// The Raft configuration changes that lead from one roster to the next.
pub(super) fn conf_changes(old: &Roster, new: &Roster) -> Vec<ConfChangeV2> {
    let single = |(change_type, replica): (_, ReplicaId)| ConfChangeSingle {
        change_type,
        node_id: replica.0,
        ..Default::default()
    };
    let change =
        |transition, changes: Vec<_>| ConfChangeV2 { transition, changes: changes.into(), ..Default::default() };
    // An empty change ends a joint configuration. Raft cannot take one back, so that is ended and then reversed, all in one entry.
    if old.joint.is_some() {
        let kept = old.leavers().filter(|it| new.voters.contains(it)).map(|it| (ConfChangeType::AddNode, it.replica));
        let demoted = old.new_voters().filter(|it| new.learners.contains(it));
        let reversal = kept.chain(demoted.map(|it| (ConfChangeType::AddLearnerNode, it.replica)));
        let reversal = reversal.map(|one| change(ConfChangeTransition::Auto, vec![single(one)]));
        return [ConfChangeV2::default()].into_iter().chain(reversal).collect();
    }
    let promoted = new.voters.iter().filter(|voter| !old.voters.contains(voter));
    let added = new.learners.iter().filter(|learner| !old.learners.contains(learner));
    let removed = old.members().map(|member| member.replica).filter(|&replica| new.member(replica).is_none());
    let changes = promoted
        .map(|member| (ConfChangeType::AddNode, member.replica))
        .chain(added.chain(new.leavers()).map(|member| (ConfChangeType::AddLearnerNode, member.replica)))
        .chain(removed.map(|replica| (ConfChangeType::RemoveNode, replica)))
        .map(single);
    match new.joint {
        Some(_) => vec![change(ConfChangeTransition::Explicit, changes.collect())],
        // Raft would make a joint configuration of any two changes, though learners are in no quorum.
        None if new.voters == old.voters => changes.map(|one| change(ConfChangeTransition::Auto, vec![one])).collect(),
        None => vec![change(ConfChangeTransition::Auto, changes.collect())],
    }
}
