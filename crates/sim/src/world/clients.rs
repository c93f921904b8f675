//! The clients, and the record of all that they asked and were told.

use std::{hash::Hash, time::Duration};

use check::{Audit, Freeze, History, Open, Paid, Payment, Read, Release, Settlement};
use client::{Ask, Commit, Error, Held, Opened, PayError, Reply, Session, Wait};
use ledger::{
    Account, AccountId, Currency, Entry, Instruction, MAX_OPENERS, Outcome, Period, Query, Record, Rejection, Total,
};

use wire::TokenId;

use super::{Party, World, network::Message};
use crate::{Failure, Path};

/// An operator gives up on a split, a merge, a drain or an audit, and a caller on a key whose date has not come.
/// Every other call waits for as long as the run lasts.
const OPERATOR_TIMEOUT: Duration = Duration::from_secs(2);

#[derive(Clone, Debug)]
pub struct Call {
    pub client: usize,
    pub ask: Ask,
    pub token: TokenId,
    pub start: Duration,
    /// Whether it is a transfer whose key was dated in the true future. It is sent again when that date comes.
    pub is_early: bool,
    pub reply: Option<(Duration, Reply)>,
    /// When the payee of a transfer was known to have the money.
    pub settled: Option<Duration>,
}

impl Call {
    pub fn is_open(&self) -> bool {
        match (self.ask.payment(), &self.reply) {
            (Some((.., Wait::Settled)), Some((_, Reply::Paid(Ok(_))))) => self.settled.is_none(),
            (_, reply) => reply.is_none(),
        }
    }

    /// The account that it opens, which for a currency is the reserve.
    fn opens(&self) -> Option<AccountId> {
        match self.ask {
            Ask::Open(account, _) | Ask::EnsureOpen(account, _) => Some(account),
            Ask::Issue(currency, _) => Some(AccountId::reserve(currency)),
            _ => None,
        }
    }

    /// What its debit has left unpaid, and refundable.
    pub fn remainders(&self) -> (u64, u64) {
        if let Some((_, Reply::Paid(Ok(commit)))) = &self.reply
            && let Outcome::Committed { .. } = commit.outcome()
        {
            (commit.unpaid, commit.refundable)
        } else {
            (0, 0)
        }
    }

    /// What its answer said of pockets, caps and its hold.
    pub fn effects(&self) -> ledger::Effects {
        match &self.reply {
            Some((_, Reply::Paid(Ok(commit)))) => commit.effects().clone(),
            Some((_, Reply::Held(Ok(held)))) => ledger::Effects { drawn: held.drawn.clone(), ..Default::default() },
            _ => Default::default(),
        }
    }

    /// The outcome of a transfer or of opening a hold, once it is known.
    pub fn paid(&self) -> Option<Paid> {
        let (at, reply) = self.reply.as_ref()?;
        let (outcome, replayed) = match *reply {
            Reply::Held(Ok(Held { expires, replayed, .. })) => (Outcome::Held { expires }, replayed),
            Reply::Paid(Ok(ref commit)) => (commit.outcome(), commit.replayed),
            Reply::Paid(Err(ref error)) | Reply::Held(Err(ref error)) => {
                error.rejection().map(|(reason, replayed)| (Outcome::Rejected(reason), replayed))?
            }
            _ => return None,
        };
        Some(Paid { at: (*at).into(), outcome, replayed })
    }
}

/// What is asked for, if it is a payment or a new hold.
pub fn instruction(ask: &Ask) -> Option<ledger::Instruction> {
    let payment = || ask.payment().map(|(transfer, terms, _)| ledger::Instruction { transfer, terms: terms.clone() });
    ask.opening_of_hold().or_else(payment)
}

/// Each call's tag is its place in [`World::calls`].
pub type Client = Session<usize>;

impl World {
    /// Starts a call, and returns its place in [`World::calls`].
    pub fn ask(&mut self, client: usize, ask: Ask) -> Result<usize, Failure> {
        let is_operator = matches!(
            ask,
            Ask::Split(_) | Ask::Merge(_) | Ask::Audit | Ask::Assign(..) | Ask::Backup(..) | Ask::Upgrade(_)
        );
        let timeout = if is_operator || self.is_early(&ask) { OPERATOR_TIMEOUT } else { Duration::from_hours(1) };
        self.ask_within(client, ask, timeout)
    }

    fn is_early(&self, ask: &Ask) -> bool {
        ask.payment().is_some_and(|(transfer, ..)| transfer.id.date() > self.date())
    }

    pub(crate) fn ask_within(&mut self, client: usize, ask: Ask, timeout: Duration) -> Result<usize, Failure> {
        self.ask_as(TokenId::NONE, client, ask, timeout)
    }

