//! Makes a new group for each bucket that a cut lacks.
//!
//! **Invariant:** with the cut, the new groups hold one debit for each payment of which any trace is left, and one credit or deliverable receipt.

use std::collections::{BTreeMap, HashMap};

use super::{NOW, Rule, buckets, currency, member::Member};
use crate::{Epoch, Fact, GroupId, Key, Marker, Prefix, Receipt, ReceiptId, Stream, Terms, Transfer, TransferId};

/// What is left of one payment.
struct Traces {
    transfer: Transfer,
    is_debited: bool,
    is_credited: bool,
    receipt: Option<ReceiptId>,
}

/// The member that serves the bucket, or has sealed it for one that still waits for it.
fn keeper(cut: &[Member], bucket: Prefix) -> Option<&Member> {
    let is_awaited = |giver: &Member| {
        let handoff = giver.shard.giving().map(|it| it.handoff());
        cut.iter().any(|it| it.shard.taking().map(|it| it.handoff()) == handoff)
    };
    cut.iter().find(|it| it.rank(bucket).is_some_and(|(_, is_frozen)| !is_frozen || is_awaited(it)))
}

/// `remnants` are the lost groups' surviving replicas, and the latest backup.
pub fn rebuild(cut: &[Member], remnants: &[&Member], generation: u64, without: &[Rule]) -> Plan {
    let mut plan = Plan { sources: Vec::new(), payments: BTreeMap::new(), lasts: HashMap::new(), generation };
    for (number, bucket) in (0..).zip(buckets()) {
        let member = keeper(cut, bucket).unwrap_or_else(|| {
            let sources = cut.iter().chain(remnants.iter().copied()).enumerate();
            let (place, source) = sources.max_by_key(|(_, it)| (it.rank(bucket), it.records(bucket).len())).unwrap();
            let epoch = match without.contains(&Rule::EpochLeap) {
                true => source.rank(bucket).unwrap().0.next(),
                false => Epoch(generation << 32),
            };
            plan.sources.push((place, Marker { prefix: bucket, epoch, group: GroupId(generation << 32 | number) }));
            source
        });
        plan.read(member, bucket);
    }
    plan
}

pub struct Plan {
    /// Each new marker, with the place of its source among the cut and then the remnants.
    pub sources: Vec<(usize, Marker)>,
    payments: BTreeMap<TransferId, Traces>,
    /// The highest number of each stream that anything has seen.
    lasts: HashMap<Stream, u64>,
    generation: u64,
}

impl Plan {
    fn read(&mut self, member: &Member, bucket: Prefix) {
        for record in member.records(bucket) {
            match record.fact {
                Fact::Debited(_, receipt) => self.trace(record.transfer, receipt).is_debited = true,
                Fact::Credited(_) => self.trace(record.transfer, None).is_credited = true,
                _ => {}
            }
        }
        for (stream, outbox) in member.shard.store.outboxes(bucket) {
            self.see(stream, outbox.last());
            for &Receipt { number, transfer: id, from, to, amount, .. } in outbox.after(0) {
                self.trace(Transfer { id, from, to, amount }, Some(ReceiptId { stream, number }));
            }
        }
        for stream in buckets().map(|it| Stream(it.first())) {
            self.see(stream, member.shard.cursors.highest(stream, bucket));
        }
    }

    fn see(&mut self, stream: Stream, number: u64) {
        let last = self.lasts.entry(stream).or_default();
        *last = number.max(*last);
    }

    fn trace(&mut self, transfer: Transfer, receipt: Option<ReceiptId>) -> &mut Traces {
        receipt.inspect(|it| self.see(it.stream, it.number));
        let none = Traces { transfer, is_debited: false, is_credited: false, receipt };
        let traces = self.payments.entry(transfer.id).or_insert(none);
        traces.receipt = traces.receipt.or(receipt);
        traces
    }

    /// Turns a copy of a source into the new group.
    pub fn complete(&self, member: &mut Member, marker: Marker, seen: &mut Vec<&'static str>) {
        member.generation = self.generation;
        member.shard.keep_only(marker);
        let (mut books, own) = (member.shard.books(NOW).unwrap(), Stream(marker.prefix.first()));
        let has = |key: Key| marker.prefix.contains(key);
        for it in self.payments.values().filter(|it| !it.is_credited && has(it.transfer.to.key())) {
            let payee = books.store.find(it.transfer.to).unwrap();
            let balance = payee.account.balance + it.transfer.amount.get();
            books.post(payee, balance, it.transfer, Terms::NONE, Fact::Credited);
            seen.push("credits made again");
        }
        for it in self.payments.values().filter(|it| !it.is_debited && has(it.transfer.from.key())) {
            let Transfer { from, amount, .. } = it.transfer;
            let payer = books.store.find(from).unwrap();
            // The reserve may be in a living shard, which goes on spending it. So a shortfall raises the supply.
            if let Ok(shortfall) = amount.get().saturating_sub(payer.account.balance).try_into() {
                let advance = Transfer { id: 0.into(), from, to: from, amount: shortfall };
                books.post(payer, amount.get(), advance, Terms::NONE, Fact::Issued);
                seen.push("shortfalls");
            }
            let payer = books.store.find(from).unwrap();
            let debit = |entry| Fact::Debited(entry, it.receipt);
            books.post(payer, payer.account.balance - amount.get(), it.transfer, Terms::NONE, debit);
            seen.push("debits rebuilt");
        }
        books.store.edit(own.0).set_last(self.lasts[&own]);
        for it in self.payments.values().filter(|it| !it.is_credited) {
            if let Some(ReceiptId { number, .. }) = it.receipt.filter(|it| it.stream == own) {
                let Transfer { id, from, to, amount } = it.transfer;
                let receipt = Receipt { number, transfer: id, from, to, amount, currency: currency() };
                books.store.edit(own.0).put_receipt(receipt, None);
            }
        }
        self.lasts.iter().for_each(|(&stream, &last)| books.cursors.raise(stream, marker.prefix, last));
    }
}
