//! How a node knows that no access token has been revoked unheard.

pub(crate) mod checks;
pub(crate) mod enrolment;
mod timeouts;
