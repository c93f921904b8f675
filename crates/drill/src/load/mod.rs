//! The load that a scenario describes. Pure: the same seed always gives the same operations.

mod accounts;
mod arrivals;
mod payments;
mod schedule;

pub use accounts::{Book, CASHIER_BALANCE, Picker, SUPPLY};
pub use schedule::{Attempt, Part, Planned, Schedule, Task};
