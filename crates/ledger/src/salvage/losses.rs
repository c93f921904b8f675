//! Makes the lost debits again, and books on each currency's loss account what cannot be rebuilt.
//!
//! **Invariant:** a wallet is debited only for a payment that it made. If what funded that payment is lost, the loss account
//! advances the difference. It draws on the reserve, then on the cashiers, and raises the supply only once those are empty.

use std::collections::{BTreeMap, BTreeSet};

use super::{
    Evidence, SalvageReport, Setback,
    legs::Leg,
    pairing::Orphan,
    pieces::{PaymentKey, Pieces},
    refunds,
};
use crate::{
    Account, AccountId, Amount, Currency, Effects, Fact, Instruction, Invalid, ReceiptId, Rules, Shares, Terms,
    Timestamp, Transfer, TransferId, store::Restrictions,
};

/// For each currency whose money will not add up once the orphans are debited: how much is missing.
pub(super) fn unexplained(pieces: &Pieces, orphans: &[Orphan]) -> BTreeMap<Currency, i128> {
    let mut missing = BTreeMap::<Currency, i128>::new();
    let mut add = |currency, amount| *missing.entry(currency).or_default() += amount;
    for cut in pieces.all.iter().filter_map(|piece| piece.shard.count()) {
        cut.sums.supplies.iter().for_each(|&(currency, supply)| add(currency, supply.get().into()));
        cut.sums.balances.iter().for_each(|(&currency, &sum)| add(currency, -(sum as i128)));
    }
    orphans.iter().for_each(|it| add(it.currency, total(&it.instruction).into()));
    pieces.postponed.iter().for_each(|it| add(it.currency, -i128::from(it.transfer.amount.get())));
    missing.retain(|_, amount| *amount != 0);
    missing
}

pub(super) fn book<E: Evidence>(
    pieces: &mut Pieces,
    orphans: &[Orphan],
    mut lost_openings: BTreeSet<PaymentKey>,
    now: Timestamp,
    evidence: &mut E,
    report: &mut SalvageReport,
) -> Result<(), Setback<E::Error>> {
    for currency in pieces.reopened_reserves.clone() {
        note_if_lost(pieces, currency, now, report);
    }
    let unexplained = report.unexplained.clone();
    let mut losses = Losses { pieces, now, report, keys: 0 };
    for (&currency, &missing) in unexplained.iter().filter(|(_, missing)| **missing > 0) {
        let found = losses.instruction(AccountId::loss(currency), AccountId::loss(currency), missing as u64)?;
        losses.pieces.credit(found.transfer, &found.terms, currency, now)?;
    }
    for id in std::mem::take(&mut losses.pieces.overheld) {
        losses
            .pieces
            .account(id)
            .into_iter()
            .try_for_each(|account| losses.fund(id, account.currency, &Shares::NONE))?;
    }
    for piece in losses.pieces.all.iter_mut().filter(|_| !orphans.is_empty()) {
        let ReceiptId { stream, number } = ReceiptId::LAST_REBUILT;
        piece.shard.cursors.raise(stream, piece.prefix, number);
    }
    for orphan @ &Orphan { ref instruction, currency, .. } in orphans {
        let instruction = &losses.pieces.as_sweep_if_closed(instruction)?;
        let mark = refunds::rules_of_mark(losses.pieces, orphan, orphans, evidence)?;
        losses.pieces.reopen_hold(orphan, &mut lost_openings, now)?;
        let needed = instruction.terms.effects().drawn.or_main(total(instruction));
        losses.fund_beside(&losses.pieces.after_capture(instruction), instruction.transfer.from, currency, &needed)?;
        losses.pieces.debit(instruction, Some(&mark), currency, now)?;
        let payer = losses.pieces.open(instruction.transfer.from, currency, now)?;
        let (caps, sequence) = (&orphan.traces.caps, payer.account.sequence);
        let mut books = losses.pieces.books(payer.key, now);
        // Only credits of format 7 name caps. They do not say which token paid.
        books.manner.owns_new_caps = true;
        books.count_rebuilt(&payer, caps, total(instruction), sequence);
        losses.pieces.release_if_extra(instruction, now);
        losses.report.rebuilt.push(instruction.clone());
    }
    losses.pieces.close_postponed(now);
    for (&currency, &missing) in unexplained.iter().filter(|(_, missing)| **missing < 0) {
        let (loss, excess) = (AccountId::loss(currency), missing.unsigned_abs() as u64);
        losses.fund(loss, currency, &Shares::NONE.or_main(excess))?;
        let written_off = losses.instruction(loss, loss, excess)?;
        losses.pieces.debit(&written_off, None, currency, now)?;
    }
    Ok(())
}

/// It must come before the salvage issues any of the currency.
fn note_if_lost(pieces: &mut Pieces, currency: Currency, now: Timestamp, report: &mut SalvageReport) {
    let mut books = pieces.books(AccountId::reserve(currency).key(), now);
    if books.supply(currency) == 0 {
        books.set_awaits_supply(currency, true);
        report.lost_currencies.insert(currency);
    }
}

fn total(instruction: &Instruction) -> u64 {
    instruction.terms.total(instruction.transfer.amount)
}

struct Losses<'a> {
    pieces: &'a mut Pieces,
    now: Timestamp,
    report: &'a mut SalvageReport,
    /// How many keys it has made.
    keys: u128,
}

