//! What one call makes of the final answers that it gets. Some need a further request.

use anyhow::{Result, ensure};
use client::{Ask, Commit, Error, PayError, Reply, Unknown, Wait};
use ledger::{Amount, Query};
use serde::Deserialize;
use smallvec::SmallVec;

use crate::fleet::recorder::Ticket;

/// The answer to a closing.
#[derive(Clone, Copy, Debug, PartialEq, Deserialize)]
pub struct Sweep {
    pub swept: u64,
    #[serde(skip)]
    pub replayed: bool,
}

pub struct Call {
    pub client: usize,
    pub ask: Ask,
    pub ticket: Ticket,
    /// The nodes that it has asked in this round over them.
    pub asked: SmallVec<[usize; 2]>,
    pub failures: u32,
    /// What it was told before its credit had arrived.
    commit: Option<Commit>,
    /// A freeze that was refused, while it reads which version the account has.
    refused: Option<RefusedFreeze>,
    /// What a closing was told, while it looks itself up.
    sweep: Option<Sweep>,
}

struct RefusedFreeze {
    version: u64,
    /// An attempt before the refused one got no answer.
    may_have_applied: bool,
}

impl Call {
    pub fn new(client: usize, ask: Ask, ticket: Ticket) -> Call {
        Call { client, ask, ticket, asked: SmallVec::new(), failures: 0, commit: None, refused: None, sweep: None }
    }

    /// The last of so many `nodes` begins the next round.
    pub fn note_attempt(&mut self, node: usize, nodes: usize) {
        self.asked.retain(|other| *other != node);
        if self.asked.len() + 1 >= nodes {
            self.asked.clear();
        }
        self.asked.push(node);
    }

    /// The recorder leaves a call of any kind unanswered after this.
    pub fn silence() -> Reply {
        Reply::Paid(Err(PayError::Unknown(Unknown::Silence)))
    }

    /// A `version_mismatch` does not name the account's version, so the call goes on to read it.
    pub fn read_version(&mut self) {
        if let Ask::SetFrozen(change) = self.ask {
            self.refused = Some(RefusedFreeze { version: change.version, may_have_applied: self.failures > 0 });
            self.ask = Ask::Read(change.account);
        }
    }

    /// A closing's answer does not name the account's sequence number, so the call goes on to look that up.
    pub fn look_up(&mut self, sweep: Sweep) {
        if let Some((transfer, ..)) = self.ask.payment() {
            (self.ask, self.sweep) =
                (Ask::Search(Query::Outcome { payer: transfer.from, id: transfer.id }), Some(sweep));
        }
    }

    /// Adds what is to be recorded, and returns whether the call is over.
    pub fn hear(&mut self, reply: Reply, replies: &mut Vec<(Ticket, Reply)>) -> Result<bool> {
        let commit = if let Reply::Paid(Ok(commit)) = &reply { Some(commit.clone()) } else { None };
        match (&self.commit, &self.refused, reply) {
            (Some(first), _, reply) => {
                // The history has one outcome for each call, so this is the only place where a second can be judged.
                let is_replay = |it: Commit| it == Commit { replayed: true, settled: it.settled, ..first.clone() };
                ensure!(
                    commit.clone().is_some_and(is_replay),
                    "{:?} was answered with {first:?}, and then {reply:?}",
                    self.ask
                );
            }
            (_, Some(refused), Reply::Read(Ok(Some(account)))) => {
                // An account remembers only who made its latest change.
                let is_overtaken = refused.may_have_applied && account.version > refused.version + 1;
                let error = if is_overtaken { Unknown::Overtaken.into() } else { Error::OtherVersion(account.version) };
                replies.push((self.ticket, Reply::Read(Err(error))));
            }
            _ if let Some((commit, Sweep { swept, replayed })) = commit.clone().zip(self.sweep) => {
                ensure!(commit.paid(Amount::MAX) == swept, "{:?} found {commit:?} after a sweep of {swept}", self.ask);
                replies.push((self.ticket, Reply::Paid(Ok(Commit { replayed, ..commit }))));
            }
            (.., reply) => replies.push((self.ticket, reply)),
        }
        let awaits_credit = matches!(self.ask.payment(), Some((.., Wait::Settled)));
        let Some(commit) = commit.filter(|_| awaits_credit) else { return Ok(true) };
        replies.extend(commit.settled.then_some((self.ticket, Reply::Settled(Ok(())))));
        Ok(self.commit.insert(commit).settled)
    }
}
