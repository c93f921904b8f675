//! One run of a refill, and how it shuts out the earlier ones.
//!
//! **Invariant:** while a currency's [logbook](AccountId::logbook) is thawed, no run has a payment or a credit that can
//! still arrive. A run freezes it before it pays, and the version that this makes is the run's number. It thaws it, from
//! that same version, only once its own payments have settled and every earlier run has been shut out. Both changes are
//! compare-and-set, so a late one changes nothing.
//!
//! A run's keys follow from its number, its date, the payer, the payee and a count, and it sends one only once the one
//! before has settled or been rejected. So to shut it out is to use up the next key of each such series with a *void*: a
//! payment that is sure to be rejected. The run cannot pass that key, even if it is still alive.
//!
//! The logbook's own voids are its notes. One gives each run its date, and one says that all runs up to some number are over.
//! No note needs money, and a run that finds the logbook thawed reads none but its own, so it does not need the archive.
//!
//! A salvage may bring back notes without the versions that they had. So a run passes over every number that has a note already.

use std::{collections::HashMap, time::Duration};

use tokio::time::{sleep, timeout};
use types::{
    AccountId, Amount, Currency, Fact, HoldTerm, Instruction, Query, Record, Rejection, Terms, Timestamp, Transfer,
    TransferId,
};
use wire::Unavailable;

use crate::{Ask, Client, Error, PayError, Reply, Unknown, Wait, client::ask_all, ids::key_for};

/// How often a run that has been overtaken looks whether the later one has ended.
const POLL_INTERVAL: Duration = Duration::from_millis(50);

/// A payer and a payee.
type Pair = (AccountId, AccountId);

pub struct Run<'a> {
    client: &'a Client,
    currency: Currency,
    /// The logbook's version, as the run found it.
    version: u64,
    follows_unfinished: bool,
    /// None until it has begun.
    keys: Option<Keys>,
    /// How many keys of each series have an outcome.
    used: HashMap<Pair, u32>,
    /// Why one of its payments, or the credit of one, may still arrive.
    in_doubt: Option<Error>,
    /// The sums that it has paid from the reserve, and to it.
    pub drawn: u64,
    pub returned: u64,
}

#[derive(Clone, Copy)]
struct Keys {
    number: u64,
    date: Timestamp,
}

impl Keys {
    fn get(self, (from, to): Pair, place: u32) -> TransferId {
        let words = [self.number.into(), u128::from(from), u128::from(to), place.into()];
        key_for(words.map(u128::to_be_bytes).concat(), self.date)
    }
}

#[derive(Clone, Copy)]
enum Note {
    /// Its time is the run's date.
    Begun,
    /// Nothing of this run, or of an earlier one, can still arrive.
    Over,
}

