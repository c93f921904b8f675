//! The nodes' cards: what each is called, and whether an operator has drained or removed it.
//!
//! **Invariant:** a card gives way only to a later one, so cards are hints like any other, and merge in any order.
//! Every node logs every card. A drain therefore outlasts the drained node's restart, and even the loss of its disk.

use std::collections::BTreeSet;

use wire::{Addr, Answer, Card, Intent, Unavailable};

use crate::context::Context;

impl Context {
    pub fn intent(&self, node: &Addr) -> Intent {
        self.hints.cards().get(node).map_or(Intent::Serve, |card| card.intent)
    }

    pub fn current_cards(&self) -> impl Iterator<Item = &Card> {
        self.hints.cards().values().filter(|card| card.intent != Intent::Removed)
    }

    /// Keeps this node's own card true. A node that runs has not been removed.
    pub fn introduce(&mut self) {
        let (config, known) = (&self.config, self.hints.cards().get(&self.config.addr));
        let card = Card {
            addr: config.addr.clone(),
            version: known.map_or(0, |card| card.version),
            intent: known.map(|card| card.intent).filter(|&intent| intent != Intent::Removed).unwrap_or(Intent::Serve),
            name: config.name.clone(),
            machine: config.machine.clone(),
        };
        if known != Some(&card) {
            self.adopt_card(Card { version: card.version.saturating_add(1), ..card });
        }
    }

    /// Carries out an operator's order. Asking again changes nothing.
    pub fn assign(&mut self, node: &Addr, intent: Intent) -> Answer {
        // The caller saw the card on some node, so it is on its way here.
        let Some(card) = self.hints.cards().get(node).cloned() else { return Answer::Retry(Unavailable::NoOwner) };
        let objection = match intent {
            _ if card.intent == intent => return Answer::Done,
            _ if card.intent == Intent::Removed => {
                Some(format!("{} has been removed; start it to bring it back", card.name))
            }
            Intent::Serve => None,
            Intent::Drain => self.objection_to_drain(&card),
            Intent::Removed => self.objection_to_removal(&card),
        };
        objection.map_or_else(
            || {
                self.adopt_card(Card { version: card.version.saturating_add(1), intent, ..card });
                Answer::Done
            },
            Answer::Conflict,
        )
    }

    fn objection_to_drain(&self, card: &Card) -> Option<String> {
        let others =
            self.hints.cards().values().filter(|other| other.intent == Intent::Serve && other.addr != card.addr);
        let machines = others.map(|other| &other.machine).collect::<BTreeSet<_>>().len();
        let (name, replicas) = (&card.name, self.charter().replicas);
        (machines < replicas.into()).then(|| {
            format!("each shard needs {replicas} machines, and without {name} there are {machines}; add one first")
        })
    }

    fn objection_to_removal(&self, card: &Card) -> Option<String> {
        let holds = self.hints.replicas_by_node().contains_key(&card.addr);
        holds.then(|| format!("{} still has replicas; drain it, or wait until they are replaced", card.name))
    }
}
