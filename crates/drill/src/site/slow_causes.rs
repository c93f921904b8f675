//! What the nodes' logs give as the causes of their slow moments.

use std::{collections::BTreeMap, fs};

use super::Site;

pub type SlowCauses = BTreeMap<String, u64>;

impl Site {
    /// Counts the lines with `event="slow"` that the nodes write during `work`, by their `cause`.
    pub fn slow_causes_during<T>(&self, work: impl FnOnce() -> T) -> (T, SlowCauses) {
        let (before, result, mut causes) = (self.slow_causes(), work(), self.slow_causes());
        causes.retain(|cause, count| {
            *count = count.saturating_sub(before.get(cause).copied().unwrap_or(0));
            *count > 0
        });
        (result, causes)
    }

    fn slow_causes(&self) -> SlowCauses {
        let mut causes = SlowCauses::new();
        for log in self.all().filter_map(|(node, _)| fs::read_to_string(&self.node(node).log).ok()) {
            log.lines().filter_map(cause).for_each(|cause| *causes.entry(cause.into()).or_default() += 1);
        }
        causes
    }
}

fn cause(line: &str) -> Option<&str> {
    line.split_once(r#"event="slow""#)?.1.split_once(r#" cause=""#)?.1.split('"').next()
}
