//! Turns each request into a command for the log, and the command's result into an answer.
//!
//! **Invariant:** every answer about money comes from an entry that was proposed after the request arrived, at the
//! moment that it is applied. A leader that has been deposed without knowing it can commit nothing, so it can answer
//! nothing. What is said without an entry is "try again", "go on", or a fact that stays true once it is.

use ledger::{
    Absence, AccountId, Applied, Command, Cut, Giving, Handoff, Outcome, Payee, Prefix, Query, Refusal, Shard, Step,
    Terms, Transfer,
};
use wire::{AdminOp, Answer, DataOp, Note, Op, PeerOp, Stage, Unavailable};

use super::Leader;
use crate::{
    context::{Context, LongRead, PendingRequest},
    env::Env,
    group::Group,
    holds::{expiry::awaits_expiry, openings::needs_timer},
    payments::{proposals::Waiter, timeouts::FUTURE_TOLERANCE},
};

/// An audit is sent a list of a cut's receipts up to the outbox's limit divided by this, which is about a megabyte.
const LISTED_SHARE: u64 = 60;

impl Leader {
    /// Takes a request that the routes say this shard owns. Ownership is checked for real when the entry is applied.
    pub fn take(&mut self, request: PendingRequest, group: &mut Group, cx: &mut Context) {
        let shard = &group.shard;
        // An `Err` is an answer that needs no entry.
        let command = match &request.op {
            _ if let Some(reason) = self.objection(group) => Err(Answer::Retry(reason)),
            // Only a founder's groups are ever short of voters: a replacement is promoted before any leaves.
            _ if group.consensus.roster().voters.len() < cx.env.cluster_config().replicas.into() => {
                Err(Answer::Retry(Unavailable::TooFewNodes))
            }
            // A key that an earlier release took still gets its first outcome.
            op if let Some((Transfer { id, from, .. }, _)) = op.payment()
                && let Err(invalid) = id.validate()
                && shard.is_new(from, id, request.absence) =>
            {
                Err(Answer::Invalid(invalid.to_string()))
            }
            // Only a repeat could be applied, so nothing else is worth an entry.
            op if request.is_unanswered()
                && op.payment().is_some_and(|(it, _)| shard.is_new(it.from, it.id, request.absence)) =>
            {
                Err(Answer::Retry(Unavailable::Unreachable))
            }
            &Op::Data(DataOp::Pay(transfer)) => {
                match self.reason_to_defer(transfer, Terms::NONE, request.absence, group, cx) {
                    Some(reason) => Err(Answer::Retry(reason)),
                    None => Ok(Command::Pay {
                        transfer,
                        payee: request.checked.unwrap_or(Payee::Unchecked),
                        absence: request.absence,
                    }),
                }
            }
            Op::Data(DataOp::PayWith(instruction)) => {
                match self.reason_to_defer(instruction.transfer, &instruction.terms, request.absence, group, cx) {
                    Some(reason) => Err(Answer::Retry(reason)),
                    None if instruction.terms.opens_hold().is_some() && needs_timer(instruction.transfer.id, cx) => {
                        Ok(Command::OpenTimedHold { instruction: instruction.clone(), absence: request.absence })
                    }
                    None => Ok(Command::PayWith {
                        instruction: instruction.clone(),
                        payee: request.checked.unwrap_or(Payee::Unchecked),
                        absence: request.absence,
                        findings: request.findings.clone().unwrap_or_default(),
                    }),
                }
            }
            &Op::Data(DataOp::Open { account, currency } | DataOp::OpenAs { account, currency, .. }) => {
                match request.checked {
                    // Opening an account again takes no memory.
                    Some(Payee::Holds(_)) if !has_memory(group, cx) && shard.currency_of(account).is_none() => {
                        Err(Answer::Retry(Unavailable::OutOfMemory))
                    }
                    Some(Payee::Holds(_)) if let Op::Data(DataOp::OpenAs { opener, .. }) = request.op => {
                        Ok(Command::OpenAs { account, currency, opener })
                    }
                    Some(Payee::Holds(_)) => {
                        answer_probe(&request, account, shard).map(|()| Command::Open { account, currency })
                    }
                    Some(Payee::Missing) => Err(Answer::UnknownCurrency),
                    Some(Payee::Unchecked) | None => Err(Answer::Retry(Unavailable::Unreachable)),
                }
            }
            &Op::Data(DataOp::Issue { currency, supply }) => {
                answer_probe(&request, AccountId::reserve(currency), shard)
                    .map(|()| Command::Issue { currency, supply })
            }
            &Op::Data(DataOp::IssueAs { currency, supply, opener }) => {
                Ok(Command::IssueAs { currency, supply, opener })
            }
            &Op::Data(DataOp::ReleaseHold { account, id }) => Ok(Command::ReleaseHold { account, id }),
            // Versions only rise, so that the account has reached this one stays true.
            Op::Data(DataOp::SetFrozen(probe))
                if let (Some(named), Ok(Some(account))) = (probe.probed_version(), shard.account(probe.account))
                    && account.version >= named =>
            {
                Err(Answer::OtherVersion(account.version))
            }
            &Op::Data(DataOp::SetFrozen(change)) => Ok(Command::SetFrozen(change)),
            Op::Data(DataOp::Read(account) | DataOp::ReadHold { account, .. })
            | Op::Peer(PeerOp::CurrencyOf(account)) => {
                self.placement.count_read(account.key(), &request);
                return self.proposals.read(*account, request);
            }
            Op::Data(DataOp::Search(query)) => {
                self.placement.count_read(query.account().key(), &request);
                return self.proposals.read(query.account(), request);
            }
            &Op::Data(DataOp::AwaitCredit { payee, receipt }) if shard.is_credited(payee, receipt) => Err(Answer::Done),
            Op::Data(DataOp::AwaitCredit { .. }) => return self.awaiting_credit.push(request),
            Op::Admin(AdminOp::Split(_) | AdminOp::Merge(_)) | Op::Peer(PeerOp::Expect(_))
                if group.consensus.is_overruled() =>
            {
                Err(Answer::Retry(self.rollback.reason_to_wait()))
            }
            Op::Admin(AdminOp::Split(_) | AdminOp::Merge(_)) => {
                return self.planner.request(request, group, &mut cx.placing());
            }
            Op::Peer(PeerOp::Deliver(_)) => return self.incoming.push(request),
            // A member that has not been made by its node's next reboot never is, and an election after a power cut needs
            // every member. So a new group agrees to its split, and is sent a parcel, only once they all exist.
            Op::Peer(PeerOp::Expect(_)) if shard.marker().is_none() && !group.consensus.have_all_started() => {
                return self.awaiting_members.push(request);
            }
            Op::Peer(PeerOp::Expect(handoff)) => Ok(Step::Expect(**handoff).into()),
            // No route names a new group, so its node passes for ready, and an operator may go on to restart the next.
            Op::Peer(PeerOp::Import { is_sealed: false, .. })
                if shard.marker().is_none() && self.repair.is_refused_by_a_voter(group, &cx.env) =>
            {
                Err(Answer::Conflict("a node of the new shard has been rebooted or wiped; try again".into()))
            }
            // The giver aborts unless room is made soon.
            Op::Peer(PeerOp::Import { handoff, is_sealed: false, .. }) if overfills_a_node(**handoff, group, cx) => {
                Err(Answer::Retry(Unavailable::Overloaded))
            }
            Op::Peer(PeerOp::Import { handoff, parcel, .. }) => {
                let handoff = **handoff;
                let taking = shard.taking().filter(|taking| taking.handoff() == handoff);
                let parcel =
                    taking.map_or_else(|| (**parcel).clone(), |it| self.parcel_dedup.admit(handoff, it.next(), parcel));
                Ok(Step::Import { handoff, parcel }.into())
            }
            Op::Peer(PeerOp::Load(_)) => Err(self.placement.report_load(group, &mut cx.placing())),
            Op::Peer(PeerOp::Copy { .. }) if !self.rollback.has_passed(shard) => {
                Err(Answer::Retry(self.rollback.reason_to_wait()))
            }
            &Op::Peer(PeerOp::Cut { number, .. } | PeerOp::Copy { cut: number, .. }) => Ok(Command::Cut(number)),
            &Op::Peer(PeerOp::EndCopy { backup, .. }) => {
                self.uploads.end(backup, &mut group.shard);
                Err(Answer::Done)
            }
            Op::Peer(PeerOp::Cursors { number, streams, .. }) => {
                Err(Answer::Cursors(shard.cut(*number).map(|cut| (cut.sums.marker, cut.cursors(streams)))))
            }
            Op::Peer(PeerOp::InFlight { .. }) => return self.backlog_sums.push(request),
            Op::Data(DataOp::Routes | DataOp::Cluster | DataOp::WhoLeads { .. })
            | Op::Admin(
                AdminOp::Audit
                | AdminOp::Backup(_)
                | AdminOp::Tokens
                | AdminOp::PutToken(..)
                | AdminOp::TokensAfter(_)
                | AdminOp::TokenAt(..)
                | AdminOp::PutTokenAt(..)
                | AdminOp::Status
                | AdminOp::SetPolicy(_)
                | AdminOp::EditPolicy(_)
                | AdminOp::EditPolicyIf(..),
            )
            | Op::Peer(PeerOp::CheckedImport { .. })
            | Op::Admin(
                AdminOp::Upgrade(_)
                | AdminOp::NodeRecords
                | AdminOp::ReceiverRoster(_)
                | AdminOp::Reach(_)
                | AdminOp::StatusOf(_)
                | AdminOp::Census,
            )
            | Op::Peer(PeerOp::Census(_))
            | Op::Admin(
                AdminOp::Assign(..)
                | AdminOp::AssignIf(..)
                | AdminOp::Trust(_)
                | AdminOp::TrustBrokenLogs(_)
                | AdminOp::TrustWithout(_)
                | AdminOp::TrustWithoutArchive(_),
            )
            | Op::Peer(PeerOp::Capacity | PeerOp::Keep(_) | PeerOp::Release { .. } | PeerOp::CurrenciesOf(_)) => {
                unreachable!("a leader was given a request that the node itself should have answered")
            }
        };
        match command {
            Ok(command) => self.proposals.push(command, Waiter::Caller(request)),
            Err(answer) => cx.env.output.answer(request.caller, answer),
        }
    }

