//! Picks the latest surviving state of every key.
//!
//! **Invariant:** the pieces cover each key once. One is not exposed only if a majority's log shows that nobody can have changed
//! its keys since: its group serves them, or has sealed them for a receiver whose majority still waits for them.

use std::{
    cell::RefCell,
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet},
};

use super::{
    Ending, Evidence, Exposure, NO_STATE, Provenance, Remnant, Setback, baseline::Baseline, legs::Leg, window::Dates,
};
use crate::{
    Absence, AccountId, Applied, Command, Currency, Cursors, Epoch, FeedTime, FileId, GroupId, HashSecret, Invalid,
    Key, Marker, Outcome, Period, Prefix, Progress, Query, QueryResult, Record, Shard, Timestamp, Transfer, TransferId,
    books::Books,
    cut::Cuts,
    store::{Copier, Found},
};

/// The records that are moved from one store to another at a time.
const BATCH_RECORDS: u32 = 1 << 16;

/// A payer and one of its keys.
pub(super) type PaymentKey = (AccountId, TransferId);

/// An account and a sequence number.
pub(super) type EntryName = (AccountId, u64);

pub(super) struct Piece {
    pub prefix: Prefix,
    /// It serves exactly that prefix.
    pub shard: Shard,
    /// The place of its remnant.
    pub source: usize,
    pub exposure: Option<Exposure>,
}

#[derive(Default)]
pub(super) struct Pieces {
    /// In key order.
    pub all: Vec<Piece>,
    /// The places of the remnants whose tails have been applied, and may never have been committed.
    pub unproven_tails: BTreeSet<usize>,
    /// The outcomes that those tails have made, by their keys and their remnants' places.
    pub unproven: BTreeMap<(PaymentKey, usize), Outcome>,
    /// The credits that their deliveries have made, which no cursor counts. Each is with its remnant's place.
    pub delivered: BTreeSet<(EntryName, usize)>,
    /// The records that they have forgotten, likewise. Nothing else shows such a credit if its file is lost.
    pub forgotten: Vec<(Record, usize)>,
    /// The accounts that the replay has left with more in holds than they have.
    pub overheld: BTreeSet<AccountId>,
    /// The currencies whose reserves it has opened again.
    pub reopened_reserves: BTreeSet<Currency>,
    /// The credits that would take a balance beyond the largest amount, until its lost debits have been made again.
    pub postponed: Vec<Leg>,
    /// The accounts whose archived closing lies beyond entries that are missing. It waits for their lost debits.
    pub postponed_closings: BTreeSet<AccountId>,
    /// The files that look-ups have passed over.
    pub unreadable: RefCell<BTreeSet<FileId>>,
}

/// What a payer's history has of one key.
pub(super) enum Recorded {
    Yes(Record),
    No,
    /// It is in no file that can be read, but may be in one that cannot.
    Unknown,
}

impl Recorded {
    pub fn record(self) -> Option<Record> {
        if let Recorded::Yes(record) = self { Some(record) } else { None }
    }
}

/// The keys that a remnant holds, after what ranks it among the others that hold them. The best is the greatest.
#[derive(PartialEq, Eq, PartialOrd, Ord, Clone, Copy)]
struct Offer {
    is_current: bool,
    epoch: Epoch,
    is_sealed: bool,
    cut: u64,
    provenance: Provenance,
    /// Of two that tie, the replica comes before the backup.
    source: Reverse<usize>,
    prefix: Prefix,
}

