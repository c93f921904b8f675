//! A [`Record`] as a row of numbers, most of which are small.

use serde::{Deserialize, Deserializer, Serialize, Serializer, de::Error};

use super::tape::{self, LONGEST_ROW, Row};
use crate::{
    AccountId, Currency, Entry, Fact, FeedTime, HoldEnd, Key, ReceiptId, Record, Rejection, Stream, Timestamp, TokenId,
    Transfer, TransferId, Words,
};

/// It always makes a record.
#[derive(Clone, Copy, Debug)]
pub(crate) struct StoredRecord(pub(super) Row);

/// The kinds of record. Those from `DEBITED` to `HELD` are [keyed](Record::is_keyed), and those up to `DEBITED` are entries.
const ISSUED: u64 = 0;
const CREDITED: u64 = 1;
const DEBITED: u64 = 2;
const REJECTED: u64 = 3;
const REFUNDED: u64 = 4;
const HELD: u64 = 5;
const CHANGED: u64 = 6;
/// The kind shares a number with a detail: an entry's currency, a rejection's reason, or what has changed.
const KINDS: u64 = 8;
/// From era 1 on, that number has this in place of a kind. Above it come the kind, the detail, and the era less one.
const IN_AN_ERA: u64 = 7;
const DETAILS: u64 = 1 << 32;

/// What has changed.
const OPENED: u64 = 0;
const FROZEN: u64 = 1;
const THAWED: u64 = 2;
const HOLD_CAPTURED: u64 = 3;
const HOLD_RELEASED: u64 = 4;
const HOLD_EXPIRED: u64 = 5;
const CLOSED: u64 = 6;
const HOLD_REPLACED: u64 = 7;
const POCKET_MADE: u64 = 8;
const LABELLED: u64 = 9;

/// The details with which `HELD` stands for the other outcomes that are neither entries nor rejections.
const NOTHING_SWEPT: u64 = 1;
const CLAIMED: u64 = 2;

/// The reasons for a rejection.
const INSUFFICIENT_FUNDS: u64 = 0;
const UNKNOWN_PAYER: u64 = 1;
const UNKNOWN_PAYEE: u64 = 2;
const CURRENCY_MISMATCH: u64 = 3;
const UNKNOWN_FEE_PAYEE: u64 = 4;
const UNKNOWN_PAYMENT: u64 = 5;
const REFUND_EXCEEDS_PAYMENT: u64 = 6;
const ALREADY_REFUNDED: u64 = 7;
const ACCOUNT_FROZEN: u64 = 8;
const FUNDS_HELD: u64 = 9;
const HOLD_NOT_OPEN: u64 = 10;
const TOO_MANY_HOLDS: u64 = 11;
const SEQUENCE_MISMATCH: u64 = 12;
const CAP_EXCEEDED: u64 = 13;
const CAP_PERIOD_OVER: u64 = 14;
const TOO_MANY_CAPS: u64 = 15;
const TOO_MANY_REFUNDS: u64 = 16;
const ACCOUNT_CLOSED: u64 = 17;
const HOLDS_OPEN: u64 = 18;
const UNKNOWN_POCKET: u64 = 19;

