//! Takes an operator's split or merge. The node itself answers whatever else an operator asks.

use wire::{AdminOp, Answer, Op};

use crate::{
    context::{Context, PendingRequest},
    group::Group,
    leader::Leader,
};

impl Leader {
    pub(super) fn take_admin(&mut self, request: PendingRequest, group: &Group, cx: &mut Context) {
        let Op::Admin(AdminOp::Split(_) | AdminOp::Merge(_)) = request.op else {
            unreachable!("a leader was given a request that the node itself should have answered")
        };
        match group.consensus.is_overruled() {
            true => cx.env.output.answer(request.caller, Answer::Retry(self.rollback.reason_to_wait())),
            false => self.planner.request(request, group, &mut cx.placing()),
        }
    }
}
