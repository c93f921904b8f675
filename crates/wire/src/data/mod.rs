//! What an application asks of the ledger, and how tokens share a node.

pub(crate) mod op;
pub(crate) mod open_account;
pub(crate) mod share;