impl StoredRecord {
    /// `previous` is the low bits of the position of the account's entry before this one.
    #[inline(always)]
    pub fn new(at: FeedTime, transfer: Transfer, fact: Fact, previous: u32) -> StoredRecord {
        let of = |entry: Entry| (u32::from(entry.currency).into(), entry.sequence, entry.balance);
        let (kind, (detail, sequence, balance), receipt) = match fact {
            Fact::Issued(entry) => (ISSUED, of(entry), None),
            Fact::Credited(entry) => (CREDITED, of(entry), None),
            Fact::Debited(entry, receipt) => (DEBITED, of(entry), receipt),
            Fact::Rejected(rejection) => (REJECTED, pack_rejection(rejection), None),
            Fact::Refunded => (REFUNDED, (0, 0, 0), None),
            Fact::Held => (HELD, (0, 0, 0), None),
            Fact::NothingSwept { sequence } => (HELD, (NOTHING_SWEPT, sequence, 0), None),
            Fact::Claimed => (HELD, (CLAIMED, 0, 0), None),
            Fact::Closed => (CHANGED, (CLOSED, 0, 0), None),
            Fact::Labelled => (CHANGED, (LABELLED, 0, 0), None),
            Fact::Opened(currency) => (CHANGED, (OPENED, u32::from(currency).into(), 0), None),
            Fact::Frozen => (CHANGED, (FROZEN, 0, 0), None),
            Fact::Thawed => (CHANGED, (THAWED, 0, 0), None),
            Fact::HoldClosed(HoldEnd::Captured) => (CHANGED, (HOLD_CAPTURED, 0, 0), None),
            Fact::HoldClosed(HoldEnd::Released) => (CHANGED, (HOLD_RELEASED, 0, 0), None),
            Fact::HoldClosed(HoldEnd::Expired) => (CHANGED, (HOLD_EXPIRED, 0, 0), None),
            Fact::HoldClosed(HoldEnd::Replaced) => (CHANGED, (HOLD_REPLACED, 0, 0), None),
            Fact::PocketMade => (CHANGED, (POCKET_MADE, 0, 0), None),
        };
        let Transfer { id, from, to, amount } = transfer;
        let (own, other) = match kind {
            ISSUED | CREDITED => (to, from),
            CHANGED => (from, 0.into()),
            _ => (from, to),
        };
        let head = match u64::from(at.era()) {
            0 => detail * KINDS + kind,
            era => (((era - 1) * DETAILS + detail) * KINDS + kind) * KINDS + IN_AN_ERA,
        };
        let ([own, other], id_bits) = ([own, other].map(u128::from), u128::from(id));
        StoredRecord([
            head,
            (own >> 64) as u64,
            own as u64,
            (id_bits >> 64) as u64,
            id_bits as u64,
            // The two are close, and a stream's key has only its top bits.
            at.date().0 ^ id.date().0,
            receipt.map_or(0, |receipt| receipt.stream.0.0.swap_bytes()),
            receipt.map_or(0, |receipt| receipt.number),
            (other >> 64) as u64,
            other as u64,
            amount.get(),
            sequence,
            balance,
            previous.into(),
        ])
    }

    /// The same record, as the outcome of this token's request. That shares a number with `previous`.
    #[inline(always)]
    pub fn asked_by(mut self, token: TokenId) -> StoredRecord {
        self.0[13] |= u64::from(token.0) << u32::BITS;
        self
    }

    /// None if the row, which has come from another node, makes no record.
    #[inline]
    pub(super) fn checked(row: Row) -> Option<StoredRecord> {
        Some(StoredRecord(row)).filter(|stored| stored.read().is_some())
    }

    /// Without its terms, which the [history](super::history::History::record) keeps apart.
    #[inline(always)]
    pub fn record(&self) -> Record {
        self.read().expect("a stored record is unreadable, though it was checked on arrival")
    }

