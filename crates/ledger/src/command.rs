//! Everything that can be written in a shard's log, and what applying it can give.

use std::{sync::Arc, time::Duration};

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{
    Absence, Account, AccountId, Amount, ArchiveMark, Collected, Currency, Delivery, Detailed, Details, Effects,
    FileId, Handoff, Instruction, Key, Manner, Mark, Marker, Opener, Original, Outcome, Parcel, Payment, Portion,
    Prefix, Record, Rejection, Ruled, Ruling, SetFrozen, Span, Stream, Timestamp, Transfer, TransferId, Watermark,
};

/// Any command may be applied late, twice, or in the wrong group: it is then refused, and changes nothing.
///
/// Each has a row in the table of `command_codec`, which gives its bytes.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Command {
    /// Creates a currency's reserve, holding its whole supply.
    Issue { currency: Currency, supply: Amount },
    /// Opens an empty account. The proposer has seen that the currency exists.
    Open { account: AccountId, currency: Currency },
    /// Every kind of transfer, and the opening of a hold.
    Pay(Payment),
    /// Freezes or thaws an account, if it has that version.
    SetFrozen(SetFrozen),
    /// Credits the receipts that this shard serves and has not seen.
    Deliver(Arc<Delivery>),
    /// Drops receipts that their payees' owners have credited.
    Acknowledge { stream: Stream, numbers: Vec<u64> },
    /// Raises these streams' cursors to their watermarks, for all the keys that this shard serves.
    Level(Vec<Watermark>),
    /// Boxed, so that it does not make every payment larger.
    Handoff(Box<Step>),
    /// Takes the audit's cut of this number, unless it has been taken.
    Cut(u64),
    /// This file is durable, and holds this.
    Archived(FileId, Collected),
    /// Drops archived records, and raises their payers' floors.
    Forget(Vec<Span>),
    /// Raises these keys to this mark, before it is stored in the archive.
    Mark(ArchiveMark),
    /// The archive holds this mark. A shard that is behind it becomes outdated.
    Compare(ArchiveMark),
    /// Closes the account's hold with this key, if it is open.
    ReleaseHold { account: AccountId, id: TransferId },
    /// Closes those of these accounts' holds that have expired, by the time that the log gives the command.
    ExpireHolds(Vec<AccountId>),
    /// `Acknowledge`, with each number given as its distance from the one before, or from 0. Since format 2.
    AcknowledgeGaps { stream: Stream, gaps: Vec<u64> },
    /// Says how much time has passed for each of these holds, if it is open. Since format 3.
    TimeHolds(Vec<(AccountId, TransferId, Timing)>),
    /// `Issue`, which says `created` to every attempt of the call that did create it. Since format 3.
    IssueAs { currency: Currency, supply: Amount, opener: Opener },
    /// `Open`, likewise. Since format 3.
    OpenAs { account: AccountId, currency: Currency, opener: Opener },
    /// Begins this [era](crate::FeedTime), unless it has begun. Since format 4.
    BeginEra(u16),
    /// Takes this portion of a backup's copy, if it is the next. Since format 4.
    Load(Box<Portion>),
    /// `Load`, after whose last portion the change feed can tell the backup's records from all later ones. Since format 6.
    LoadAndSeparate(Box<Portion>),
    /// It does nothing if the account has no such cap. Since format 5.
    ClearCap(Box<crate::ClearCap>),
    /// Pauses all the keys that this key's shard serves, as a salvage does. Since format 6.
    Pause(Key),
    /// Ends the pause of all the keys that this key's shard serves. Since format 5.
    Resume(Key),
    /// The retry of this debit, which a salvage has rebuilt. It does what the debit had done to its cap, its hold
    /// or its closure. Since format 5.
    CompleteRebuilt { instruction: Box<Instruction>, debit: Box<Record> },
    /// Since format 6.
    Time(Box<crate::TimeStep>),
    /// Gives each of these subjects of the [standing orders](crate::Orders) its text. Since format 6.
    Order(BTreeMap<Bytes, Bytes>),
    /// It does nothing if the account has that pocket. Since format 6.
    MakePocket { account: AccountId, name: crate::PocketName },
    /// Replaces an account's labels, if they have that version. Since format 6.
    SetLabels(Box<crate::SetLabels>),
    /// Each of these keys' buckets keeps a fingerprint of the ids after this date that it forgets, or of none. Since format 6.
    KeepFingerprints(Vec<(Key, Option<Timestamp>)>),
    /// `Order`, but the subjects that have no text are withdrawn. Since format 7.
    Supersede(BTreeMap<Bytes, Option<Bytes>>),
    /// Every key that a cashier has used without a claim is dated before this. Since format 7.
    SetHorizon(Timestamp),
}

