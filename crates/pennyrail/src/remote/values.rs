//! Accounts and amounts, as they are typed in any command.

use ledger::{AccountId, Amount, Invalid};

pub fn account(text: &str) -> Result<AccountId, Invalid> {
    text.trim().parse()
}

pub fn pocket(text: &str) -> Result<ledger::PocketName, Invalid> {
    text.trim().parse()
}

pub fn amount(text: &str) -> Result<Amount, Invalid> {
    // Whatever is not a whole number is out of range, as 0 is.
    Amount::try_from(text.trim().parse().unwrap_or(0))
}
