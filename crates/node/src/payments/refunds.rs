//! Looks up the payment that a refund names, at its payer's shard, and the pockets of a payee that is served elsewhere.
//!
//! **Invariant:** a payment or a pocket is missing only by a confirmed look-up that began after the request arrived. All that
//! is kept from one attempt for the next stays true for ever.
//!
//! A refund can need three searches of the archive: for its own id, for its payment, and for that payment's mark. Each may
//! take longer than a caller waits, and a search's result is kept only briefly. So the node remembers how far each recent
//! refund has got, and a retry goes on from there. A request waits for one search at a time, but the others begin *ahead* of it.

use std::collections::{BTreeMap, BTreeSet, VecDeque, btree_map::Entry};

use ledger::{Absence, AccountId, Effects, Mark, Original, Payee, Query, QueryResult, Transfer, TransferId};
use routing::{Target, Work};
use wire::{Answer, DataOp, Op, TokenId, Unavailable};

use crate::{
    context::{Network, PENDING_TIMEOUT, PendingRequest, RPC_TIMEOUT, RpcTag, archive::MAX_SEARCHES_AHEAD},
    env::Env,
    flow::waits::{Wait, Waits},
};

/// The most refunds whose progress is kept, which takes under 1 MB. One that is dropped only has to search again.
const MAX_REMEMBERED: usize = 4096;

/// A refund's payer and id, and those of the payment that it names.
type RefundId = [(AccountId, TransferId); 2];

#[derive(Default)]
pub(crate) struct Refunds {
    /// How many requests wait for another shard's answer.
    pub(super) asked: usize,
    progress: BTreeMap<RefundId, Progress>,
    /// The keys of `progress`, the oldest first.
    by_age: VecDeque<RefundId>,
    /// Those whose payment is being looked up ahead.
    ahead: BTreeSet<RefundId>,
}

fn id_of(refund: Transfer, payment: TransferId) -> RefundId {
    [(refund.from, refund.id), (refund.to, payment)]
}

fn search_for(refund: Transfer, payment: TransferId) -> DataOp {
    DataOp::Search(Query::Outcome { payer: refund.to, id: payment })
}

pub(super) fn call_owner(op: DataOp, token: TokenId, tag: RpcTag, net: &mut Network) {
    let (work, now) = (Work { op: Op::Data(op), token }, net.env.now);
    let call = net.calls.start(now, net.hints.routes(), work, Target::Owner, now + RPC_TIMEOUT, tag);
    net.overlay.hurry(call);
}

struct Progress {
    absence: Absence,
    paid: Option<(Original, Effects)>,
    mark: Mark,
}

impl Refunds {
    pub fn open_requests(&self) -> usize {
        self.asked
    }

    /// If the request is a refund, it and the earlier attempts at it each learn what the others have found.
    #[inline]
    pub fn share_progress(&mut self, request: &mut PendingRequest) {
        let Some((refund, payment)) = request.refund() else { return };
        if self.by_age.len() > MAX_REMEMBERED
            && let Some(oldest) = self.by_age.pop_front()
        {
            self.progress.remove(&oldest);
        }
        let findings = request.findings.get_or_insert_default();
        let paid = findings.original.filter(|original| matches!(original, Original::Paid(_)));
        let paid = paid.map(|original| (original, findings.pockets().refunded.clone()));
        match self.progress.entry(id_of(refund, payment)) {
            Entry::Vacant(entry) => {
                self.by_age.push_back(*entry.key());
                entry.insert(Progress { absence: request.absence, paid, mark: findings.mark });
            }
            Entry::Occupied(entry) => {
                let known = entry.into_mut();
                let (absence, mark) = (known.absence.max(request.absence), known.mark.max(findings.mark));
                *known = Progress { absence, paid: known.paid.take().or(paid), mark };
                (request.absence, findings.mark) = (absence, mark);
                if let Some((original, effects)) = &known.paid {
                    findings.original = Some(*original);
                    findings.learn_pockets(|it| it.refunded = effects.clone());
                }
            }
        }
    }

    /// If the request is a refund, this has its payment looked up meanwhile. A later attempt learns of it.
    pub fn look_up_ahead(&mut self, request: &PendingRequest, net: &mut Network) {
        if let Some((refund, payment)) = request.refund().filter(|_| request.findings().original.is_none())
            && self.ahead.len() < MAX_SEARCHES_AHEAD
            && self.ahead.insert(id_of(refund, payment))
        {
            let tag = RpcTag::OriginalAhead(Box::new((refund, payment)));
            call_owner(search_for(refund, payment), request.token, tag, net);
        }
    }