impl Pieces {
    pub fn choose<E: Evidence>(
        mut remnants: Vec<Remnant>,
        evidence: &mut E,
        Ending { cluster, max_depth, now }: Ending,
        baseline: &Baseline,
    ) -> Result<Pieces, Setback<E::Error>> {
        let mut dates = Vec::from_iter(remnants.iter().map(|it| Dates::of(&it.shard)));
        let mut pieces = Pieces::default();
        let committed = remnants.iter_mut().enumerate().map(|(source, it)| pieces.apply_tail(source, it, baseline));
        let mut committed = committed.collect::<Result<Vec<_>, _>>()?;
        let may_gain = may_a_giver_have_more(&offers(&remnants));
        let mut older = if may_gain { evidence.older_states().map_err(Setback::Failed)? } else { Vec::new() };
        older.iter_mut().for_each(|shard| baseline.pass_cut_on(shard, false));
        let replicas = remnants.len() + older.len();
        for shard in older.into_iter().chain(past_states(&remnants, evidence, max_depth).map_err(Setback::Failed)?) {
            dates.push(Dates::of(&shard));
            committed.push(shard.cursors.clone());
            remnants.push(Remnant { shard, tail: Vec::new(), provenance: Provenance::Past });
        }
        let (mut taken, mut won) = (Vec::new(), vec![Vec::new(); remnants.len()]);
        for offer in offers(&remnants).into_iter().rev() {
            let free = offer.prefix.without(&taken);
            won[offer.source.0].extend(free.iter().map(|&prefix| Offer { prefix, ..offer }));
            taken.extend(free);
        }
        if !Prefix::ROOT.without(&taken).is_empty() {
            return Err(NO_STATE.into());
        }
        for (source, (remnant, won)) in remnants.into_iter().zip(won).enumerate() {
            let Some((last, others)) = won.split_last() else { continue };
            let copies =
                others.iter().map(|offer| copy(&remnant.shard, offer.prefix)).collect::<Result<Vec<_>, _>>()?;
            for (&Offer { prefix, epoch, is_current, .. }, mut shard) in
                others.iter().zip(copies).chain([(last, remnant.shard)])
            {
                shard.keep_only(Marker { prefix, epoch, group: GroupId(0) });
                shard.is_outdated = false;
                shard.adopt_present();
                shard.end_feed_at(cluster, &committed[source]);
                let mut exposure =
                    (!is_current).then(|| dates[source].expose(prefix, shard.shared_with(cluster, prefix)));
                // These keys start from nothing, so all that they had inherited is a gap.
                if baseline.is_lost && source >= replicas {
                    exposure.iter_mut().for_each(|it| it.allow_for_credits_until(now, now));
                }
                pieces.all.push(Piece { prefix, shard, source, exposure });
            }
        }
        pieces.all.sort_by_key(|piece| piece.prefix);
        Ok(pieces)
    }

    /// Returns the cursors that are known to be committed.
    fn apply_tail<E>(
        &mut self,
        source: usize,
        remnant: &mut Remnant,
        baseline: &Baseline,
    ) -> Result<Cursors, Setback<E>> {
        let Remnant { shard, tail, provenance } = remnant;
        // The backup has records that such a state lacks, and that a tail which was overwritten would not bring.
        let is_before_baseline = |shard: &Shard| shard.served().is_some() && shard.cut_number() < baseline.cut;
        let mut committed = None;
        if *provenance == Provenance::Majority {
            tail.drain(..).for_each(|(at, commands)| shard.apply_all(at, commands, drop));
        }
        baseline.pass_cut_on(shard, *provenance == Provenance::Majority);
        if *provenance == Provenance::Minority && !tail.is_empty() {
            self.unproven_tails.insert(source);
            // A delivery to a deposed leader leaves out what its successor has acknowledged, so the tail's cursors may pass
            // receipts that it has not credited. Only those that a closing parcel brings are kept.
            let mut cursors = shard.cursors.clone();
            for (at, command) in tail.drain(..).flat_map(|(at, all)| all.into_iter().map(move |it| (at, it))) {
                if is_before_baseline(shard) {
                    return Err(Setback::Demoted(source, Provenance::Past));
                }
                let sequence = |shard: &Shard, id| shard.store.account(id).map_or(0, |it| it.sequence);
                let receipts = if let Command::Deliver(delivery) = &command { &delivery.receipts[..] } else { &[] };
                let payees = BTreeMap::from_iter(receipts.iter().map(|it| (it.to, sequence(shard, it.to))));
                let (transfer, awaited) = (command.transfer(), shard.taking().map(|it| it.handoff().moving()));
                for span in if let Command::Forget(spans) = &command { &spans[..] } else { &[] } {
                    let Some(history) = shard.store.bucket(span.key).map(|it| &it.history) else { continue };
                    let records =
                        history.range(span.start..span.end).map(|(at, stored, _)| history.record(at, &stored));
                    self.forgotten.extend(records.map(|record| (record, source)));
                }
                let result = shard.apply(at, command);
                for (payee, before) in payees {
                    self.delivered.extend((before + 1..=sequence(shard, payee)).map(|it| ((payee, it), source)));
                }
                if let (Some(transfer), Ok(Some((outcome, false)))) = (transfer, result.as_ref().map(Applied::outcome))
                {
                    self.unproven.insert(((transfer.from, transfer.id), source), outcome);
                }
                if let Some(moved) = awaited.filter(|it| shard.serves(it.first())) {
                    cursors.include(&shard.cursors.clipped(moved));
                }
            }
            let others = shard.cursors.peaks().map(|(stream, _)| stream).filter(|stream| !stream.carries_receipts());
            shard.cursors = shard.cursors.of(&Vec::from_iter(others));
            shard.cursors.include(committed.insert(cursors));
        }
        match provenance {
            Provenance::Majority if is_before_baseline(shard) => Err(Setback::Demoted(source, Provenance::Past)),
            _ if !shard.is_broken() => Ok(committed.unwrap_or_else(|| shard.cursors.clone())),
            Provenance::Past => Err(Invalid("a surviving shard contradicts itself").into()),
            _ => Err(Setback::Demoted(source, Provenance::Past)),
        }
    }

