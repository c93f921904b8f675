//! Makes the lost debits again, and books on each currency's loss account what cannot be rebuilt.
//!
//! **Invariant:** a wallet is debited only for a payment that it made. If what funded that payment is lost, the loss account
//! advances the difference. It draws on the reserve, then on the cashiers, and raises the supply only once those are empty.

use std::collections::BTreeMap;

use super::{Evidence, SalvageReport, Setback, pairing::Orphan, pieces::Pieces, refunds};
use crate::{
    AccountId, Amount, Currency, Entry, Fact, Instruction, Invalid, ReceiptId, Rules, Terms, Timestamp, Transfer,
    TransferId, books::Books,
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
    missing.retain(|_, amount| *amount != 0);
    missing
}

pub(super) fn book<E: Evidence>(
    pieces: &mut Pieces,
    orphans: &[Orphan],
    now: Timestamp,
    evidence: &mut E,
    report: &mut SalvageReport,
) -> Result<(), Setback<E::Error>> {
    let unexplained = report.unexplained.clone();
    let mut losses = Losses { pieces, now, report, keys: 0 };
    for (&currency, &missing) in unexplained.iter().filter(|(_, missing)| **missing > 0) {
        let found = losses.instruction(AccountId::loss(currency), AccountId::loss(currency), missing as u64)?;
        losses.pieces.credit(found.transfer, &found.terms, currency, now)?;
    }
    for piece in losses.pieces.all.iter_mut().filter(|_| !orphans.is_empty()) {
        let ReceiptId { stream, number } = ReceiptId::LAST_REBUILT;
        piece.shard.cursors.raise(stream, piece.prefix, number);
    }
    for &Orphan { ref instruction, currency, .. } in orphans {
        let mark = refunds::rules_of_mark(losses.pieces, instruction, orphans, evidence)?;
        losses.fund(instruction.transfer.from, currency, total(instruction))?;
        losses.pieces.debit(instruction, Some(&mark), currency, now)?;
        losses.report.rebuilt.push(instruction.clone());
    }
    for (&currency, &missing) in unexplained.iter().filter(|(_, missing)| **missing < 0) {
        let (loss, excess) = (AccountId::loss(currency), missing.unsigned_abs() as u64);
        losses.fund(loss, currency, excess)?;
        let written_off = losses.instruction(loss, loss, excess)?;
        losses.pieces.debit(&written_off, None, currency, now)?;
    }
    Ok(())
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
    /// Sees that the account has this much beside its holds.
    fn fund(&mut self, account: AccountId, currency: Currency, needed: u64) -> Result<(), Invalid> {
        let (loss, short) = (AccountId::loss(currency), needed.saturating_sub(self.pieces.available(account)));
        if account == loss {
            self.fund_loss_account(currency, needed, loss)
        } else if short > 0 {
            self.fund_loss_account(currency, short, account)?;
            self.pay(loss, account, currency, short)
        } else {
            Ok(())
        }
    }

    /// It takes nothing from the `spared` account, for which the money is meant.
    fn fund_loss_account(&mut self, currency: Currency, needed: u64, spared: AccountId) -> Result<(), Invalid> {
        let (loss, reserve) = (AccountId::loss(currency), AccountId::reserve(currency));
        let mut short = needed.saturating_sub(self.pieces.available(loss));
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
        let id = AccountId::reserve(currency);
        let reserve = self.pieces.open(id, currency, self.now)?;
        let mut books = self.pieces.books(id.key(), self.now);
        books.raise_supply(currency, amount)?;
        let transfer = Transfer { id: TransferId::from(0), from: id, to: id, amount };
        books.post(reserve, reserve.account.balance + amount.get(), transfer, Terms::NONE, Fact::Issued);
        *self.report.issued.entry(currency).or_default() += amount.get();
        Ok(())
    }

    fn pay(&mut self, from: AccountId, to: AccountId, currency: Currency, amount: u64) -> Result<(), Invalid> {
        let instruction = self.instruction(from, to, amount)?;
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
    fn available(&self, id: AccountId) -> u64 {
        self.of(id.key()).shard.account(id).ok().flatten().map_or(0, |account| account.available())
    }

    pub(super) fn credit(
        &mut self,
        transfer: Transfer,
        terms: &Terms,
        currency: Currency,
        at: Timestamp,
    ) -> Result<Entry, Invalid> {
        let payee = self.open(transfer.to, currency, at)?;
        let balance = Amount::try_from(payee.account.balance + transfer.amount.get())?.get();
        let sequence = self.books(payee.key, at).post(payee, balance, transfer, terms, Fact::Credited).sequence;
        Ok(Entry { currency, sequence, balance })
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
        books.post(payer, payer.account.balance - total(instruction), transfer, terms, |it| Fact::Debited(it, receipt));
        terms
            .refund_of
            .zip(rebuilt)
            .into_iter()
            .for_each(|(payment, mark)| books.mark_refunded(transfer, payment, mark));
        Ok(())
    }
}

impl Books<'_> {
    pub(super) fn raise_supply(&mut self, currency: Currency, amount: Amount) -> Result<(), Invalid> {
        let key = AccountId::reserve(currency).key();
        let supply = self.store.bucket(key).and_then(|bucket| bucket.supplies.get(&currency)).map_or(0, |it| it.get());
        self.store.edit(key).set_supply(currency, (supply + amount.get()).try_into()?);
        Ok(())
    }
}