    /// That the payment is missing may not stay true, so the refund asks again for itself.
    pub fn heard_ahead(&mut self, (refund, payment): (Transfer, TransferId), answer: Answer) {
        self.ahead.remove(&id_of(refund, payment));
        if let Answer::Found(QueryResult::Outcome(Some(record))) = answer
            && let original @ Original::Paid(_) = Original::of(refund, Some(&record))
            && let Some(progress) = self.progress.get_mut(&id_of(refund, payment))
        {
            progress.paid = Some((original, record.effects().clone()));
        }
    }

    pub fn look_up_original(
        &mut self,
        refund: Transfer,
        payment: TransferId,
        request: PendingRequest,
        waits: &mut Waits,
        net: &mut Network,
    ) {
        let tag = |request, wait| RpcTag::Original(Box::new((refund, request)), wait);
        self.ask(search_for(refund, payment), request.token, request, tag, waits, net)
    }

    pub fn look_up_pockets(&mut self, payee: AccountId, request: PendingRequest, waits: &mut Waits, net: &mut Network) {
        let tag = |request, wait| RpcTag::Pockets(Box::new((payee, request)), wait);
        self.ask(DataOp::Read(payee), request.token, request, tag, waits, net)
    }

    pub(super) fn ask(
        &mut self,
        op: DataOp,
        token: TokenId,
        request: PendingRequest,
        tag: impl FnOnce(PendingRequest, Wait) -> RpcTag,
        waits: &mut Waits,
        net: &mut Network,
    ) {
        let owner = op.key().and_then(|key| net.hints.owner(key));
        let Some(wait) = waits.admit(owner, net.env.config.limits.open_requests) else {
            return net.env.output.answer(request.caller, Answer::Retry(Unavailable::Crowded));
        };
        self.asked += 1;
        call_owner(op, token, tag(request, wait), net);
    }

    /// Like [`Refunds::heard_of_original`].
    pub fn heard_of_pockets(
        &mut self,
        mut request: PendingRequest,
        answer: Answer,
        env: &mut Env,
    ) -> Option<PendingRequest> {
        self.asked -= 1;
        let names = match answer {
            Answer::Wallet(wallet) => wallet.pockets.iter().skip(1).map(|pocket| pocket.name).collect(),
            Answer::Account(_) | Answer::ClosedAccount(_) => Vec::new(),
            Answer::Retry(Unavailable::Overloaded | Unavailable::Crowded) => {
                env.output.answer(request.caller, Answer::Retry(Unavailable::Crowded));
                return None;
            }
            _ => return Some(PendingRequest { checked: Some(Payee::Unchecked), ..request }),
        };
        request.findings.get_or_insert_default().learn_pockets(|it| it.payee = Some(names));
        Some(request)
    }

    /// Returns the request, to be dispatched again, unless its caller has been answered.
    pub fn heard_of_original(
        &mut self,
        (refund, mut request): (Transfer, PendingRequest),
        answer: Answer,
        env: &mut Env,
    ) -> Option<PendingRequest> {
        self.asked -= 1;
        let original = match answer {
            Answer::Found(QueryResult::Outcome(outcome)) => {
                let original = Original::of(refund, outcome.as_deref());
                if let (Original::Paid(_), Some(payment)) = (original, outcome) {
                    request
                        .findings
                        .get_or_insert_default()
                        .learn_pockets(|it| it.refunded = payment.effects().clone());
                }
                original
            }
            Answer::Invalid(why) if why == Transfer::UNDECIDED => Original::Undecided,
            // The payer's shard is up, so the caller must not take it for dead.
            Answer::Retry(reason @ (Unavailable::Searching | Unavailable::ArchiveUnreadable)) => {
                env.output.answer(request.caller, Answer::Retry(reason));
                return None;
            }
            Answer::Retry(Unavailable::SearchesFull | Unavailable::Overloaded | Unavailable::Crowded) => {
                env.output.answer(request.caller, Answer::Retry(Unavailable::Crowded));
                return None;
            }
            _ => Original::Unchecked,
        };
        request.findings.get_or_insert_default().original = Some(original);
        // It arrives afresh, so that a slow archive is not taken for a slow node.
        Some(PendingRequest { deadline: env.now + PENDING_TIMEOUT, ..request })
    }
}
