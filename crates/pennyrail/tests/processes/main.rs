//! Real processes, sockets and files: what an operator or a bad client can do to them.

mod archives;
mod browser;
mod controls;
mod dashboard;
mod disks;
mod faulty_disk;
mod harness;
mod nodes;
mod overload;
mod logs;
mod sockets;
mod status;
mod up;
