//! What a disk comes back as, after each thing that can happen to it.

mod broken_logs;
mod crashes;
mod damage;
mod machine;
mod witness;
