//! Has every consumer of the change feed catch up, and judges what each was given.

use std::{collections::BTreeSet, time::Duration};

use check::{Chain, History, Promise, Violation};
use ledger::{Prefix, Record};

use crate::{Failure, Habits, World};

/// With no faults, a consumer has read a whole run within this time, unless its pages are so small that it needs thousands.
const CAUGHT_UP_WITHIN: Duration = Duration::from_secs(120);
/// It then has this long for each, which is five round trips on the slowest network.
const PAGE_WITHIN: Duration = Duration::from_millis(50);

impl Habits {
    /// Those of a consumer that reads all it can, as fast as it can.
    pub const EAGER: Habits =
        Habits { client: 0, prefix: Prefix::ROOT, limit: 1000, wait: Duration::from_secs(1), pause: Duration::ZERO };
}

impl World {
    /// For a world that has finished. It adds a consumer that reads everything from the beginning, which is then the last.
    pub fn check_feed(&mut self) -> Result<(), Failure> {
        self.check_feed_of(self.history(), |_| false)
    }

    /// The same, against this history of its calls. A violation that is excused hides no other.
    pub(crate) fn check_feed_of(
        &mut self,
        mut history: History,
        is_excused: impl Fn(&Violation) -> bool,
    ) -> Result<(), Failure> {
        history.finals = self.read_all(&BTreeSet::from_iter(history.touched()))?;
        let whole = self.add_consumer(Habits::EAGER, "", self.now());
        let records = self.archived_records();
        let pages = |habits: &Habits| {
            records.iter().filter(|it| habits.prefix.contains(it.account().key())).count() as u32 / habits.limit
        };
        self.drain_feed_from(0, |habits| CAUGHT_UP_WITHIN.max(PAGE_WITHIN * pages(habits)))?;
        // A hold may have expired while the slower consumers read on.
        self.drain_feed_from(whole, |_| CAUGHT_UP_WITHIN)?;
        for consumer in self.consumers().iter().filter(|consumer| !consumer.is_lost) {
            let chain = Chain {
                prefix: consumer.habits.prefix,
                starts_now: consumer.starts_now,
                has_old_history: false,
                dates_may_step_back: self.may_be_misdated() || self.is_restored(),
                ends_after_finals: true,
            };
            let pages = || consumer.pages.iter().map(|(page, _)| page.clone());
            let violations = check::check_chain(chain, pages, [history.clone()].into_iter()).violations;
            // The calls that explain a restored world's first events were made in another.
            let mut judged =
                violations.into_iter().filter(|it| it.promise != Promise::FeedCommitted || !self.is_restored());
            judged.find(|it| !is_excused(it)).map_or(Ok(()), Err).map_err(Failure::History)?;
            check::check_chains_agree(self.consumers()[whole].events(), consumer.events(), chain.has_old_history)
                .map_err(Failure::History)?;
        }
        let entries = |all: &mut dyn Iterator<Item = &Record>| {
            BTreeSet::from_iter(all.filter(|record| record.entry().is_some()).map(Record::event_id))
        };
        let (archived, given) =
            (entries(&mut self.archived_records().iter()), entries(&mut self.consumers()[whole].events()));
        let odd = archived.symmetric_difference(&given).next();
        odd.map_or(Ok(()), |id| Err(Failure::Misrecorded(format!("only the feed or the archive has {id:?}"))))
    }
}
