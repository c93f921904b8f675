//! One record for each change of an account, each rejection, and each payment that has been refunded.

use serde::{Deserialize, Serialize};

use crate::{
    AccountId, Currency, Effects, Instruction, Outcome, ReceiptId, Rejection, Ruling, Terms, Timestamp, TokenId,
    Transfer,
};

/// What happened to one account. A record never changes, and is the same on every replica.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Record {
    /// By the clock of the leader that proposed it.
    pub at: Timestamp,
    /// An entry's has the amount that was paid. [`Record::request`] has the one that was asked for.
    pub transfer: Transfer,
    pub fact: Fact,
    /// None for a plain transfer. A payee's record has only the terms that are [for it](Terms::credits).
    pub terms: Option<Box<Terms>>,
    /// The token whose request got this outcome. It is no part of a key's contents, so any other may retry. Other records have none,
    /// nor does an outcome of the nodes' secret, or one that a salvage has rebuilt. Since format 6, so it is written beside the rest.
    #[serde(skip)]
    pub token: TokenId,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Fact {
    /// A reserve's first entry. Its transfer has the nil id, and moves the supply from the reserve to itself.
    Issued(Entry),
    /// With no receipt, the payee was credited in the same step.
    Debited(Entry, Option<ReceiptId>),
    Credited(Entry),
    Rejected(Rejection),
    /// A refund's *mark*, which follows its debit. Its transfer is the refund, but with the id of the refunded payment.
    /// That of a partial refund has the refund's ruling in its terms.
    Refunded,
    /// A hold was opened. Its transfer is from the account to itself, and its terms give its lifetime.
    Held,
    /// The account was opened. Its transfer is from the account to itself, with the nil id and the least amount. Since format 4.
    Opened(Currency),
    /// Its transfer is like that of an opening, but the id is the [version](Record::version). Since format 4.
    Frozen,
    /// The account was thawed. Its transfer is like that of a freeze. Since format 4.
    Thawed,
    /// Its transfer is the one that opened the hold. Since format 4.
    HoldClosed(HoldEnd),
    /// The account was closed for the first time. Its transfer is like that of an opening. Since format 4.
    Closed,
    /// The outcome of a closing that found the account empty, at this sequence number. Since format 4.
    NothingSwept {
        sequence: u64,
    },
    /// The pocket that its terms have as `into` was made. Its transfer is like that of an opening, but the id is a digest of that
    /// name. Since format 6.
    PocketMade,
    /// The account's labels were set. Its transfer is like that of a freeze. See [`Record::labelling`]. Since format 6.
    Labelled,
    /// A top-up's key is taken. Its transfer is from the key's [register](AccountId::register) to the cashier that may use it, and moves
    /// nothing. Since format 7.
    Claimed,
}

/// Why a hold was closed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum HoldEnd {
    Captured,
    Released,
    Expired,
    /// Another hold has taken its place. Since format 6.
    Replaced,
}

/// An account as one change of its balance left it. The account and the sequence number name an entry for ever.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Entry {
    pub currency: Currency,
    pub sequence: u64,
    pub balance: u64,
}

impl Record {
    /// The record of a plain transfer.
    pub fn new(at: Timestamp, transfer: Transfer, fact: Fact) -> Record {
        Record { at, transfer, fact, terms: None, token: TokenId::NONE }
    }

    #[inline]
    pub fn terms(&self) -> &Terms {
        self.terms.as_deref().unwrap_or(Terms::NONE)
    }

    /// Whose record it is. It is filed under that account's key.
    #[inline]
    pub fn account(&self) -> AccountId {
        match self.fact {
            Fact::Issued(_) | Fact::Credited(_) => self.transfer.to,
            _ => self.transfer.from,
        }
    }

    /// The transfer's other account.
    #[inline]
    pub fn counterparty(&self) -> AccountId {
        if self.is_keyed() { self.transfer.to } else { self.transfer.from }
    }

    /// None unless the account was opened or its balance changed.
    #[inline]
    pub fn currency(&self) -> Option<Currency> {
        if let Fact::Opened(currency) = self.fact { Some(currency) } else { Some(self.entry()?.currency) }
    }

    /// None unless the balance changed.
    #[inline]
    pub fn entry(&self) -> Option<Entry> {
        match self.fact {
            Fact::Issued(entry) | Fact::Debited(entry, _) | Fact::Credited(entry) => Some(entry),
            _ => None,
        }
    }

    /// None unless the balance changed.
    pub fn sequence(&self) -> Option<u64> {
        self.entry().map(|entry| entry.sequence)
    }

    /// The version that a freeze or a thaw gave the account.
    pub fn version(&self) -> Option<u64> {
        matches!(self.fact, Fact::Frozen | Fact::Thawed).then(|| u128::from(self.transfer.id) as u64)
    }

    /// The labels that a change of them gave the account.
    pub fn labelling(&self) -> Option<crate::Labelling> {
        let labels = self.terms().labels.as_deref()?.clone();
        Some(crate::Labelling { labels, version: u128::from(self.transfer.id) as u64 })
    }

