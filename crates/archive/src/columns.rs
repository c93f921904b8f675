//! Rows as Parquet columns. Analysts read these names, so they can be added to but never changed.
//!
//! A record that has rules takes two rows of one row group: its own, and next a `rules` row with the same accounts, key and time.
//! A credit's breakdown is such an *annex* too, and comes after any rules.

use std::{
    borrow::Cow,
    num::NonZeroU64,
    ops::Range,
    sync::{Arc, LazyLock},
};

use bytes::Bytes;
use ledger::{
    AccountId, Amount, Currency, Entry, Fact, FileId, HoldEnd, HoldTerm, Key, KeyRange, ReceiptId, Record, Rejection,
    Row, Rows, Stream, Terms, Timestamp, TokenId, Transfer, TransferId,
};
use parquet::{
    basic::{Compression, ZstdLevel},
    column::reader::ColumnReaderImpl,
    data_type::{ByteArray, ByteArrayType, DataType, FixedLenByteArray, FixedLenByteArrayType, Int64Type},
    errors::{ParquetError, Result},
    file::{metadata::ColumnChunkMetaData, serialized_reader::SerializedPageReader, writer::SerializedRowGroupWriter},
    schema::{parser::parse_message_type, types::SchemaDescriptor},
};
use serde::{Deserialize, Serialize};
use zstd::bulk::Compressor;

use crate::{
    fees,
    pages::{Cells, Encoded, write_number, write_text},
    rules,
};

pub static SCHEMA: LazyLock<SchemaDescriptor> =
    LazyLock::new(|| SchemaDescriptor::new(parse_message_type(MESSAGE).expect("the schema is not valid").into()));

const MESSAGE: &str = "message history {
    required fixed_len_byte_array(16) account (UUID);
    required binary kind (STRING);
    optional int64 sequence;
    required int64 amount;
    optional int64 balance;
    optional binary currency (STRING);
    required fixed_len_byte_array(16) transfer (UUID);
    required fixed_len_byte_array(16) counterparty (UUID);
    required int64 time (TIMESTAMP(MILLIS,true));
    optional int64 receipt_stream (INTEGER(64,false));
    optional int64 receipt_number;
    optional int64 previous_file (INTEGER(64,false));
    optional binary reference (STRING);
    optional binary fees (STRING);
    optional fixed_len_byte_array(16) refund_of (UUID);
    optional fixed_len_byte_array(16) hold (UUID);
    optional int64 hold_seconds;
    optional binary token (STRING);
}";

/// The places in the schema of the columns that are not simply taken in turn.
const ACCOUNT: usize = 0;
const SEQUENCE: usize = 2;
const TRANSFER: usize = 6;
const COUNTERPARTY: usize = 7;
const REFERENCE: usize = 12;
const TOKEN: usize = 17;
const COLUMNS: usize = 18;
/// Only these are compressed. The other columns are packed so tightly that it saved a hundredth.
const IDS: [usize; 3] = [ACCOUNT, TRANSFER, COUNTERPARTY];

const RULES_KIND: &str = "rules";
const BREAKDOWN_KIND: &str = "breakdown";
/// Its `reference` has all of the account's labels, as a JSON object.
const LABELLED_KIND: &str = "labelled";

/// Another thread made the rows, so each is asked for this many rows ahead.
const PREFETCHED_ROWS: usize = 16;

/// What it takes to decode a row group without Parquet's footer.
#[derive(Serialize, Deserialize)]
pub struct Layout {
    rows: usize,
    /// The columns follow each other without a gap. `token` takes the rest of the group, which is nothing in a file that an earlier
    /// version wrote. Such a version reads no further than these.
    column_bytes: [u32; TOKEN],
}