/// What a leader has found out about the time of one hold.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Timing {
    /// It has been open for at least this long. A hold that has no timer gets one.
    Aged(Duration),
    /// Its lifetime is over by this date, so it needs no timer. It keeps its own date if that is later.
    Dated(Timestamp),
    Expired,
    /// It must stay open for this much longer, and gets a timer for that unless it has one with a lifetime. Since format 4.
    Left(Duration),
    /// `Dated`, but it sets only the hold's deadline, so the hold is still overdue from its own date. Since format 4.
    Due(Timestamp),
}

impl Command {
    /// A transfer that has no terms.
    #[inline]
    pub fn pay(transfer: Transfer, payee: Payee, absence: Absence) -> Command {
        Command::Pay(match absence == Absence::NONE {
            true => Payment { transfer, rest: crate::payment::Rest::Plain(payee, crate::TokenId::NONE) },
            false => Payment::new(transfer, payee, Details { absence, ..Details::default() }),
        })
    }

    /// A load's payment whose id needs no look-up.
    #[inline]
    pub fn fund(transfer: Transfer, payee: Payee) -> Command {
        Command::Pay(Payment { transfer, rest: crate::payment::Rest::Funding(payee, crate::TokenId::NONE) })
    }

    /// A transfer with its terms. It is the same as [`Command::pay`] if nothing sets it apart from that.
    pub fn pay_with(
        instruction: Instruction,
        payee: Payee,
        absence: Absence,
        findings: Findings,
        manner: Manner,
    ) -> Command {
        let (transfer, details) =
            (instruction.transfer, Details { absence, terms: instruction.terms, findings, manner });
        Command::Pay(Payment::new(transfer, payee, details))
    }

    /// The same command, but a payment's outcome will keep this token. Since format 6.
    #[inline]
    pub fn asked_by(mut self, token: crate::TokenId) -> Command {
        if let Command::Pay(payment) = &mut self {
            payment.set_token(token);
        }
        self
    }

    /// A busy stream's numbers take four or five bytes each in the log, and the gaps between them take one.
    pub fn acknowledge_gaps(stream: Stream, mut numbers: Vec<u64>) -> Command {
        numbers.sort();
        numbers.iter_mut().fold(0, |previous, number| std::mem::replace(number, *number - previous));
        Command::AcknowledgeGaps { stream, gaps: numbers }
    }

    /// The transfer that it asks for, with or without terms.
    #[inline]
    pub fn transfer(&self) -> Option<Transfer> {
        match self {
            Command::Pay(payment) => Some(payment.transfer),
            _ => None,
        }
    }

    /// The account that it opens.
    pub(crate) fn opened_account(&self) -> Option<AccountId> {
        match *self {
            Command::Open { account, .. } | Command::OpenAs { account, .. } => Some(account),
            _ => None,
        }
    }

    /// The payee and the fees' payees that its proposer had found to exist, with their currencies.
    #[inline(always)]
    pub fn confirmed_payees(&self) -> impl Iterator<Item = (AccountId, Currency)> {
        let (payee, fees, fee_payees) = match self {
            Command::Pay(it) => {
                (Some((it.transfer.to, it.payee())), &it.terms().fees[..], &it.findings().fee_payees[..])
            }
            _ => (None, &[][..], &[][..]),
        };
        let payees = payee.into_iter().chain(fees.iter().zip(fee_payees).map(|(fee, payee)| (fee.to, *payee)));
        payees.filter_map(|(account, payee)| Some((account, payee.currency().ok()??)))
    }
}

/// What the proposer knew of a payee. If the shard serves the payee when the command is applied, it looks itself.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Payee {
    /// Accounts are never deleted and never change currency, so this stays true.
    Holds(Currency),
    /// A confirmed read, made after the transfer arrived, found no such account.
    Missing,
    /// Enough for a replay, or for a payee that is served here.
    Unchecked,
}

