//! Answers the requests of an entry when it is applied.

use std::time::Duration;

use ledger::{AccountId, Applied, Cut, FeedProgress, Giving, Prefix, Query, Refusal, Rejection, Transfer, Want};
use wire::{Answer, DataOp, Note, Op, PeerOp, RaftEntry, SalvageAnswer, Stage, Unavailable};

use crate::{
    context::{Context, LongRead, PendingRequest},
    env::Env,
    group::{Batch, Group},
    leader::Leader,
    payments::{
        bundle::{Bundle, Read, Write},
        proposals::Waiter,
        unclaimed,
    },
};

/// An audit is sent a list of a cut's receipts up to the outbox's limit divided by this, which is about a megabyte.
const LISTED_SHARE: u64 = 60;

/// So many accounts are fetched together, and stay in the cache until they are read.
const PREFETCHED_READS: usize = 64;

impl Leader {
    /// What the entry holds, if it is a batch that this leader proposed. An index and a term name one entry.
    pub fn take_batch(&mut self, entry: &RaftEntry) -> Option<Batch> {
        if entry.term == self.term() { self.proposals.take_batch(entry.index) } else { None }
    }

    /// Answers the callers of the entry just applied.
    pub fn applied(&mut self, results: Vec<Result<Applied, Refusal>>, group: &mut Group, cx: &mut Context) {
        let has_credited = results.iter().any(|result| matches!(result, Ok(Applied::Delivered(_))));
        let proposal = self.proposals.applied(group.applied.index, &mut cx.batch_timer, &mut cx.env);
        assert_eq!(proposal.waiters.iter().map(Waiter::commands).sum::<usize>(), results.len());
        let mut results = results.into_iter();
        let is_suspect = self.rollback.suspects_fork(group);
        for waiter in proposal.waiters {
            if let Waiter::Writers(writes) = waiter {
                if is_suspect {
                    results.by_ref().take(writes.calls.len()).for_each(drop);
                    cx.returned.extend(writes.into_requests());
                } else {
                    self.answer_writes(writes, &mut results, group, cx);
                }
                continue;
            }
            let result = results.next().expect("a command has no result");
            match waiter {
                Waiter::Mark => self.archiving.write_marked_file(&group.shard, &mut cx.env),
                Waiter::Time => self.counting.applied(),
                Waiter::Compare => self.rollback.compared(),
                _ => self.archiving.applied(&waiter),
            }
            if let Waiter::Caller(request) = waiter {
                self.incoming.applied(&request);
                if let (Some((transfer, _)), Ok(Some((_, false)))) =
                    (request.op.payment(), result.as_ref().map(Applied::outcome))
                {
                    self.placement.load.count_transfer(transfer.from.key(), request.arrival());
                    self.archiving.forgetter.key_ages.note(transfer.id, cx.clock.time(cx.env.now));
                }
                match request.op {
                    _ if is_suspect => cx.returned.push(request),
                    Op::Peer(PeerOp::Copy { key, backup, cut })
                        if let (Ok(_), Some(serves)) =
                            (&result, group.shard.served().filter(|it| it.contains(key))) =>
                    {
                        let progress = Box::new(self.uploads.ask(backup, cut, group, &mut cx.env));
                        cx.env.output.answer(request.caller, Answer::Copy { serves, progress });
                    }
                    _ => answer(request, result, group, cx),
                }
            }
        }
        if is_suspect {
            return cx.returned.extend(proposal.reads.into_requests());
        }
        proposal.reads.bundles.into_iter().for_each(|reads| answer_reads(reads, group, cx));
        proposal.reads.singles.into_iter().for_each(|(account, request)| answer_read(account, request, group, cx));
        self.review_awaited_credits(has_credited, proposal.proposed, group, cx);
    }

