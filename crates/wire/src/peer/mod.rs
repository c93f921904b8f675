//! What only nodes say to each other.

pub(crate) mod health;
pub(crate) mod mail;
pub(crate) mod op;
pub(crate) mod packet;
pub(crate) mod scribing;
pub(crate) mod shipping;
