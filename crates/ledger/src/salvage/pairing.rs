//! Gives every debit its credits, and finds the credits whose debits were lost. A payment is recorded at both ends, so either
//! end can stand for the other.
//!
//! **Invariant:** a leg is credited only if neither a record nor a cursor of its payee shows that it has been. Afterwards every
//! outbox is empty, and every cursor is at its stream's last number, so no number that a lost shard gave out is used again.

use std::collections::{BTreeMap, BTreeSet};

use super::{
    Evidence, Provenance, SalvageReport, Setback,
    baseline::Baseline,
    legs::{Leg, legs},
    order::Timed,
    pieces::{EntryName, PaymentKey, Pieces, Recorded},
};
use crate::{
    AccountId, Currency, Fact, Fee, Instruction, Prefix, Record, Shard, Stream, Terms, Timestamp, Traces, Transfer,
};

/// A debit that was lost, as its credits show it.
pub(super) struct Orphan {
    /// That of its first credit.
    at: Timestamp,
    pub instruction: Instruction,
    pub currency: Currency,
    /// Credits from before format 6 have none.
    pub traces: Traces,
}

impl Orphan {
    fn legs_besides(&self, mut paid: Vec<Leg>) -> Vec<Leg> {
        let mut is_paid =
            |leg: &Transfer| paid.iter().position(|it| it.transfer == *leg).map(|at| paid.remove(at)).is_some();
        let unpaid = self.instruction.terms.credits(self.instruction.transfer).filter(|(leg, _)| !is_paid(leg));
        unpaid.map(|(transfer, terms)| Leg { transfer, terms, currency: self.currency, receipt: None }).collect()
    }
}

/// What is known of one payer's key.
#[derive(Default)]
struct Payment {
    debit: Option<Record>,
    /// The legs that are in an outbox, or were at the baseline.
    receipts: Vec<Leg>,
    credits: Vec<Record>,
}

/// The payments of which an exposed key may lack a part.
#[derive(Default)]
pub(super) struct Payments {
    open: BTreeMap<PaymentKey, Payment>,
    refunded: BTreeMap<PaymentKey, Refunded>,
}

/// What its refunds show of a payment.
#[derive(Clone, Copy)]
struct Refunded {
    payee: AccountId,
    least_amount: u64,
}

/// Whether a part of the record's payment was filed under an exposed key. A receipt is filed under its stream's.
fn is_at_stake(pieces: &Pieces, record: &Record) -> bool {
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
        if pieces.look_up(key, evidence)?.record().and_then(|record| record.outcome()) != Some(outcome) {
            return Err(Setback::Demoted(source, Provenance::Past));
        }
    }
    Ok(())
}