    /// Takes one result for each call.
    fn answer_writes(
        &mut self,
        Bundle { mut origin, calls, .. }: Bundle<Write>,
        results: &mut impl Iterator<Item = Result<Applied, Refusal>>,
        group: &Group,
        cx: &mut Context,
    ) {
        let (latency, time) = (cx.env.now - origin.arrival, cx.clock.time(cx.env.now));
        let whole_wait = cx.callers_wait() + latency;
        for frame in calls.chunk_by(|one, next| one.client == next.client) {
            cx.env.output.expect_answers(frame[0].client, origin.token, frame.len());
            for (call, result) in frame.iter().zip(&mut *results) {
                let (transfer, outcome, replayed) = match (&call.ask, result) {
                    (Write::Pay { transfer, .. }, Ok(Applied::Paid { outcome, replayed })) => {
                        (transfer, outcome, replayed)
                    }
                    (&Write::Open { account, .. }, Ok(Applied::Opened { created })) => {
                        cx.env.output.answer(origin.caller(call), answer_opening(account, created, group));
                        continue;
                    }
                    (_, result) => {
                        answer(origin.single_out(*call), result, group, cx);
                        continue;
                    }
                };
                if !replayed {
                    self.placement.load.count_transfer(transfer.from.key(), origin.arrival);
                    self.archiving.forgetter.key_ages.note(transfer.id, time);
                }
                cx.load.record_payment(cx.batch_timer.wait_at_short_beats(whole_wait));
                cx.env.metrics.paid(outcome, replayed, latency);
                cx.env.output.answer(origin.caller(call), Answer::Paid { outcome, replayed });
            }
        }
    }

    /// Hands back the requests whose payee has moved, and answers those whose credit has come in an entry that was `proposed` then.
    fn review_awaited_credits(&mut self, has_credited: bool, proposed: Duration, group: &Group, cx: &mut Context) {
        if group.shard.giving().is_some_and(Giving::is_sealed) {
            let has_moved =
                |request: &mut PendingRequest| request.op.key().is_some_and(|payee| !group.shard.serves(payee));
            cx.returned.extend(self.awaiting_credit.extract_if(.., has_moved));
        }
        if has_credited {
            let is_credited = |request: &mut PendingRequest| match request.op {
                Op::Data(DataOp::AwaitCredit { payee, receipt }) => group.shard.is_credited(payee, receipt),
                _ => false,
            };
            for request in Vec::from_iter(self.awaiting_credit.extract_if(.., is_credited)) {
                match request.arrival() < proposed {
                    true => cx.env.output.answer(request.caller, Answer::Done),
                    false => self.tell(Answer::Done, request, &mut cx.env),
                }
            }
        }
    }
}

