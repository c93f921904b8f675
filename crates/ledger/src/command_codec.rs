//! The bytes of commands.
//!
//! **Invariant:** a row of the table never changes, and a new one goes at the end. The samples of each format pin the rows.
//!
//! Ten rows pay, and only this file knows them apart. A payment takes the shortest that can hold it, so it needs format 6 only if its
//! [`Manner`], its token, its terms or its findings do.

use std::{collections::BTreeMap, sync::Arc};

use bytes::Bytes;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::{
    Absence, AccountId, Amount, ArchiveMark, ClearCap, Collected, Command, Currency, Delivery, Details, FileId,
    Findings, Instruction, Key, Manner, Opener, Payee, Payment, PocketFindings, Portion, Record, SetFrozen, Span, Step,
    Stream, Terms, Timing, TokenId, Transfer, TransferId, Watermark, payment::Rest,
};

/// Names a variant, as a pattern or as a value.
macro_rules! variant {
    ($type:ident [$($variant:tt)*]) => { $type::$($variant)* };
}

types::table! {
    Command as "Command" {
        0 Issue { currency: Currency, supply: Amount } in Command,
        1 Open { account: AccountId, currency: Currency } in Command,
        2 Pay { transfer: Transfer, payee: Payee, absence: Absence },
        3 SetFrozen(change: SetFrozen) in Command,
        4 Deliver(delivery: Arc<Delivery>) in Command,
        5 Acknowledge { stream: Stream, numbers: Vec<u64> } in Command,
        6 Level(watermarks: Vec<Watermark>) in Command,
        7 Handoff(step: Box<Step>) in Command,
        8 Cut(number: u64) in Command,
        9 Archived(file: FileId, collected: Collected) in Command,
        10 Forget(spans: Vec<Span>) in Command,
        11 Mark(mark: ArchiveMark) in Command,
        12 Compare(mark: ArchiveMark) in Command,
        13 PayWith { instruction: Box<Instruction>, payee: Payee, absence: Absence, findings: Findings },
        14 ReleaseHold { account: AccountId, id: TransferId } in Command,
        15 ExpireHolds(accounts: Vec<AccountId>) in Command,
        16 AcknowledgeGaps { stream: Stream, gaps: Vec<u64> } in Command,
        17 OpenTimedHold { instruction: Box<Instruction>, absence: Absence },
        18 TimeHolds(timings: Vec<(AccountId, TransferId, Timing)>) in Command,
        19 IssueAs { currency: Currency, supply: Amount, opener: Opener } in Command,
        20 OpenAs { account: AccountId, currency: Currency, opener: Opener } in Command,
        21 BeginEra(era: u16) in Command,
        22 Load(portion: Box<Portion>) in Command,
        23 ClearCap(order: Box<ClearCap>) in Command,
        24 Resume(key: Key) in Command,
        25 CompleteRebuilt { instruction: Box<Instruction>, debit: Box<Record> } in Command,
        26 Fund { transfer: Transfer, payee: Payee, absence: Absence },
        27 PayAs { instruction: Box<Instruction>, payee: Payee, absence: Absence, findings: Findings, manner: Flags },
        28 PayInManner { instruction: Box<Instruction>, payee: Payee, absence: Absence, findings: Findings, manner: Manner },
        29 LoadAndSeparate(portion: Box<Portion>) in Command,
        30 Time(step: Box<crate::TimeStep>) in Command,
        31 Order(texts: BTreeMap<Bytes, Bytes>) in Command,
        32 Pause(key: Key) in Command,
        33 MakePocket { account: AccountId, name: crate::PocketName } in Command,
        34 PayWithPockets {
            instruction: Box<Instruction>, payee: Payee, absence: Absence, findings: Findings, manner: Manner, pockets: Box<PocketFindings>
        },
        35 SetLabels(change: Box<crate::SetLabels>) in Command,
        36 PayBy { transfer: Transfer, payee: Payee, token: [u8; 4] },
        37 PayInFull {
            instruction: Box<Instruction>, payee: Payee, absence: Absence, findings: Findings, manner: Manner,
            pockets: Option<Box<PocketFindings>>, token: [u8; 4]
        },
        38 KeepFingerprints(buckets: Vec<(Key, Option<crate::Timestamp>)>) in Command,
        39 FundBy { transfer: Transfer, payee: Payee, token: [u8; 4] },
        40 Supersede(texts: BTreeMap<Bytes, Option<Bytes>>) in Command,
        41 SetHorizon(horizon: crate::Timestamp) in Command,
    }
    write {
        Command::Pay(Payment { transfer, rest: Rest::Funding(payee, token @ TokenId(1..)) }) =>
            Flat::FundBy { transfer, payee, token: &token.0.to_le_bytes() },
        Command::Pay(Payment { transfer, rest: Rest::Funding(payee, _) }) => Flat::Fund { transfer, payee, absence: &Absence::NONE },
        Command::Pay(Payment { transfer, rest: Rest::Plain(payee, token @ TokenId(1..)) }) =>
            Flat::PayBy { transfer, payee, token: &token.0.to_le_bytes() },
        Command::Pay(it) if it.token() != TokenId::NONE =>
            Flat::PayInFull {
                instruction: &instruction(it), payee: &it.payee(), absence: &it.absence(), findings: it.findings(), manner: &it.manner(),
                pockets: &it.findings().pockets, token: &it.token().0.to_le_bytes()
            },
        Command::Pay(it) if it.findings().pockets.is_some() =>
            Flat::PayWithPockets {
                instruction: &instruction(it), payee: &it.payee(), absence: &it.absence(), findings: it.findings(), manner: &it.manner(),
                pockets: &it.findings().pockets().clone().into()
            },
        Command::Pay(it @ Payment { transfer, .. }) if has_no_terms(it) =>
            Flat::Pay { transfer, payee: &it.payee(), absence: &it.absence() },
        Command::Pay(it @ Payment { transfer, .. }) if it.manner() == Manner::funding() =>
            Flat::Fund { transfer, payee: &it.payee(), absence: &it.absence() },
        Command::Pay(it) if it.manner() == Manner::default() =>
            Flat::PayWith { instruction: &instruction(it), payee: &it.payee(), absence: &it.absence(), findings: it.findings() },
        Command::Pay(it) if it.manner().fits_format_5() =>
            Flat::PayAs { instruction: &instruction(it), payee: &it.payee(), absence: &it.absence(), findings: it.findings(), manner: &it.manner().into() },
        Command::Pay(it) =>
            Flat::PayInManner { instruction: &instruction(it), payee: &it.payee(), absence: &it.absence(), findings: it.findings(), manner: &it.manner() },
    }
    read {
        Flat::FundBy { transfer, payee, token } => Command::fund(transfer, payee).asked_by(TokenId(u32::from_le_bytes(token))),
        Flat::Fund { transfer, payee, absence: Absence::NONE } => Command::fund(transfer, payee),
        Flat::PayBy { transfer, payee, token } => Command::pay(transfer, payee, Absence::NONE).asked_by(TokenId(u32::from_le_bytes(token))),
        Flat::PayInFull { instruction, payee, absence, findings, manner, pockets, token } => {
            let command = Command::pay_with(*instruction, payee, absence, Findings { pockets, ..findings }, manner);
            command.asked_by(TokenId(u32::from_le_bytes(token)))
        },
        Flat::Pay { transfer, payee, absence } => Command::pay(transfer, payee, absence),
        Flat::Fund { transfer, payee, absence } => {
            Command::pay_with(transfer.into(), payee, absence, Findings::default(), Manner::funding())
        },
        Flat::OpenTimedHold { instruction, absence } => {
            let manner = Manner { is_timed_hold: true, ..Manner::default() };
            Command::pay_with(*instruction, Payee::Unchecked, absence, Findings::default(), manner)
        },
        Flat::PayWith { instruction, payee, absence, findings } => {
            Command::pay_with(*instruction, payee, absence, findings, Manner::default())
        },
        Flat::PayAs { instruction, payee, absence, findings, manner } => {
            Command::pay_with(*instruction, payee, absence, findings, manner.into())
        },
        Flat::PayInManner { instruction, payee, absence, findings, manner } => {
            Command::pay_with(*instruction, payee, absence, findings, manner)
        },
        Flat::PayWithPockets { instruction, payee, absence, findings, manner, pockets } => {
            Command::pay_with(*instruction, payee, absence, Findings { pockets: Some(pockets), ..findings }, manner)
        },
    }
}

