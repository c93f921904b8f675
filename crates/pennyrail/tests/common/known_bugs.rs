//! Tests of open bugs that show only in some runs.

use std::panic::{UnwindSafe, catch_unwind, resume_unwind};

/// Like `#[should_panic(expected = ...)]`, but a run in which the promise holds passes too.
pub fn may_fail_with(expected: &str, test: impl FnOnce() + UnwindSafe) {
    let Err(panic) = catch_unwind(test) else { return };
    let message = panic.downcast_ref::<String>().map(String::as_str).or(panic.downcast_ref::<&str>().copied());
    if !message.is_some_and(|it| it.contains(expected)) {
        resume_unwind(panic);
    }
}