    /// `archived_era` is the latest of any file.
    pub fn allow_for_steps(&mut self, archived_era: u16, now: Timestamp) {
        let era = self.all.iter().map(|piece| piece.shard.present().era()).fold(archived_era, u16::max);
        self.all.iter_mut().filter_map(|piece| piece.exposure.as_mut()).for_each(|it| it.allow_for_steps(era, now));
    }

    /// Makes the key's window cover the date of a record that its range lacked. In era 0 only that shows a step back.
    pub fn widen_window(&mut self, key: Key, date: Timestamp) {
        let place = self.place(key);
        self.all[place].exposure.iter_mut().for_each(|it| it.since = it.since.min(date));
    }

    pub fn enter_era_of(&mut self, key: Key, time: FeedTime) {
        let place = self.place(key);
        self.all[place].shard.enter_era_of(time);
    }

    pub fn is_undecided(&self, (payer, id): PaymentKey) -> bool {
        self.of(payer.key()).exposure.is_some_and(|it| Some(id.date()) < it.undecided_before)
    }

    pub fn leave_undecided(&mut self, (payer, id): PaymentKey) {
        let place = self.place(payer.key());
        self.all[place].exposure.iter_mut().for_each(|it| it.leave_undecided(id.date()));
    }

    fn place(&self, key: Key) -> usize {
        self.all.partition_point(|piece| piece.prefix.first() <= key) - 1
    }

    pub fn of(&self, key: Key) -> &Piece {
        &self.all[self.place(key)]
    }

    pub fn is_exposed(&self, key: Key) -> bool {
        self.of(key).exposure.is_some()
    }

    pub fn find(&self, account: AccountId) -> Option<Found> {
        self.of(account.key()).shard.store.find(account)
    }

    pub fn sequence(&self, account: AccountId) -> u64 {
        self.find(account).map_or(0, |found| found.account.sequence)
    }

    pub fn books(&mut self, key: Key, at: Timestamp) -> Books<'_> {
        let place = self.place(key);
        self.all[place].shard.books(at).expect("a piece serves no keys")
    }

    /// The account, which is opened again if its opening was lost.
    pub fn open(&mut self, id: AccountId, currency: Currency, at: Timestamp) -> Result<Found, Invalid> {
        if id.is_reserve() && self.find(id).is_none() {
            self.reopened_reserves.insert(currency);
        }
        let mut books = self.books(id.key(), at);
        let found = books.store.find(id).unwrap_or_else(|| books.add_account(books.empty_account(id, currency)));
        (found.account.currency == currency).then_some(found).ok_or(Invalid("an account has entries in two currencies"))
    }

    /// The payer's outcome for this key, however old.
    pub fn look_up<E: Evidence>(
        &self,
        (payer, id): PaymentKey,
        evidence: &mut E,
    ) -> Result<Recorded, Setback<E::Error>> {
        Ok(match self.search(Query::Outcome { payer, id }, evidence)? {
            Some(Progress::Found(QueryResult::Outcome(Some(record)))) => Recorded::Yes(*record),
            Some(Progress::Absent(_)) => Recorded::No,
            // Loads and refills go on paying under such keys, so their lost debits must be rebuilt.
            Some(Progress::Undecided(_)) if payer.serves_reserve() => Recorded::No,
            _ => Recorded::Unknown,
        })
    }

    /// Whether the payee's history has this credit at this date, or may have it in a file that cannot be read.
    pub fn may_have_credit<E: Evidence>(
        &self,
        leg: Transfer,
        at: Timestamp,
        evidence: &mut E,
    ) -> Result<bool, Setback<E::Error>> {
        let (period, mut from) = (Period { since: at, until: Timestamp(at.0 + 1) }, None);
        loop {
            match self.search(Query::Statement { account: leg.to, period, limit: Query::MAX_LIMIT, from }, evidence)? {
                Some(Progress::Found(QueryResult::Statement(Some(page)))) => match page.next {
                    _ if page.entries.iter().any(|entry| entry.transfer == leg) => return Ok(true),
                    None => return Ok(false),
                    next => from = next,
                },
                other => return Ok(other.is_none()),
            }
        }
    }

    /// Takes a look-up to its end. None if only a file that cannot be read could tell.
    pub fn search<E: Evidence>(&self, query: Query, evidence: &mut E) -> Result<Option<Progress>, Setback<E::Error>> {
        let begun = self.of(query.account().key()).shard.search(query, Absence::NONE);
        let (mut progress, mut has_read_all) = (begun.expect("a piece does not serve its keys")?, true);
        while let Progress::Unfinished(search) = progress {
            progress = match evidence.read(search.wants()).map_err(Setback::Failed)?.into_iter().collect() {
                Ok(excerpts) => search.absorb(excerpts)?,
                Err(file) => {
                    has_read_all = false;
                    self.unreadable.borrow_mut().insert(file);
                    if let Query::Statement { .. } = query {
                        return Ok(None);
                    }
                    search.pass_over(file)?
                }
            };
        }
        Ok(Some(progress).filter(|it| has_read_all || matches!(it, Progress::Found(_))))
    }

    pub fn into_shards(self, cut: u64) -> Vec<Shard> {
        self.all.into_iter().map(|piece| Shard { cuts: Cuts::after(cut), ..piece.shard }).collect()
    }
}

