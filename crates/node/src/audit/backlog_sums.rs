//! Adds up, for audits, what is in flight of a cut with too many receipts to list.
//!
//! **Invariant:** one turn looks at [`RECEIPTS_PER_TURN`] at most. Two million take as long as followers wait for a silent leader.

use std::collections::VecDeque;

use ledger::{InFlight, Shard};
use wire::{Answer, Op, PeerOp};

use crate::{context::PendingRequest, env::Env};

/// About a millisecond's work.
const RECEIPTS_PER_TURN: usize = 16_384;

/// The requests in their order of arrival, each with its sum so far.
#[derive(Default)]
pub(crate) struct BacklogSums(VecDeque<(PendingRequest, InFlight)>);

impl BacklogSums {
    pub fn push(&mut self, request: PendingRequest) {
        self.0.push_back((request, InFlight::default()));
    }

    pub fn len(&self) -> usize {
        self.0.len()
    }

    pub fn into_requests(self) -> impl Iterator<Item = PendingRequest> {
        self.0.into_iter().map(|(request, _)| request)
    }

    pub fn advance(&mut self, shard: &Shard, env: &mut Env) {
        let Some((request, mut in_flight)) = self.0.pop_front() else { return };
        let Op::Peer(PeerOp::InFlight { number, cursors, .. }) = &request.op else {
            unreachable!("only an audit's request waits for a sum")
        };
        match shard.cut(*number) {
            Some(cut) if !cut.add_up(&mut in_flight, cursors, RECEIPTS_PER_TURN) => {
                self.0.push_front((request, in_flight))
            }
            cut => {
                let sums = cut.map(|cut| (cut.sums.marker, in_flight.sums).into());
                env.output.answer(request.caller, Answer::InFlight(sums));
            }
        }
        if !self.0.is_empty() {
            env.wake_by(env.now);
        }
    }
}