#[inline]
fn has_no_terms(payment: &Payment) -> bool {
    let is_bare =
        |it: &Details| it.terms == *Terms::NONE && it.findings == *Findings::NONE && it.manner == Manner::default();
    match &payment.rest {
        Rest::Plain(..) => true,
        Rest::Funding(..) => false,
        Rest::Detailed(all) => is_bare(&all.2),
    }
}

fn instruction(payment: &Payment) -> Box<Instruction> {
    Box::new(Instruction { transfer: payment.transfer, terms: payment.terms().clone() })
}

/// The part of a [`Manner`] that the row `PayAs` holds.
#[derive(Serialize, Deserialize)]
#[serde(rename = "Manner")]
struct Flags {
    keeps_breakdown: bool,
    passes_pause: bool,
    is_timed_hold: bool,
}

impl From<Manner> for Flags {
    fn from(Manner { keeps_breakdown, passes_pause, is_timed_hold, .. }: Manner) -> Flags {
        Flags { keeps_breakdown, passes_pause, is_timed_hold }
    }
}

impl From<Flags> for Manner {
    fn from(Flags { keeps_breakdown, passes_pause, is_timed_hold }: Flags) -> Manner {
        Manner { keeps_breakdown, passes_pause, is_timed_hold, ..Manner::default() }
    }
}

impl Manner {
    /// Whether a payment in this manner takes a row that format 5 has.
    fn fits_format_5(self) -> bool {
        self == Manner::funding() || self == Flags::from(self).into()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_payment_takes_the_shortest_row_that_holds_it_and_is_read_back_whole() {
        let transfer = Transfer { id: 7.into(), from: 1.into(), to: 2.into(), amount: Amount::MIN };
        let noted = Terms { reference: Some("fare".parse().unwrap()), ..Terms::default() };
        let (plain, admitted) = (Manner::default(), Manner { passes_pause: true, ..Manner::default() });
        let cases = [
            (Terms::NONE, plain, 2),
            (&noted, plain, 13),
            (Terms::NONE, Manner::funding(), 26),
            (&noted, admitted, 27),
            (Terms::NONE, Manner { is_first_funding: true, ..admitted }, 28),
        ];
        for (terms, manner, row) in cases {
            for absence in [Absence::NONE, postcard::from_bytes(&[9]).unwrap()] {
                let instruction = Instruction { transfer, terms: terms.clone() };
                let command = Command::pay_with(instruction, Payee::Missing, absence, Findings::default(), manner);
                let bytes = postcard::to_stdvec(&command).unwrap();
                assert_eq!((bytes[0], postcard::from_bytes(&bytes)), (row, Ok(command.clone())));
                let asked = command.asked_by(TokenId(u32::MAX));
                let longer = postcard::to_stdvec(&asked).unwrap();
                assert_eq!(postcard::from_bytes(&longer), Ok(asked));
                assert!(row != 2 || absence != Absence::NONE || longer.len() == bytes.len() + 3);
            }
        }
    }
}
