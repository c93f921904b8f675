//! The kinds of value that requests and answers hold, as `/openapi.json` describes them.

use utoipa::{
    PartialSchema, ToSchema,
    openapi::{KnownFormat, ObjectBuilder, RefOr, Schema, SchemaFormat, Type},
};

/// 128 bits of the caller's choosing: a UUID with its hyphens, or a decimal number below 2^128. Answers write an id
/// below 2^64 as a number without leading zeros, and any other as a UUID. `reserve:` and a code is that currency's reserve.
#[derive(ToSchema)]
#[schema(
    pattern = "^([0-9]{1,39}|[0-9a-fA-F]{8}(-[0-9a-fA-F]{4}){3}-[0-9a-fA-F]{12}|reserve:[A-Z0-9]{3,6})$",
    example = "1001"
)]
pub struct AccountId(pub String);

/// An account's id, or `cashier:` and a currency's code for the cashier that tops up the payee.
#[derive(ToSchema)]
#[schema(
    pattern = "^([0-9]{1,39}|[0-9a-fA-F]{8}(-[0-9a-fA-F]{4}){3}-[0-9a-fA-F]{12}|(reserve|cashier):[A-Z0-9]{3,6})$",
    example = "1001"
)]
pub struct Payer(pub String);

/// A UUIDv7: new for each payment, and the same for its retries. It belongs to the paying account.
#[derive(ToSchema)]
#[schema(
    pattern = "^[0-9a-fA-F]{8}-[0-9a-fA-F]{4}-7[0-9a-fA-F]{3}-[89abAB][0-9a-fA-F]{3}-[0-9a-fA-F]{12}$",
    example = "019b76da-a800-7c3e-9d41-5be0a6f2c917"
)]
pub struct IdempotencyKey(pub String);

/// The idempotency key of an earlier transfer or hold. One that an earlier build took may be a UUID of any version.
#[derive(ToSchema)]
#[schema(
    pattern = "^[0-9a-fA-F]{8}(-[0-9a-fA-F]{4}){3}-[0-9a-fA-F]{12}$",
    example = "019b76da-a800-7c3e-9d41-5be0a6f2c917"
)]
pub struct UsedKey(pub String);

/// One of an account's pockets. Every account has `main`.
#[derive(ToSchema)]
#[schema(pattern = "^[a-z][a-z0-9_-]{0,15}$", example = "promo")]
pub struct PocketName(pub String);

/// A schema can bound only the characters, and the ledger counts bytes.
pub struct Reference;

impl ToSchema for Reference {}

impl PartialSchema for Reference {
    fn schema() -> RefOr<Schema> {
        let about = "The caller's own text, of at most 64 bytes in UTF-8. Both accounts' entries show it.";
        let text = ObjectBuilder::new().schema_type(Type::String).description(Some(about));
        text.max_length(Some(types::Reference::MAX_BYTES)).examples(["invoice 2027-0042"]).into()
    }
}

/// By hand, since a derived schema cannot bound a newtype.
pub struct Amount;

impl ToSchema for Amount {}

impl PartialSchema for Amount {
    fn schema() -> RefOr<Schema> {
        let whole =
            ObjectBuilder::new().schema_type(Type::Integer).description(Some("In the currency's smallest unit."));
        whole.minimum(Some(1)).maximum(Some(types::Amount::MAX.get())).examples([250]).into()
    }
}

/// The seconds in which a hold expires.
pub struct Lifetime;

impl ToSchema for Lifetime {}

impl PartialSchema for Lifetime {
    fn schema() -> RefOr<Schema> {
        let whole = ObjectBuilder::new().schema_type(Type::Integer).description(Some("In seconds."));
        whole.minimum(Some(1)).maximum(Some(types::Lifetime::MAX.seconds())).examples([7200]).into()
    }
}

/// The length of a page.
pub struct Limit;

impl ToSchema for Limit {}

impl PartialSchema for Limit {
    fn schema() -> RefOr<Schema> {
        let number = ObjectBuilder::new().schema_type(Type::Integer).minimum(Some(1));
        number.maximum(Some(types::Query::MAX_LIMIT)).into()
    }
}

/// A time in RFC 3339, with any offset.
pub struct Time;

impl ToSchema for Time {}

impl PartialSchema for Time {
    fn schema() -> RefOr<Schema> {
        let format = SchemaFormat::KnownFormat(KnownFormat::DateTime);
        ObjectBuilder::new().schema_type(Type::String).format(Some(format)).into()
    }
}

/// 3 to 6 capital letters or digits.
#[derive(ToSchema)]
#[schema(pattern = "^[A-Z0-9]{3,6}$", example = "PNY")]
pub struct CurrencyCode(pub String);

/// The bits that a shard's keys start with. The empty one is every key.
#[derive(ToSchema)]
#[schema(pattern = "^[01]{0,64}$", example = "01")]
pub struct Prefix(pub String);

/// `read` is any balance, statement, audit or status. `open` is opening wallets, `pay` is paying from them, and
/// `reserve` is paying from a reserve or a cashier. `freeze` is freezing and thawing accounts. `feed` is the change feed.
/// `admin` is everything.
#[derive(ToSchema)]
#[schema(rename_all = "lowercase")]
pub enum Scope {
    Read,
    Open,
    Pay,
    Reserve,
    Balance,
    Freeze,
    Feed,
    Admin,
}

/// `committed` answers once the payer is debited. `settled`, the default, waits up to 1 s more for the credit.
#[derive(ToSchema)]
#[schema(rename_all = "lowercase")]
pub enum Wait {
    Committed,
    Settled,
}

/// `committed`: the payer is debited and the credit is certain. `settled`: the credit was seen to arrive.
#[derive(ToSchema)]
#[schema(rename_all = "lowercase")]
pub enum TransferStatus {
    Committed,
    Settled,
}

/// What became of a key. `held`: it opened a hold, which may have been closed since.
#[derive(ToSchema)]
#[schema(rename_all = "lowercase")]
pub enum PastStatus {
    Committed,
    Settled,
    Rejected,
    Held,
}
