//! What a shard takes, and what each command may add to that. A leader admits every caller's command by its [`Cost`].
//!
//! **Invariant:** applying a command adds no more than its cost, unless another has changed the same account meanwhile.

use crate::{
    AccountId, Command, Shard, Terms, max_records_of,
    store::{max_records_of_labels, max_records_of_pocket},
};

/// What a command may add to a shard.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Cost {
    /// Whether it may add to the shard's [size](Shard::size), which no archive takes away.
    pub lasts: bool,
    /// The most that it adds to the [unarchived records](Shard::unarchived), or else to the [receipts](Shard::weighed_receipts).
    pub records: u64,
    /// It keeps money from being spent, so it is the last to be refused.
    pub protects: bool,
}

impl Cost {
    const NONE: Cost = Cost { lasts: false, records: 0, protects: false };
    /// That of a new account.
    pub const OPENING: Cost = Cost { lasts: true, records: 1, protects: false };
}

impl Shard {
    /// It has no catch-all, so a new command does not compile until it has a cost.
    pub fn cost(&self, command: &Command) -> Cost {
        let opening = |account| if self.currency_of(account).is_some() { Cost::NONE } else { Cost::OPENING };
        match *command {
            Command::Open { account, .. } | Command::OpenAs { account, .. } => opening(account),
            Command::Issue { currency, .. } | Command::IssueAs { currency, .. } => {
                opening(AccountId::reserve(currency))
            }
            Command::Pay(ref payment) => self.cost_of_payment(payment.transfer.from, payment.terms()),
            Command::MakePocket { account, name } if self.has_pocket(account, name) => Cost::NONE,
            Command::MakePocket { name, .. } => {
                Cost { lasts: true, records: max_records_of_pocket(name), protects: false }
            }
            // No account reaches a probe's version.
            Command::SetFrozen(crate::SetFrozen { version: u64::MAX, .. }) => Cost::NONE,
            // Versions only rise, so a change from an earlier one is a retry, or is refused.
            Command::SetFrozen(it) if it.version < self.store.restrictions_of(it.account).version => Cost::NONE,
            Command::SetLabels(ref it)
                if it.version < self.store.labels(it.account).map_or(0, |has| has.labelling.version) =>
            {
                Cost::NONE
            }
            Command::SetFrozen(change) => {
                Cost { lasts: !self.store.is_restricted(change.account), records: 1, protects: true }
            }
            Command::SetLabels(ref change) => {
                let lasts = self.store.labels(change.account).is_none_or(|it| it.would_grow(&change.labels));
                Cost { lasts, records: max_records_of_labels(&change.labels), protects: false }
            }
            // These free more than their records take, and each thing only once.
            Command::ClearCap(_) | Command::ReleaseHold { .. } | Command::ExpireHolds(_) => Cost::NONE,
            // Credits and copies wait at their senders while the shard's nodes lack the room, and a load has reserved its own.
            Command::Deliver(_) | Command::Handoff(_) | Command::Load(_) | Command::LoadAndSeparate(_) => Cost::NONE,
            // What these leave is bounded for each bucket, node, token, open hold or rebuilt debit.
            Command::Acknowledge { .. }
            | Command::AcknowledgeGaps { .. }
            | Command::Level(_)
            | Command::Cut(_)
            | Command::Archived(..)
            | Command::Forget(_)
            | Command::KeepFingerprints(_)
            | Command::Mark(_)
            | Command::Compare(_)
            | Command::TimeHolds(_)
            | Command::Time(_)
            | Command::BeginEra(_)
            | Command::Pause(_)
            | Command::Resume(_)
            | Command::CompleteRebuilt { .. }
            | Command::Supersede(_)
            | Command::SetHorizon(_)
            | Command::Order(_) => Cost::NONE,
        }
    }

    /// That of a [`Command::Pay`] with these terms.
    #[inline]
    pub fn cost_of_payment(&self, payer: AccountId, terms: &Terms) -> Cost {
        let protects = terms.rules().closes;
        let lasts = terms.opens_hold().is_some()
            || terms.caps().iter().any(|cap| !self.has_cap(payer, &cap.name))
            || protects && !self.store.is_restricted(payer);
        Cost { lasts, records: max_records_of(terms), protects }
    }

    /// The memory that lasts, as a number of [plain accounts](crate::ACCOUNT_BYTES): its accounts, with their holds, freezes,
    /// caps, pockets and labels. One that is being loaded counts all that it will have.
    pub fn size(&self) -> u64 {
        let held = self.store.counts().size();
        self.loading().map_or(held, |loading| loading.plan.size.max(held))
    }

    /// The memory of its [receipts](Shard::receipts) with their terms, as a number of records.
    pub fn weighed_receipts(&self) -> u64 {
        self.store.counts().weighed_receipts()
    }

    /// Roughly what a snapshot would take now. It errs on the high side.
    pub fn copy_bytes(&self) -> u64 {
        self.store.counts().copy_bytes()
    }

    /// The records that a [`Pack`](crate::Step::Pack) should ask for, to make about as many bytes as so many plain ones would.
    /// A pack counts an account's labels or holds as one record, whatever their size, and that can never change.
    pub fn records_to_pack(&self, plain: u32) -> u32 {
        self.store.counts().records_to_pack(plain)
    }
}