fn kind(fact: Fact) -> &'static str {
    match fact {
        Fact::Issued(_) => "issue",
        Fact::Debited(..) => "debit",
        Fact::Credited(_) => "credit",
        Fact::Refunded => "refund_mark",
        Fact::Rejected(Rejection::InsufficientFunds { .. }) => "insufficient_funds",
        Fact::Rejected(Rejection::UnknownPayer) => "unknown_payer",
        Fact::Rejected(Rejection::UnknownPayee) => "unknown_payee",
        Fact::Rejected(Rejection::CurrencyMismatch) => "currency_mismatch",
        Fact::Rejected(Rejection::UnknownFeePayee) => "unknown_fee_payee",
        Fact::Rejected(Rejection::UnknownPayment) => "unknown_payment",
        Fact::Rejected(Rejection::RefundExceedsPayment) => "refund_exceeds_payment",
        Fact::Rejected(Rejection::AlreadyRefunded) => "already_refunded",
        Fact::Rejected(Rejection::IdempotencyConflict) => "idempotency_conflict",
        Fact::Rejected(Rejection::InsufficientFundsConcealed) => unreachable!("a concealed rejection was stored"),
        Fact::Rejected(Rejection::AccountFrozen) => "account_frozen",
        Fact::Rejected(Rejection::FundsHeld { .. }) => "funds_held",
        Fact::Rejected(Rejection::HoldNotOpen) => "hold_not_open",
        Fact::Rejected(Rejection::TooManyHolds) => "too_many_holds",
        Fact::Rejected(Rejection::SequenceMismatch) => "sequence_mismatch",
        Fact::Rejected(Rejection::CapExceeded) => "cap_exceeded",
        Fact::Rejected(Rejection::CapPeriodOver) => "cap_period_over",
        Fact::Rejected(Rejection::TooManyCaps) => "too_many_caps",
        Fact::Rejected(Rejection::TooManyRefunds) => "too_many_refunds",
        Fact::Rejected(Rejection::AccountClosed) => "account_closed",
        Fact::Rejected(Rejection::HoldsOpen) => "holds_open",
        Fact::Rejected(Rejection::UnknownPocket) => "unknown_pocket",
        Fact::PocketMade => "pocket_made",
        Fact::HoldClosed(HoldEnd::Replaced) => "hold_replaced",
        Fact::Held => "hold",
        Fact::NothingSwept { .. } => "nothing_swept",
        Fact::Claimed => "key_claimed",
        Fact::Closed => "closed",
        Fact::Labelled => LABELLED_KIND,
        Fact::Opened(_) => "opened",
        Fact::Frozen => "frozen",
        Fact::Thawed => "thawed",
        Fact::HoldClosed(HoldEnd::Captured) => "hold_captured",
        Fact::HoldClosed(HoldEnd::Released) => "hold_released",
        Fact::HoldClosed(HoldEnd::Expired) => "hold_expired",
    }
}

/// The sign of the column `amount`. It is 0 where the record's amount means nothing.
fn sign(fact: Fact, terms: &Terms) -> i64 {
    match fact {
        Fact::Issued(_) | Fact::Credited(_) | Fact::HoldClosed(_) => 1,
        Fact::Opened(_) | Fact::Frozen | Fact::Thawed | Fact::Closed | Fact::NothingSwept { .. } => 0,
        Fact::PocketMade | Fact::Claimed => 0,
        Fact::Labelled => 0,
        Fact::Rejected(_) if terms.rules().closes => 0,
        Fact::Debited(..) | Fact::Rejected(_) | Fact::Refunded | Fact::Held => -1,
    }
}

/// The sequence number and the balance that the record shows.
fn state(record: &Record) -> Option<(u64, u64)> {
    match record.fact {
        Fact::Rejected(
            Rejection::InsufficientFunds { sequence, balance } | Rejection::FundsHeld { sequence, balance },
        ) => Some((sequence, balance)),
        Fact::NothingSwept { sequence } => Some((sequence, 0)),
        _ => record.entry().map(|entry| (entry.sequence, entry.balance)),
    }
}