/// Turns the result of a command into its caller's answer.
fn answer(request: PendingRequest, result: Result<Applied, Refusal>, group: &Group, cx: &mut Context) {
    let is_claim = request.op.payment().is_some_and(|(transfer, _)| transfer.from.is_register());
    if let (Ok(Some((outcome, replayed))), false) = (result.as_ref().map(Applied::outcome), is_claim) {
        cx.load.record_payment(cx.callers_wait() + cx.batch_timer.wait_at_short_beats(cx.env.now - request.arrival()));
        cx.env.metrics.paid(outcome, replayed, cx.env.now - request.arrival());
    }
    let answer = match (result, &request.op) {
        (Ok(Applied::Paid { outcome, replayed }), _) => Answer::Paid { outcome, replayed },
        (Ok(Applied::Ruled(ruled)), _) => Answer::Ruled(ruled),
        (Ok(Applied::Detailed(detailed)), _) => Answer::Detailed(detailed),
        (Err(Refusal::NoAccount), _) => Answer::Account(None),
        (Ok(Applied::Opened { created }), Op::Data(op)) if let Some((account, _)) = op.opening() => {
            answer_opening(account, created, group)
        }
        (Ok(Applied::Opened { created }), _) => Answer::Opened { created },
        (Ok(Applied::Frozen(account)), _) => Answer::account(account.map(|account| *account)),
        (Ok(Applied::Labelled(version)), _) => Answer::Find(ledger::FindAnswer::LabelsVersion(version).into()),
        (Ok(Applied::Released { was_open }), _) => Answer::Released { was_open },
        (Ok(Applied::Delivered(prefix)), _) => Answer::Delivered(prefix),
        (Ok(Applied::Paused(prefix)), _) => Answer::Salvage(SalvageAnswer::Paused(vec![prefix])),
        (Ok(Applied::Resumed(prefix)), _) => Answer::Salvage(SalvageAnswer::Resumed(prefix)),
        (Ok(Applied::Staged { next }), _) => Answer::Staged {
            next,
            ready: group.keeps_up(&cx.env),
            is_booked: cx.budget.is_booked(cx.env.now),
            unarchived: group.shard.unarchived(),
        },
        (Ok(Applied::Done), Op::Peer(PeerOp::Import { handoff, .. })) => {
            cx.env.output.note(Note::Handoff { handoff: **handoff, stage: Stage::Activated });
            Answer::Routes(group.route().into_iter().collect())
        }
        (Ok(Applied::Done), &Op::Peer(PeerOp::Cut { key, number })) => match group.shard.served() {
            Some(serves) if serves.contains(key) => report_cut(serves, group.shard.cut(number), &cx.env),
            _ => return cx.returned.push(request),
        },
        (Ok(Applied::Done), Op::Peer(PeerOp::IsUnsealed { handoff, .. }))
            if !group.shard.giving().is_some_and(|it| it.handoff() == **handoff && !it.is_sealed()) =>
        {
            Answer::Conflict("the split has been sealed, or has ended".into())
        }
        (Ok(Applied::Done), Op::Peer(PeerOp::Cashiers { under, top_up })) => {
            match unclaimed::report(*under, top_up.as_deref(), &group.shard) {
                Some(keys) => Answer::Cashiers(keys.into()),
                None => return cx.returned.push(request),
            }
        }
        (Ok(Applied::Done), Op::Peer(PeerOp::Copy { .. })) => return cx.returned.push(request),
        (Ok(Applied::Done), _) => Answer::Done,
        (Err(Refusal::Forgotten), op) if let Some((Transfer { from, id, .. }, _)) = op.payment() => {
            return cx.search(Query::Outcome { payer: from, id }, request, &group.shard);
        }
        (Err(Refusal::OtherVersion(version)), _) => Answer::OtherVersion(version),
        (Err(Refusal::MarkForgotten), _) if let Some(mark) = request.refund_mark() => {
            return cx.search(mark, request, &group.shard);
        }
        (Err(Refusal::OutOfTurn(Rejection::HoldNotOpen)), _) if let Some(hold) = request.unchecked_hold() => {
            return cx.search(hold, request, &group.shard);
        }
        (Err(Refusal::OpenerForgotten), _) => Answer::OpenerForgotten,
        (Err(Refusal::Untimely), _) => Answer::Retry(Unavailable::Crowded),
        (Err(Refusal::Paused), _) => Answer::Retry(Unavailable::Paused),
        (
            Err(
                refusal @ (Refusal::PayeeElsewhere
                | Refusal::Undecided
                | Refusal::OutOfTurn(_)
                | Refusal::AmountUntold
                | Refusal::SharesMisfit),
            ),
            _,
        ) => Answer::Invalid(refusal.to_string()),
        (Err(Refusal::Outdated), _) => Answer::Retry(Unavailable::Outdated),
        (Err(Refusal::Spoiled { parcel }), Op::Peer(PeerOp::Import { is_sealed: true, .. })) => {
            Answer::SpoiledInPart { parcel, digests: group.shard.staged_digests() }
        }
        (Err(Refusal::Spoiled { parcel }), _) => Answer::Spoiled { parcel },
        (Err(Refusal::PayeeUnchecked), _) if request.is_unanswered() => Answer::Retry(Unavailable::Unreachable),
        // A seal was applied first, and the payer or the payee has moved to another shard.
        (Err(Refusal::NotOwner | Refusal::PayeeUnchecked), _) => return cx.returned.push(request),
        (Err(refusal), _) => Answer::Conflict(refusal.to_string()),
    };
    cx.env.output.answer(request.caller, answer);
}

