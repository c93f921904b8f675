//! The bytes of an account that is not closed, which callers of every version read.

use serde::{Deserialize, Deserializer, Serialize, Serializer};
use types::{Account, AccountId, Currency};

#[derive(Serialize, Deserialize)]
#[serde(rename = "Account")]
struct Fields {
    id: AccountId,
    currency: Currency,
    balance: u64,
    sequence: u64,
    held: u64,
    frozen: bool,
    version: u64,
}

#[inline]
pub fn serialize<S: Serializer>(account: &Option<Account>, serializer: S) -> Result<S::Ok, S::Error> {
    let fields = |Account { id, currency, balance, sequence, held, frozen, version, closed: _ }| Fields {
        id,
        currency,
        balance,
        sequence,
        held,
        frozen,
        version,
    };
    account.map(fields).serialize(serializer)
}

#[inline]
pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Option<Account>, D::Error> {
    let account = |Fields { id, currency, balance, sequence, held, frozen, version }| Account {
        held,
        frozen,
        version,
        ..Account::new(id, currency, balance, sequence)
    };
    Ok(Option::deserialize(deserializer)?.map(account))
}