pub fn write(mut group: SerializedRowGroupWriter<Vec<u8>>, zstd: &mut Compressor, rows: &[&Row]) -> Result<Layout> {
    // Most groups have no annex, and counting them first would fetch every row twice.
    let annexes = |terms: &Terms| usize::from(terms.rules.is_some()) + usize::from(terms.breakdown.is_some());
    let with_annexes = || encode(rows, rows.len() + rows.iter().map(|row| annexes(row.record.terms())).sum::<usize>());
    let columns = encode(rows, rows.len()).or_else(with_annexes).expect("the annexes were miscounted");
    for (at, column) in columns.into_iter().enumerate() {
        column.append_to(&mut group, SCHEMA.column(at), IDS.contains(&at).then_some(zstd))?;
    }
    let written = group.close()?;
    Ok(Layout {
        rows: written.num_rows() as usize,
        column_bytes: std::array::from_fn(|at| written.column(at).compressed_size() as u32),
    })
}

/// Gives every column, in the schema's order. It reads each record once. None if they take more than so many `rows`.
fn encode(records: &[&Row], rows: usize) -> Option<[Encoded; COLUMNS]> {
    fn cells<T, const N: usize>(rows: usize) -> [Cells<T>; N] {
        std::array::from_fn(|_| Cells::new(rows))
    }
    let [mut accounts, mut transfers, mut counterparties, mut refunds, mut holds] = cells::<[u8; 16], _>(rows);
    let [mut sequences, mut amounts, mut balances, mut times, mut numbers, mut lifetimes] = cells::<i64, _>(rows);
    let ([mut streams, mut files], [mut kinds]) = (cells::<u64, _>(rows), cells::<&str, _>(rows));
    let ([mut references], mut added) = (cells::<Cow<[u8]>, _>(rows), 0);
    let ([mut currencies], [mut fee_lists]) = (cells::<Currency, _>(rows), cells::<Vec<u8>, _>(rows));
    let [mut tokens] = cells::<TokenId, _>(rows);
    for (place, Row { record, previous }) in records.iter().enumerate() {
        let at = place + added;
        if let Some(&ahead) = records.get(place + PREFETCHED_ROWS) {
            let start = std::ptr::from_ref(ahead).cast::<u8>();
            for offset in [0, size_of::<Row>() / 2, size_of::<Row>() - 1] {
                branches::prefetch_read_data::<u8, 0>(start.wrapping_add(offset));
            }
        }
        accounts.set(at, id_cell(record.account()));
        transfers.set(at, id_cell(record.transfer.id));
        counterparties.set(at, id_cell(record.counterparty()));
        kinds.set(at, kind(record.fact));
        amounts.set(at, record.terms().total(record.transfer.amount) as i64 * sign(record.fact, record.terms()));
        currencies.set(at, record.currency());
        times.set(at, record.at.0.cast_signed());
        files.set(at, previous.map(|file| file.0.get()));
        tokens.set(at, record.token.if_any());
        if let Some((sequence, balance)) = state(record) {
            sequences.set(at, sequence.cast_signed());
            balances.set(at, balance.cast_signed());
        }
        if let Fact::Debited(_, Some(receipt)) = record.fact {
            streams.set(at, receipt.stream.0.0);
            numbers.set(at, receipt.number.cast_signed());
        }
        if let Some(terms) = &record.terms {
            references.set(at, terms.reference.as_ref().map(|reference| reference.as_str().as_bytes().into()));
            let json = |labels| serde_json::to_vec(labels).expect("labels could not be encoded");
            references.set(at, terms.labels.as_ref().map(|labels| Cow::from(json(labels))));
            fee_lists.set(at, fees::encode(&terms.fees));
            refunds.set(at, terms.refund_of.map(id_cell));
            holds.set(at, terms.captures_hold().map(id_cell));
            lifetimes.set(at, terms.opens_hold().map(|lifetime| lifetime.seconds().cast_signed()));
            let breakdown = terms.breakdown.as_ref().map(|it| (BREAKDOWN_KIND, fees::encode_breakdown(it)));
            for (kind, text) in terms.rules.iter().map(|it| (RULES_KIND, rules::encode(it))).chain(breakdown) {
                added = Some(added + 1).filter(|added| records.len() + added <= rows)?;
                let at = place + added;
                accounts.set(at, id_cell(record.account()));
                transfers.set(at, id_cell(record.transfer.id));
                counterparties.set(at, id_cell(record.counterparty()));
                kinds.set(at, kind);
                amounts.set(at, 0);
                times.set(at, record.at.0.cast_signed());
                references.set(at, Cow::from(text));
            }
        }
    }
    Some([
        accounts.plain(),
        kinds.with_dictionary(write_text),
        sequences.deltas(),
        amounts.deltas(),
        balances.deltas(),
        currencies.with_dictionary(|currency, out| write_text(currency.to_string(), out)),
        transfers.plain(),
        counterparties.plain(),
        // Lets a query for part of a day skip the files of the rest.
        times.deltas_with_extremes(),
        streams.with_dictionary(write_number),
        numbers.deltas(),
        files.with_dictionary(write_number),
        references.texts(),
        fee_lists.texts(),
        refunds.plain(),
        holds.plain(),
        lifetimes.deltas(),
        tokens.with_dictionary(|token, out| write_text(token.to_string(), out)),
    ])
}

