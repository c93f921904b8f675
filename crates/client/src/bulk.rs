//! Opens and funds many accounts, by the same calls that anybody makes.
//!
//! Paying each from the reserve would put every debit on one shard. So the reserve pays the whole sum once, to be
//! shared among *distributors*: ordinary accounts, one under each short prefix, which pay their neighbours and end
//! empty. Those payments spread over the shards as the accounts do, and seldom need a receipt. The currency's own
//! cashiers are left alone, since top-ups may be drawing on them.

use std::{collections::HashMap, ops::Range, sync::Arc, thread, time::Duration};

use tokio::task::JoinSet;
use types::{AccountId, Amount, Currency, Prefix, ReceiptId, Stream, Transfer};

use crate::{Ask, Client, Error, PayError, Reply, Wait, backpressure::Backpressure, client::ask_all, new_transfer_id};

/// Accounts in one chunk, and chunks under way for each client: enough calls to fill every node's batches.
const CHUNK: u64 = 1024;
const WINDOW: usize = 16;

/// Accounts that are sorted into chunks at a time.
const SLAB: u64 = 1 << 24;

/// A client works on one thread, which a large cluster outruns.
const MAX_CLIENTS: usize = 4;

/// The length of a distributor's prefix.
const DISTRIBUTOR_DEPTH: u8 = 6;
const DISTRIBUTORS: usize = 1 << DISTRIBUTOR_DEPTH;

/// Loading is slow to give up, since nobody is waiting on any one call.
const TIMEOUT: Duration = Duration::from_secs(60);

/// Many accounts for [`Client::load`] to open and fund.
#[derive(Clone, Debug)]
pub struct Bulk {
    /// Their ids, as numbers.
    pub accounts: Range<u64>,
    /// The currency of all of them.
    pub currency: Currency,
    /// What each is paid, out of the currency's reserve.
    pub balance: Option<Amount>,
}

/// Why [`Client::load`] stopped.
#[derive(Debug, thiserror::Error)]
pub enum BulkError {
    /// This account could not be opened.
    #[error("cannot open account {0}: {1}")]
    Open(AccountId, Error),
    /// The reserve holds only this much, which is too little.
    #[error("the reserve has only {0} left, too little to fund the accounts; load fewer, or smaller balances")]
    ReserveEmpty(u64),
    /// The payment to this account failed, or its outcome is unknown.
    #[error("cannot fund account {0}: {1}; run the same load again to finish it")]
    Fund(AccountId, PayError),
    /// Every payment was committed, but some credits were not seen to arrive.
    #[error("some credits were not seen to arrive: {0}")]
    Settle(Error),
}

#[derive(Clone, Copy)]
struct Payment {
    from: AccountId,
    to: AccountId,
    amount: Amount,
}

/// A payee, and the receipt that is on its way there.
type Credit = (AccountId, ReceiptId);

impl Client {
    /// Returns once every account is open and credited. `progress` hears how many accounts' worth of work is done.
    /// The reserve is debited once, by the whole sum.
    ///
    /// An account whose balance has ever changed is not funded again, so a load that was interrupted can be run
    /// again once its credits have arrived. That also recovers what it left with its distributors.
    /// Two loads must not run on the same accounts at once.
    pub async fn load(&self, bulk: Bulk, progress: impl FnMut(u64)) -> Result<(), BulkError> {
        self.load_each(bulk.accounts, bulk.currency, move |_| bulk.balance, progress).await
    }

    /// Like [`Client::load`], but each account is paid what `balance` gives for its number, which must never vary.
    pub async fn load_each(
        &self,
        accounts: Range<u64>,
        currency: Currency,
        balance: impl Fn(u64) -> Option<Amount> + Clone + Send + 'static,
        mut progress: impl FnMut(u64),
    ) -> Result<(), BulkError> {
        let clients = self.bulk_clients().await;
        let distributors = Arc::new(Distributors::new(currency, accounts.start));
        // Opening an account is one half of its work, and funding it the other.
        let mut halves = 0;
        let mut advance = |more: u64| {
            halves += more;
            progress(halves / 2);
        };

        let (mut unfunded, mut owed) = (Vec::new(), [0; DISTRIBUTORS]);
        let slab = |first: u64| first..accounts.end.min(first.saturating_add(SLAB));
        let chunks = accounts.clone().step_by(SLAB as usize).map(slab).flat_map(chunks_of_neighbours);
        let open = |client, numbers| open_chunk(client, numbers, currency, balance.clone());
        in_window(&clients, chunks, open, |(chunk, sums)| {
            owed.iter_mut().zip(sums).for_each(|(owed, sum)| *owed += sum);
            advance(chunk.accounts);
            unfunded.push(chunk);
        })
        .await?;

        distributors.stock(&clients[0], owed).await?;

        // No shard is narrower than a bucket, and a shard credits each stream in order. So when a bucket's last
        // receipt has been credited, they all have.
        let cluster_config = clients[0].status(None).await.ok().and_then(|status| status.cluster_config);
        let bucket_depth = cluster_config.map_or(64, |cluster_config| cluster_config.max_depth.min(64));
        let mut last_credits: HashMap<(Stream, Prefix), Credit> = HashMap::new();
        let backpressure = Backpressure::new(self);
        let fund =
            |client, chunk| fund_chunk(client, chunk, distributors.clone(), backpressure.clone(), balance.clone());
        in_window(&clients, unfunded.into_iter(), fund, |(funded, credits)| {
            for credit @ (payee, receipt) in credits {
                let bucket = Prefix::of(payee.key(), bucket_depth);
                let last = last_credits.entry((receipt.stream, bucket)).or_insert(credit);
                *last = std::cmp::max_by_key(*last, credit, |(_, receipt)| receipt.number);
            }
            advance(funded);
        })
        .await?;
        await_credits(&clients[0], last_credits.into_values().collect()).await
    }

