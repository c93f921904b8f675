//! Replays one account's pockets from all of its events, and works out for itself what each payment and hold should have drawn.

use std::collections::BTreeMap;

use types::{Fact, Pocket, PocketName, Record, Shares, TransferId};

const MAIN: PocketName = PocketName::MAIN;

/// An account's pockets and holds, as its events from its opening on have left them.
#[derive(Clone, Debug, Default)]
pub struct Pocketbook {
    balances: BTreeMap<PocketName, u64>,
    /// The units of each hold, in the order in which they are captured.
    holds: BTreeMap<TransferId, Shares>,
    /// Those of the hold that the last event has closed.
    just_closed: Option<(TransferId, Shares)>,
}

impl Pocketbook {
    pub const MISDRAWN: &str = "the pockets were not drawn on in their order, or as far as they went";

    /// That of an account which has this balance and these holds, and no pockets yet.
    pub(super) fn in_main(balance: u64, holds: &[(TransferId, u64)]) -> Pocketbook {
        let holds = holds.iter().map(|&(id, amount)| (id, Shares::NONE.or_main(amount))).collect();
        Pocketbook { balances: [(MAIN, balance)].into(), holds, just_closed: None }
    }

    /// The event is applied even if it is wrong.
    pub fn follow(&mut self, event: &Record) -> Result<(), &'static str> {
        let (terms, id, just_closed) = (event.terms(), event.transfer.id, self.just_closed.take());
        let (effects, total) = (terms.effects(), terms.total(event.transfer.amount));
        let drawn = effects.drawn.or_main(total);
        match event.fact {
            Fact::PocketMade => {
                let name = terms.extras().into.ok_or("a pocket has no name")?;
                return self.balances.insert(name, 0).map_or(Ok(()), |_| Err("a pocket was made twice"));
            }
            Fact::Issued(_) | Fact::Credited(_) => {
                let is_made = effects.credited.named().all(|(name, _)| self.balances.contains_key(&name));
                effects
                    .credited
                    .or_main(total)
                    .iter()
                    .for_each(|(name, share)| *self.balances.entry(name).or_default() += share);
                return is_made.then_some(()).ok_or("a pocket was credited before it was made");
            }
            Fact::HoldClosed(_) => self.just_closed = self.holds.remove_entry(&id),
            Fact::Held | Fact::Debited(..) => {
                let open = terms.captures_hold().and_then(|hold| self.holds.remove_entry(&hold));
                let captured = open.clone().or(just_closed).filter(|(hold, _)| Some(*hold) == terms.captures_hold());
                let captured = captured.map_or(Shares::NONE, |(_, shares)| shares);
                let is_right = event.is_rebuilt() || self.is_due(event, &captured, &drawn);
                let has_enough = drawn.iter().all(|(name, share)| share <= self.available(name));
                if event.fact == Fact::Held {
                    self.holds.insert(id, drawn);
                    // A salvage writes a lost opening again before it funds the capture.
                    let is_rebuilt = terms.extras().expires.is_some();
                    return (is_right && has_enough || is_rebuilt).then_some(()).ok_or(Pocketbook::MISDRAWN);
                }
                for (name, share) in drawn.iter() {
                    self.balances.entry(name).and_modify(|balance| *balance = balance.saturating_sub(share));
                }
                let (held, kept) = (captured.total(), effects.still_held);
                self.holds.extend(open.map(|(hold, _)| (hold, captured.slice(held.saturating_sub(kept)..held))));
                let due = if terms.extras().keep_rest { held.saturating_sub(total) } else { 0 };
                return if !has_enough {
                    Err("a pocket has paid more than it had beside its holds")
                } else if kept != due && !event.is_rebuilt() {
                    Err("a capture has left another rest of its hold than was due")
                } else {
                    is_right.then_some(()).ok_or(Pocketbook::MISDRAWN)
                };
            }
            _ => {}
        }
        Ok(())
    }

    /// `main` and then the others, or none if none has been made.
    pub fn pockets(&self) -> Vec<Pocket> {
        let named = Vec::from_iter(self.balances.keys().copied().filter(|&name| name != MAIN));
        let names = named.first().map(|_| MAIN).into_iter().chain(named);
        names.map(|name| Pocket { name, balance: self.balance(name), available: self.available(name) }).collect()
    }

    fn balance(&self, name: PocketName) -> u64 {
        self.balances.get(&name).copied().unwrap_or(0)
    }

    fn available(&self, name: PocketName) -> u64 {
        self.balance(name).saturating_sub(self.holds.values().map(|shares| shares.of(name)).sum())
    }

    /// Whether these are the shares that the event should have drawn. The hold that it has `captured` is no longer among the holds.
    fn is_due(&self, event: &Record, captured: &Shares, drawn: &Shares) -> bool {
        let terms = event.terms();
        let draw = match &terms.extras().draw[..] {
            [] if terms.rules().closes => {
                [MAIN].into_iter().chain(self.pockets().iter().skip(1).map(|it| it.name)).collect()
            }
            // Its payment has chosen them, which is another account's event.
            [] if terms.refund_of.is_some() => drawn.names().collect(),
            [] => vec![MAIN],
            draw => draw.to_vec(),
        };
        let free =
            Shares::from_iter(draw.iter().map(|&name| (name, self.available(name).saturating_sub(captured.of(name)))));
        let (total, held) = (drawn.total(), captured.total());
        let due =
            Shares::from_iter(captured.slice(0..total).iter().chain(free.slice(0..total.saturating_sub(held)).iter()));
        let has_excess = terms.captures_hold().is_some() && !terms.effects().drawn.is_empty();
        let excess = free.slice(0..if has_excess { total.saturating_sub(held) } else { 0 });
        let is_untold = terms.rules().closes && terms.effects().drawn.is_empty() && !self.pockets().is_empty();
        // Money that is owed shows that nothing within reach was left.
        (&due, &excess) == (drawn, &terms.effects().excess)
            && !is_untold
            && (terms.effects().owed == 0 || total == held || total == held + free.total())
    }
}