impl Losses<'_> {
    /// Sees that the account has these shares in its pockets beside its holds, at the loss account's cost.
    fn fund(&mut self, account: AccountId, currency: Currency, needed: &Shares) -> Result<(), Invalid> {
        let restrictions = self.pieces.of(account.key()).shard.store.restrictions_of(account).clone();
        self.fund_beside(&restrictions, account, currency, needed)
    }

    /// Likewise, beside the holds that it has in these `restrictions`.
    fn fund_beside(
        &mut self,
        restrictions: &Restrictions,
        account: AccountId,
        currency: Currency,
        needed: &Shares,
    ) -> Result<(), Invalid> {
        let lacking = restrictions.shortfalls(self.pieces.account(account).map_or(0, |it| it.balance), needed);
        let (amount, loss) = (lacking.total(), AccountId::loss(currency));
        if account == loss {
            self.draw(currency, amount, loss)
        } else if amount > 0 {
            self.draw(currency, amount.saturating_sub(self.pieces.available(loss)), account)?;
            let Instruction { transfer, terms } = self.instruction(loss, account, amount)?;
            let terms = terms.with_effects(Effects { credited: lacking.unless_main(), ..Effects::NONE });
            self.make(Instruction { transfer, terms }, currency)
        } else {
            Ok(())
        }
    }

    /// Adds this much to the loss account. It takes nothing from the `spared` account, for which the money is meant.
    fn draw(&mut self, currency: Currency, mut short: u64, spared: AccountId) -> Result<(), Invalid> {
        let (loss, reserve) = (AccountId::loss(currency), AccountId::reserve(currency));
        for payer in std::iter::once(reserve).chain(AccountId::cashiers(currency)).filter(|it| *it != spared) {
            match short.min(self.pieces.available(payer)) {
                _ if short == 0 => break,
                0 => {}
                amount => self.pay(payer, loss, currency, amount).map(|()| short -= amount)?,
            }
        }
        if short > 0 {
            self.issue(currency, short.try_into()?)?;
            self.pay(reserve, loss, currency, short)?;
        }
        Ok(())
    }

    fn issue(&mut self, currency: Currency, amount: Amount) -> Result<(), Invalid> {
        note_if_lost(self.pieces, currency, self.now, self.report);
        let reserve = self.pieces.open(AccountId::reserve(currency), currency, self.now)?;
        self.pieces.books(reserve.key, self.now).issue_more(reserve, amount)?;
        *self.report.issued.entry(currency).or_default() += amount.get();
        Ok(())
    }

    fn pay(&mut self, from: AccountId, to: AccountId, currency: Currency, amount: u64) -> Result<(), Invalid> {
        let instruction = self.instruction(from, to, amount)?;
        self.make(instruction, currency)
    }

    fn make(&mut self, instruction: Instruction, currency: Currency) -> Result<(), Invalid> {
        self.pieces.debit(&instruction, None, currency, self.now)?;
        self.pieces.credit(instruction.transfer, &instruction.terms, currency, self.now)?;
        self.report.losses.push(instruction);
        Ok(())
    }

    fn instruction(&mut self, from: AccountId, to: AccountId, amount: u64) -> Result<Instruction, Invalid> {
        self.keys += 1;
        let transfer = Transfer { id: TransferId::new(self.now, self.keys), from, to, amount: amount.try_into()? };
        Ok(Instruction { transfer, terms: Terms { reference: Some("salvage".parse()?), ..Terms::default() } })
    }
}

impl Pieces {
    fn account(&self, id: AccountId) -> Option<Account> {
        self.of(id.key()).shard.account(id).ok().flatten()
    }

    fn available(&self, id: AccountId) -> u64 {
        self.account(id).map_or(0, |account| account.available())
    }

    /// Credits come before the lost debits, so a balance may exceed the supply meanwhile. One that cannot be stored waits.
    pub(super) fn credit_leg(&mut self, leg: Leg, at: Timestamp) -> Result<(), Invalid> {
        if self.account(leg.transfer.to).is_some_and(|it| it.balance + leg.transfer.amount.get() > Amount::MAX.get()) {
            self.postponed.push(leg);
            return Ok(());
        }
        self.credit(leg.transfer, &leg.terms, leg.currency, at)
    }

    fn credit(&mut self, transfer: Transfer, terms: &Terms, currency: Currency, at: Timestamp) -> Result<(), Invalid> {
        let payee = self.open(transfer.to, currency, at)?;
        let balance = Amount::try_from(payee.account.balance + transfer.amount.get())?.get();
        self.books(payee.key, at).post(payee, balance, transfer, terms, Fact::Credited);
        Ok(())
    }

    /// Only the payer's side. It must have been funded. A `rebuilt` one comes with the rules of its mark.
    fn debit(
        &mut self,
        instruction: &Instruction,
        rebuilt: Option<&Rules>,
        currency: Currency,
        at: Timestamp,
    ) -> Result<(), Invalid> {
        let Instruction { transfer, ref terms } = *instruction;
        let payer = self.open(transfer.from, currency, at)?;
        let receipt = rebuilt.map(|mark| ReceiptId::rebuilt(mark.ruling.refundable));
        let mut books = self.books(payer.key, at);
        books.follow_capture(transfer.from, terms);
        books.post(payer, payer.account.balance - total(instruction), transfer, terms, |it| Fact::Debited(it, receipt));
        terms
            .refund_of
            .zip(rebuilt)
            .into_iter()
            .for_each(|(payment, mark)| books.mark_refunded(transfer, payment, mark));
        let waiting = Vec::from_iter(self.postponed.extract_if(.., |leg| leg.transfer.to == transfer.from));
        waiting.into_iter().try_for_each(|leg| self.credit_leg(leg, at))
    }
}