    /// What it added to the account's balance.
    pub fn signed_amount(&self) -> i64 {
        match self.fact {
            Fact::Issued(_) | Fact::Credited(_) => self.transfer.amount.get() as i64,
            Fact::Debited(..) => -(self.terms().total(self.transfer.amount) as i64),
            _ => 0,
        }
    }

    /// What the payer was told, if this is the payer's record.
    pub fn outcome(&self) -> Option<Outcome> {
        match self.fact {
            Fact::Debited(Entry { sequence, balance, .. }, receipt) => {
                Some(Outcome::Committed { sequence, balance, receipt: receipt.filter(|_| !self.is_rebuilt()) })
            }
            Fact::Rejected(Rejection::SequenceMismatch) if self.terms.is_none() => Some(Outcome::NOT_DUE),
            Fact::Rejected(rejection) => Some(Outcome::Rejected(rejection)),
            Fact::Held => Some(Outcome::Held { expires: self.terms().expiry(self.at) }),
            Fact::NothingSwept { sequence } => Some(Outcome::NothingSwept { sequence }),
            Fact::Claimed => Some(Outcome::NOT_DUE),
            Fact::Issued(_) | Fact::Credited(_) | Fact::Refunded | Fact::Labelled => None,
            Fact::Opened(_) | Fact::Frozen | Fact::Thawed | Fact::HoldClosed(_) | Fact::Closed => None,
            Fact::PocketMade => None,
        }
    }

    /// About the memory that it takes. Labels can make that twenty times a plain transfer's.
    pub fn bytes(&self) -> usize {
        let of_rules = |it: &crate::Rules| size_of_val(it) + it.extras.as_ref().map_or(0, |extras| extras.bytes());
        let of_terms = |it: &Terms| {
            let labels = it.labels.as_ref().map_or(0, |labels| labels.bytes());
            size_of_val(it) + size_of_val(&it.fees[..]) + it.rules.as_deref().map_or(0, of_rules) + labels
        };
        size_of::<Record>() + self.terms.as_deref().map_or(0, of_terms)
    }

    /// The record as its account may see it. No payee learns of the others.
    pub fn without_breakdown(mut self) -> Record {
        self.terms.take_if(|terms| terms.breakdown.take().is_some() && terms.is_empty());
        self
    }

    /// Leaves out the balance, unless the record is an entry.
    pub fn conceal_balance(&mut self) {
        if let Fact::Rejected(reason) = &mut self.fact {
            reason.conceal_balance();
        } else if self.fact == Fact::Held {
            self.conceal_shares();
        }
    }

    fn conceal_shares(&mut self) {
        let mut effects = self.effects().clone();
        effects.conceal();
        self.terms = self.terms.take().and_then(|terms| terms.with_effects(effects).boxed());
    }

    /// Puts 0 in place of a debit's balance, leaves out its pockets' shares, and says whether the record is one.
    pub fn erase_balance(&mut self) -> bool {
        let Fact::Debited(entry, _) = &mut self.fact else { return false };
        entry.balance = 0;
        self.conceal_shares();
        true
    }

    /// Whether a look-up must be able to find it by its transfer's payer and id: it is an outcome or a refund's mark.
    #[inline]
    pub fn is_keyed(&self) -> bool {
        matches!(
            self.fact,
            Fact::Debited(..)
                | Fact::Rejected(_)
                | Fact::Refunded
                | Fact::Held
                | Fact::NothingSwept { .. }
                | Fact::Claimed
        )
    }

    #[inline]
    pub fn ruling(&self) -> Ruling {
        self.terms().rules().ruling
    }

    #[inline]
    pub fn effects(&self) -> &Effects {
        self.terms().effects()
    }

    /// The contents that the payer sent, if this is the payer's record.
    pub fn request(&self) -> Instruction {
        self.terms().request(self.transfer)
    }

    fn has_contents(&self, transfer: &Transfer, terms: &Terms) -> bool {
        if self.ruling() == Ruling::NONE && self.terms().rules().extras.is_none() {
            return self.transfer == *transfer && self.terms() == terms;
        }
        let request = self.request();
        request.transfer == *transfer && request.terms == *terms
    }

    /// What a later transfer with this payer and id is told, and whether that is a replay.
    pub fn answer(&self, retry: &Transfer, terms: &Terms) -> (Outcome, bool) {
        match self.outcome() {
            Some(outcome) if self.has_contents(retry, terms) => (outcome, true),
            // A closing is a replay only once its shard has closed the account again.
            Some(outcome) if !terms.rules().closes && self.rebuilt_ruling(*retry, terms).is_some() => (outcome, true),
            _ => (Outcome::Rejected(Rejection::IdempotencyConflict), false),
        }
    }

    /// The ruling that goes with that answer, if it is a replay.
    #[inline]
    pub fn ruling_for(&self, retry: &Transfer, terms: &Terms) -> Ruling {
        if self.is_rebuilt() { self.rebuilt_ruling(*retry, terms).unwrap_or_default() } else { self.ruling() }
    }
}
