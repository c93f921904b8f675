//! Real processes, sockets and files: what an operator or a bad client can do to them.

mod archives;
mod authentication;
mod backups;
mod browser;
mod controls;
mod dashboard;
mod disks;
mod fairness;
mod faulty_disk;
mod harness;
mod limits;
mod links;
mod logs;
mod narrow_tokens;
mod nodes;
mod overload;
mod releases;
mod rollback;
mod signals;
mod sockets;
mod status;
mod tokens;
mod up;
mod upgrades;
mod web;