impl<'a> Run<'a> {
    /// Only reads, so that a run which fails before it [begins](Run::begin) leaves nothing to shut out.
    pub async fn prepare(client: &'a Client, currency: Currency) -> Result<Run<'a>, Error> {
        let logbook = client.account(AccountId::logbook(currency)).await?;
        let (version, follows_unfinished) = logbook.map_or((0, false), |it| (it.version, it.frozen));
        let used = HashMap::new();
        Ok(Run {
            client,
            currency,
            version,
            follows_unfinished,
            keys: None,
            used,
            in_doubt: None,
            drawn: 0,
            returned: 0,
        })
    }

    /// Fails if another run has begun or ended since this one was prepared.
    pub async fn begin(&mut self) -> Result<(), Error> {
        self.keys = Some(self.take_number().await?);
        Ok(())
    }

    /// The only version of the logbook from which it can begin.
    pub fn version(&self) -> u64 {
        self.version
    }

    pub fn has_begun(&self) -> bool {
        self.keys.is_some()
    }

    fn keys(&self) -> Keys {
        self.keys.expect("a refill went on though it had not begun")
    }

    async fn take_number(&mut self) -> Result<Keys, Error> {
        let logbook = AccountId::logbook(self.currency);
        if self.version == 0 {
            match self.client.open(logbook, self.currency).await {
                // A ledger that began in format 2 may hold it in another currency, which does not matter.
                Ok(_) | Err(Error::Conflict(_)) => {}
                Err(error) => return Err(error),
            }
        }
        if !self.follows_unfinished {
            match self.write(Note::Over, self.version).await {
                // A run that died just here has written it, and the shard has forgotten that. Without the note, a later run
                // would only shut out more runs than it must.
                Err(Error::Unknown(Unknown::Unavailable(Unavailable::ArchiveUnreadable | Unavailable::Searching))) => {}
                written => written?,
            }
        }
        loop {
            let number = self.version + 1;
            let was_used = self.read(Note::Begun, number).await?.or(self.read(Note::Over, number).await?).is_some();
            match self.client.set_frozen(logbook, true, self.version).await {
                Err(Error::OtherVersion(_)) => return Err(overtaken()),
                Err(error) => return Err(error),
                Ok(_) if was_used => (self.version, self.follows_unfinished) = (number, true),
                Ok(_) => return self.keys_of(number).await,
            }
        }
    }

    /// Gives the cashiers whose payments have failed, or were not seen to settle, each with the reason. Those must not be paid again.
    pub async fn pay(&mut self, payments: &[(Pair, Amount)]) -> Result<Vec<(AccountId, Error)>, Error> {
        let transfer = |&(pair @ (from, to), amount): &(Pair, Amount)| {
            let place = self.used.get(&pair).copied().unwrap_or(0);
            Transfer { id: self.keys().get(pair, place), from, to, amount }
        };
        let transfers = Vec::from_iter(payments.iter().map(transfer));
        let client = self.client.with_settle_timeout(self.client.timeout);
        let (mut failures, mut is_overtaken) = (Vec::new(), false);
        for (outcome, &((from, to), amount)) in
            client.transfer_batch(&transfers, Wait::Settled).await.into_iter().zip(payments)
        {
            let failure = match outcome {
                Ok(commit) => {
                    let sum = if from.is_reserve() { &mut self.drawn } else { &mut self.returned };
                    *sum = sum.saturating_add(amount.get());
                    (!commit.settled).then_some(Unknown::Unavailable(Unavailable::NotCredited).into())
                }
                Err(PayError::Unknown(reason)) => Some(reason.into()),
                Err(PayError::Invalid(why)) => return Err(self.in_doubt.insert(Error::Invalid(why)).clone()),
                Err(PayError::Conflict) => {
                    is_overtaken = true;
                    continue;
                }
                Err(PayError::Rejected { reason, .. }) => Some(Error::Conflict(match reason {
                    Rejection::InsufficientFunds { .. } if from.is_reserve() => {
                        "the reserve ran out; refill the cashiers again with a smaller balance".into()
                    }
                    _ => format!("{from} could not pay; refill the cashiers again ({reason})"),
                })),
            };
            match &failure {
                None | Some(Error::Conflict(_)) => *self.used.entry((from, to)).or_default() += 1,
                Some(unknown) => self.in_doubt = Some(unknown.clone()),
            }
            failures.extend(failure.map(|error| (if from.is_reserve() { to } else { from }, error)));
        }
        if is_overtaken { Err(overtaken()) } else { Ok(failures) }
    }

    /// Fails unless the run has begun, and nothing that it has sent can still arrive.
    pub fn check_can_go_on(&self, so_far: &Result<(), Error>) -> Result<(), Error> {
        match so_far {
            Err(error) if !self.has_begun() => Err(error.clone()),
            _ => self.in_doubt.clone().map_or(Ok(()), Err),
        }
    }

    /// Whether an earlier run has yet to be shut out.
    pub fn follows_unfinished(&self) -> bool {
        self.follows_unfinished
    }

    /// Returns once nothing of any earlier run can still arrive. It may need the archive.
    pub async fn shut_out_earlier(&self) -> Result<(), Error> {
        let (own, logbook) = (self.keys().number, AccountId::logbook(self.currency));
        if self.client.account(logbook).await?.is_some_and(|it| it.version != own) {
            return Err(self.give_way().await);
        }
        let mut over = self.version;
        while over > 0 && self.read(Note::Over, over).await?.is_none() {
            over -= 1;
        }
        for number in over + 1..own {
            self.shut_out(self.keys_of(number).await?).await?;
            self.write(Note::Over, number).await?;
        }
        Ok(())
    }

    async fn shut_out(&self, keys: Keys) -> Result<(), Error> {
        let reserve = AccountId::reserve(self.currency);
        let mut open = Vec::from_iter(AccountId::cashiers(self.currency).flat_map(|id| [(reserve, id), (id, reserve)]));
        let mut place = 0;
        while !open.is_empty() {
            let voids = Vec::from_iter(open.iter().map(|&pair| void(keys.get(pair, place), pair)));
            let mut were_used = self.use_up(&voids).await?.into_iter();
            open.retain(|_| were_used.next() == Some(true));

            let asks =
                open.iter().map(|&pair| Ask::Search(Query::Outcome { payer: pair.0, id: keys.get(pair, place) }));
            let mut credits = Vec::new();
            for record in ask_all!(self.client, asks, Reply::LookedUp) {
                let Record { transfer, fact, .. } = record?.ok_or(Unknown::Misunderstood)?.record;
                if let Fact::Debited(_, Some(receipt)) = fact {
                    credits.push(Ask::Settle { payee: transfer.to, receipt });
                }
            }
            ask_all!(self.client, credits, Reply::Settled).collect::<Result<(), _>>()?;
            place += 1;
        }
        Ok(())
    }

    /// Its own payments must have settled, and the earlier runs must have been shut out. Fails if a later one has begun.
    pub async fn end(&self) -> Result<(), Error> {
        match self.client.set_frozen(AccountId::logbook(self.currency), false, self.keys().number).await {
            Err(Error::OtherVersion(_)) => Err(self.give_way().await),
            thawed => thawed.map(drop),
        }
    }

    /// Waits a while for the later run to end. Two callers that each tried again at once would overtake each other for ever.
    async fn give_way(&self) -> Error {
        let later_run = async {
            while let Ok(Some(logbook)) = self.client.account(AccountId::logbook(self.currency)).await
                && logbook.frozen
            {
                sleep(POLL_INTERVAL).await;
            }
        };
        _ = timeout(self.client.timeout, later_run).await;
        overtaken()
    }

    /// The cluster dates them, since nobody could use up the keys of a caller whose clock is ahead.
    async fn keys_of(&self, number: u64) -> Result<Keys, Error> {
        self.write(Note::Begun, number).await?;
        Ok(Keys { number, date: self.read(Note::Begun, number).await?.ok_or(Unknown::Misunderstood)? })
    }

    async fn write(&self, note: Note, number: u64) -> Result<(), Error> {
        let pair = (AccountId::logbook(self.currency), AccountId::reserve(self.currency));
        self.use_up(&[void(self.key_of(note, number), pair)]).await.map(drop)
    }

    /// When the note was written, if it has been.
    async fn read(&self, note: Note, number: u64) -> Result<Option<Timestamp>, Error> {
        let found = self.client.look_up(AccountId::logbook(self.currency), self.key_of(note, number)).await?;
        Ok(found.map(|it| it.record.at))
    }

    /// No clock can date a key that every run must agree on. So the notes are a millisecond apart, from a time in 2004 to
    /// 2007 that differs with the currency. That is after the dates of a load's keys, and each new note is after those that
    /// the shard has forgotten, so none is looked up in the archive.
    fn key_of(&self, note: Note, number: u64) -> TransferId {
        let first = (1 << 40) + AccountId::logbook(self.currency).key().0 % (1 << 36);
        key_for("refill", Timestamp(first + 2 * number + note as u64))
    }

    /// Says of each key whether something other than this void had used it.
    async fn use_up(&self, voids: &[Instruction]) -> Result<Vec<bool>, Error> {
        let was_used = |outcome| match outcome {
            Err(PayError::Rejected { .. }) => Ok(false),
            // A payment of 1 that a salvage has rebuilt takes the void for its own retry.
            Ok(_) | Err(PayError::Conflict) => Ok(true),
            Err(PayError::Unknown(Unknown::Denied(denial))) => Err(Error::Denied(denial)),
            Err(PayError::Unknown(reason)) => Err(reason.into()),
            Err(PayError::Invalid(why)) => Err(Error::Invalid(why)),
        };
        self.client.transfer_batch(voids, Wait::Committed).await.into_iter().map(was_used).collect()
    }
}

/// It captures the hold that has its own key, and there can be no such hold.
fn void(id: TransferId, (from, to): Pair) -> Instruction {
    let terms = Terms { hold: Some(HoldTerm::Capture(id)), ..Terms::default() };
    Instruction { transfer: Transfer { id, from, to, amount: Amount::MIN }, terms }
}

fn overtaken() -> Error {
    Error::Conflict("another refill has taken over; refill the cashiers again if this balance is still wanted".into())
}
