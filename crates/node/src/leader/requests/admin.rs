//! Takes an operator's split, merge or orders about a pause. The node itself answers whatever else an operator asks.

use ledger::Command;
use wire::{AdminOp, Answer, Op, SalvageAnswer};

use crate::{
    context::{Context, PendingRequest},
    group::Group,
    leader::Leader,
};

impl Leader {
    pub(super) fn take_admin(&mut self, request: PendingRequest, group: &Group, cx: &mut Context) {
        if let Op::Admin(AdminOp::Pause(key)) = request.op {
            return self.propose_or_answer(Ok(Command::Pause(key)), request, &mut cx.env);
        }
        if let Op::Admin(AdminOp::Resume(key)) = request.op {
            self.admitted.clear();
            return self.propose_or_answer(Ok(Command::Resume(key)), request, &mut cx.env);
        }
        if let Op::Admin(AdminOp::Admit(ref line)) = request.op {
            let (payer, id, told, ref effects) = **line;
            let answer = match group.shard.has_paused_keys() {
                true => {
                    self.admitted.insert((payer, id), (told, effects.clone()));
                    Answer::Salvage(SalvageAnswer::Admitted)
                }
                false => Answer::Salvage(SalvageAnswer::Paused(Vec::new())),
            };
            return cx.env.output.answer(request.caller, answer);
        }
        let Op::Admin(AdminOp::Split(_) | AdminOp::Merge(_)) = request.op else {
            unreachable!("a leader was given a request that the node itself should have answered")
        };
        match group.consensus.is_overruled() {
            true => cx.env.output.answer(request.caller, Answer::Retry(self.rollback.reason_to_wait())),
            false => self.planner.request(request, group, &mut cx.placing()),
        }
    }
}
