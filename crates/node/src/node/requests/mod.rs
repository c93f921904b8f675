//! The way of a request through a node, up to the leader that answers it.
//!
//! `admission` and `dispatch` have the steps that all requests share. Each hands a request to the file of its audience:
//! `data`, `admin` or `peer`. A payment meets only `data`.

mod admin;
mod admission;
mod bundles;
mod data;
pub(super) mod dispatch;
mod peer;
pub(super) mod waiting;
