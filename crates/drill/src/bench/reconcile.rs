//! Checks a benchmark's answers against its accounts. It keeps 24 bytes a transfer and no times, so it can take a
//! million a second. The order of events in real time is left to `check`, which judges scenarios.

use anyhow::{Result, ensure};
use ledger::Account;

/// A committed transfer, and what its answer said of the payer. Accounts go by number.
#[derive(Clone, Copy, Debug)]
pub struct Payment {
    pub payer: u32,
    pub payee: u32,
    pub amount: u16,
    pub sequence: u32,
    pub balance: u64,
}

/// `opening` and `closing` hold every account, by number.
pub fn check(opening: &[Account], mut payments: Vec<Payment>, closing: &[Account]) -> Result<()> {
    ensure!(closing.len() == opening.len(), "{} accounts of {} were found", closing.len(), opening.len());
    let mut expected = opening.to_vec();
    for payment in &payments {
        let payee = &mut expected[payment.payee as usize];
        (payee.sequence, payee.balance) = (payee.sequence + 1, payee.balance + u64::from(payment.amount));
    }

    payments.sort_unstable_by_key(|payment| (payment.payer, payment.sequence));
    for debits in payments.chunk_by(|one, next| one.payer == next.payer) {
        let number = debits[0].payer as usize;
        let (payer, mut last) = (&mut expected[number], (opening[number].sequence, opening[number].balance));
        for debit in debits {
            let (sequence, amount) = (u64::from(debit.sequence), u64::from(debit.amount));
            let before = (sequence.saturating_sub(1), debit.balance + amount);
            ensure!(only_credits_part(last, before), "{:?}: {debit:?} cannot follow {last:?}", payer.id);
            last = (sequence, debit.balance);
            (payer.sequence, payer.balance) = (payer.sequence + 1, payer.balance.saturating_sub(amount));
        }
        ensure!(only_credits_part(last, (payer.sequence, payer.balance)), "{payer:?} cannot follow {last:?}");
    }

    for (expected, found) in expected.iter().zip(closing) {
        ensure!(expected == found, "the answers add up to {expected:?}, but the ledger has {found:?}");
    }
    Ok(())
}

/// Of two states of an account, each a sequence number and a balance.
fn only_credits_part(earlier: (u64, u64), later: (u64, u64)) -> bool {
    earlier == later || earlier.0 < later.0 && earlier.1 < later.1
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Two accounts open with 100 each. The first pays 10, is paid 5, and pays 20.
    fn passes(spoil: fn(&mut Vec<Payment>, &mut [Account; 2])) -> bool {
        let account = |id: u128, sequence, balance| Account::new(id.into(), "PNY".parse().unwrap(), balance, sequence);
        let pay = |payer, amount, sequence, balance| Payment { payer, payee: 1 - payer, amount, sequence, balance };
        let mut payments = vec![pay(0, 10, 2, 90), pay(1, 5, 3, 105), pay(0, 20, 4, 75)];
        let mut closing = [account(0, 4, 75), account(1, 4, 125)];
        spoil(&mut payments, &mut closing);
        check(&[account(0, 1, 100), account(1, 1, 100)], payments, &closing).is_ok()
    }

    #[test]
    fn only_answers_that_fit_the_accounts_pass() {
        assert!(passes(|_, _| {}));
        assert!(!passes(|_, closing| closing[1].balance -= 20), "a credit was lost");
        assert!(!passes(|_, closing| closing[0].sequence += 1), "an entry that nobody asked for");
        assert!(!passes(|payments, _| payments.truncate(2)), "a transfer that nobody asked for");
        assert!(!passes(|payments, _| payments[2].sequence = 2), "two debits share a sequence number");
        assert!(!passes(|payments, _| payments[0].balance = 91), "a wrong balance in an answer");
        assert!(!passes(|payments, _| payments[2].balance = 76), "a wrong balance in the last answer");
    }
}
