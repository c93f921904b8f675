//! Judges what consumers of the change feed were given.
//!
//! `order` judges a chain of pages by itself, `delivery` compares it with what the other clients were told, and
//! [`check_chains_agree`] compares chains with each other.

mod delivery;
mod order;
mod pockets;

use std::collections::{BTreeMap, BTreeSet};

use types::{AccountId, Fact, Prefix, Record, Timestamp};

pub use self::pockets::Pocketbook;
use self::{delivery::Owed, order::Accounts};
use crate::{History, Promise, Time, Verdict, Violation};

/// One answer of the feed.
#[derive(Clone, Debug)]
pub struct FeedPage {
    pub asked: Time,
    pub answered: Time,
    pub events: Vec<Record>,
    pub complete_until: Option<Timestamp>,
    pub caught_up: bool,
}

/// What is known of one consumer's pages, each of which was asked for with the cursor of the one before. The last must have been
/// asked for once every call had ended and every credit had arrived.
#[derive(Clone, Copy, Debug)]
pub struct Chain {
    pub prefix: Prefix,
    /// Otherwise it starts at the ledger's beginning.
    pub starts_now: bool,
    /// The ledger began before format 4, so some events are missing, and some may come twice.
    pub has_old_history: bool,
    /// Most clocks have been wrong, so events may be dated before a time up to which the feed was complete.
    pub dates_may_step_back: bool,
    /// The last page was asked for after the final reads, so no hold that those show closed may be open.
    pub ends_after_finals: bool,
}

/// Judges a chain. `parts` together are the run's history. `pages` is called again only to name events that nothing explains.
pub fn check_chain<P: Iterator<Item = FeedPage>>(
    chain: Chain,
    pages: impl Fn() -> P,
    parts: impl Iterator<Item = History>,
) -> Verdict {
    let (mut verdict, mut accounts, mut owed) = (Verdict::default(), Accounts::new(chain), Owed::new(chain));
    let mut complete_until = None;
    for page in pages() {
        for event in &page.events {
            match accounts.take(event) {
                Ok(true) => owed.deliver(event),
                Ok(false) => {}
                Err((promise, what)) => {
                    owed.deliver(event);
                    verdict.report(Violation::new(promise, what.into(), [event]));
                }
            }
            if let Some(until) = complete_until.filter(|&until| event.at < until && !chain.dates_may_step_back) {
                let what = format!("an event came after the feed had been complete until {until:?}");
                verdict.report(Violation::new(Promise::FeedComplete, what, [event]));
            }
        }
        complete_until = complete_until.max(page.complete_until);
        owed.end_page(&page);
    }
    owed.end_chain(&mut verdict);
    for part in parts {
        owed.claim_all(&part, &mut verdict);
        for last in part.finals.iter().filter(|last| chain.prefix.contains(last.id.key())) {
            if let Err((promise, what)) = accounts.compare(last) {
                verdict.report(Violation::new(promise, what.into(), [last]));
            }
        }
    }
    owed.report_unclaimed(pages().flat_map(|page| page.events), &mut verdict);
    verdict
}

/// Judges that each account's events in another chain are a run of those in a `whole` one, with the same ids and fields.
/// A hold's place among the entries is left out if the ledger has history from before format 4.
pub fn check_chains_agree<'a>(
    whole: impl Iterator<Item = &'a Record>,
    other: impl Iterator<Item = &'a Record>,
    has_old_history: bool,
) -> Result<(), Violation> {
    let by_account = |events: &mut dyn Iterator<Item = &'a Record>| {
        let (mut accounts, mut seen) = (BTreeMap::<(AccountId, bool), Vec<&Record>>::new(), BTreeSet::new());
        for event in events.filter(|event| seen.insert(event.event_id()) || !has_old_history) {
            accounts.entry((event.account(), has_old_history && event.fact == Fact::Held)).or_default().push(event);
        }
        accounts
    };
    let whole = by_account(&mut { whole });
    for (account, events) in by_account(&mut { other }) {
        if !whole.get(&account).is_some_and(|all| all.windows(events.len()).any(|run| run == events)) {
            let what = format!("two chains differ in the events of account {}", account.0);
            return Err(Violation::new(Promise::FeedStable, what, events));
        }
    }
    Ok(())
}
