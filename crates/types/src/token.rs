//! The short name of a token, which requests and outcomes carry.

use std::{fmt, str::FromStr};

use serde::{Deserialize, Serialize};

use crate::Invalid;

/// The low half of a token's id. It allows nothing: it says whose share a request takes, and who asked for an outcome.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct TokenId(pub u32);

impl TokenId {
    /// For a node's own requests, and for a client's until the node that reads them fills in the connection's token.
    pub const NONE: TokenId = TokenId(0);

    /// That of the token with this whole id.
    pub fn of(id: u64) -> TokenId {
        TokenId((id as u32).max(1))
    }

    #[inline]
    pub fn if_any(self) -> Option<TokenId> {
        (self != TokenId::NONE).then_some(self)
    }
}

/// As the last 8 digits of the whole id.
impl fmt::Display for TokenId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:08x}", self.0)
    }
}

impl FromStr for TokenId {
    type Err = Invalid;

    fn from_str(text: &str) -> Result<TokenId, Invalid> {
        u32::from_str_radix(text, 16).map(TokenId).map_err(|_| Invalid("a token's short id is 8 hex digits"))
    }
}
