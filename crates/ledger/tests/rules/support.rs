//! Short ways to say what the tests do again and again.

use bytes::Bytes;
use ledger::*;

pub const DEPTH: u8 = 4;
pub const SECRET: HashSecret = HashSecret::new(1);
pub const NOW: Timestamp = Timestamp(1_800_000_000_000);
pub const SUPPLY: u64 = 1_000_000;

pub fn pny() -> Currency {
    "PNY".parse().unwrap()
}

pub fn prefix(bits: &str) -> Prefix {
    bits.parse().unwrap()
}

/// The nth account whose key starts with these bits.
pub fn under(bits: &str, nth: usize) -> AccountId {
    (1..).map(AccountId::from).filter(|id| prefix(bits).contains(id.key())).nth(nth).unwrap()
}

/// Its id is dated `id` milliseconds after `NOW`.
pub fn transfer(id: u64, from: AccountId, to: AccountId, amount: u64) -> Transfer {
    Transfer { id: TransferId::new(Timestamp(NOW.0 + id), 0), from, to, amount: amount.try_into().unwrap() }
}

/// A root shard in which each of these accounts holds 100.
pub fn funded(accounts: &[AccountId]) -> Shard {
    let mut shard = Shard::root(GroupId(1), DEPTH, SECRET);
    shard.run(Command::Issue { currency: pny(), supply: SUPPLY.try_into().unwrap() }).unwrap();
    for (id, &account) in (0..).zip(accounts) {
        shard.run(Command::Open { account, currency: pny() }).unwrap();
        shard.pay(transfer(id, AccountId::reserve(pny()), account, 100)).unwrap();
    }
    shard
}

pub trait Drive {
    fn run(&mut self, command: Command) -> Result<Applied, Refusal>;
    fn shard(&self) -> &Shard;

    fn step(&mut self, step: Step) -> Result<Applied, Refusal> {
        self.run(step.into())
    }

    /// The outcome, and whether it is a replay.
    fn pay(&mut self, transfer: Transfer) -> Result<(Outcome, bool), Refusal> {
        match self.run(Command::pay(transfer, Payee::Holds(pny()), Absence::default()))? {
            Applied::Paid { outcome, replayed } => Ok((outcome, replayed)),
            other => panic!("{other:?}"),
        }
    }

    /// Freezes or thaws, and gives the account's new version.
    fn set_frozen(&mut self, account: AccountId, frozen: bool, version: u64) -> Result<u64, Refusal> {
        match self.run(Command::SetFrozen(SetFrozen { account, frozen, version, nonce: 0 }))? {
            Applied::Frozen(Some(account)) => Ok(account.version),
            other => panic!("{other:?}"),
        }
    }

    fn balance(&self, id: AccountId) -> u64 {
        self.shard().account(id).unwrap().unwrap().balance
    }

    fn begin(&mut self, receiver: Receiver) -> Result<Handoff, Refusal> {
        let handoff = Handoff { giver: self.shard().marker().unwrap(), receiver };
        self.step(Step::Begin { handoff, address: Bytes::new() }).map(|_| handoff)
    }

    fn pack(&mut self, records: u32) -> Parcel {
        let handoff = self.shard().giving().unwrap().handoff();
        self.step(Step::Pack { handoff, imported: 0, records }).unwrap();
        self.parcels().pop().unwrap()
    }

    fn parcels(&self) -> Vec<Parcel> {
        self.shard().giving().unwrap().parcels().iter().cloned().collect()
    }

    /// The answer to the last.
    fn import(&mut self, handoff: Handoff, parcels: impl IntoIterator<Item = Parcel>) -> Result<Applied, Refusal> {
        let answers: Vec<_> = parcels.into_iter().map(|parcel| self.step(Step::Import { handoff, parcel })).collect();
        answers.last().unwrap().clone()
    }

    /// Of its first stream: all that is unacknowledged under the prefix.
    fn delivery(&self, bits: &str) -> Delivery {
        let (stream, outbox) = self.shard().outboxes().next().unwrap();
        let receipts: Vec<_> =
            outbox.after(0).filter(|receipt| prefix(bits).contains(receipt.to.key())).copied().collect();
        Delivery {
            stream,
            prefix: prefix(bits),
            after: 0,
            through: outbox.last(),
            terms: outbox.terms_of(&receipts),
            receipts,
        }
    }
}

impl Drive for Shard {
    fn run(&mut self, command: Command) -> Result<Applied, Refusal> {
        self.apply(NOW, command)
    }

    fn shard(&self) -> &Shard {
        self
    }
}

pub fn begin_split(giver: &mut Shard, group: u64) -> (Handoff, Shard) {
    let handoff = giver.begin(Receiver::New(GroupId(group))).unwrap();
    (handoff, Shard::waiting(handoff, DEPTH, SECRET))
}

pub fn begin_merge(giver: &mut Shard, receiver: &mut Shard) -> Handoff {
    let handoff = giver.begin(Receiver::Sibling(receiver.marker().unwrap())).unwrap();
    receiver.step(Step::Expect(handoff)).unwrap();
    handoff
}

/// Packs the rest, seals and activates.
pub fn finish(giver: &mut Shard, receiver: &mut Shard) {
    let handoff = giver.giving().unwrap().handoff();
    giver.pack(u32::MAX);
    giver.step(Step::Seal(handoff)).unwrap();
    assert_eq!(receiver.import(handoff, giver.parcels()), Ok(Applied::Done));
}

/// Gives the 1-half.
pub fn split(giver: &mut Shard, group: u64) -> Shard {
    let (_, mut receiver) = begin_split(giver, group);
    finish(giver, &mut receiver);
    giver.step(Step::Discard(receiver.marker().unwrap())).unwrap();
    receiver
}

pub fn merge(mut giver: Shard, receiver: &mut Shard) {
    begin_merge(&mut giver, receiver);
    finish(&mut giver, receiver);
}
