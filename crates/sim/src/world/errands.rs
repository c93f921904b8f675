//! Finishes lists and searches from the simulated archive. That has no index, so a search reads every file of the ledger.

use ledger::{Errand, FindAnswer, Matches};

use super::World;

impl World {
    pub(super) fn run_errand(&self, errand: Errand) -> FindAnswer {
        match errand {
            Errand::Search(search, _) => {
                let mut matches = Matches::new(&search);
                matches.extend(self.archived_records().iter().filter_map(|record| search.judge(record)));
                FindAnswer::Archived(matches.into_page(None, None))
            }
            Errand::Recall(mut recall) => loop {
                let excerpts = recall.wants().into_iter().map(|(file, wanted)| self.archive[&file].excerpt(wanted));
                if let Some(answer) = recall.absorb(excerpts.collect()).expect("a file lacks a fork") {
                    return answer;
                }
            },
        }
    }
}
