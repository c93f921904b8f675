//! Gives every debit its credits, and finds the credits whose debits were lost. A payment is recorded at both ends, so either
//! end can stand for the other.
//!
//! **Invariant:** a leg is credited only if neither a record nor a cursor of its payee shows that it has been. Afterwards every
//! outbox is empty, and every cursor is at its stream's last number, so no number that a lost shard gave out is used again.

use std::collections::{BTreeMap, BTreeSet};

use super::{
    Evidence, Provenance, SalvageReport, Setback,
    pieces::{EntryName, PaymentKey, Pieces},
};
use crate::{
    Currency, Fact, Fee, Instruction, Invalid, Prefix, Receipt, ReceiptId, Record, Shard, Stream, Terms, Timestamp,
    Transfer,
};

/// A debit that was lost, as its credits show it.
pub(super) struct Orphan {
    /// That of its first credit.
    at: Timestamp,
    pub instruction: Instruction,
    pub currency: Currency,
}

/// What is known of one payer's key.
#[derive(Default)]
struct Payment {
    debit: Option<Record>,
    /// The legs that are still in an outbox.
    receipts: Vec<Leg>,
    credits: Vec<Record>,
}

/// What one payee is owed.
struct Leg {
    transfer: Transfer,
    terms: Terms,
    currency: Currency,
    receipt: Option<ReceiptId>,
}

/// Whether a part of the record's payment was filed under an exposed key. A receipt is filed under its stream's.
pub(super) fn is_at_stake(pieces: &Pieces, record: &Record) -> bool {
    let stream = if let Fact::Debited(_, Some(receipt)) = record.fact { Some(receipt.stream.0) } else { None };
    let payees = record.entry().into_iter().flat_map(|_| record.terms().legs(record.transfer)).map(|it| it.to.key());
    payees.chain(stream).chain([record.transfer.from.key()]).any(|key| pieces.is_exposed(key))
}

pub(super) fn remembered(shard: &Shard) -> impl Iterator<Item = Record> {
    shard.store.buckets(Prefix::ROOT).map(|bucket| &bucket.history).flat_map(|history| {
        history.range(history.positions()).map(|(position, stored, _)| history.record(position, &stored))
    })
}

/// A tail may have paid from keys that another remnant has won. Unless that one has the same outcome, the tail was overwritten.
pub(super) fn check_tails<E: Evidence>(pieces: &Pieces, evidence: &mut E) -> Result<(), Setback<E::Error>> {
    for (&(key, source), &outcome) in &pieces.unproven {
        if pieces.look_up(key, evidence)?.and_then(|record| record.outcome()) != Some(outcome) {
            return Err(Setback::Demoted(source, Provenance::Past));
        }
    }
    Ok(())
}

/// Makes every credit that is owed, and returns the lost debits, oldest first. No exposed key lacks a record from before the `horizon`.
pub(super) fn settle<E: Evidence>(
    pieces: &mut Pieces,
    archived: Vec<Record>,
    replayed: &BTreeSet<EntryName>,
    (horizon, now): (Timestamp, Timestamp),
    evidence: &mut E,
    report: &mut SalvageReport,
) -> Result<Vec<Orphan>, Setback<E::Error>> {
    let (mut orphans, mut numbers) = (Vec::new(), BTreeMap::<Stream, u64>::new());
    for (key, Payment { debit, receipts, mut credits }) in payments(pieces, archived) {
        let mut unpaired = Vec::from_iter(credits.iter().map(|credit| credit.transfer));
        let tail = Some(pieces.of(key.0.key()).source).filter(|&source| pieces.unproven.contains_key(&(key, source)));
        let mut is_recent = credits.iter().any(|credit| credit.at >= horizon);
        for leg in debit.as_ref().map_or(receipts, legs) {
            let payee = pieces.of(leg.transfer.to.key());
            let has_record = unpaired.iter().position(|it| *it == leg.transfer).map(|at| unpaired.remove(at)).is_some();
            let has_passed = match (leg.receipt, &debit) {
                (Some(receipt), _) => {
                    raise(&mut numbers, receipt.stream, receipt.number);
                    payee.shard.is_credited(leg.transfer.to, receipt)
                }
                // The credit was made in the same step, so any state of the payee from that step on has it.
                (None, Some(debit)) if tail.is_none() => {
                    let is_replayed = debit.sequence().is_some_and(|it| replayed.contains(&(key.0, it)));
                    payee.exposed_since.is_none()
                        || !is_replayed && (payee.source == pieces.of(key.0.key()).source || debit.at < horizon)
                }
                (None, _) => false,
            };
            match (has_record, has_passed, tail) {
                // Another leader has given the number to another receipt.
                (false, true, Some(source)) => return Err(Setback::Demoted(source, Provenance::Past)),
                (false, false, _) => {
                    credits.push(credit(pieces, leg, now)?);
                    (report.credited, is_recent) = (report.credited + 1, true);
                }
                _ => {}
            }
        }
        if let Some(source) = tail.filter(|_| !unpaired.is_empty() || debit.is_none()) {
            return Err(Setback::Demoted(source, Provenance::Past));
        }
        if debit.is_none() && is_recent && pieces.is_exposed(key.0.key()) && pieces.look_up(key, evidence)?.is_none() {
            orphans.extend(orphan(credits));
        }
    }
    close_streams(pieces, numbers, now);
    orphans.sort_by_key(|orphan| orphan.at);
    Ok(orphans)
}