fn id_cell(id: impl Into<u128>) -> [u8; 16] {
    id.into().to_be_bytes()
}

fn id_in(cell: &FixedLenByteArray) -> TransferId {
    u128::from_be_bytes(cell.data().try_into().expect("a cell does not have its column's length")).into()
}

/// A row group as the cache keeps it. Its ids are decompressed, which is most of the work of reading a row.
pub struct RowGroup {
    rows: usize,
    columns: Vec<Column>,
}

enum Column {
    Ids(Vec<u128>),
    /// Parquet pages, which are not compressed.
    Pages(Arc<Bytes>),
}

impl RowGroup {
    pub fn open(mut bytes: &[u8], &Layout { rows, column_bytes }: &Layout) -> Result<RowGroup> {
        let open = |at: usize| {
            let length = column_bytes.get(at).map_or(bytes.len(), |&length| length as usize);
            let pages = bytes.split_off(..length).ok_or_else(|| malformed("a column is missing"))?;
            let pages = Arc::new(Bytes::copy_from_slice(pages));
            if !IDS.contains(&at) {
                return Ok(Column::Pages(pages));
            }
            // A page of these is just the ids in a row. The library would count a reference for each, at ten times the cost.
            let mut ids = Vec::with_capacity(rows);
            for page in page_reader(pages, at, rows, Compression::ZSTD(ZstdLevel::default()))? {
                ids.extend(page?.buffer().as_chunks().0.iter().map(|id| u128::from_be_bytes(*id)));
            }
            (ids.len() == rows).then_some(Column::Ids(ids)).ok_or_else(|| malformed("a column is short"))
        };
        Ok(RowGroup { rows, columns: (0..COLUMNS).map(open).collect::<Result<_>>()? })
    }

    pub fn memory(&self) -> usize {
        let memory = |column: &Column| match column {
            Column::Ids(ids) => size_of_val(&ids[..]),
            Column::Pages(pages) => pages.len(),
        };
        self.columns.iter().map(memory).sum()
    }
}

fn page_reader(
    pages: Arc<Bytes>,
    at: usize,
    rows: usize,
    compression: Compression,
) -> Result<SerializedPageReader<Bytes>> {
    let chunk = ColumnChunkMetaData::builder(SCHEMA.column(at))
        .set_compression(compression)
        .set_total_compressed_size(pages.len() as i64)
        .build()?;
    SerializedPageReader::new(pages, &chunk, rows, None)
}

/// Reads the wanted rows of one row group.
///
/// Two columns are enough to find them, and of the others only those rows are decoded.
pub fn read(group: &RowGroup, account: AccountId, which: Rows) -> Result<Vec<Row>> {
    let reader = |next, rows| Reader { group, next, rows };
    let own = reader(ACCOUNT, 0..group.rows).narrow(Reader::ids, |id| AccountId::from(id) == account)?;
    let Some(own) = own else { return Ok(Vec::new()) };
    let near = match which {
        Rows::Outcome(wanted) | Rows::RefundMark(_, wanted) => {
            reader(TRANSFER, own).narrow(Reader::ids, |id| id == u128::from(wanted))?
        }
        Rows::Entries(first, last) => reader(SEQUENCE, own)
            .narrow(Reader::numbers, |sequence| sequence.is_some_and(|it| (first..=last).contains(&it)))?,
        Rows::Newest(_, last) => {
            reader(SEQUENCE, own).narrow(Reader::numbers, |sequence| sequence.is_some_and(|it| it <= last))?
        }
    };
    let mut rows = near.map_or(Ok(Vec::new()), |near| decode(reader(ACCOUNT, near)))?;
    rows.retain(|row| which.include(&row.record));
    Ok(rows)
}