/// Makes every credit that is owed, and returns the lost debits, oldest first.
pub(super) fn settle<E: Evidence>(
    pieces: &mut Pieces,
    (late, mut payments): (Vec<Timed>, Payments),
    replayed: &BTreeSet<EntryName>,
    baseline: &mut Baseline,
    now: Timestamp,
    evidence: &mut E,
    report: &mut SalvageReport,
) -> Result<Vec<Orphan>, Setback<E::Error>> {
    let shards = || pieces.all.iter().map(|piece| &piece.shard);
    // An archived entry that lies beyond a gap is no part of this ledger.
    let late = late.into_iter().map(|(_, it)| it).filter(|it| it.sequence() <= Some(pieces.sequence(it.account())));
    let is_delivered = |(it, source): &&(Record, usize)| {
        pieces.of(it.account().key()).source == *source && pieces.delivered.contains(&(name(it), *source))
    };
    let delivered = pieces.forgotten.iter().filter(is_delivered).map(|(credit, _)| credit.clone());
    shards().flat_map(remembered).chain(delivered).chain(late).for_each(|record| _ = payments.add(pieces, record));
    shards().flat_map(Leg::unacknowledged).chain(baseline.unacknowledged.clone()).for_each(|it| payments.add_leg(it));

    let (mut orphans, mut numbers) = (Vec::new(), BTreeMap::<Stream, u64>::new());
    let has_read_all = !baseline.is_lost && report.unreadable.is_empty();
    for (key, Payment { debit, receipts, credits }) in payments.open {
        let mut unpaired = Vec::from_iter(credits.iter().map(|credit| (credit.transfer, name(credit))));
        let first_credited = credits.iter().map(|credit| credit.at).min().unwrap_or(now);
        let mut paid = Vec::from_iter(credits.iter().filter_map(Leg::of_credit));
        let payers_source = pieces.of(key.0.key()).source;
        let tail = Some(payers_source).filter(|&source| pieces.unproven.contains_key(&(key, source)));
        for leg in debit.as_ref().map_or(receipts, legs) {
            let payee = pieces.of(leg.transfer.to.key());
            let is_counted = leg.receipt.map(|receipt| payee.shard.is_credited(leg.transfer.to, receipt));
            // Two legs may be alike. Of a committed debit's, the one that the cursor has passed has the record that it counts.
            let fits = |&(transfer, name): &(Transfer, EntryName)| {
                let counts = !replayed.contains(&name) && !pieces.delivered.contains(&(name, payee.source));
                transfer == leg.transfer && (tail.is_some() || is_counted.is_none_or(|it| it == counts))
            };
            let has_record = unpaired.iter().position(fits).map(|at| unpaired.remove(at)).is_some();
            leg.receipt.into_iter().for_each(|it| raise(&mut numbers, it.stream, it.number));
            let has_passed = match (is_counted, &debit) {
                _ if has_record => continue,
                // Only a credit in a gap might show that another leader has paid this key.
                _ if tail.is_some() && pieces.is_undecided(key) => true,
                (Some(is_counted), _) => is_counted,
                // The credit was made in the same step, so any state of the payee from that step on has it.
                (None, Some(_)) if tail.is_none() && payee.exposure.is_none() => true,
                (None, Some(debit)) => {
                    let is_committed = tail.is_none() && !replayed.contains(&name(debit));
                    is_committed
                        && (payee.source == payers_source || baseline.has(debit, evidence).map_err(Setback::Failed)?)
                        || !has_read_all && pieces.may_have_credit(leg.transfer, debit.at, evidence)?
                }
                (None, None) => false,
            };
            if !has_passed {
                paid.push(leg.clone());
                pieces.credit_leg(leg, now)?;
                report.credited += 1;
            } else if let Some(source) = tail {
                // Another leader has given the number to another receipt.
                return Err(Setback::Demoted(source, Provenance::Past));
            }
        }
        if let Some(source) = tail.filter(|_| !unpaired.is_empty() || debit.is_none()) {
            return Err(Setback::Demoted(source, Provenance::Past));
        }
        if debit.is_none()
            && pieces.is_exposed(key.0.key())
            && let Some(orphan) = orphan(paid.clone(), first_credited, payments.refunded.get(&key))
        {
            match pieces.look_up(key, evidence)? {
                Recorded::Yes(_) => {}
                Recorded::No => {
                    let unpaid = orphan.legs_besides(paid);
                    // A gap may hide their credits.
                    if !unpaid.is_empty() && pieces.is_undecided(key) {
                        continue;
                    }
                    report.credited += unpaid.len() as u64;
                    unpaid.into_iter().try_for_each(|leg| pieces.credit_leg(leg, now))?;
                    pieces.widen_window(key.0.key(), orphan.at);
                    orphans.push(orphan);
                }
                // The payer may have the debit. If not, the money does not add up, and is written off.
                Recorded::Unknown => pieces.leave_undecided(key),
            }
        }
    }
    close_streams(pieces, numbers, now);
    orphans.sort_by_key(|orphan| orphan.at);
    Ok(orphans)
}

fn name(entry: &Record) -> EntryName {
    (entry.account(), entry.sequence().unwrap_or(0))
}

