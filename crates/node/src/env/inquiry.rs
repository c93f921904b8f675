//! A question that is asked again and again, one attempt at a time, until an answer settles it.

use std::time::Duration;

pub(crate) enum Inquiry {
    /// It may be asked from this time on.
    Due(Duration),
    Asking,
    Settled,
}

impl Default for Inquiry {
    fn default() -> Inquiry {
        Inquiry::Due(Duration::ZERO)
    }
}

impl Inquiry {
    pub fn is_settled(&self) -> bool {
        matches!(self, Inquiry::Settled)
    }

    pub fn end_attempt(&mut self, is_settled: bool, retry_at: Duration) {
        *self = if is_settled { Inquiry::Settled } else { Inquiry::Due(retry_at) };
    }
}