/// Reads the rows of these keys.
pub fn read_keys(group: &RowGroup, keys: KeyRange) -> Result<Vec<Row>> {
    let Column::Ids(ids) = &group.columns[ACCOUNT] else { unreachable!("the accounts are not a column of ids") };
    let key = |id: &u128| AccountId::from(*id).key();
    let rows = ids.partition_point(|id| key(id) < keys.first)..ids.partition_point(|id| key(id) <= keys.last);
    if rows.is_empty() { Ok(Vec::new()) } else { decode(Reader { group, next: ACCOUNT, rows }) }
}

/// Reads every row that has this term, and perhaps others.
pub fn read_around(group: &RowGroup, term: &ledger::SearchTerm) -> Result<Vec<Row>> {
    let reader = |next, rows| Reader { group, next, rows };
    let near = match term {
        ledger::SearchTerm::Key(wanted) => {
            reader(TRANSFER, 0..group.rows).narrow(Reader::ids, |id| id == u128::from(*wanted))?
        }
        ledger::SearchTerm::Rejected(payer) => {
            reader(ACCOUNT, 0..group.rows).narrow(Reader::ids, |id| id == u128::from(*payer))?
        }
        ledger::SearchTerm::Reference(wanted) => {
            let cells = reader(REFERENCE, 0..group.rows).column::<ByteArrayType>()?;
            let is_wanted =
                |cell: &Option<ByteArray>| cell.as_ref().is_some_and(|it| it.data() == wanted.as_str().as_bytes());
            cells.iter().position(is_wanted).zip(cells.iter().rposition(is_wanted)).map(|(first, last)| first..last + 1)
        }
    };
    near.map_or(Ok(Vec::new()), |near| decode(reader(ACCOUNT, near)))
}

pub fn read_all(group: &RowGroup) -> Result<Vec<Row>> {
    decode(Reader { group, next: ACCOUNT, rows: 0..group.rows })
}

