//! Each rule of the state machine, through its public interface.

mod audits;
mod backups;
mod fares;
mod finding;
mod floods;
mod footprint;
mod freezing;
mod handoffs;
mod history;
mod holds;
mod late_keys;
mod marks;
mod opening;
mod payment_rules;
mod payments;
mod pockets;
mod receipts;
mod refunds;
mod salvage;
mod snapshots;
mod support;
mod terms;
mod timelines;
mod tokens;
mod transcripts;
