//! Follows the guide in a second cluster from the same salvage: lists the confirmed requests of the exposed ranges, and sends them
//! again in any order during the pause.
//!
//! Each must pay what its caller was told, once, or be refused, for something that it lacks, with its key left unused. The checker of histories cannot judge that,
//! since a reinstated request rightly passes freezes, closures and caps.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use client::{Ask, PayError, Reply};
use ledger::{
    AccountId, Fact, Hold, HoldEnd, Instruction, Outcome, PocketName, Query, Refusal, SalvageReport, Told, Transfer,
    TransferId,
};
use rand::{rngs::SmallRng, seq::SliceRandom};

use super::verdict::{MAX_OPEN_CALLS, ask_all, check_statements, may_be_lost, resume, without_waiting};
use crate::{Call, Failure, World, seeded::ARCHIVED_WITHIN, world::instruction};

/// A leader forgets the list when its shard splits or merges, so the keys of open calls are listed again this often.
const LISTED_EVERY: Duration = Duration::from_millis(500);
const ANSWERED_WITHIN: Duration = Duration::from_secs(60);
const POLL: Duration = Duration::from_millis(5);

/// What became of the lost requests.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Reinstatement {
    pub reinstated: usize,
    /// These were still out of turn once no other could go on.
    pub refused: usize,
}

struct Lost<'a> {
    first: &'a Call,
    transfer: Transfer,
    told: Told,
}

pub fn judge(
    old: &World,
    mut new: World,
    report: &SalvageReport,
    rng: &mut SmallRng,
) -> Result<Reinstatement, Failure> {
    new.settle()?;
    let is_opening = |it: &&Call| {
        matches!(it.reply, Some((_, Reply::Opened(Ok(_)) | Reply::PocketMade(Ok(Some(_))))))
            && may_be_lost(old, it, report)
    };
    for opening in old.calls().iter().filter(is_opening) {
        ask_all(&mut new, [opening.ask.clone()])?;
    }
    let is_rebuilt = |lost: &Lost| report.rebuilt.iter().any(|it| key(it.transfer) == key(lost.transfer));
    // The retry of a rebuilt capture gets no answer until its hold is back, or the pause is over.
    let (mut captures, mut left): (Vec<_>, Vec<_>) =
        list(old, report).into_iter().partition(|it| it.captured().is_some() && is_rebuilt(it));
    let (mut done, mut reinstated, mut unhindered) = (Vec::<Lost>::new(), 0, None);
    loop {
        left.extend(captures.extract_if(.., |it| done.iter().any(|hold| it.captured() == Some(key(hold.transfer)))));
        left.shuffle(rng);
        let (calls, before) = (send_listed(&mut new, &left)?, done.len());
        for (lost, call) in std::mem::take(&mut left).into_iter().zip(calls) {
            let retry = &new.calls()[call];
            if is_out_of_turn(retry) {
                left.push(lost);
            } else {
                lost.check(retry)?;
                reinstated += usize::from(retry.paid().is_some_and(|it| !it.replayed));
                done.push(lost);
            }
        }
        if done.len() > before {
            unhindered = None;
        } else if let Some(call) = unhindered {
            return Err(Failure::Stuck(format!("{call:?} is listed and refused, though nothing is in its way")));
        } else {
            unhindered = find_unhindered(&mut new, &left)?;
            if unhindered.is_none() {
                break;
            }
        }
    }
    resume(&mut new)?;
    done.extend(captures);

    let retries = ask_all(&mut new, done.iter().map(|it| without_waiting(&it.first.ask)))?;
    done.iter().zip(&new.calls()[retries]).try_for_each(|(lost, retry)| match retry.paid() {
        Some(paid) if paid.replayed => lost.check(retry),
        _ => Err(lost.became(retry)),
    })?;
    let releases = done
        .iter()
        .filter(|it| it.first.effects().still_held == 0)
        .filter_map(Lost::captured)
        .map(|(account, hold)| Ask::ReleaseHold(account, hold));
    let releases = ask_all(&mut new, releases)?;
    if let Some(open) = new.calls()[releases].iter().find(|it| matches!(it.reply, Some((_, Reply::Released(Ok(true))))))
    {
        return Err(Failure::Misrecorded(format!("a hold was open after its capture: {open:?}")));
    }
    let look_up = |it: &Lost| Ask::Search(Query::Outcome { payer: it.transfer.from, id: it.transfer.id });
    let look_ups = ask_all(&mut new, left.iter().map(look_up))?;
    for (lost, look_up) in left.iter().zip(&new.calls()[look_ups]) {
        if !matches!(look_up.reply, Some((_, Reply::LookedUp(Ok(None))))) {
            return Err(lost.became(look_up));
        }
    }
    let accounts = old
        .history()
        .touched()
        .into_iter()
        .chain(report.losses.iter().flat_map(|it| [it.transfer.from, it.transfer.to]));
    let finals = new.read_all(&BTreeSet::from_iter(accounts))?;
    new.await_archive(ARCHIVED_WITHIN)?;
    check_statements(&mut new, &finals)?;
    check_one_debit_a_key(&new)?;
    ask_all(&mut new, [Ask::Audit])?;
    new.check_audits().map(|()| Reinstatement { reinstated, refused: left.len() })
}

