//! Answers the reads that wait in [`Readers`](crate::flow::readers::Readers), as far as each turn has time for them.
//!
//! **Invariant:** a statement is queued only once an entry that was proposed after its arrival has been applied, and is
//! answered only from a leader's shard that still serves the account. That shard holds all that was committed before the
//! statement arrived, and nothing that is not committed, so the wait leaves it linearizable.

use std::sync::Arc;

use ledger::{FindQuery, GroupId};
use wire::{Answer, DataOp, Op, Token, Unavailable};

use crate::{
    Node,
    context::{LongRead, PendingRequest, View},
    env::output::Caller,
};

/// What any read counts as besides its contents, in records.
const READ_RECORDS: u32 = 8;
/// A node's status holds its counters, and a roster for each replica.
const STATUS_RECORDS: u32 = 64;
const REPLICA_RECORDS: u32 = 4;
/// A token may name 100 accounts.
const TOKEN_RECORDS: u32 = 8;

impl Node {
    pub(crate) fn serve_readers(&mut self) {
        while let Some((token, read)) = self.cx.readers.next(&mut self.cx.env) {
            let records = match read {
                LongRead::Statement(group, request) | LongRead::Feed(group, request) => {
                    self.read_history(group, *request)
                }
                LongRead::View(caller, view) => {
                    let (records, answer) = self.show(view, &caller);
                    self.cx.env.output.answer(caller, answer);
                    records
                }
            };
            self.cx.readers.charge(token, READ_RECORDS + records, self.cx.env.now);
        }
        for read in self.cx.readers.expire(self.cx.env.now) {
            let caller = match read {
                LongRead::Statement(_, request) | LongRead::Feed(_, request) => request.caller,
                LongRead::View(caller, _) => caller,
            };
            self.cx.env.output.answer(caller, Answer::Retry(Unavailable::SearchesFull));
        }
    }

    /// Returns its cost in records.
    fn read_history(&mut self, group: GroupId, request: PendingRequest) -> u32 {
        let is_page = is_for_many_accounts(&request.op) && !matches!(request.op, Op::Data(DataOp::Search(_)));
        let env = &mut self.cx.env;
        let lacks_room = is_page && env.is_pressed_for_memory && !std::mem::take(&mut env.has_room_for_a_page);
        match (self.replicas.leader_mut(group), &request.op) {
            (Some(replica), &Op::Data(DataOp::Search(query))) => {
                self.cx.search_at_cost(query, request, &replica.group.shard)
            }
            // A page of a list or of the feed may take megabytes, and no payment waits for one.
            (Some(_), _) if lacks_room => {
                self.cx.env.output.answer(request.caller, Answer::Retry(Unavailable::SearchesFull));
                0
            }
            (Some(replica), Op::Data(DataOp::Find(query))) => {
                self.finder.read((**query).clone(), request, &replica.group.shard, &mut self.cx)
            }
            (Some(replica), Op::Data(DataOp::Feed(query) | DataOp::RehearsalFeed(query))) => {
                self.replays.read(**query, request, &replica.group.shard, &mut self.cx.env)
            }
            _ => {
                self.cx.returned.push(request);
                0
            }
        }
    }

    /// Returns the answer, after its cost in records.
    pub(super) fn show(&self, view: View, caller: &Caller) -> (u32, Answer) {
        match view {
            View::Status | View::StatusAndFacts => {
                let checks_tokens = matches!((&view, caller), (View::Status, Caller::Node(..)));
                let mut status = Box::new(if checks_tokens { self.status_for_token_checks() } else { self.status() });
                let records = STATUS_RECORDS + REPLICA_RECORDS * status.replicas.len() as u32;
                let facts = Box::new(std::mem::take(&mut status.facts));
                (
                    records,
                    if let View::StatusAndFacts = view {
                        Answer::StatusAndFacts(status, facts)
                    } else {
                        Answer::Status(status)
                    },
                )
            }
            View::Routes => {
                let routes = Vec::from_iter(self.cx.hints.routes().spans().map(|(_, route)| route.clone()));
                (REPLICA_RECORDS * routes.len() as u32, Answer::Routes(routes))
            }
            View::NodeRecords => {
                let records = Vec::from_iter(self.cx.hints.current_node_records().cloned());
                (records.len() as u32, Answer::NodeRecords(records))
            }
            View::TokensAfter(after) => list_of(self.tokens.page(after)),
        }
    }
}

fn is_for_many_accounts(op: &Op) -> bool {
    !matches!(op, Op::Data(DataOp::Find(query)) if matches!(**query, FindQuery::Account(..) | FindQuery::LabelsVersion(_)))
}

fn list_of(tokens: Vec<Arc<Token>>) -> (u32, Answer) {
    (TOKEN_RECORDS * tokens.len() as u32, Answer::Tokens(tokens))
}
