//! What a disk comes back as, after each thing that can happen to it.

mod broken_logs;
mod crashes;
mod damage;
mod large_syncs;
mod machine;
mod witness;
