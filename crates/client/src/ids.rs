//! Idempotency keys. A caller either stores a random one before it pays, or derives one from what it has stored.

use std::time::SystemTime;

use aws_lc_rs::digest::{SHA256, digest};
use types::{Timestamp, TransferId};

/// A fresh idempotency key. Make one for each payment, and keep it for every retry of that payment.
pub fn new_transfer_id() -> TransferId {
    TransferId::new(date(SystemTime::now()), rand::random())
}

/// The idempotency key of one of the caller's own orders. It is the same in every process and every version.
///
/// `created` must be the time **stored with the order**, to the millisecond: any other gives another key, and pays
/// again. It may be of any age.
pub fn transfer_id_for(order: impl AsRef<[u8]>, created: SystemTime) -> TransferId {
    key_for(order, date(created))
}

pub(crate) fn key_for(name: impl AsRef<[u8]>, date: Timestamp) -> TransferId {
    let hash = digest(&SHA256, name.as_ref());
    TransferId::new(date, u128::from_be_bytes(*hash.as_ref().first_chunk().expect("a SHA-256 is too short")))
}

pub(crate) fn date(time: SystemTime) -> Timestamp {
    Timestamp(0).plus(time.duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default())
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    /// The value comes from `key_for` in the Python package.
    #[test]
    fn an_order_always_has_the_same_key() {
        let created = SystemTime::UNIX_EPOCH + Duration::from_millis(1_767_225_600_000);
        assert_eq!(transfer_id_for("order-17", created).to_string(), "019b76da-a800-7dd0-9bde-2f27314e02e2");
    }
}