    #[inline(always)]
    fn read(&self) -> Option<Record> {
        let [_, _, _, _, _, _, stream, number, other_high, other_low, amount, sequence, balance, _] = self.0;
        let detail = self.head() / KINDS % DETAILS;
        let currency = |code: u64| Currency::try_from(u32::try_from(code).ok()?).ok();
        let entry = || Some(Entry { currency: currency(detail)?, sequence, balance });
        let receipt = (number > 0).then_some(ReceiptId { stream: Stream(Key(stream.swap_bytes())), number });
        let fact = match self.kind() {
            ISSUED => Fact::Issued(entry()?),
            CREDITED => Fact::Credited(entry()?),
            DEBITED => Fact::Debited(entry()?, receipt),
            HELD if detail == NOTHING_SWEPT => Fact::NothingSwept { sequence },
            HELD if detail == CLAIMED => Fact::Claimed,
            HELD => Fact::Held,
            REJECTED => Fact::Rejected(unpack_rejection(detail, sequence, balance)?),
            REFUNDED => Fact::Refunded,
            CHANGED => match detail {
                OPENED => Fact::Opened(currency(sequence)?),
                FROZEN => Fact::Frozen,
                THAWED => Fact::Thawed,
                CLOSED => Fact::Closed,
                LABELLED => Fact::Labelled,
                HOLD_CAPTURED => Fact::HoldClosed(HoldEnd::Captured),
                HOLD_RELEASED => Fact::HoldClosed(HoldEnd::Released),
                HOLD_EXPIRED => Fact::HoldClosed(HoldEnd::Expired),
                HOLD_REPLACED => Fact::HoldClosed(HoldEnd::Replaced),
                POCKET_MADE => Fact::PocketMade,
                _ => return None,
            },
            _ => return None,
        };
        let (own, other) = (self.account(), join(other_high, other_low).into());
        let (from, to) = match self.kind() {
            ISSUED | CREDITED => (other, own),
            CHANGED => (own, own),
            _ => (own, other),
        };
        let transfer = Transfer { id: self.id(), from, to, amount: amount.try_into().ok()? };
        Some(Record { token: TokenId((self.0[13] >> u32::BITS) as u32), ..Record::new(self.at(), transfer, fact) })
    }

    /// The [digest](crate::digest) of its position and its numbers. Packing them first, as a copy does, would be slower.
    #[inline(always)]
    pub(super) fn digest(&self, position: u64) -> u64 {
        let mut words = Words::default();
        words.push(position);
        for number in self.0 {
            words.push(number);
        }
        words.finish()
    }

    #[inline(always)]
    fn is_in_an_era(&self) -> bool {
        self.0[0] % KINDS == IN_AN_ERA
    }

    /// The number whose lowest digit is the kind.
    #[inline(always)]
    fn head(&self) -> u64 {
        if self.is_in_an_era() { self.0[0] / KINDS } else { self.0[0] }
    }

    #[inline(always)]
    fn kind(&self) -> u64 {
        self.head() % KINDS
    }

    #[inline(always)]
    pub fn is_keyed(&self) -> bool {
        (DEBITED..=HELD).contains(&self.kind())
    }

    /// If it is a refund's mark, the payer of the refunded payment.
    #[inline(always)]
    pub fn refunded_payer(&self) -> Option<AccountId> {
        (self.kind() == REFUNDED).then(|| join(self.0[8], self.0[9]).into())
    }

    #[inline(always)]
    pub fn is_rejection(&self) -> bool {
        self.kind() == REJECTED
    }

    #[inline(always)]
    pub fn is_entry(&self) -> bool {
        self.kind() <= DEBITED
    }

    #[inline(always)]
    pub fn account(&self) -> AccountId {
        join(self.0[1], self.0[2]).into()
    }

    #[inline(always)]
    pub fn id(&self) -> TransferId {
        join(self.0[3], self.0[4]).into()
    }

    #[inline(always)]
    pub fn at(&self) -> Timestamp {
        Timestamp(self.0[5] ^ self.id().date().0)
    }

    #[inline(always)]
    pub fn time(&self) -> FeedTime {
        let era = if self.is_in_an_era() { self.head() / KINDS / DETAILS + 1 } else { 0 };
        FeedTime::new(era as u16, self.at())
    }

    pub fn previous(&self) -> u32 {
        self.0[13] as u32
    }
}

