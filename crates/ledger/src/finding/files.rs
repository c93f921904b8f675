//! Names the files of history that the buckets link to. If one of those is lost, nothing else may show that it ever was.

use std::collections::BTreeSet;

use super::{MAX_COST, PASSED_PER_COST};
use crate::{FindAnswer, Key, Prefix, Shard};

impl Shard {
    pub(super) fn linked_files(&self, from: Key, served: Prefix, cost: &mut u32) -> FindAnswer {
        let after = |keys: Prefix| keys.last().0.checked_add(1).map(Key);
        let (mut files, mut next) = (BTreeSet::new(), Some(from));
        while let Some(from) = next.filter(|&from| served.contains(from) && *cost < MAX_COST) {
            let Some((key, bucket)) = self.store.first_bucket(served, from) else {
                next = after(served);
                break;
            };
            files.extend(bucket.catalogue.iter().map(|link| link.file));
            *cost += 1 + bucket.catalogue.len() as u32 / PASSED_PER_COST;
            next = after(self.store.prefix_of(key));
        }
        FindAnswer::Files(files.into_iter().collect(), next)
    }
}