impl Payee {
    /// None if the payee does not exist.
    #[inline]
    pub(crate) fn currency(self) -> Result<Option<Currency>, Refusal> {
        match self {
            Payee::Holds(currency) => Ok(Some(currency)),
            Payee::Missing => Ok(None),
            Payee::Unchecked => Err(Refusal::PayeeUnchecked),
        }
    }
}

/// What the proposer found out for a transfer's terms.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Findings {
    /// What was found of each fee's payee, in the fees' order. The fees beyond its end are unchecked.
    pub fee_payees: Vec<Payee>,
    /// The payment that a refund names, once that has been looked up. Format 5 also put an admitted capture's hold here.
    pub original: Option<Original>,
    pub mark: Mark,
    /// Since format 6, so they are written beside the rest.
    #[serde(skip)]
    pub pockets: Option<Box<crate::PocketFindings>>,
}

impl Findings {
    pub const NONE: &Findings =
        &Findings { fee_payees: Vec::new(), original: None, mark: Mark::Absent(Absence::NONE), pockets: None };
}

impl Default for Findings {
    fn default() -> Findings {
        Findings::NONE.clone()
    }
}

/// The steps of a handoff, in order.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Step {
    /// Giver: becomes busy. `address` says where the receiver is, for whoever leads next; the ledger only keeps it.
    Begin { handoff: Handoff, address: Bytes },
    /// Receiver: becomes busy.
    Expect(Handoff),
    /// Giver: drops the parcels before `imported`, and packs another: what has changed among the records
    /// already packed, and about `records` more. Megabytes of changes make several parcels.
    /// Once sealed, it packs only to finish a `Repack`.
    Pack { handoff: Handoff, imported: u64, records: u32 },
    /// Receiver: stages the next parcel. The closing parcel activates it: it takes its new marker and serves.
    Import { handoff: Handoff, parcel: Parcel },
    /// Giver: the fence, and the point of no return. Packs the closing parcel. Refused until every record is packed.
    Seal(Handoff),
    /// Giver: the receiver found parcel `spoiled` wrong, so pack everything afresh. Refused if that has been done.
    Repack { handoff: Handoff, spoiled: u64 },
    /// Giver: gives up, and raises its epoch so that everybody can tell. Refused once sealed.
    Abort(Handoff),
    /// Either side: this marker shows that the handoff has ended. A sealed giver drops its frozen records,
    /// and a receiver that was never activated drops its staging.
    Discard(Marker),
    /// Giver, once sealed: `Pack`, for a receiver that keeps what it has staged. It passes over the buckets whose numbers are
    /// in `sound`, and has each other one emptied before it is copied. Since format 5.
    PackPatch { handoff: Handoff, imported: u64, records: u32, sound: BTreeSet<u32> },
    /// Receiver: `Import`, but a parcel that opens a copy leaves the staged records in place. Since format 5.
    Patch { handoff: Handoff, parcel: Parcel },
    /// Giver: `Pack`, and from now on its parcels leave out the changes that later ones undo. Since format 7.
    PackTersely { handoff: Handoff, imported: u64, records: u32 },
}

