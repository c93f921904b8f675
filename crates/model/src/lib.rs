//! A model of one group's commit rule: log marks, crews and their recall, scribes, changes of roster and of scribes, reads, a split's new
//! group, the rebuild, an overruling, reboots, and a founder's short rosters. It shares no code with the node, and is only tests.
//!
//! **Invariant:** all confirmed entries lie in one log, and a read sees all that was confirmed before it began.
//!
//! Any message may come late, often or never, and any voter may crash. A *harmed* voter can go back at any time to any state that
//! it has had since its harm began, which covers a revert, a reboot on an old disk, and a wipe. So it agrees to whatever it could have
//! agreed to then, and goes on from any point of a term that it has led.
//!
//! `world` has the rosters and the rules that can be left out, `protocol` the steps, `search` the two searches, and `cases` what is
//! searched. There is no ledger, snapshot, archive level or timer, and a digest never collides. The simulator has those.
#![cfg(test)]

mod cases;
mod protocol;
mod search;
mod world;