fn decode(mut reader: Reader) -> Result<Vec<Row>> {
    // The two rows after the last may be its annexes.
    let wanted = reader.rows.len();
    reader.rows.end = reader.group.rows.min(reader.rows.end + 2);
    let accounts = reader.ids()?;
    let kinds = reader.column::<ByteArrayType>()?;
    let sequences = reader.numbers()?;
    let amounts = reader.column::<Int64Type>()?;
    let balances = reader.numbers()?;
    let currencies = reader.column::<ByteArrayType>()?;
    let (transfers, counterparties, times) = (reader.ids()?, reader.ids()?, reader.numbers()?);
    let (streams, numbers, files) = (reader.numbers()?, reader.numbers()?, reader.numbers()?);
    let (references, fee_lists) = (reader.column::<ByteArrayType>()?, reader.column::<ByteArrayType>()?);
    let refunds = reader.column::<FixedLenByteArrayType>()?;
    let (holds, lifetimes) = (reader.column::<FixedLenByteArrayType>()?, reader.numbers()?);
    let tokens = match &reader.group.columns[TOKEN] {
        Column::Pages(pages) if pages.is_empty() => vec![None; wanted],
        _ => reader.column::<ByteArrayType>()?,
    };

    let annex = |at: usize, kind: &str| match kinds.get(at) {
        Some(Some(found)) if found.data() == kind.as_bytes() => &references[at],
        _ => &None,
    };
    let row = |at: usize| {
        let (sequence, balance) = (sequences[at], balances[at]);
        let currency = || currencies[at].as_ref()?.as_utf8().ok()?.parse().ok();
        let entry = || Some(Entry { currency: currency()?, sequence: sequence?, balance: balance? });
        let receipt = streams[at].zip(numbers[at]).map(|(key, number)| ReceiptId { stream: Stream(Key(key)), number });
        let fact = match kinds[at].as_ref()?.data() {
            b"issue" => Fact::Issued(entry()?),
            b"debit" => Fact::Debited(entry()?, receipt),
            b"credit" => Fact::Credited(entry()?),
            b"refund_mark" => Fact::Refunded,
            b"insufficient_funds" => {
                Fact::Rejected(Rejection::InsufficientFunds { sequence: sequence?, balance: balance? })
            }
            b"unknown_payer" => Fact::Rejected(Rejection::UnknownPayer),
            b"unknown_payee" => Fact::Rejected(Rejection::UnknownPayee),
            b"currency_mismatch" => Fact::Rejected(Rejection::CurrencyMismatch),
            b"unknown_fee_payee" => Fact::Rejected(Rejection::UnknownFeePayee),
            b"unknown_payment" => Fact::Rejected(Rejection::UnknownPayment),
            b"refund_exceeds_payment" => Fact::Rejected(Rejection::RefundExceedsPayment),
            b"already_refunded" => Fact::Rejected(Rejection::AlreadyRefunded),
            b"idempotency_conflict" => Fact::Rejected(Rejection::IdempotencyConflict),
            b"account_frozen" => Fact::Rejected(Rejection::AccountFrozen),
            b"funds_held" => Fact::Rejected(Rejection::FundsHeld { sequence: sequence?, balance: balance? }),
            b"hold_not_open" => Fact::Rejected(Rejection::HoldNotOpen),
            b"too_many_holds" => Fact::Rejected(Rejection::TooManyHolds),
            b"sequence_mismatch" => Fact::Rejected(Rejection::SequenceMismatch),
            b"cap_exceeded" => Fact::Rejected(Rejection::CapExceeded),
            b"cap_period_over" => Fact::Rejected(Rejection::CapPeriodOver),
            b"too_many_caps" => Fact::Rejected(Rejection::TooManyCaps),
            b"too_many_refunds" => Fact::Rejected(Rejection::TooManyRefunds),
            b"account_closed" => Fact::Rejected(Rejection::AccountClosed),
            b"holds_open" => Fact::Rejected(Rejection::HoldsOpen),
            b"unknown_pocket" => Fact::Rejected(Rejection::UnknownPocket),
            b"pocket_made" => Fact::PocketMade,
            b"hold_replaced" => Fact::HoldClosed(HoldEnd::Replaced),
            b"hold" => Fact::Held,
            b"nothing_swept" => Fact::NothingSwept { sequence: sequence? },
            b"key_claimed" => Fact::Claimed,
            b"closed" => Fact::Closed,
            b"labelled" => Fact::Labelled,
            b"opened" => Fact::Opened(currency()?),
            b"frozen" => Fact::Frozen,
            b"thawed" => Fact::Thawed,
            b"hold_captured" => Fact::HoldClosed(HoldEnd::Captured),
            b"hold_released" => Fact::HoldClosed(HoldEnd::Released),
            b"hold_expired" => Fact::HoldClosed(HoldEnd::Expired),
            _ => return None,
        };
        let (account, other, amount) = (accounts[at].into(), counterparties[at].into(), amounts[at]?);
        let (from, to) = if amount <= 0 { (account, other) } else { (other, account) };
        let rules = annex(at + 1, RULES_KIND);
        let terms = Terms {
            reference: parsed(if fact == Fact::Labelled { &None } else { &references[at] }, |text| text.parse().ok())?,
            labels: parsed(annex(at, LABELLED_KIND), |json| serde_json::from_str(json).ok())?,
            fees: parsed(&fee_lists[at], fees::decode)?.unwrap_or_default(),
            refund_of: refunds[at].as_ref().map(id_in),
            hold: match lifetimes[at] {
                Some(seconds) => Some(HoldTerm::Open(seconds.try_into().ok()?)),
                None => holds[at].as_ref().map(id_in).map(HoldTerm::Capture),
            },
            rules: parsed(rules, rules::decode)?.map(Box::new),
            breakdown: parsed(annex(at + 1 + usize::from(rules.is_some()), BREAKDOWN_KIND), fees::decode_breakdown)?
                .map(Box::new),
        };
        // The column has all that the payer paid, so that an account's entries add up to its balance.
        let amount =
            terms.fees.iter().try_fold(amount.unsigned_abs(), |rest, fee| rest.checked_sub(fee.amount.get()))?;
        let amount = match sign(fact, &terms) {
            0 if terms.rules().closes => Amount::MAX,
            0 => Amount::MIN,
            _ => amount.try_into().ok()?,
        };
        let transfer = Transfer { id: transfers[at].into(), from, to, amount };
        let previous = files[at].and_then(NonZeroU64::new).map(FileId);
        let token = parsed(&tokens[at], |text| text.parse().ok())?.unwrap_or(TokenId::NONE);
        Some(Row {
            record: Record { at: Timestamp(times[at]?), transfer, fact, terms: terms.boxed(), token },
            previous,
        })
    };
    (0..wanted)
        .filter(|&at| annex(at, RULES_KIND).is_none() && annex(at, BREAKDOWN_KIND).is_none())
        .map(row)
        .collect::<Option<_>>()
        .ok_or_else(|| malformed("a row makes no sense"))
}

