//! The stable codes of errors. `/openapi.json` lists them, each with its status and its doc comment.

use axum::http::StatusCode;
use serde::Serialize;
use strum::{Display, EnumMessage, IntoStaticStr, VariantArray};
use utoipa::{
    PartialSchema, ToSchema,
    openapi::{ObjectBuilder, RefOr, Schema, Type},
};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Display, EnumMessage, IntoStaticStr, VariantArray)]
#[serde(rename_all = "snake_case")]
#[strum(serialize_all = "snake_case")]
pub enum Code {
    /// The request is malformed. An earlier attempt with the same key may have paid.
    InvalidRequest,
    /// The batch is malformed, and paid nothing. An earlier one with the same keys may have paid.
    InvalidBatch,
    /// The token is missing, unknown or revoked.
    Unauthorized,
    /// The token does not allow this.
    Forbidden,
    /// There is no such account.
    AccountNotFound,
    /// The key has no outcome so far. An attempt may still be on its way.
    TransferNotFound,
    /// The key has opened no hold so far. An attempt may still be on its way.
    HoldNotFound,
    /// There is no such token.
    TokenNotFound,
    /// There is no such node.
    NodeNotFound,
    /// There is no such path.
    NotFound,
    /// The path does not take this method.
    MethodNotAllowed,
    /// The body did not arrive whole.
    BodyIncomplete,
    /// The request does not fit the ledger's state.
    Conflict,
    /// The key is dated ahead of the cluster's clocks.
    IdInFuture,
    /// There has been a change since that version was read, which an earlier attempt may have made.
    VersionMismatch,
    /// The change feed's cursor is from beyond a restore's cut, or from another ledger.
    CursorLost,
    /// A salvage has lost some of the change feed's next events. The problem's `cursor` gives all the others.
    EventsLost,
    /// The body is over the limit.
    BodyTooLarge,
    /// The payer has too little money that is not held, in the pockets that are drawn on.
    InsufficientFunds,
    /// The payer or a payee does not exist.
    UnknownAccount,
    /// The accounts hold different currencies.
    CurrencyMismatch,
    /// The payer is frozen.
    AccountFrozen,
    /// The refund names no payment from its payee to its payer.
    UnknownPayment,
    /// The refund is for more than is left of its payment's amount.
    RefundExceedsPayment,
    /// The payment has been refunded under another key.
    AlreadyRefunded,
    /// The hold was never opened, or has been captured or released, or has expired.
    HoldNotOpen,
    /// The account has as many open holds as it may, or the token would hold more of it than its `max_amount`.
    TooManyHolds,
    /// The payer's `sequence` was not `if_sequence`.
    SequenceMismatch,
    /// Too little is left of the cap.
    CapExceeded,
    /// The payer has paid in two higher periods under the cap's name.
    CapPeriodOver,
    /// The payer has caps of as many other names as it may.
    TooManyCaps,
    /// The payment has had as many partial refunds as it may.
    TooManyRefunds,
    /// The payer is closed.
    AccountClosed,
    /// The account cannot be closed while it has open holds.
    HoldsOpen,
    /// The payee lacks a pocket that was to be credited.
    UnknownPocket,
    /// The key was used with other contents, and may have paid with those.
    IdempotencyConflict,
    /// There is no such currency.
    UnknownCurrency,
    /// An order or a refill names no version, and has changed nothing.
    VersionRequired,
    /// The token is over its rate, or has too many connections.
    OverLimit,
    /// The transfer may or may not have been made. Send it again with the same key.
    OutcomeUnknown,
    /// There is no answer now. Ask again.
    Unavailable,
    /// A node has no memory for another account.
    OutOfMemory,
}

impl Code {
    pub fn status(self) -> StatusCode {
        use Code::*;
        match self {
            InvalidRequest | InvalidBatch => StatusCode::BAD_REQUEST,
            Unauthorized => StatusCode::UNAUTHORIZED,
            Forbidden => StatusCode::FORBIDDEN,
            AccountNotFound | TransferNotFound | TokenNotFound | NodeNotFound | NotFound => StatusCode::NOT_FOUND,
            HoldNotFound => StatusCode::NOT_FOUND,
            MethodNotAllowed => StatusCode::METHOD_NOT_ALLOWED,
            BodyIncomplete => StatusCode::REQUEST_TIMEOUT,
            Conflict | IdInFuture | VersionMismatch => StatusCode::CONFLICT,
            CursorLost | EventsLost => StatusCode::GONE,
            BodyTooLarge => StatusCode::PAYLOAD_TOO_LARGE,
            InsufficientFunds | UnknownAccount | CurrencyMismatch => StatusCode::UNPROCESSABLE_ENTITY,
            UnknownPayment | RefundExceedsPayment | AlreadyRefunded => StatusCode::UNPROCESSABLE_ENTITY,
            IdempotencyConflict | UnknownCurrency => StatusCode::UNPROCESSABLE_ENTITY,
            AccountFrozen | HoldNotOpen | TooManyHolds => StatusCode::UNPROCESSABLE_ENTITY,
            SequenceMismatch | CapExceeded | CapPeriodOver | TooManyCaps => StatusCode::UNPROCESSABLE_ENTITY,
            TooManyRefunds | AccountClosed | HoldsOpen | UnknownPocket => StatusCode::UNPROCESSABLE_ENTITY,
            VersionRequired => StatusCode::PRECONDITION_REQUIRED,
            OverLimit => StatusCode::TOO_MANY_REQUESTS,
            OutcomeUnknown | Unavailable => StatusCode::SERVICE_UNAVAILABLE,
            OutOfMemory => StatusCode::INSUFFICIENT_STORAGE,
        }
    }

    /// Whether it proves that a key has not moved money and never will.
    fn is_rejection(self) -> bool {
        self.status() == StatusCode::UNPROCESSABLE_ENTITY
            && !matches!(self, Code::IdempotencyConflict | Code::UnknownCurrency)
    }
}

impl ToSchema for Code {}

impl PartialSchema for Code {
    fn schema() -> RefOr<Schema> {
        let mut description =
            String::from("Stable: programs should go by this.\n\n| code | status | meaning |\n| --- | --- | --- |");
        for code in Code::VARIANTS {
            let meaning = code.get_documentation().expect("an error code has no doc comment").replace('\n', " ");
            description += &format!("\n| `{code}` | {} | {meaning} |", code.status().as_u16());
        }
        one_of(Code::VARIANTS.iter(), &description)
    }
}

/// The schema of the codes that are rejections.
pub(crate) struct RejectionCode;

impl ToSchema for RejectionCode {}

impl PartialSchema for RejectionCode {
    fn schema() -> RefOr<Schema> {
        let rejections = Code::VARIANTS.iter().filter(|code| code.is_rejection());
        one_of(rejections, "The codes after which a key has not moved money, and never will.")
    }
}

fn one_of(codes: impl Iterator<Item = &'static Code>, description: &str) -> RefOr<Schema> {
    let string = ObjectBuilder::new().schema_type(Type::String).description(Some(description));
    string.enum_values(Some(codes.map(<&str>::from))).into()
}