/// The backup's shards for the keys that no remnant is current for. With no backup, it is the empty ledger, if the cluster began so
/// or the operator accepts that.
fn past_states<E: Evidence>(remnants: &[Remnant], evidence: &mut E, max_depth: u8) -> Result<Vec<Shard>, E::Error> {
    let mut covered = Vec::from_iter(offers(remnants).iter().filter(|it| it.is_current).map(|it| it.prefix));
    let mut shards = Vec::new();
    while let Some(key) = Prefix::ROOT.without(&covered).first().map(|keys| keys.first())
        && let Some(shard) = evidence.backed_up(key)?
    {
        covered.push(shard.served().filter(|it| it.contains(key)).ok_or(Invalid("the backup lacks a shard"))?);
        shards.push(shard);
    }
    if shards.is_empty() && (evidence.has_whole_history() || evidence.gives_up_backup()) {
        let secret = remnants.first().map_or(HashSecret::new(0), |it| it.shard.store.secret());
        shards.push(Shard::root(GroupId(0), max_depth, secret));
    }
    Ok(shards)
}

/// Whether some keys have no offer, or only one from an earlier epoch than a neighbour's. That neighbour may have had them since, and
/// split them off again: a group that was merged away can leave a trail that ends before its seal.
fn may_a_giver_have_more(offers: &BTreeSet<Offer>) -> bool {
    let offered = |is_such: &dyn Fn(&&Offer) -> bool| Vec::from_iter(offers.iter().filter(is_such).map(|it| it.prefix));
    Prefix::ROOT.without(&offered(&|it| it.is_current)).into_iter().any(|keys| {
        let around = keys.parent().unwrap_or(keys);
        let latest = offers.iter().filter(|it| it.prefix.overlaps(around)).map(|it| it.epoch).max();
        !keys.without(&offered(&|it| Some(it.epoch) >= latest)).is_empty()
    })
}

fn offers(remnants: &[Remnant]) -> BTreeSet<Offer> {
    let is_whole = |it: &Remnant| it.provenance == Provenance::Majority && !it.shard.is_outdated();
    let awaited = remnants.iter().filter(|it| is_whole(it)).filter_map(|it| Some(it.shard.taking()?.handoff()));
    let (awaited, mut offers) = (BTreeSet::from_iter(awaited), BTreeSet::new());
    for (source, remnant @ &Remnant { ref shard, provenance, .. }) in remnants.iter().enumerate() {
        let offer = |prefix, epoch, is_sealed, is_current| Offer {
            is_current: is_current && is_whole(remnant),
            epoch,
            is_sealed,
            cut: shard.cut_number(),
            provenance,
            source: Reverse(source),
            prefix,
        };
        offers.extend(shard.served().and(shard.marker()).map(|it| offer(it.prefix, it.epoch, false, true)));
        let sealed = shard.giving().filter(|giving| giving.is_sealed()).map(|giving| giving.handoff());
        offers.extend(sealed.map(|it| offer(it.moving(), it.giver.epoch, true, awaited.contains(&it))));
    }
    offers
}

/// A shard with a copy of what this one holds under the prefix.
fn copy(shard: &Shard, prefix: Prefix) -> Result<Shard, Invalid> {
    let mut copy = Shard::root(GroupId(0), shard.store.depth(), shard.store.secret());
    let mut copier = Copier::new(&shard.store, prefix);
    while !copier.has_walked_all() {
        copy.store.absorb(prefix, &copier.step(&shard.store, BATCH_RECORDS))?;
    }
    copy.cursors = shard.cursors.clone();
    copy.timelines = shard.timelines.clone();
    copy.orders = shard.orders.clone();
    Ok(copy)
}
