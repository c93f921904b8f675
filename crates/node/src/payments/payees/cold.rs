//! Keeps a bundle's payments together while their payees are checked, so that a payout to strangers costs little more than any batch.
//!
//! **Invariant:** a payment stays in its bundle only if its payee has been found. Any other is singled out, and goes on as if it had
//! been checked by itself. The payments for each owner wait apart, so a shard that is down holds up no others.

use ledger::{AccountId, GroupId, Payee};
use wire::Answer;

use super::Payees;
use crate::{
    context::{Check, Network, PendingRequest, RpcTag},
    flow::waits::Waits,
    payments::bundle::{Bundle, Write},
};

/// What an owner's answer has made of the payments that waited for it.
#[derive(Default)]
pub(crate) struct Thawed {
    /// Their payees are filled in.
    pub found: Vec<Bundle<Write>>,
    /// Each must be passed to [`conclude`](Payees::conclude), with this `finding`.
    pub rest: Vec<Check>,
    pub finding: Option<Payee>,
}

fn payee_of(write: Write) -> AccountId {
    write.transfer().expect("an opening has waited for a payee").to
}

pub(crate) fn payees_of(bundles: &[Bundle<Write>]) -> impl Iterator<Item = AccountId> + Clone {
    bundles.iter().flat_map(|bundle| &bundle.calls).map(|call| payee_of(call.ask))
}

impl Payees {
    /// Takes payments whose payees this node does not know.
    pub fn set_aside(&mut self, cold: Bundle<Write>, owner_of: impl Fn(AccountId) -> Option<GroupId>) {
        for (owner, bundle) in cold.divide(|&write| owner_of(payee_of(write))) {
            self.cold.unasked.entry(owner).or_default().push(bundle);
        }
    }

    /// Asks each owner one question. Returns the payments for whose owners too many wait already.
    pub fn ask_for_bundles(&mut self, waits: &mut Waits, net: &mut Network) -> Vec<PendingRequest> {
        let mut crowded = Vec::new();
        for (owner, bundles) in std::mem::take(&mut self.cold.unasked) {
            let accounts = Vec::from_iter(payees_of(&bundles));
            if accounts.len() > waits.room(owner, net.env.config.limits.open_requests) {
                crowded.extend(bundles.into_iter().flat_map(Bundle::into_requests));
                continue;
            }
            self.asked += accounts.len();
            self.cold.questions += 1;
            self.cold.asked.insert(self.cold.questions, bundles);
            let tag = RpcTag::Bundles(self.cold.questions, accounts[0].key(), waits.claim(owner, accounts.len()));
            self.nearby.ask(accounts, tag, net);
        }
        crowded
    }

    pub fn heard_of_bundles(&mut self, question: u64, answer: Answer) -> Thawed {
        let mut found = self.cold.asked.remove(&question).expect("a question about payees was answered twice");
        let (held, finding) = self.take_answer(payees_of(&found), answer);
        let (mut held, mut singles) = (held.into_iter(), Vec::new());
        for bundle in &mut found {
            bundle.retain(&mut singles, |write| {
                let (Write::Pay { transfer, payee }, Some(currency)) = (write, held.next().flatten()) else {
                    return false;
                };
                self.cache.insert(transfer.to, currency);
                *payee = Payee::Holds(currency);
                true
            });
        }
        found.retain(|bundle| !bundle.calls.is_empty());
        let check = |request: PendingRequest| Some((request.op.payment()?.0.to, request));
        Thawed { found, rest: singles.into_iter().filter_map(check).collect(), finding }
    }
}
