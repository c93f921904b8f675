//! Plain payments and openings, or else reads, that pass through a node together.
//!
//! A *bundle* holds those that one token's clients have sent for one shard in one turn. It is admitted, dispatched, proposed and
//! answered as a whole, and a lone call is a bundle of one.
//!
//! **Invariant:** a call in a bundle gets no answer but the result of its entry. For anything else it is *singled out*: it becomes a
//! [`PendingRequest`], which keeps its arrival and its place in its token's share. So no rule for a refusal is repeated here.

use std::{collections::BTreeMap, time::Duration};

use ledger::{Absence, AccountId, Command, Currency, Key, Payee, Prefix, Transfer};
use wire::{Claim, DataOp, Op, Relay, TokenId};

use crate::{ClientId, context::PendingRequest, env::output::Caller};

pub(crate) struct Bundle<A> {
    /// It contains the key of every call.
    pub span: Prefix,
    pub origin: Origin,
    pub calls: Vec<Call<A>>,
}

/// What the calls of a bundle have in common.
pub(crate) struct Origin {
    pub token: TokenId,
    pub arrival: Duration,
    /// Their places in that token's share of the open requests.
    pub claim: Claim,
}

#[derive(Clone, Copy)]
pub(crate) struct Call<A> {
    pub client: ClientId,
    pub id: u64,
    pub relay: Relay,
    pub ask: A,
}

/// What a call in a bundle may ask.
pub(crate) trait Ask: Copy {
    /// Its operation, and what has been found of its payee.
    fn unpack(self) -> (DataOp, Option<Payee>);
}

#[derive(Clone, Copy)]
pub(crate) enum Write {
    Pay {
        transfer: Transfer,
        /// `Unchecked` until it has been looked up, and if the payer's shard serves it.
        payee: Payee,
    },
    /// It goes to the leader only once its currency is known to exist.
    Open { account: AccountId, currency: Currency },
}

impl Write {
    pub fn transfer(self) -> Option<Transfer> {
        if let Write::Pay { transfer, .. } = self { Some(transfer) } else { None }
    }

    pub fn command(self) -> Command {
        match self {
            Write::Pay { transfer, payee } if transfer.is_first_funding() => Command::fund(transfer, payee),
            Write::Pay { transfer, payee } => Command::pay(transfer, payee, Absence::default()),
            Write::Open { account, currency } => Command::Open { account, currency },
        }
    }
}

#[derive(Clone, Copy)]
pub(crate) struct Read(pub AccountId);

impl Ask for Write {
    fn unpack(self) -> (DataOp, Option<Payee>) {
        match self {
            Write::Pay { transfer, payee } => (DataOp::Pay(transfer), (payee != Payee::Unchecked).then_some(payee)),
            Write::Open { account, currency } => (DataOp::Open { account, currency }, None),
        }
    }
}

impl Ask for Read {
    fn unpack(self) -> (DataOp, Option<Payee>) {
        (DataOp::Read(self.0), None)
    }
}

impl Origin {
    pub fn caller<A>(&self, call: &Call<A>) -> Caller {
        Caller::Client(call.client, self.token, call.id)
    }

    #[cold]
    pub fn single_out(&mut self, call: Call<impl Ask>) -> PendingRequest {
        let ((op, checked), claim) = (call.ask.unpack(), Some(self.claim.split_off(1)));
        let request =
            PendingRequest::new(self.caller(&call), self.token, claim, Op::Data(op), call.relay, self.arrival);
        PendingRequest { checked, ..request }
    }
}

impl<A: Ask> Bundle<A> {
    /// Singles out the calls that do not stay, and adds them to `singles`. It visits each call once, in order.
    pub fn retain(&mut self, singles: &mut Vec<PendingRequest>, mut stays: impl FnMut(&mut A) -> bool) {
        let leaving = self.calls.extract_if(.., |call| !stays(&mut call.ask));
        singles.extend(leaving.map(|call| self.origin.single_out(call)));
    }

    /// Whether one client has sent `count` calls in a row, among the first `within`.
    pub fn has_frame_of(&self, count: usize, within: usize) -> bool {
        let calls = &self.calls[..within.min(self.calls.len())];
        calls.len() >= count && calls.chunk_by(|one, next| one.client == next.client).any(|run| run.len() >= count)
    }

    pub fn into_requests(mut self) -> impl Iterator<Item = PendingRequest> {
        self.calls.into_iter().map(move |call| self.origin.single_out(call))
    }

    /// Keeps the first `count` calls, and returns the rest.
    pub fn split_off(&mut self, count: usize) -> Bundle<A> {
        let calls = self.calls.split_off(count);
        self.part(calls)
    }

    /// Takes out the calls that are to `leave`. It visits each call once, in order.
    pub fn extract(&mut self, mut leave: impl FnMut(&mut A) -> bool) -> Option<Bundle<A>> {
        let calls = Vec::from_iter(self.calls.extract_if(.., |call| leave(&mut call.ask)));
        (!calls.is_empty()).then(|| self.part(calls))
    }

    /// One bundle for each class of its calls.
    pub fn divide<K: Ord>(mut self, class: impl Fn(&A) -> K) -> impl Iterator<Item = (K, Bundle<A>)> {
        let mut classes = BTreeMap::<K, Vec<_>>::new();
        self.calls.drain(..).for_each(|call| classes.entry(class(&call.ask)).or_default().push(call));
        classes.into_iter().map(move |(class, calls)| (class, self.part(calls)))
    }

    /// A bundle of calls that have been taken out of this one.
    fn part(&mut self, calls: Vec<Call<A>>) -> Bundle<A> {
        Bundle {
            span: self.span,
            origin: Origin { claim: self.origin.claim.split_off(calls.len()), ..self.origin },
            calls,
        }
    }
}

/// A call joins one of the latest so many bundles, or begins another. Few nodes lead more shards than this.
const MAX_OPEN_BUNDLES: usize = 8;

/// A bundle is cut into entries from its front, and each cut copies the rest. This is one entry at most.
const MAX_CALLS: usize = 4096;

/// The bundles of one kind that have been admitted since the last turn.
pub(crate) struct Arrivals<A>(pub Vec<Bundle<A>>);

impl<A> Default for Arrivals<A> {
    fn default() -> Self {
        Arrivals(Vec::new())
    }
}

impl<A> Arrivals<A> {
    /// The place of the first bundle that a call may still join.
    pub fn first_open(&self) -> usize {
        self.0.len().saturating_sub(MAX_OPEN_BUNDLES)
    }

    pub fn add(&mut self, token: TokenId, key: Key, call: Call<A>, begin: impl FnOnce(Key) -> (Prefix, Origin)) {
        let mut open = self.0.iter_mut().rev().take(MAX_OPEN_BUNDLES);
        match open
            .find(|bundle| bundle.origin.token == token && bundle.span.contains(key))
            .filter(|it| it.calls.len() < MAX_CALLS)
        {
            Some(bundle) => bundle.calls.push(call),
            None => {
                let (span, origin) = begin(key);
                self.0.push(Bundle { span, origin, calls: vec![call] })
            }
        }
    }

    /// Gives each call in these bundles its place in its token's share.
    pub fn claim_from(&mut self, first: usize) {
        self.0[first..].iter_mut().for_each(|bundle| bundle.origin.claim.grow_to(bundle.calls.len()));
    }
}