/// The value in a cell of text that may be null. None if the text makes no sense.
fn parsed<T>(cell: &Option<ByteArray>, parse: impl Fn(&str) -> Option<T>) -> Option<Option<T>> {
    cell.as_ref().map_or(Some(None), |text| parse(text.as_utf8().ok()?).map(Some))
}

/// Reads the same rows of one column after another.
struct Reader<'a> {
    group: &'a RowGroup,
    next: usize,
    rows: Range<usize>,
}

impl<'a> Reader<'a> {
    /// From the first row whose cell is wanted to the last, if there is one.
    fn narrow<T: Copy>(
        mut self,
        cells: fn(&mut Self) -> Result<Vec<T>>,
        is_wanted: impl Fn(T) -> bool,
    ) -> Result<Option<Range<usize>>> {
        let wanted = cells(&mut self)?.into_iter().zip(self.rows).filter(|&(cell, _)| is_wanted(cell));
        Ok(wanted.map(|(_, at)| at..at + 1).reduce(|first, last| first.start..last.end))
    }

    fn take_next(&mut self) -> &'a Column {
        self.next += 1;
        &self.group.columns[self.next - 1]
    }

    fn ids(&mut self) -> Result<Vec<u128>> {
        let Column::Ids(ids) = self.take_next() else { unreachable!("a column of another type was read as ids") };
        Ok(ids[self.rows.clone()].to_vec())
    }

    fn numbers(&mut self) -> Result<Vec<Option<u64>>> {
        Ok(self.column::<Int64Type>()?.into_iter().map(|cell| cell.map(i64::cast_unsigned)).collect())
    }

    fn column<T: DataType>(&mut self) -> Result<Vec<Option<T::T>>> {
        let at = self.next;
        let Column::Pages(pages) = self.take_next() else { unreachable!("a column of ids was read as another type") };
        let pages = page_reader(pages.clone(), at, self.group.rows, Compression::UNCOMPRESSED)?;
        let mut column = ColumnReaderImpl::<T>::new(SCHEMA.column(at), Box::new(pages));
        let (mut present, mut values) = (Vec::new(), Vec::new());
        let skipped = column.skip_records(self.rows.start)?;
        if skipped + column.read_records(self.rows.len(), Some(&mut present), None, &mut values)?.0 != self.rows.end {
            return Err(malformed("a column is short"));
        }
        // A required column has no levels.
        present.resize(self.rows.len(), 1);
        let mut values = values.into_iter();
        Ok(present.into_iter().map(|present| if present == 1 { values.next() } else { None }).collect())
    }
}

pub fn malformed(why: &str) -> ParquetError {
    ParquetError::General(why.into())
}