    /// More calls than the shards can take would only queue.
    async fn bulk_clients(&self) -> Vec<Client> {
        let shards = self.routes(None).await.map_or(1, |routes| routes.len());
        let count = thread::available_parallelism().map_or(1, |cores| cores.get() / 4).min(shards / 2).min(MAX_CLIENTS);
        let others = (1..count).map(|_| self.twin());
        [self.clone()].into_iter().chain(others).map(|client| client.with_timeout(self.timeout.max(TIMEOUT))).collect()
    }
}

/// The same for every run of one load, and different from any other load's.
struct Distributors {
    currency: Currency,
    ids: [AccountId; DISTRIBUTORS],
}

impl Distributors {
    fn new(currency: Currency, first_account: u64) -> Distributors {
        let name = u128::from(u32::from_be_bytes(*b"CASH")) << 96 | u128::from(u32::from(currency)) << 64;
        let salt = id(first_account).key().0;
        let candidates = || (0..).map(|number| AccountId::from(name | u128::from(salt ^ number)));
        let under = |place| {
            candidates().find(|id| Distributors::place(*id) == place).expect("no id has a key under the prefix")
        };
        Distributors { currency, ids: std::array::from_fn(under) }
    }

    /// Which distributor pays this account.
    fn place(account: AccountId) -> usize {
        (account.key().0 >> (64 - DISTRIBUTOR_DEPTH)) as usize
    }

    /// Leaves each with exactly what it owes.
    async fn stock(&self, client: &Client, owed: [u128; DISTRIBUTORS]) -> Result<(), BulkError> {
        let reserve = AccountId::reserve(self.currency);
        let payment =
            |from, to, sum: u128| Some(Payment { from, to, amount: u64::try_from(sum).ok()?.try_into().ok()? });
        let pay = async |payments| await_credits(client, pay_all(client, payments).await?).await;

        let mut leftovers = Vec::new();
        for (found, id) in client.account_batch(&self.ids).await.into_iter().zip(self.ids) {
            let found = found.map_err(|error| BulkError::Open(id, error))?;
            leftovers.extend(found.and_then(|distributor| payment(id, reserve, distributor.balance.into())));
        }
        pay(leftovers).await?;

        let owing: Vec<(AccountId, u128)> = self.ids.into_iter().zip(owed).filter(|(_, sum)| *sum > 0).collect();
        let [(head, _), ref others @ ..] = owing[..] else { return Ok(()) };
        let funds = client.account(reserve).await.map_err(|error| BulkError::Open(reserve, error))?;
        let (funds, total) = (funds.map_or(0, |reserve| reserve.balance), owed.into_iter().sum());
        if total > u128::from(funds) {
            return Err(BulkError::ReserveEmpty(funds));
        }
        open_all(client, owing.iter().map(|(id, _)| *id).collect(), self.currency).await?;
        pay(payment(reserve, head, total).into_iter().collect()).await?;
        pay(others.iter().filter_map(|&(distributor, sum)| payment(head, distributor, sum)).collect()).await
    }
}

/// Accounts that are open.
struct Chunk {
    accounts: u64,
    /// Those whose balance has never changed.
    due: Vec<u64>,
}

impl Chunk {
    fn dues(&self, balance: impl Fn(u64) -> Option<Amount>) -> impl Iterator<Item = (AccountId, Amount)> {
        self.due.iter().filter_map(move |&number| Some((id(number), balance(number)?)))
    }
}