    pub(super) fn ask_as(
        &mut self,
        token: TokenId,
        client: usize,
        ask: Ask,
        timeout: Duration,
    ) -> Result<usize, Failure> {
        let (call, is_early, deadline) = (self.calls.len(), self.is_early(&ask), self.now + timeout);
        self.trace(|| format!("c{client} asks #{call}: {ask:?}"));
        self.calls.push(Call {
            client,
            ask: ask.clone(),
            token,
            start: self.now,
            is_early,
            reply: None,
            settled: None,
        });
        self.open_calls += 1;
        self.clients[client].start_for(token, self.now, ask, deadline, call);
        self.drain_client(client)?;
        Ok(call)
    }

    /// Takes up a call that its caller gave up. To the checker it is one operation, which must have a final answer.
    pub(crate) fn resume(&mut self, number: usize) -> Result<(), Failure> {
        let call = &mut self.calls[number];
        call.reply = None;
        self.open_calls += 1;
        let client = call.client;
        self.clients[client].start(self.now, call.ask.clone(), self.now + Duration::from_hours(1), number);
        self.drain_client(client)
    }

    pub fn calls(&self) -> &[Call] {
        &self.calls
    }

    pub fn client(&self, client: usize) -> &Client {
        &self.clients[client]
    }

    pub fn open_calls(&self) -> usize {
        self.open_calls
    }

    /// Makes clients send calls through a node that they are connected to while they connect to a leader, as they do with TLS.
    pub fn dial_aside(&mut self) {
        self.clients.iter_mut().for_each(|client| client.set_dialling(client::Dialling::Aside));
    }

    pub(super) fn drain_client(&mut self, client: usize) -> Result<(), Failure> {
        let frames = match self.clients_linger {
            true => self.clients[client].frames(self.now),
            false => self.clients[client].requests().map(|(to, request)| (to, vec![request])).collect(),
        };
        let ((by_client, in_order), due) =
            (&mut self.client_ticks, self.clients[client].next_tick().unwrap_or(Duration::MAX));
        in_order.remove(&(std::mem::replace(&mut by_client[client], due), client));
        in_order.insert((due, client));
        for (to, requests) in frames {
            for request in requests {
                self.send(Party::Client(client), Party::Node(Party::node_at(&to)), Message::Request(request));
            }
        }
        for (call, reply) in self.clients[client].replies().collect::<Vec<_>>() {
            self.trace(|| format!("c{client} hears #{call}: {reply:?}"));
            (self.now, call).hash(&mut self.fingerprint);
            let Some(reply) = self.divert_to_consumer(call, reply) else { continue };
            self.count_reply(call, &reply)?;
            let call = &mut self.calls[call];
            match (&call.ask, reply) {
                (Ask::Pay(..) | Ask::PayWith(..), Reply::Settled(_)) => call.settled = Some(self.now),
                (_, reply) => call.reply = Some((self.now, reply)),
            }
            self.open_calls -= usize::from(!call.is_open());
        }
        self.check_breakers(client)
    }

    /// Only one call may be told that it created an account. Another may be told that it did not only if some call may have.
    fn judge_opening(&mut self, number: usize, created: bool) -> Result<(), Failure> {
        let call = &self.calls[number];
        let account = call.opens().expect("a call that opens nothing was told that it had");
        let may_have = |(other, call): (usize, &Call)| {
            let has_not = matches!(call.reply, Some((_, Reply::Opened(Ok(_) | Err(Error::Conflict(_))))));
            call.opens() == Some(account) && (matches!(call.ask, Ask::EnsureOpen(..)) || other != number && !has_not)
        };
        let is_right = match created {
            true => self.created.insert(account),
            false => {
                self.created.contains(&account)
                    || self.inheritance.is_some()
                    || self.calls.iter().enumerate().any(may_have)
            }
        };
        is_right.then_some(()).ok_or_else(|| Failure::Senseless(format!("created: {created} to {:?}", call.ask)))
    }

    /// Whether the cluster began in a format without openers, or enough other openings have overlapped with this one.
    fn may_forget_opener(&self, number: usize) -> bool {
        let start = self.calls[number].start;
        let overlaps = |call: &&Call| call.opens().is_some() && call.reply.as_ref().is_none_or(|(at, _)| *at >= start);
        self.calls.iter().filter(overlaps).count() > MAX_OPENERS
    }