    /// Why a transfer must be tried again later. A repeat never must: it adds no receipt and no history.
    fn reason_to_defer(
        &mut self,
        transfer: Transfer,
        terms: &Terms,
        absence: Absence,
        group: &Group,
        cx: &Context,
    ) -> Option<Unavailable> {
        let (shard, env) = (&group.shard, &cx.env);
        let mut others = terms.legs(transfer).map(|leg| leg.to.key()).filter(|&payee| !shard.serves(payee));
        let (date, latest) = (transfer.id.date().minus(FUTURE_TOLERANCE), cx.clock.latest_possible());
        let reason = if latest.is_some_and(|latest| date > latest) {
            Unavailable::FutureId
        } else if latest.is_none() && Some(date) > cx.clock.kept() {
            Unavailable::NoOwner
        } else if awaits_expiry(transfer, terms, &self.proposals, shard, cx) {
            Unavailable::Crowded
        } else if terms.opens_hold().is_some() && !has_memory(group, cx) {
            Unavailable::OutOfMemory
        } else if let Some(reason) = others.find_map(|payee| self.receipts.admit(payee, shard.receipts(), env).err()) {
            reason
        } else if !self.archiving.admits_transfer(terms, group, cx) {
            Unavailable::ArchiveBehind
        } else {
            return None;
        };
        shard.is_new(transfer.from, transfer.id, absence).then_some(reason)
    }