/// One line for each confirmed key that the report says may be lost.
fn list<'a>(old: &'a World, report: &SalvageReport) -> Vec<Lost<'a>> {
    let released = BTreeSet::from_iter(old.calls().iter().filter_map(|it| match (&it.ask, &it.reply) {
        (&Ask::ReleaseHold(account, id), Some((_, Reply::Released(Ok(_))))) => Some((account, id)),
        _ => None,
    }));
    let lines = old.calls().iter().filter(|it| !it.is_early && may_be_lost(old, it, report)).filter_map(|first| {
        let Instruction { transfer, .. } = instruction(&first.ask)?;
        let key = key(transfer);
        let told = match first.paid()?.outcome {
            Outcome::Rejected(_) => return None,
            Outcome::Held { expires } => {
                Told { paid: None, ended: released.contains(&key).then_some(HoldEnd::Released), expires: Some(expires) }
            }
            _ => Told { paid: amount_paid(first), ..Told::default() },
        };
        Some((key, Lost { first, transfer, told }))
    });
    BTreeMap::from_iter(lines).into_values().collect()
}

/// Gives each one's call, once all are answered. A request may overtake its line, and must then wait for it.
fn send_listed(world: &mut World, requests: &[Lost]) -> Result<Vec<usize>, Failure> {
    let mut calls = Vec::new();
    for requests in requests.chunks(MAX_OPEN_CALLS / 2) {
        let (first, began) = (calls.len(), world.now());
        for lost in requests {
            calls.push(world.ask(0, without_waiting(&lost.first.ask))?);
        }
        let mut listed_at = None;
        while world.open_calls() > 0 {
            if world.now() > began + ANSWERED_WITHIN {
                return Err(Failure::Stuck(format!(
                    "one of the calls {:?} is listed, and has no answer",
                    &calls[first..]
                )));
            }
            if listed_at.is_none_or(|at| world.now() >= at + LISTED_EVERY) {
                listed_at = Some(world.now());
                for Lost { transfer, told, first } in requests {
                    let effects = first.effects().into();
                    world.ask(0, Ask::Admit((transfer.from, transfer.id, *told, effects).into()))?;
                }
            }
            world.run_for(POLL)?;
        }
    }
    Ok(calls)
}

/// The first call of one of these that has its money, its accounts and pockets, and the hold or the payment that it names.
fn find_unhindered<'a>(world: &mut World, left: &[Lost<'a>]) -> Result<Option<&'a Call>, Failure> {
    world.settle()?;
    for Lost { first, transfer, told } in left {
        let (terms, effects) = (instruction(&first.ask).expect("it is listed").terms, first.effects());
        let named = terms.uses_hold().map(|id| (transfer.from, id)).or(terms.refund_of.map(|id| (transfer.to, id)));
        let look_ups = ask_all(world, named.map(|(payer, id)| Ask::Search(Query::Outcome { payer, id })))?;
        if world.calls()[look_ups].iter().any(|it| matches!(it.reply, Some((_, Reply::LookedUp(Ok(None)))))) {
            continue;
        }
        let available = |id, name: PocketName| {
            let (shard, account) = world.find_account(id)?;
            let pocket = shard.pockets(&account).into_iter().find(|pocket| pocket.name == name);
            pocket.map(|it| it.available).or((name == PocketName::MAIN).then_some(account.available()))
        };
        let total = terms.total(transfer.amount) - told.paid.map_or(0, |paid| transfer.amount.get() - paid);
        let is_funded =
            effects.drawn.or_main(total).iter().all(|(name, share)| available(transfer.from, name) >= Some(share));
        let payees = terms.legs(*transfer).map(|leg| (leg.to, PocketName::MAIN));
        let mut payees = payees.chain(effects.credited.names().map(|name| (transfer.to, name)));
        let holds = world.find_account(transfer.from).map_or(0, |(shard, _)| shard.open_holds(transfer.from).len());
        if is_funded && payees.all(|(id, name)| available(id, name).is_some()) && holds < Hold::MAX_OPEN {
            return Ok(Some(first));
        }
    }
    Ok(None)
}

fn key(transfer: Transfer) -> (AccountId, TransferId) {
    (transfer.from, transfer.id)
}

impl Lost<'_> {
    fn captured(&self) -> Option<(AccountId, TransferId)> {
        Some((self.transfer.from, self.first.ask.payment()?.1.captures_hold()?))
    }

    fn check(&self, retry: &Call) -> Result<(), Failure> {
        let kind = |call: &Call| call.paid().map(|it| std::mem::discriminant(&it.outcome));
        let is_same = kind(retry) == kind(self.first)
            && amount_paid(retry) == amount_paid(self.first)
            && retry.effects() == self.first.effects();
        if is_same { Ok(()) } else { Err(self.became(retry)) }
    }

    fn became(&self, later: &Call) -> Failure {
        Failure::Misrecorded(format!("{:?} was listed, and then came {later:?}", self.first))
    }
}

fn amount_paid(call: &Call) -> Option<u64> {
    match call.paid()?.outcome {
        Outcome::Committed { .. } => Some(instruction(&call.ask)?.transfer.amount.get() - call.remainders().0),
        Outcome::NothingSwept { .. } => Some(0),
        Outcome::Held { .. } | Outcome::Rejected(_) => None,
    }
}

/// A refusal that asks for the amount or the shares is not one, since every line has those.
fn is_out_of_turn(call: &Call) -> bool {
    let Some((_, Reply::Paid(Err(PayError::Invalid(why))) | Reply::Held(Err(PayError::Invalid(why))))) = &call.reply
    else {
        return false;
    };
    why.starts_with(Transfer::OUT_OF_TURN)
        && [Refusal::AmountUntold, Refusal::SharesMisfit].iter().all(|it| *why != it.to_string())
}

fn check_one_debit_a_key(world: &World) -> Result<(), Failure> {
    let mut sequences = BTreeMap::new();
    let mut debits = world.archived_records().into_iter().filter(|it| matches!(it.fact, Fact::Debited(..)));
    let repeat = debits.find(|it| *sequences.entry(key(it.transfer)).or_insert(it.sequence()) != it.sequence());
    repeat.map_or(Ok(()), |it| Err(Failure::Misrecorded(format!("a reinstated key has paid twice: {it:?}"))))
}