    /// The accounts of which a closing has been asked for, and not rejected, in this world or in one that it was restored from.
    pub(super) fn may_be_closed(&self) -> impl Iterator<Item = AccountId> {
        let closings = self.calls.iter().filter_map(|call| {
            let (transfer, terms, _) = call.ask.payment()?;
            let is_rejected = matches!(call.reply, Some((_, Reply::Paid(Err(PayError::Rejected { .. })))));
            (terms.rules().closes && !is_rejected).then_some(transfer.from)
        });
        closings.chain(self.inheritance.iter().flat_map(|it| it.may_be_closed.iter().copied()))
    }

    fn count_reply(&mut self, call: usize, reply: &Reply) -> Result<(), Failure> {
        if let (Some((transfer, ..)), Reply::Paid(Ok(commit))) = (self.calls[call].ask.payment(), reply) {
            self.count_late_key(transfer, commit.replayed);
        }
        if let (Ask::PayWith(instruction, _), Reply::Paid(paid)) = (self.calls[call].ask.clone(), reply) {
            self.count_terms(instruction.transfer, &instruction.terms, paid);
        }
        let path = match reply {
            _ if self.calls[call].token != TokenId::NONE => return Ok(()),
            Reply::Paid(Ok(Commit { replayed: true, .. })) => Path::Replayed,
            Reply::Paid(Ok(_)) if self.calls[call].is_early => Path::EarlyKeyCommitted,
            Reply::Paid(Ok(_)) if self.calls[call].ask.payment().is_some_and(|(_, terms, _)| terms.hold.is_some()) => {
                Path::Captured
            }
            Reply::Paid(Ok(_)) => Path::Committed,
            Reply::Held(Ok(Held { replayed: true, .. })) => Path::HoldReplayed,
            Reply::Held(Ok(_)) if matches!(&self.calls[call].ask, Ask::HoldWith(_, it) if it.replaces.is_some()) => {
                Path::HoldReplaced
            }
            Reply::Held(Ok(_)) => Path::Held,
            Reply::Wallet(Ok(_)) | Reply::Caps(Ok(_)) | Reply::PocketMade(Ok(_)) => return Ok(()),
            Reply::PocketMade(Err(Error::Conflict(_)))
                if self
                    .may_be_closed()
                    .any(|it| matches!(self.calls[call].ask, Ask::MakePocket(account, _) if account == it)) =>
            {
                return Ok(());
            }
            Reply::Released(Ok(true)) => Path::HoldReleased,
            Reply::Released(Ok(false)) => return Ok(()),
            Reply::Paid(Err(error)) | Reply::Held(Err(error)) if let Some((reason, _)) = error.rejection() => {
                match reason {
                    Rejection::InsufficientFunds { .. } => Path::InsufficientFunds,
                    Rejection::UnknownPayer => Path::UnknownPayer,
                    Rejection::UnknownPayee => Path::UnknownPayee,
                    Rejection::CurrencyMismatch => Path::CurrencyMismatch,
                    Rejection::InsufficientFundsConcealed => unreachable!("simulated clients may read"),
                    Rejection::UnknownFeePayee => Path::UnknownFeePayee,
                    Rejection::UnknownPayment => Path::UnknownPayment,
                    Rejection::RefundExceedsPayment => Path::RefundExceedsPayment,
                    Rejection::AlreadyRefunded => Path::AlreadyRefunded,
                    Rejection::IdempotencyConflict => Path::IdempotencyConflict,
                    Rejection::AccountFrozen => Path::AccountFrozen,
                    Rejection::FundsHeld { .. } => Path::FundsHeld,
                    Rejection::HoldNotOpen => Path::HoldNotOpen,
                    Rejection::TooManyHolds => Path::TooManyHolds,
                    Rejection::SequenceMismatch => Path::SequenceMismatch,
                    Rejection::CapExceeded => Path::CapExceeded,
                    Rejection::CapPeriodOver => Path::CapPeriodOver,
                    Rejection::AccountClosed => Path::AccountClosed,
                    Rejection::HoldsOpen => Path::HoldsOpen,
                    Rejection::UnknownPocket => Path::UnknownPocket,
                    // No seed is long enough to reach these limits.
                    Rejection::TooManyCaps | Rejection::TooManyRefunds => return Ok(()),
                }
            }
            Reply::Paid(Err(PayError::Invalid(why))) | Reply::Held(Err(PayError::Invalid(why)))
                if why.starts_with(ledger::Transfer::OUT_OF_TURN)
                    && self.calls.iter().any(|it| matches!(it.ask, Ask::Admit(_))) =>
            {
                return Ok(());
            }
            Reply::Paid(Err(PayError::Unknown(_))) if self.calls[call].is_early => Path::EarlyKeyGivenUp,
            Reply::Audited(Ok(totals)) if totals.iter().any(|total| total.in_flight > 0) => Path::AuditedInFlight,
            Reply::Audited(Ok(_)) => Path::AuditedAtRest,
            Reply::Audited(Err(Error::Unaudited(_) | Error::Unknown(_))) => Path::Unaudited,
            Reply::Statement(Ok(Some(page))) if has_gap(&page.entries) => Path::PageSkipsWrongTimes,
            Reply::Statement(Ok(_))
                if matches!(self.calls[call].ask, Ask::Search(Query::Statement { from: Some(_), .. })) =>
            {
                Path::LaterPage
            }
            Reply::Statement(Ok(_)) | Reply::LookedUp(Ok(_)) => return Ok(()),
            Reply::Read(Err(Error::OtherVersion(_))) => Path::OtherVersion,
            Reply::Read(Err(Error::Unknown(client::Unknown::Overtaken))) => return Ok(()),
            Reply::Settled(Ok(())) => Path::Settled,
            Reply::Begun(Err(Error::Conflict(_))) => Path::HandoffRefused,
            Reply::Trusted(Ok(1..)) => Path::OperatorTrusted,
            Reply::Audited(Err(Error::Conflict(why))) if why.starts_with("a salvage") => return Ok(()),
            Reply::Salvage(Ok(_) | Err(Error::Conflict(_))) => return Ok(()),
            Reply::Backup(Ok(_) | Err(Error::Unknown(_))) => return Ok(()),
            Reply::Rebuild(Ok(_) | Err(Error::Conflict(_) | Error::Unknown(_))) => return Ok(()),
            Reply::Routes(Ok(_)) if matches!(self.calls[call].ask, Ask::Routes(_)) => return Ok(()),
            Reply::NodeRecords(Ok(_)) | Reply::Status(Ok(_)) | Reply::Whole(_) | Reply::Feed(Ok(_)) => return Ok(()),
            &Reply::Opened(Ok(Opened { created })) => return self.judge_opening(call, created),
            Reply::Opened(Err(Error::Unknown(client::Unknown::Opener))) if self.may_forget_opener(call) => {
                return Ok(());
            }
            _ if says_closed(reply) && !self.may_be_closed().any(|it| Some(it) == self.calls[call].opens()) => {
                return Err(Failure::Senseless(format!("{reply:?} to {:?}", self.calls[call].ask)));
            }
            Reply::Trusted(Err(Error::Conflict(_))) if self.may_overrulings_fail => return Ok(()),
            Reply::Read(Ok(_)) | Reply::Opened(Err(Error::Conflict(_))) | Reply::Trusted(Ok(_)) => {
                return Ok(());
            }
            // Whoever asked judges these.
            Reply::Find(_) => return Ok(()),
            Reply::Tokens(Ok(_)) | Reply::TokenPut(Ok(_)) => return Ok(()),
            Reply::Begun(Ok(_) | Err(Error::Unknown(_))) | Reply::Done(Ok(())) => return Ok(()),
            Reply::Done(Err(Error::Conflict(_) | Error::Unknown(_)))
                if matches!(self.calls[call].ask, Ask::Assign(..) | Ask::ConfirmRelease(_) | Ask::Upgrade(_)) =>
            {
                return Ok(());
            }
            Reply::Done(Err(Error::Unknown(_))) if matches!(self.calls[call].ask, Ask::EditPolicy(_)) => return Ok(()),
            Reply::Done(Err(Error::OtherVersion(_) | Error::Conflict(_) | Error::Unknown(_)))
                if matches!(self.calls[call].ask, Ask::PolicyVersion | Ask::SetReplicasIf(..)) =>
            {
                return Ok(());
            }
            // Only a client that has read the policy can be told that it has changed since.
            Reply::Done(Err(Error::Conflict(_)))
                if let Call { ask: Ask::ReplacePolicy(_), client, .. } = self.calls[call]
                    && self.calls[..call].iter().any(|it| it.client == client && matches!(it.ask, Ask::Status(_))) =>
            {
                return Ok(());
            }
            _ => return Err(Failure::Senseless(format!("{reply:?} to {:?}", self.calls[call].ask))),
        };
        self.coverage.count(path);
        Ok(())
    }