fn payments(pieces: &Pieces, archived: Vec<Record>) -> BTreeMap<PaymentKey, Payment> {
    let mut payments = BTreeMap::<PaymentKey, Payment>::new();
    let own = pieces.all.iter().flat_map(|piece| remembered(&piece.shard)).filter(|it| is_at_stake(pieces, it));
    // An archived entry that lies beyond a gap is no part of this ledger.
    let archived = archived.into_iter().filter(|it| it.sequence() <= Some(pieces.sequence(it.account())));
    for record in own.chain(archived).filter(|it| matches!(it.fact, Fact::Debited(..) | Fact::Credited(_))) {
        let payment = payments.entry((record.transfer.from, record.transfer.id)).or_default();
        let name = |it: &Record| (it.account(), it.sequence());
        if let Fact::Debited(..) = record.fact {
            payment.debit.get_or_insert(record);
        } else if payment.credits.iter().all(|known| name(known) != name(&record)) {
            payment.credits.reserve_exact(1);
            payment.credits.push(record);
        }
    }
    for (stream, outbox) in pieces.all.iter().flat_map(|piece| piece.shard.outboxes()) {
        for &Receipt { number, transfer: id, from, to, amount, currency } in outbox.after(0) {
            let terms = outbox.terms.get(&number).map_or_else(Terms::default, |terms| Terms::clone(terms));
            let (transfer, receipt) = (Transfer { id, from, to, amount }, Some(ReceiptId { stream, number }));
            payments.entry((from, id)).or_default().receipts.push(Leg { transfer, terms, currency, receipt });
        }
    }
    payments
}

fn legs(debit: &Record) -> Vec<Leg> {
    let Fact::Debited(entry, first) = debit.fact else { return Vec::new() };
    let legs = debit.terms().credits(debit.transfer).zip(0..).map(|((transfer, terms), place)| {
        let receipt = first.map(|first| ReceiptId { number: first.number + place, ..first });
        Leg { transfer, terms, currency: entry.currency, receipt }
    });
    legs.collect()
}

fn credit(pieces: &mut Pieces, Leg { transfer, terms, currency, .. }: Leg, at: Timestamp) -> Result<Record, Invalid> {
    let fact = Fact::Credited(pieces.credit(transfer, &terms, currency, at)?);
    Ok(Record { at, transfer, fact, terms: terms.boxed() })
}

/// No credit says which leg it is, but for a refund's. So the largest is taken for the payment, and the others for its fees.
fn orphan(mut credits: Vec<Record>) -> Option<Orphan> {
    let at = credits.iter().map(|credit| credit.at).min()?;
    credits.sort_by_key(|credit| (credit.terms().refund_of.is_some(), credit.transfer.amount));
    let first = credits.pop()?;
    let fees = credits.iter().map(|it| Fee { to: it.transfer.to, amount: it.transfer.amount }).collect();
    let instruction = Instruction { transfer: first.transfer, terms: Terms { fees, ..first.terms().clone() } };
    Some(Orphan { at, instruction, currency: first.entry()?.currency })
}

fn raise(numbers: &mut BTreeMap<Stream, u64>, stream: Stream, number: u64) {
    let highest = numbers.entry(stream).or_default();
    *highest = number.max(*highest);
}

/// `numbers` has the highest of each stream that a debit names.
fn close_streams(pieces: &mut Pieces, mut numbers: BTreeMap<Stream, u64>, now: Timestamp) {
    for shard in pieces.all.iter().map(|piece| &piece.shard) {
        let written = shard.outboxes().map(|(stream, outbox)| (stream, outbox.last()));
        written.chain(shard.cursors.peaks()).for_each(|(stream, number)| raise(&mut numbers, stream, number));
    }
    numbers.retain(|&stream, _| stream.carries_receipts());
    for (stream, last) in numbers {
        let store = pieces.books(stream.0, now).store;
        let open = Vec::from_iter(store.outbox(stream).iter().flat_map(|it| it.after(0)).map(|it| it.number));
        let mut editor = store.edit(stream.0);
        editor.set_last(last);
        editor.acknowledge(open);
        pieces.all.iter_mut().for_each(|piece| piece.shard.cursors.raise(stream, piece.prefix, last));
    }
}