    /// Answers the callers of the entry just applied.
    pub fn applied(&mut self, results: Vec<Result<Applied, Refusal>>, group: &mut Group, cx: &mut Context) {
        let has_credited = results.iter().any(|result| matches!(result, Ok(Applied::Delivered(_))));
        let proposal = self.proposals.applied(group.applied.index, &mut cx.batch_timer, &mut cx.env);
        assert_eq!(proposal.waiters.len(), results.len());
        for (waiter, result) in proposal.waiters.into_iter().zip(results) {
            match waiter {
                Waiter::Mark => self.archiving.write_marked_file(&group.shard, &mut cx.env),
                Waiter::Expiry => self.expiry.applied(),
                Waiter::Timers => self.timers.applied(),
                Waiter::Compare => self.rollback.compared(),
                _ => self.archiving.applied(&waiter),
            }
            if let Waiter::Caller(request) = waiter {
                self.incoming.applied(&request);
                if let (Some((transfer, _)), Ok(Applied::Paid { replayed: false, .. })) =
                    (request.op.payment(), &result)
                {
                    self.placement.load.count_transfer(transfer.from.key(), request.arrival());
                }
                if let Ok(Applied::Paid { outcome: Outcome::Held { expires }, replayed: false }) = result {
                    self.timers.openings.opened(&request, expires, &group.shard, cx);
                }
                match request.op {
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
        for (account, request) in proposal.reads {
            match group.shard.account(account) {
                Ok(_) if let Op::Data(DataOp::Search(Query::Statement { .. })) = request.op => {
                    cx.read_in_turn(request.token, LongRead::Statement(group.id, Box::new(request)))
                }
                Ok(_) if let Op::Data(DataOp::Search(query)) = request.op => cx.search(query, request, &group.shard),
                Ok(_) if let Op::Data(DataOp::ReadHold { id, .. }) = request.op => {
                    let is_open = group.shard.has_open_hold(account, id);
                    let answer = if is_open { Answer::HoldIsOpen } else { Answer::Released { was_open: false } };
                    cx.env.output.answer(request.caller, answer)
                }
                Ok(account) => cx.env.output.answer(request.caller, Answer::Account(account)),
                Err(_) => cx.returned.push(request),
            }
        }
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
            self.awaiting_credit
                .extract_if(.., is_credited)
                .for_each(|request| cx.env.output.answer(request.caller, Answer::Done));
        }
    }
}

/// Whether the shard may open another account or hold. A follower must apply whatever is committed, so the leader refuses for it.
fn has_memory(group: &Group, cx: &Context) -> bool {
    let roster = group.consensus.roster();
    !cx.rooms.restraint(roster).refuses_accounts && !roster.members().any(|member| cx.is_out_of_memory(&member.addr))
}

/// Keeps a probe out of the log unless its account exists, so that it creates nothing. `NotOpen` may be stale, since it only
/// tells the caller to go on.
fn answer_probe(request: &PendingRequest, account: AccountId, shard: &Shard) -> Result<(), Answer> {
    if !request.caller.is_tagged() || shard.currency_of(account).is_some() {
        return Ok(());
    }
    Err(Answer::NotOpen { since: Some(shard.opener_count(account.key())) })
}

/// Turns the result of a command into its caller's answer.
fn answer(request: PendingRequest, result: Result<Applied, Refusal>, group: &Group, cx: &mut Context) {
    let answer = match (result, &request.op) {
        (Ok(Applied::Paid { outcome, replayed }), _) => {
            cx.load.record_payment(cx.callers_wait() + (cx.env.now - request.arrival()));
            cx.env.metrics.paid(outcome, replayed, cx.env.now - request.arrival());
            Answer::Paid { outcome, replayed }
        }
        (Ok(Applied::Opened { created }), _) => Answer::Opened { created },
        (Ok(Applied::Frozen(account)), _) => Answer::Account(account.map(|account| *account)),
        (Ok(Applied::Released { was_open }), _) => Answer::Released { was_open },
        (Ok(Applied::Delivered(prefix)), _) => Answer::Delivered(prefix),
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
        (Ok(Applied::Done), Op::Peer(PeerOp::Copy { .. })) => return cx.returned.push(request),
        (Ok(Applied::Done), _) => Answer::Done,
        (Err(Refusal::Forgotten), op) if let Some((Transfer { from, id, .. }, _)) = op.payment() => {
            return cx.search(Query::Outcome { payer: from, id }, request, &group.shard);
        }
        (Err(Refusal::OtherVersion(version)), _) => Answer::OtherVersion(version),
        (Err(Refusal::MarkForgotten), _) if let Some((refund, id)) = request.refund() => {
            return cx.search(Query::RefundMark { refunder: refund.from, payer: refund.to, id }, request, &group.shard);
        }
        (Err(Refusal::OpenerForgotten), _) => Answer::OpenerForgotten,
        (Err(Refusal::Outdated), _) => Answer::Retry(Unavailable::Outdated),
        (Err(Refusal::Spoiled { parcel }), _) => Answer::Spoiled { parcel },
        (Err(Refusal::PayeeUnchecked), _) if request.is_unanswered() => Answer::Retry(Unavailable::Unreachable),
        // A seal was applied first, and the payer or the payee has moved to another shard.
        (Err(Refusal::NotOwner | Refusal::PayeeUnchecked), _) => return cx.returned.push(request),
        (Err(refusal), _) => Answer::Conflict(refusal.to_string()),
    };
    cx.env.output.answer(request.caller, answer);
}

fn report_cut(serves: Prefix, cut: Option<&Cut>, env: &Env) -> Answer {
    match cut {
        Some(cut) if cut.receipts() <= env.config.limits.outbox_receipts / LISTED_SHARE => {
            Answer::Cut { serves, sums: Some(cut.listed().into()) }
        }
        Some(cut) => Answer::Backlog { serves, sums: cut.sums.clone(), streams: cut.streams() },
        None => Answer::Cut { serves, sums: None },
    }
}

/// Whether a voter of the receiver is on a full node. One that also holds the giver gets its room back when the handoff ends.
fn overfills_a_node(handoff: Handoff, receiver: &Group, cx: &Context) -> bool {
    let giver = cx.hints.routes().get(handoff.moving().first());
    let gives =
        |node: &wire::Addr| giver.is_some_and(|route| route.roster.voters.iter().any(|voter| voter.addr == *node));
    receiver.consensus.roster().voters.iter().any(|voter| cx.rooms.is_full(&voter.addr) && !gives(&voter.addr))
}