fn answer_reads(Bundle { mut origin, calls, .. }: Bundle<Read>, group: &Group, cx: &mut Context) {
    for calls in calls.chunks(PREFETCHED_READS) {
        group.shard.prefetch_accounts(calls.iter().map(|call| call.ask.0));
        for call in calls {
            match group.shard.wallet(call.ask.0) {
                Ok(wallet) => cx.env.output.answer(origin.caller(call), Answer::wallet(wallet)),
                Err(_) => cx.returned.push(origin.single_out(*call)),
            }
        }
    }
}

/// An account is closed for good, so it does not matter whether a later command of the same entry has closed it.
fn answer_opening(account: AccountId, created: bool, group: &Group) -> Answer {
    if !created && matches!(group.shard.account(account), Ok(Some(it)) if it.closed) {
        return Answer::Conflict("that account has been closed, and cannot be opened again; choose another id".into());
    }
    Answer::Opened { created }
}

fn answer_feed(request: PendingRequest, group: &Group, cx: &mut Context) {
    if request.op.feed_query().is_some_and(|query| query.want != Want::Present) {
        return cx.read_in_turn(request.token, LongRead::Feed(group.id, Box::new(request)));
    }
    let cluster = cx.env.cluster_config().cluster.0;
    match request.op.feed_query().map(|query| group.shard.read_feed(query, cluster, &mut 0)) {
        Some(FeedProgress::Done(present)) => cx.env.output.answer(request.caller, Answer::Feed(present.into())),
        Some(FeedProgress::NotHere) => cx.returned.push(request),
        _ => cx.env.output.answer(request.caller, Answer::Retry(Unavailable::Searching)),
    }
}

fn answer_read(account: Option<AccountId>, request: PendingRequest, group: &Group, cx: &mut Context) {
    if let Some(answer) = request.unlogged_answer {
        return cx.env.output.answer(request.caller, *answer);
    }
    if let Op::Data(DataOp::Find(_)) = request.op {
        return cx.read_in_turn(request.token, LongRead::Statement(group.id, Box::new(request)));
    }
    let Some(account) = account else { return answer_feed(request, group, cx) };
    match group.shard.wallet(account) {
        Ok(_) if let Op::Data(DataOp::Search(Query::Statement { .. })) = request.op => {
            cx.read_in_turn(request.token, LongRead::Statement(group.id, Box::new(request)))
        }
        Ok(_) if let Op::Data(DataOp::Search(query)) = request.op => cx.search(query, request, &group.shard),
        Ok(_) if let Op::Data(DataOp::ReadHold { id, .. }) = request.op => {
            let is_open = group.shard.has_open_hold(account, id);
            let answer = if is_open { Answer::HoldIsOpen } else { Answer::Released { was_open: false } };
            cx.env.output.answer(request.caller, answer)
        }
        Ok(wallet) if let Op::Data(DataOp::ReadCaps(_)) = request.op => {
            let caps = wallet.map(|it| (it.account.sequence, group.shard.cap_totals(account)));
            cx.env.output.answer(request.caller, Answer::Caps(caps))
        }
        Ok(wallet) => cx.env.output.answer(request.caller, Answer::wallet(wallet)),
        Err(_) => cx.returned.push(request),
    }
}

fn report_cut(serves: Prefix, cut: Option<&Cut>, env: &Env) -> Answer {
    let Some(cut) = cut else { return Answer::Cut { serves, sums: None } };
    let streams = (cut.receipts() > env.config.limits.outbox_receipts / LISTED_SHARE).then(|| cut.streams());
    let sums = if streams.is_some() { cut.sums.clone() } else { cut.listed().into() };
    Answer::FullCut(wire::FullCut { serves, reserved: sums.reserved.clone(), sums, streams }.into())
}