/// A shard spends most of its time on an account waiting for memory, unless the last one had a key close by.
/// So each chunk holds neighbours, and the next chunk lies as far away as can be, to keep every shard at work.
fn chunks_of_neighbours(numbers: Range<u64>) -> Vec<Vec<u64>> {
    let mut places = vec![Vec::new(); (SLAB / CHUNK) as usize];
    numbers.for_each(|number| places[(id(number).key().0.reverse_bits() % (SLAB / CHUNK)) as usize].push(number));
    places.concat().chunks(CHUNK as usize).map(Vec::from).collect()
}

fn id(number: u64) -> AccountId {
    u128::from(number).into()
}

/// Also gives what each distributor owes the accounts.
async fn open_chunk(
    client: Client,
    numbers: Vec<u64>,
    currency: Currency,
    balance: impl Fn(u64) -> Option<Amount>,
) -> Result<(Chunk, [u128; DISTRIBUTORS]), BulkError> {
    let is_due = open_all(&client, numbers.iter().copied().map(id).collect(), currency).await?;
    let due = numbers.iter().zip(is_due).filter_map(|(&number, is_due)| is_due.then_some(number)).collect();
    let chunk = Chunk { accounts: numbers.len() as u64, due };
    let mut owed = [0; DISTRIBUTORS];
    chunk.dues(balance).for_each(|(account, amount)| owed[Distributors::place(account)] += u128::from(amount.get()));
    Ok((chunk, owed))
}

/// Gives the number of accounts, and the credits that are on their way.
async fn fund_chunk(
    client: Client,
    chunk: Chunk,
    distributors: Arc<Distributors>,
    backpressure: Backpressure,
    balance: impl Fn(u64) -> Option<Amount>,
) -> Result<(u64, Vec<Credit>), BulkError> {
    backpressure.wait_for_room().await;
    let payment = |(to, amount)| Payment { from: distributors.ids[Distributors::place(to)], to, amount };
    let payments = chunk.dues(balance).map(payment).collect();
    Ok((chunk.accounts, pay_all(&client, payments).await?))
}

/// Says of each whether its balance has never changed.
async fn open_all(client: &Client, ids: Vec<AccountId>, currency: Currency) -> Result<Vec<bool>, BulkError> {
    let opened = ask_all!(client, ids.iter().map(|&id| Ask::Open(id, currency)), Reply::Opened).zip(&ids);
    let is_new = opened.map(|(opened, &id)| Ok(opened.map_err(|error| BulkError::Open(id, error))?.created));
    let mut is_unchanged = is_new.collect::<Result<Vec<bool>, BulkError>>()?;

    let (places, old): (Vec<usize>, Vec<AccountId>) =
        ids.into_iter().enumerate().filter(|&(place, _)| !is_unchanged[place]).unzip();
    for ((place, &id), found) in places.into_iter().zip(&old).zip(client.account_batch(&old).await) {
        let found = found.map_err(|error| BulkError::Open(id, error))?;
        is_unchanged[place] = found.is_some_and(|account| account.sequence == 0);
    }
    Ok(is_unchanged)
}

async fn pay_all(client: &Client, payments: Vec<Payment>) -> Result<Vec<Credit>, BulkError> {
    let transfer = |Payment { from, to, amount }| Transfer { id: new_transfer_id(), from, to, amount };
    let transfers: Vec<_> = payments.into_iter().map(transfer).collect();
    let mut credits = Vec::new();
    for (outcome, Transfer { to, .. }) in
        client.transfer_batch(&transfers, Wait::Committed).await.into_iter().zip(transfers)
    {
        let commit = outcome.map_err(|error| BulkError::Fund(to, error))?;
        credits.extend(commit.receipt.map(|receipt| (to, receipt)));
    }
    Ok(credits)
}

async fn await_credits(client: &Client, credits: Vec<Credit>) -> Result<(), BulkError> {
    for credits in credits.chunks(CHUNK as usize * WINDOW) {
        let asks = credits.iter().map(|&(payee, receipt)| Ask::Settle { payee, receipt });
        ask_all!(client, asks, Reply::Settled).collect::<Result<(), _>>().map_err(BulkError::Settle)?;
    }
    Ok(())
}

/// Runs a task for each item, a window of them at once, on the clients in turn. Stops at the first error.
async fn in_window<I, T: Send + 'static, Task: Future<Output = Result<T, BulkError>> + Send + 'static>(
    clients: &[Client],
    items: impl Iterator<Item = I>,
    task: impl Fn(Client, I) -> Task,
    mut done: impl FnMut(T),
) -> Result<(), BulkError> {
    let (mut items, mut running) = (items.zip(clients.iter().cycle()), JoinSet::new());
    loop {
        for (item, client) in items.by_ref().take(WINDOW * clients.len() - running.len()) {
            running.spawn(task(client.clone(), item));
        }
        let Some(result) = running.join_next().await else { return Ok(()) };
        done(result.expect("a task panicked or was cancelled")?);
    }
}
