//! The one wait that may outlast the calm: for a hold that only seems overdue, by clocks that nobody can refute.

use std::time::Duration;

use client::Ask;
use ledger::{AccountId, Timestamp, TransferId};

use super::World;

impl World {
    /// Whether the payer of this call has such a hold, and its lifetime has yet to pass since the `calm` began.
    /// Either the store's clock has been wrong with the nodes', or the ledger was restored with dates from the future.
    pub(crate) fn may_await_hold(&self, call: usize, calm: Duration) -> bool {
        let ask = &self.calls[call].ask;
        let payer = ask.payment().map(|it| it.0.from).or_else(|| Some(ask.opening_of_hold()?.transfer.from));
        let Some(payer) = payer else { return false };
        let logged = self.nodes().map(|node| self.date_of_last_entry(node)).max().unwrap_or_default();
        let seeming = logged.max(Timestamp(self.date().0.saturating_add_signed(self.leases.leapt_ms)));
        let is_misled = self.has_wrong_store || self.is_restored() && logged > self.date().plus(Duration::from_secs(1));
        let shards = self.hosts.iter().flat_map(|host| &host.process).flat_map(|process| process.node.shards());
        let mut overdue = shards.flat_map(|(.., shard)| shard.open_holds(payer)).filter(|hold| hold.expires <= seeming);
        is_misled && overdue.any(|hold| self.now <= calm + self.lifetime_of(payer, hold.id))
    }

    /// The longest that any call has asked for, in this world or the one that it was restored from.
    fn lifetime_of(&self, account: AccountId, id: TransferId) -> Duration {
        let inherited = self.inheritance.iter().flat_map(|it| &it.records).map(|it| it.request());
        let openings = self.calls.iter().filter_map(|call| Ask::opening_of_hold(&call.ask)).chain(inherited);
        let own = openings.filter(|it| (it.transfer.from, it.transfer.id) == (account, id));
        Duration::from_secs(own.filter_map(|it| Some(it.terms.opens_hold()?.seconds())).max().unwrap_or(0))
    }
}