impl From<Step> for Command {
    fn from(step: Step) -> Command {
        Command::Handoff(Box::new(step))
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Applied {
    /// The account, the reserve or the pocket exists.
    Opened {
        created: bool,
    },
    Paid {
        outcome: Outcome,
        replayed: bool,
    },
    /// `Paid`, with a ruling.
    Ruled(Box<Ruled>),
    /// `Ruled`, with effects.
    Detailed(Box<Detailed>),
    /// The account has been frozen or thawed, and is now like this. None if it does not exist.
    Frozen(Option<Box<Account>>),
    /// The account's labels have been set, and had this version then. None if it does not exist.
    Labelled(Option<u64>),
    /// The hold is not open now.
    Released {
        was_open: bool,
    },
    /// Every receipt of the delivery under this prefix is credited.
    Delivered(Prefix),
    /// Every key under this prefix is paused.
    Paused(Prefix),
    /// No key under this prefix is paused.
    Resumed(Prefix),
    /// The receiver is busy with the handoff, and needs this parcel next. Also the answer to a repeat or a gap.
    Staged {
        next: u64,
    },
    Done,
}

impl Applied {
    #[inline]
    pub(crate) fn paid(outcome: Outcome, replayed: bool, ruling: Ruling, effects: &Effects) -> Applied {
        match Detailed::new(Ruled { outcome, replayed, ruling }, effects) {
            Some(detailed) => Applied::Detailed(detailed),
            None => Ruled::new(outcome, replayed, ruling).map_or(Applied::Paid { outcome, replayed }, Applied::Ruled),
        }
    }

    /// A transfer's outcome, and whether it was a replay.
    #[inline]
    pub fn outcome(&self) -> Option<(Outcome, bool)> {
        match *self {
            Applied::Paid { outcome, replayed } => Some((outcome, replayed)),
            Applied::Ruled(ref ruled) => Some((ruled.outcome, ruled.replayed)),
            Applied::Detailed(ref it) => Some((it.ruled.outcome, it.ruled.replayed)),
            _ => None,
        }
    }
}

/// Why a command changed nothing.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum Refusal {
    #[error("this shard does not serve that key")]
    NotOwner,
    #[error("a payee, or the payment that is to be refunded, is served elsewhere and has not been checked")]
    PayeeUnchecked,
    #[error("the id may be among the records that have been forgotten, so it must be looked up in the archive")]
    Forgotten,
    #[error("the payment's refund may be among the forgotten records, so its mark must be looked up in the archive")]
    MarkForgotten,
    #[error("an earlier delivery of the stream has not been credited")]
    OutOfOrder,
    #[error("that id is reserved, or already exists with another currency or supply")]
    Taken,
    #[error("the account is at version {0}")]
    OtherVersion(u64),
    #[error("the shard is busy with another split or merge")]
    Busy,
    #[error("the shard's prefix or epoch has changed, or the step does not fit its state")]
    Stale,
    #[error("the shard is as small as a shard can be")]
    TooDeep,
    #[error("the staged records did not match the giver's digest at parcel {parcel}")]
    Spoiled { parcel: u64 },
    #[error("the shard is older than its archive")]
    Outdated,
    /// The exception: it may have been applied in part. See [`Shard::is_broken`](crate::Shard::is_broken).
    #[error("the command contradicts what the shard holds")]
    Impossible,
    #[error("the account exists, and the shard no longer remembers which call opened it")]
    OpenerForgotten,
    #[error("the payer is paused")]
    Paused,
    #[error("{}", Transfer::UNDECIDED)]
    Undecided,
    #[error("{}", Transfer::NEEDS_COURIER)]
    PayeeElsewhere,
    /// An admitted key would have had this rejection.
    #[error("{}. Just now {}", Transfer::OUT_OF_TURN, obstacle(*.0))]
    OutOfTurn(Rejection),
    /// An admitted key's line lacks the amount that it paid, or has one that it cannot have paid.
    #[error("{}. But first give `resume --only` the amount that it paid, in the column `paid`", Transfer::OUT_OF_TURN)]
    AmountUntold,
    #[error("an overdue hold would decide the payment, or a new hold's start is out of date")]
    Untimely,
    #[error("there is no such account")]
    NoAccount,
    #[error("the account has been closed")]
    Closed,
    #[error(
        "the account has {} pockets besides main, which is the most; use one of those",
        crate::PocketName::MAX_POCKETS
    )]
    TooManyPockets,
    /// An admitted key's line has shares that it cannot have had.
    #[error(
        "{}. But first mend its `drawn`, `excess` or `credited` for `resume --only`: they do not add up to what it paid",
        Transfer::OUT_OF_TURN
    )]
    SharesMisfit,
}

/// What is in an admitted key's way. It names no balance, since any token may hear it.
fn obstacle(rejection: Rejection) -> &'static str {
    use Rejection::*;
    match rejection {
        InsufficientFunds { .. } | FundsHeld { .. } | InsufficientFundsConcealed => {
            "the payer has too little beside its holds, in the pockets that it draws on"
        }
        UnknownPayer | UnknownPayee | UnknownFeePayee | CurrencyMismatch => "an account is not open in this currency",
        UnknownPocket => "the payee lacks a pocket",
        UnknownPayment => "the payment that it refunds is missing",
        RefundExceedsPayment | AlreadyRefunded | TooManyRefunds => "other refunds leave no room for it",
        AccountFrozen | AccountClosed => "the payer is frozen or closed",
        HoldNotOpen | TooManyHolds | HoldsOpen => "the payer's holds are in its way",
        CapExceeded | CapPeriodOver | TooManyCaps | SequenceMismatch | IdempotencyConflict => "its rules refuse it",
    }
}