/// Its reason, and the sequence number and the balance if it names them.
fn pack_rejection(rejection: Rejection) -> (u64, u64, u64) {
    match rejection {
        Rejection::InsufficientFunds { sequence, balance } => (INSUFFICIENT_FUNDS, sequence, balance),
        Rejection::UnknownPayer => (UNKNOWN_PAYER, 0, 0),
        Rejection::UnknownPayee => (UNKNOWN_PAYEE, 0, 0),
        Rejection::CurrencyMismatch => (CURRENCY_MISMATCH, 0, 0),
        Rejection::UnknownFeePayee => (UNKNOWN_FEE_PAYEE, 0, 0),
        Rejection::UnknownPayment => (UNKNOWN_PAYMENT, 0, 0),
        Rejection::RefundExceedsPayment => (REFUND_EXCEEDS_PAYMENT, 0, 0),
        Rejection::AlreadyRefunded => (ALREADY_REFUNDED, 0, 0),
        Rejection::AccountFrozen => (ACCOUNT_FROZEN, 0, 0),
        Rejection::FundsHeld { sequence, balance } => (FUNDS_HELD, sequence, balance),
        Rejection::HoldNotOpen => (HOLD_NOT_OPEN, 0, 0),
        Rejection::TooManyHolds => (TOO_MANY_HOLDS, 0, 0),
        Rejection::SequenceMismatch => (SEQUENCE_MISMATCH, 0, 0),
        Rejection::CapExceeded => (CAP_EXCEEDED, 0, 0),
        Rejection::CapPeriodOver => (CAP_PERIOD_OVER, 0, 0),
        Rejection::TooManyCaps => (TOO_MANY_CAPS, 0, 0),
        Rejection::TooManyRefunds => (TOO_MANY_REFUNDS, 0, 0),
        Rejection::AccountClosed => (ACCOUNT_CLOSED, 0, 0),
        Rejection::HoldsOpen => (HOLDS_OPEN, 0, 0),
        Rejection::UnknownPocket => (UNKNOWN_POCKET, 0, 0),
        Rejection::IdempotencyConflict | Rejection::InsufficientFundsConcealed => {
            unreachable!("a rejection that is derived from the history was stored")
        }
    }
}

fn unpack_rejection(reason: u64, sequence: u64, balance: u64) -> Option<Rejection> {
    Some(match reason {
        INSUFFICIENT_FUNDS => Rejection::InsufficientFunds { sequence, balance },
        UNKNOWN_PAYER => Rejection::UnknownPayer,
        UNKNOWN_PAYEE => Rejection::UnknownPayee,
        CURRENCY_MISMATCH => Rejection::CurrencyMismatch,
        UNKNOWN_FEE_PAYEE => Rejection::UnknownFeePayee,
        UNKNOWN_PAYMENT => Rejection::UnknownPayment,
        REFUND_EXCEEDS_PAYMENT => Rejection::RefundExceedsPayment,
        ALREADY_REFUNDED => Rejection::AlreadyRefunded,
        ACCOUNT_FROZEN => Rejection::AccountFrozen,
        FUNDS_HELD => Rejection::FundsHeld { sequence, balance },
        HOLD_NOT_OPEN => Rejection::HoldNotOpen,
        TOO_MANY_HOLDS => Rejection::TooManyHolds,
        SEQUENCE_MISMATCH => Rejection::SequenceMismatch,
        CAP_EXCEEDED => Rejection::CapExceeded,
        CAP_PERIOD_OVER => Rejection::CapPeriodOver,
        TOO_MANY_CAPS => Rejection::TooManyCaps,
        TOO_MANY_REFUNDS => Rejection::TooManyRefunds,
        ACCOUNT_CLOSED => Rejection::AccountClosed,
        HOLDS_OPEN => Rejection::HoldsOpen,
        UNKNOWN_POCKET => Rejection::UnknownPocket,
        _ => return None,
    })
}

fn join(high: u64, low: u64) -> u128 {
    u128::from(high) << 64 | u128::from(low)
}

impl Serialize for StoredRecord {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let mut room = [0; LONGEST_ROW];
        let length = tape::pack(&self.0, &mut room);
        serializer.serialize_bytes(&room[..length])
    }
}

impl<'de> Deserialize<'de> for StoredRecord {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let (bytes, mut room) = (<&[u8]>::deserialize(deserializer)?, [0; LONGEST_ROW]);
        room.get_mut(..bytes.len()).ok_or_else(|| D::Error::custom("a record is short"))?.copy_from_slice(bytes);
        StoredRecord::checked(tape::unpack(&room)).ok_or_else(|| D::Error::custom("a record makes no sense"))
    }
}