    /// The calls, as the checker wants them.
    pub(crate) fn history(&self) -> History {
        self.history_of(&self.calls)
    }

    pub(crate) fn history_of(&self, calls: &[Call]) -> History {
        let mut history = History::default();
        // The others move no money, and may never be answered.
        for call in calls.iter().filter(|call| call.token == TokenId::NONE) {
            let (start, reply) = (call.start.into(), call.reply.as_ref().map(|(at, reply)| ((*at).into(), reply)));
            match call.ask {
                _ if let Some((transfer, terms, wait)) = call.ask.payment() => {
                    let settlement = match (wait, call.settled) {
                        (Wait::Committed, _) => Settlement::NotAsked,
                        (Wait::Settled, None) => Settlement::Awaited,
                        (Wait::Settled, Some(at)) => Settlement::Known(at.into()),
                    };
                    let mut payment =
                        Payment { transfer, terms: terms.boxed(), start, answer: call.paid(), settlement };
                    let (unpaid, refundable) = call.remainders();
                    payment.rule(unpaid, refundable);
                    payment.note(&call.effects());
                    history.payments.push(payment);
                }
                Ask::Read(account) => {
                    let answer = if let Some((at, &Reply::Read(Ok(found)))) = reply { Some((at, found)) } else { None };
                    history.reads.push(Read { account, start, answer });
                }
                // A statement starts with the latest entry, so it is a read too.
                Ask::Search(Query::Statement { account: id, period: Period::ALL, from: None, .. }) => {
                    let Some((at, Reply::Statement(Ok(Some(page))))) = reply else { continue };
                    let Some(Entry { currency, sequence, balance }) = page.entries.first().and_then(Record::entry)
                    else {
                        continue;
                    };
                    let answer = Some((at, Some(Account::new(id, currency, balance, sequence))));
                    history.statements.push(Read { account: id, start, answer });
                }
                Ask::ReadWallet(account) => {
                    let answer = match reply {
                        Some((at, Reply::Wallet(Ok(found)))) => Some((at, found.as_ref().map(|it| it.account))),
                        _ => None,
                    };
                    history.reads.push(Read { account, start, answer });
                }
                _ if let Some(Instruction { transfer, terms }) = call.ask.opening_of_hold() => {
                    let (terms, answer) = (terms.with_effects(call.effects()).boxed(), call.paid());
                    history.payments.push(Payment { transfer, terms, start, answer, settlement: Settlement::NotAsked });
                }
                Ask::ReleaseHold(account, id) => {
                    let answer = reply.map(|(at, reply)| (at, *reply == Reply::Released(Ok(true))));
                    history.releases.push(Release { account, id, start, answer, is_abandoned: false });
                }
                Ask::SetFrozen(change) => {
                    let answer = match reply {
                        Some((at, &Reply::Read(Ok(changed)))) => Some((at, changed.map(Ok))),
                        Some((at, &Reply::Read(Err(Error::OtherVersion(version))))) => Some((at, Some(Err(version)))),
                        _ => None,
                    };
                    let overtaken = Reply::Read(Err(client::Unknown::Overtaken.into()));
                    let is_overtaken = reply.is_some_and(|(_, reply)| *reply == overtaken);
                    history.freezes.push(Freeze { change, start, answer, is_overtaken });
                }
                Ask::Open(account, currency) | Ask::EnsureOpen(account, currency) => {
                    // Only an account of this currency is said to be closed.
                    let is_taken =
                        |it: &Reply| matches!(it, Reply::Opened(Err(Error::Conflict(_)))) && !says_closed(it);
                    let answer = reply.map(|(at, reply)| (at, !is_taken(reply)));
                    history.opens.push(Open { account, currency, start, answer });
                }
                Ask::Audit if let Some((at, Reply::Audited(Ok(totals)))) = reply => {
                    history.audits.extend(totals.iter().map(
                        |&Total { currency, supply, balances, in_flight, .. }| Audit {
                            at,
                            currency,
                            supply,
                            balances,
                            in_flight,
                        },
                    ));
                    // To leave out a currency that had been issued is to say that it has no supply.
                    for currency in
                        self.issued_by(call.start).filter(|it| totals.iter().all(|total| total.currency != *it))
                    {
                        history.audits.push(Audit { at, currency, supply: 0, balances: 0, in_flight: 0 });
                    }
                }
                _ => {}
            }
        }
        history
    }

    fn issued_by(&self, time: Duration) -> impl Iterator<Item = Currency> {
        self.calls.iter().filter_map(move |call| match (&call.ask, &call.reply) {
            (&Ask::Issue(currency, _), Some((at, _))) if *at < time => Some(currency),
            _ => None,
        })
    }
}

fn has_gap(entries: &[Record]) -> bool {
    let sequences = entries.iter().filter_map(|record| Some(record.entry()?.sequence));
    sequences.clone().zip(sequences.skip(1)).any(|(newer, older)| newer != older + 1)
}

fn says_closed(reply: &Reply) -> bool {
    matches!(reply, Reply::Opened(Err(Error::Conflict(why))) if why.contains("has been closed"))
}
