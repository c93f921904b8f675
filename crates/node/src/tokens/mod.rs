//! Access tokens, and how a node knows that none has been revoked unheard.

mod at_fence;
pub(crate) mod checks;
pub(crate) mod confirmation;
pub(crate) mod enrolment;
pub(crate) mod store;
pub(crate) mod timeouts;