impl Payments {
    /// Takes a record that its piece is known to have committed, and drops its payment once that is complete. So the memory that a
    /// long history takes is that of the payments whose other records lie in files that have not come yet.
    pub fn add_committed(&mut self, pieces: &Pieces, record: Record) {
        let key = (record.transfer.from, record.transfer.id);
        let Some(Payment { debit: Some(debit), credits, .. }) = self.add(pieces, record) else { return };
        // A second copy of a debit may come. Without a receipt, only the record shows that another remnant has its credit.
        let is_evident = |credit: &Record| {
            let payee = pieces.of(credit.account().key());
            matches!(debit.fact, Fact::Debited(_, Some(_)))
                || payee.exposure.is_none()
                || payee.source == pieces.of(key.0.key()).source
        };
        if credits.len() > debit.terms().fees.len() && credits.iter().all(is_evident) {
            self.open.remove(&key);
        }
    }

    /// Gives the record's payment, unless it is no part of one that is at stake. A loss account's entries to itself have one side only.
    fn add(&mut self, pieces: &Pieces, record: Record) -> Option<&Payment> {
        let (is_debit, Transfer { id, from, to, .. }) = (matches!(record.fact, Fact::Debited(..)), record.transfer);
        if !(is_debit || matches!(record.fact, Fact::Credited(_))) || from == to || !is_at_stake(pieces, &record) {
            return None;
        }
        if let Some(payment) = record.terms().refund_of.filter(|_| pieces.is_exposed(to.key())) {
            let (ruling, unknown) = (record.terms().rules().ruling, Refunded { payee: from, least_amount: 0 });
            let least = &mut self.refunded.entry((to, payment)).or_insert(unknown).least_amount;
            *least = (record.transfer.amount.get() + ruling.refundable.max(ruling.unpaid)).max(*least);
        }
        let payment = self.open.entry((from, id)).or_default();
        if is_debit {
            payment.debit.get_or_insert(record);
        } else if payment.credits.iter().all(|known| name(known) != name(&record)) {
            payment.credits.reserve_exact(1);
            payment.credits.push(record);
        }
        Some(payment)
    }

    fn add_leg(&mut self, leg: Leg) {
        let receipts = &mut self.open.entry((leg.transfer.from, leg.transfer.id)).or_default().receipts;
        if receipts.iter().all(|known| known.receipt != leg.receipt) {
            receipts.push(leg);
        }
    }
}

/// A credit of format 4 has no breakdown, and says which leg it is only if it is a refund's. Only the payment's own payee can have refunded it,
/// so it is the least of that one's credits which covers the refunds. With no refund, the largest is taken for the payment. The others are its fees.
fn orphan(mut legs: Vec<Leg>, at: Timestamp, refunded: Option<&Refunded>) -> Option<Orphan> {
    if let Some((leg, whole)) = legs.iter().find_map(|leg| Some((leg, leg.terms.breakdown.clone()?))) {
        let instruction = whole.payment(leg.transfer, &leg.terms);
        return Some(Orphan { at, instruction, currency: leg.currency, traces: whole.traces });
    }
    legs.sort_by_key(|leg| (leg.terms.refund_of.is_some(), leg.transfer.amount));
    let is_refunded = |Leg { transfer, .. }: &Leg| {
        refunded.is_some_and(|it| transfer.to == it.payee && transfer.amount.get() >= it.least_amount)
    };
    let guess = legs.len().checked_sub(1)?;
    let own = legs.iter().position(is_refunded).filter(|_| legs[guess].terms.refund_of.is_none());
    let Leg { transfer, terms, currency, .. } = legs.remove(own.unwrap_or(guess));
    let fees = legs.iter().map(|it| Fee { to: it.transfer.to, amount: it.transfer.amount }).collect();
    let instruction = Instruction { transfer, terms: Terms { fees, ..terms } };
    Some(Orphan { at, instruction, currency, traces: Traces::default() })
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
