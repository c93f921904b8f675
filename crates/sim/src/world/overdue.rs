//! The one wait that may outlast the calm: for a hold that only seems overdue, by clocks that nobody can refute.

use std::time::Duration;

use client::Ask;
use ledger::{AccountId, Hold, Instruction, Timestamp, TransferId};

use super::{World, instruction};

impl World {
    /// Whether such a hold may decide this call, and its lifetime has yet to pass since the `calm` began.
    /// Either the store's clock has been wrong with the nodes', or the ledger was restored with dates from the future.
    pub(crate) fn may_await_hold(&self, call: usize, calm: Duration) -> bool {
        let Some(Instruction { transfer, terms }) = instruction(&self.calls[call].ask) else { return false };
        let Some((shard, payer)) = self.find_account(transfer.from) else { return false };
        let logged = self.nodes().map(|node| self.date_of_last_entry(node)).max().unwrap_or_default();
        let seeming = logged.max(Timestamp(self.date().0.saturating_add_signed(self.leases.leapt_ms)));
        let is_misled = self.has_wrong_store || self.is_restored() && logged > self.date().plus(Duration::from_secs(1));

        // The payer's other calls may all be ahead of this one.
        let open = self.calls.iter().filter(|it| it.is_open()).filter_map(|it| instruction(&it.ask));
        let open = Vec::from_iter(open.filter(|it| it.transfer.from == payer.id));
        let needed = open.iter().map(|it| it.terms.total(it.transfer.amount)).fold(0, u64::saturating_add);
        let pockets = shard.pockets(&payer).into_iter().filter(|it| it.available < it.balance);
        let free = pockets.map(|it| it.available).min().unwrap_or(payer.available());
        let holds = shard.open_holds(payer.id);
        let lacks_room = terms.opens_hold().is_some() && holds.len() + open.len() > Hold::MAX_OPEN;
        let needs_any = terms.rules().closes || needed > free || lacks_room;
        let mut overdue =
            holds.iter().filter(|hold| hold.expires <= seeming && (needs_any || terms.uses_hold() == Some(hold.id)));
        is_misled && overdue.any(|hold| self.now <= calm + self.lifetime_of(payer.id, hold.id))
    }

    /// The longest that any call has asked for, in this world or the one that it was restored from.
    fn lifetime_of(&self, account: AccountId, id: TransferId) -> Duration {
        let inherited = self.inheritance.iter().flat_map(|it| &it.records).map(|it| it.request());
        let openings = self.calls.iter().filter_map(|call| Ask::opening_of_hold(&call.ask)).chain(inherited);
        let own = openings.filter(|it| (it.transfer.from, it.transfer.id) == (account, id));
        Duration::from_secs(own.filter_map(|it| Some(it.terms.opens_hold()?.seconds())).max().unwrap_or(0))
    }
}
