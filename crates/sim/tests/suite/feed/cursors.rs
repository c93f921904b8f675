//! The library's reader on bare shards, with no nodes between them. That reaches what no simulated cluster does: a thousand shards,
//! a deep catalogue, and a very busy account.

use std::{
    collections::{BTreeMap, BTreeSet},
    pin::pin,
    task::{Context, Poll, Waker},
    time::Duration,
};

use client::{Ask, Changes, FeedCursor, FeedError, Reading, Reply, Rewind, RewindByRange, Routes, Unknown};
use ledger::*;
use rand::{Rng, SeedableRng, rngs::SmallRng};
use wire::{Roster, Route};

const SECRET: HashSecret = HashSecret::new(1);
const ACCOUNTS: u128 = 2000;

struct Ledger {
    depth: u8,
    cluster: u64,
    /// By their first keys.
    shards: BTreeMap<Key, Shard>,
    routes: Routes,
    down: BTreeSet<Key>,
    files: Vec<Contents>,
    /// The places of the files that a salvage has given up.
    given_up: BTreeSet<usize>,
    /// Their forks, as the salvage has made them again.
    remade: BTreeMap<(FileId, Key), Vec<ledger::Link>>,
    now: Timestamp,
    rng: SmallRng,
    rows_read: usize,
    /// The questions for shards that are down.
    silences: usize,
    /// The commands of all shards, as a tail has them.
    log: Vec<(Timestamp, Vec<Command>)>,
}

impl Ledger {
    fn new(depth: u8, has_feed: bool) -> Ledger {
        let (shards, currency) = ([(Key(0), Shard::root(GroupId(0), depth, SECRET))].into(), "PNY".parse().unwrap());
        let (now, rng) = (Timestamp(1_800_000_000_000), SmallRng::seed_from_u64(1));
        let (routes, down, files, given_up) = Default::default();
        let mut ledger = Ledger {
            depth,
            cluster: 1 << 60,
            shards,
            routes,
            down,
            files,
            given_up,
            remade: BTreeMap::new(),
            now,
            rng,
            rows_read: 0,
            silences: 0,
            log: Vec::new(),
        };
        ledger.run(Key(0), Command::BeginEra(has_feed.into()));
        ledger.run(Key(0), Command::Issue { currency, supply: Amount::MAX });
        for account in (0..ACCOUNTS).map(AccountId::from) {
            ledger.run(Key(0), Command::Open { account, currency });
            ledger.pay(AccountId::reserve(currency), account, 1_000_000);
        }
        ledger
    }

    fn owner(&self, key: Key) -> Key {
        *self.shards.range(..=key).next_back().unwrap().0
    }

    fn run(&mut self, key: Key, command: Command) {
        self.log.push((self.now, vec![command.clone()]));
        self.shards.get_mut(&self.owner(key)).unwrap().apply(self.now, command).unwrap();
    }

    fn pay(&mut self, from: AccountId, to: AccountId, amount: u64) {
        let id = TransferId::new(Timestamp(self.files.len() as u64 + 1), self.rng.random());
        let transfer = Transfer { id, from, to, amount: amount.try_into().unwrap() };
        self.run(from.key(), Command::pay(transfer, Payee::Holds("PNY".parse().unwrap()), Absence::default()));
    }

    fn pay_some(&mut self, count: usize) {
        for _ in 0..count {
            let payer = self.rng.random_range(1..ACCOUNTS);
            self.now.0 += self.rng.random_range(0..2);
            self.pay(payer.into(), (payer % 3 / 2 * (payer - 1)).into(), 1);
        }
    }

    fn split_all(&mut self) {
        for key in Vec::from_iter(self.shards.keys().copied()) {
            let receiver = Receiver::New(GroupId(self.rng.random()));
            let handoff = Handoff { giver: self.shards[&key].marker().unwrap(), receiver };
            self.run(key, Step::Begin { handoff, address: Default::default() }.into());
            self.run(key, Step::Pack { handoff, imported: 0, records: u32::MAX }.into());
            self.run(key, Step::Seal(handoff).into());
            let upper = handoff.moving().first();
            self.shards.insert(upper, Shard::waiting(handoff, self.depth, SECRET));
            for parcel in self.shards[&key].giving().unwrap().parcels().clone() {
                self.run(upper, Step::Import { handoff, parcel }.into());
            }
            let markers = [key, upper].map(|key| self.shards[&key].marker().unwrap());
            self.run(key, Step::Discard(markers[1]).into());
            let roster = Roster { version: 1, voters: Vec::new(), learners: Vec::new(), joint: None };
            markers.iter().for_each(|&marker| _ = self.routes.learn(Route::leaderless(marker, &roster).into()));
        }
    }

    /// Each shard writes a file, and forgets what it can. Unless it `is_whole`, the shard names only a part of the file, as when its leader fails.
    fn archive(&mut self, is_whole: bool) {
        for shard in self.shards.values_mut() {
            let mut collecting = Collecting::default();
            while collecting.step(shard, 7) {}
            self.files.push(collecting.contents);
            let file = FileId((self.files.len() as u64).try_into().unwrap());
            let named = if is_whole { usize::MAX } else { self.rng.random_range(0..=collecting.steps.len()) };
            collecting
                .steps
                .into_iter()
                .take(named)
                .for_each(|step| _ = shard.apply(self.now, Command::Archived(file, step)));
            let mut forgetting = Forgetting::new(shard, Duration::MAX, shard.records() / 4);
            while let Some(spans) = forgetting.step(shard, self.now, 1000) {
                shard.apply(self.now, Command::Forget(spans)).unwrap();
            }
        }
    }

    fn answer(&mut self, ask: Ask) -> Reply {
        let Ask::Feed(query) = ask else { return Reply::Routes(Ok(Vec::new())) };
        assert!(query.stretch.is_possible(), "{query:?}");
        let owner = self.owner(query.stretch.keys.first);
        let Some(shard) = self.shards.get_mut(&owner).filter(|_| !self.down.contains(&owner)) else {
            self.silences += 1;
            return Reply::Feed(Err(Unknown::Silence.into()));
        };
        shard.apply_all(self.now, Vec::new(), drop);
        let answer = match shard.read_feed(*query, self.cluster, &mut 0) {
            FeedProgress::Done(answer) => answer,
            FeedProgress::Unfinished(mut replay) => loop {
                let read = |(file, wanted): (FileId, _)| match file.0.get() as usize - 1 {
                    _ if let ledger::Wanted::Fork(bucket) = wanted
                        && let Some(fork) = self.remade.get(&(file, bucket)) =>
                    {
                        Excerpt::Fork(fork.clone())
                    }
                    place if self.given_up.contains(&place) => Excerpt::GivenUp,
                    place => self.files[place].excerpt(wanted),
                };
                let excerpts = Vec::from_iter(replay.wants().into_iter().map(read));
                self.rows_read +=
                    excerpts.iter().map(|it| if let Excerpt::Rows(rows) = it { rows.len() } else { 0 }).sum::<usize>();
                if let Some(answer) = replay.absorb(excerpts).unwrap() {
                    break answer;
                }
            },
            FeedProgress::NotHere | FeedProgress::NotYet | FeedProgress::Unarchived => {
                return Reply::Feed(Err(Unknown::Silence.into()));
            }
        };
        Reply::Feed(Ok(answer.into()))
    }

    fn page(&mut self, cursor: &FeedCursor, limit: u32) -> Result<Changes, FeedError> {
        let cursor = cursor.to_string().parse().unwrap();
        let mut reading = Reading::new(cursor, limit, Duration::ZERO, Duration::from_millis(20));
        for elapsed in (0..).map(Duration::from_millis) {
            self.now.0 += 1;
            let replies = reading.asks(&self.routes, elapsed).into_iter().map(|ask| self.answer(ask)).collect();
            if reading.absorb(replies, elapsed)? {
                break;
            }
        }
        reading.finish().inspect(|page| assert!(page.events.len() <= limit as usize))
    }

    fn catch_up(&mut self, cursor: &mut FeedCursor, limit: u32) -> Vec<Record> {
        let mut events = Vec::new();
        loop {
            let page = self.page(cursor, limit).unwrap();
            events.extend(page.events);
            *cursor = page.cursor;
            if page.caught_up {
                return events;
            }
        }
    }

    fn rewind(&mut self, cursor: &FeedCursor) -> Rewind {
        let ask = |query| {
            let Reply::Feed(answer) = self.answer(Ask::Feed(Box::new(query))) else { unreachable!() };
            std::future::ready(answer.map(|answer| *answer))
        };
        match pin!(Rewind::find(cursor, ask)).poll(&mut Context::from_waker(Waker::noop())) {
            Poll::Ready(Ok(Some(rewind))) => rewind,
            other => panic!("{other:?}"),
        }
    }

    /// Every event, by account.
    fn truth(&mut self) -> Vec<Record> {
        while self.shards.values().any(|shard| shard.unarchived() > 0) {
            self.archive(true);
        }
        by_account(once_each(self.files.iter().flat_map(Contents::rows).map(|row| row.record.clone()).collect()))
    }
}

fn once_each(mut records: Vec<Record>) -> Vec<Record> {
    let mut seen = BTreeSet::from([None]);
    records.retain(|record| seen.insert(record.event_id()));
    records
}

fn by_account(mut events: Vec<Record>) -> Vec<Record> {
    events.sort_by_key(Record::account);
    events
}

#[test]
fn a_cursor_stays_small_at_a_thousand_shards_that_fail_at_random() {
    let mut ledger = Ledger::new(11, true);
    (0..10).for_each(|_| ledger.split_all());
    let (mut cursor, mut events, mut longest) = (FeedCursor::beginning(Prefix::ROOT), Vec::new(), 0);
    for round in 0..300 {
        ledger.pay_some(60);
        let failing = [0, 0, 1, 10, 16, 300][ledger.rng.random_range(0..6)];
        ledger.down = (0..failing).map(|_| Key(ledger.rng.random::<u64>() << 54)).collect();
        if round % 50 == 0 {
            ledger.archive(false);
        }
        if let Ok(page) = ledger.page(&cursor, [3, 40, 1000][round % 3]) {
            events.extend(page.events);
            (longest, cursor) = (longest.max(page.cursor.to_string().len()), page.cursor);
        }
    }
    ledger.down.clear();
    events.extend(ledger.catch_up(&mut cursor, 1000));
    println!("{} characters at rest, and {longest} at most", cursor.to_string().len());
    assert!(cursor.to_string().len() <= 50 && longest <= 2000);
    assert!(by_account(events) == ledger.truth());
}

#[test]
fn a_deep_archive_is_read_in_order_through_the_upgrade_and_through_steps_of_the_clocks() {
    let mut ledger = Ledger::new(3, false);
    for round in 0..900 {
        ledger.now.0 = match round {
            _ if round % 200 == 150 => ledger.now.0 + 30_000_000_000,
            _ if round % 200 == 160 => ledger.now.0 - 30_000_000_000,
            _ => ledger.now.0 + ledger.rng.random_range(0..3000) - 1000,
        };
        ledger.pay_some(10);
        ledger.run(Key(0), Command::BeginEra((round >= 400).into()));
        ledger.pay_some(10);
        if round == 600 {
            ledger.split_all();
        }
        ledger.archive(round % 5 > 0);
    }
    ledger.now.0 += 3000;
    let truth = ledger.truth();
    for (depth, limit) in [(0, 1000), (0, 7), (2, 100), (6, 1), (64, 50)] {
        let prefix = Prefix::of(AccountId::from(0).key(), depth);
        let events = ledger.catch_up(&mut FeedCursor::beginning(prefix), limit);
        let own = truth.iter().filter(|event| prefix.contains(event.account().key()));
        assert!(by_account(once_each(events)).iter().eq(own), "{prefix:?} in pages of {limit}");
    }
}

/// Bug 2125. Each reader from the beginning once went down every bucket's catalogue, in search of events from before format 4.
#[test]
fn a_ledger_that_has_always_had_a_feed_reads_no_file_for_era_0() {
    let mut ledger = Ledger::new(3, true);
    for _ in 0..100 {
        ledger.pay_some(40);
        ledger.archive(true);
    }
    let stretch = Stretch { keys: Prefix::ROOT.into(), since: FeedTime::START, until: FeedTime::FIRST_ERA, head: None };
    for want in [Want::Window, Want::Events { limit: 100 }] {
        let progress = ledger.shards[&Key(0)].read_feed(FeedQuery { cluster: 1, stretch, want }, 1, &mut 0);
        assert!(matches!(progress, FeedProgress::Done(_)), "it needs the archive");
    }
}

/// Bug 2036. These changes of labels take over 10 MB, in fewer events than a page may have.
#[test]
fn a_page_of_long_events_is_bounded_in_bytes() {
    for is_archived in [false, true] {
        let mut ledger = Ledger::new(3, true);
        ledger.split_all();
        let labels = Labels::new((0..8).map(|n| Label::new(&format!("note{n}"), &"v".repeat(128)).unwrap())).unwrap();
        for (version, account) in (0..4).flat_map(|version| (0..ACCOUNTS).map(move |it| (version, AccountId::from(it))))
        {
            let change = SetLabels { account, labels: labels.clone(), version, nonce: version };
            ledger.run(account.key(), Command::SetLabels(change.into()));
        }
        (0..5).filter(|_| is_archived).for_each(|_| ledger.archive(true));
        ledger.now.0 += 10;
        let (mut cursor, mut events) = (FeedCursor::beginning(Prefix::ROOT), Vec::new());
        loop {
            let mut reading = Reading::new(cursor, Reading::MAX_LIMIT, Duration::ZERO, Duration::MAX);
            loop {
                let asks = reading.asks(&ledger.routes, Duration::ZERO);
                let replies = asks.into_iter().map(|ask| ledger.answer(ask)).collect();
                if reading.absorb(replies, Duration::ZERO).unwrap() {
                    break;
                }
            }
            let page = reading.finish().unwrap();
            let bytes: usize = page.events.iter().map(Record::bytes).sum();
            assert!(bytes <= 5 << 20, "a page has {bytes} bytes");
            events.extend(page.events);
            cursor = page.cursor;
            if page.caught_up {
                break;
            }
        }
        assert!(events.iter().map(Record::bytes).sum::<usize>() > 10 << 20 && by_account(events) == ledger.truth());
    }
}

#[test]
#[ignore = "long"]
fn a_busy_accounts_file_is_read_in_slices_of_time() {
    let mut ledger = Ledger::new(3, true);
    ledger.pay_some(150_000);
    let truth = ledger.truth();
    (0..5).for_each(|_| ledger.archive(true));
    assert!(by_account(ledger.catch_up(&mut FeedCursor::beginning(Prefix::ROOT), 1000)) == truth);
    assert!(ledger.rows_read < 4 * truth.len(), "{} rows were read for {} events", ledger.rows_read, truth.len());
}

#[test]
fn a_restored_ledger_takes_only_the_cursors_from_before_its_cut() {
    let mut ledger = Ledger::new(4, true);
    ledger.split_all();
    let before = ledger.page(&FeedCursor::beginning(Prefix::ROOT), 100).unwrap();
    ledger.shards.values_mut().for_each(|shard| shard.end_feed(ledger.cluster));
    let mut beyond = before.cursor.clone();
    ledger.catch_up(&mut beyond, 1000);
    ledger.pay_some(100);
    let in_a_window = ledger.page(&beyond, 10).unwrap().cursor;

    ledger.cluster += 2;
    assert_eq!(
        [beyond, in_a_window].map(|cursor| ledger.page(&cursor, 10)),
        [0; 2].map(|_| Err(FeedError::CursorLost))
    );
    let Changes { mut events, mut cursor, .. } = before;
    events.extend(ledger.catch_up(&mut cursor, 1000));
    assert!(by_account(events) == ledger.truth());
}

#[test]
fn a_rewind_gives_again_exactly_what_it_withdraws_whatever_the_clocks_did() {
    const YEAR: u64 = 30_000_000_000;
    // The clocks are ahead for one round. The feed begins in round 2, and the cuts are before round 6.
    for (wrong_round, ahead, keeps_some) in
        [(0, 0, true), (1, YEAR, false), (3, 5000, true), (3, YEAR, false), (7, YEAR, false)]
    {
        let (mut ledger, mut cursor) = (Ledger::new(4, false), FeedCursor::beginning(Prefix::ROOT));
        for round in 0..9 {
            let ahead = if round == wrong_round { ahead } else { 0 };
            ledger.now.0 += 20_000 + ahead;
            ledger.run(Key(0), Command::BeginEra((round >= 2).into()));
            ledger.pay_some(50);
            if round == 5 {
                (0..2).for_each(|_| ledger.split_all());
                for key in Vec::from_iter(ledger.shards.keys().rev().copied()) {
                    ledger.shards.get_mut(&key).unwrap().end_feed(ledger.cluster);
                    ledger.pay_some(50);
                }
            }
            ledger.now.0 -= ahead;
            ledger.archive(true);
        }
        let mut events = ledger.catch_up(&mut cursor, 1000);
        ledger.pay_some(100);
        let in_a_window = ledger.page(&cursor, 10).unwrap();
        events.extend(in_a_window.events);

        ledger.cluster += 2;
        let Rewind { since, by_range, .. } = ledger.rewind(&in_a_window.cursor);
        let (since, mut cursor) = (since.expect("every range was read beyond its cut"), by_range.cursor.clone());
        assert!(rewound(&mut ledger, events.clone(), by_range) == ledger.truth(), "round {wrong_round}");
        events.retain(|event| event.at < since);
        assert_eq!(!events.is_empty(), keeps_some, "round {wrong_round}");
        events.extend(ledger.catch_up(&mut cursor, 1000));
        assert!(by_account(events) == ledger.truth(), "round {wrong_round}");
    }
}

/// The events that a consumer has, by account, once it has rewound and caught up.
fn rewound(ledger: &mut Ledger, mut events: Vec<Record>, mut rewind: RewindByRange) -> Vec<Record> {
    events.retain(|event| !rewind.withdraws(event.account().key(), event.at));
    events.extend(ledger.catch_up(&mut rewind.cursor, 1000));
    by_account(events)
}

/// Bug 2520. Payments go on while each round waits for the shard that is down. In the second story, another then fails for one round.
#[test]
fn a_page_has_the_events_from_while_it_waited_for_a_shard_that_is_down() {
    for has_second_failure in [false, true] {
        let (mut ledger, mut cursor) = (Ledger::new(4, true), FeedCursor::beginning(Prefix::ROOT));
        (0..2).for_each(|_| ledger.split_all());
        let mut events = ledger.catch_up(&mut cursor, 1000);
        let (shards, payer) = (Vec::from_iter(ledger.shards.keys().copied()), AccountId::from(1));
        let mut others = shards.into_iter().filter(|&it| it != ledger.owner(payer.key()));
        let (dead, second) = (others.next().unwrap(), others.next().unwrap());
        ledger.down = [dead].into();
        ledger.pay(payer, 0.into(), 1);
        let (mut reading, mut elapsed) =
            (Reading::new(cursor, 1000, Duration::ZERO, Duration::from_secs(5)), Duration::ZERO);
        loop {
            ledger.now.0 += 1;
            let silences = ledger.silences;
            let replies = reading.asks(&ledger.routes, elapsed).into_iter().map(|ask| ledger.answer(ask)).collect();
            ledger.down = [dead].into();
            if ledger.silences > silences {
                ledger.down.extend(Some(second).filter(|_| has_second_failure && elapsed.is_zero()));
                (elapsed, ledger.now) = (elapsed + Reading::ROUND_TIMEOUT, ledger.now.plus(Reading::ROUND_TIMEOUT));
                ledger.pay(payer, 0.into(), 1);
            }
            if reading.absorb(replies, elapsed).unwrap() {
                break;
            }
        }
        let mut page = reading.finish().unwrap();
        let paid = page.events.iter().filter(|it| it.account() == payer).count();
        assert_eq!(paid, if has_second_failure { 1 } else { 2 }, "it has left out the events of its wait");
        ledger.down.clear();
        events.extend(page.events.into_iter().chain(ledger.catch_up(&mut page.cursor, 1000)));
        assert!(by_account(events) == ledger.truth());
    }
}

#[test]
fn a_consumer_is_told_of_a_given_up_file_once_in_each_cluster_and_then_gets_every_other_event() {
    for limit in [7, 1000] {
        let (mut ledger, mut cursor) = (Ledger::new(4, true), FeedCursor::beginning(Prefix::ROOT));
        ledger.split_all();
        for _ in 0..3 {
            ledger.pay_some(300);
            ledger.archive(true);
        }
        let truth = ledger.truth();
        ledger.given_up.insert(2);
        let mut events = Vec::new();
        let beyond = loop {
            match ledger.page(&cursor, limit) {
                Ok(page) if !page.caught_up => (cursor, _) = (page.cursor, events.extend(page.events)),
                Err(FeedError::Gap(beyond)) => break *beyond,
                other => panic!("{other:?}"),
            }
        };
        events.extend(ledger.catch_up(&mut beyond.clone(), limit));
        let lost = BTreeSet::from_iter(ledger.files[2].rows().map(|row| row.record.event_id()));
        let others = |all: &[Record]| Vec::from_iter(all.iter().filter(|it| !lost.contains(&it.event_id())).cloned());
        assert!(others(&by_account(events.clone())) == others(&truth) && events.len() < truth.len());
        assert!(once_each(events.clone()) == events);

        ledger.shards.values_mut().for_each(|shard| shard.end_feed(ledger.cluster));
        ledger.cluster += 2;
        assert!(matches!(ledger.page(&beyond, limit), Err(FeedError::Gap(_))));
    }
}

impl Ledger {
    /// Gives up these files, and remakes their forks as a salvage does.
    fn give_up(&mut self, places: BTreeSet<usize>) {
        let links = Vec::from_iter(self.shards.values().flat_map(Shard::links));
        let mut pending = Vec::new();
        for catalogue in links.chunk_by(|one, next| one.0 == next.0) {
            pending.extend(ledger::PlacedLink::all(
                catalogue[0].0,
                &Vec::from_iter(catalogue.iter().map(|it| it.1)),
                None,
            ));
        }
        self.remade.clear();
        while let Some(place @ ledger::PlacedLink { bucket, link, .. }) = pending.pop() {
            let at = link.file.0.get() as usize - 1;
            if link.level > 0 && places.contains(&at) {
                let (mut fork, keys) = (ledger::LostFork::new(place, Vec::new()), Prefix::of(bucket, self.depth));
                for (at, file) in self.files.iter().enumerate().filter(|(at, _)| !places.contains(at)) {
                    let rows =
                        Vec::from_iter(file.rows().filter(|it| keys.contains(it.record.account().key())).cloned());
                    fork.see(FileId((at as u64 + 1).try_into().unwrap()), file.era, &rows);
                }
                self.remade.insert((link.file, bucket), fork.remake());
            } else if link.level > 0 {
                pending.extend(ledger::PlacedLink::all(bucket, &self.files[at].forks[&bucket], Some(place)));
            }
        }
        self.given_up = places;
    }
}

/// Some files hold a fork, which leads to the older files below it.
#[test]
fn a_given_up_file_hides_no_other() {
    let mut ledger = Ledger::new(4, true);
    for _ in 0..80 {
        ledger.pay_some(30);
        ledger.archive(true);
    }
    let (truth, mut whole_forks) = (ledger.truth(), 0);
    for (place, other) in (0..ledger.files.len()).flat_map(|place| [(place, place), (place, place.saturating_sub(3))]) {
        ledger.give_up([place, other].into());
        for (&(file, bucket), fork) in &ledger.remade {
            let first = &ledger.files[file.0.get() as usize - 1].forks[&bucket];
            if first[0].level == 0 && fork.iter().all(|link| link.file != file) {
                assert_eq!(fork, first);
                whole_forks += 1;
            }
        }
        let (mut cursor, mut given) = (FeedCursor::beginning(Prefix::ROOT), BTreeSet::new());
        loop {
            match ledger.page(&cursor, 1000) {
                Err(FeedError::Gap(beyond)) => cursor = *beyond,
                page => {
                    let page = page.unwrap();
                    given.extend(page.events.iter().map(Record::event_id));
                    cursor = page.cursor;
                    if page.caught_up {
                        break;
                    }
                }
            }
        }
        given.extend([place, other].iter().flat_map(|&it| ledger.files[it].rows()).map(|row| row.record.event_id()));
        assert!(truth.iter().all(|it| given.contains(&it.event_id())), "events of intact files are missing: {place}");
    }
    assert!(whole_forks > 100, "{whole_forks}");
}

#[test]
fn no_event_of_a_half_read_window_from_before_the_backup_is_beyond_the_cut() {
    let (mut ledger, mut cursor) = (Ledger::new(4, true), FeedCursor::beginning(Prefix::ROOT));
    ledger.catch_up(&mut cursor, 1000);
    ledger.pay_some(100);
    let Changes { events, cursor, .. } = ledger.page(&cursor, 10).unwrap();
    ledger.shards.values_mut().for_each(|shard| shard.end_feed(ledger.cluster));
    ledger.cluster += 2;
    let rewind = ledger.rewind(&cursor);
    assert!(
        events.iter().all(|it| rewind.by_range.withdraws(it.account().key(), it.at)
            && !rewind.is_beyond_cut(it.account().key(), it.at))
    );
    assert!(rewind.is_beyond_cut(events[0].account().key(), ledger.now));
}

#[test]
fn a_consumer_from_now_rewinds_no_further_than_its_start() {
    // Each bit is a shard whose surviving copy is old. With clocks that step back, a rewind is to the beginning.
    for (lost, step_back) in [(15, 0), (1, 0), (6, 0), (6, 3_600_000)] {
        let (mut ledger, mut cursor) = (Ledger::new(4, true), FeedCursor::now(Prefix::ROOT));
        (0..2).for_each(|_| ledger.split_all());
        let cluster = ledger.cluster;
        ledger.shards.values_mut().enumerate().filter(|it| lost >> it.0 & 1 == 1).for_each(|it| it.1.end_feed(cluster));
        ledger.pay_some(100);
        assert_eq!(ledger.catch_up(&mut cursor, 1000), []);
        let mut first = cursor.clone();
        ledger.pay_some(50);
        for shard in ledger.shards.values_mut() {
            shard.end_feed(cluster);
            shard.end_inheritance(cluster);
        }
        ledger.now.0 -= step_back;
        ledger.pay_some(50);
        let events = ledger.catch_up(&mut cursor, 1000);
        ledger.pay_some(50);
        let expected = by_account(ledger.catch_up(&mut first, 1000));

        ledger.cluster += 2;
        let rewind = ledger.rewind(&cursor.to_string().parse().unwrap());
        for rewind in [as_one_time_if_offered(rewind.clone()), rewind.by_range] {
            assert!(rewound(&mut ledger, events.clone(), rewind) == expected, "{lost:b} lost, {step_back} ms back");
        }
    }
}

/// All that is left of a ledger of one shard: a minority's replica, and some files.
struct Survivor(Option<Remnant>, Vec<Contents>);

impl Evidence for Survivor {
    type Error = Invalid;

    fn remnants(&mut self) -> Result<Vec<Remnant>, Invalid> {
        Ok(vec![self.0.take().expect("the tail has been refuted")])
    }

    fn has_whole_history(&self) -> bool {
        true
    }

    fn gives_up_backup(&self) -> bool {
        false
    }

    fn backed_up(&mut self, _: Key) -> Result<Option<Shard>, Invalid> {
        Ok(None)
    }

    fn scan(&mut self, _: &[(Key, Link)], each: &mut dyn FnMut(WholeFile)) -> Result<Vec<FileId>, Invalid> {
        self.1.iter().for_each(|file| each(file.into()));
        Ok(Vec::new())
    }

    fn missing(&mut self, _: &[(Key, Link)], _: &[(Key, Link)]) -> Result<Vec<FileId>, Invalid> {
        Ok(Vec::new())
    }

    fn read(&mut self, parts: Vec<(FileId, Wanted)>) -> Result<Vec<Result<Excerpt, FileId>>, Invalid> {
        Ok(parts.into_iter().map(|(file, _)| Err(file)).collect())
    }
}

/// The survivor has applied none of the payments. The archive has none either, or those of the first buckets, as when a file is full.
#[test]
fn a_consumer_from_now_rewinds_no_further_than_its_start_after_a_minoritys_tail() {
    for archived in [0, 2500] {
        let ([mut ledger, mut survivor], mut cursor) =
            ([0; 2].map(|_| Ledger::new(4, true)), FeedCursor::now(Prefix::ROOT));
        ledger.log.clear();
        ledger.pay_some(100);
        assert_eq!(ledger.catch_up(&mut cursor, 1000), []);
        let mut first = cursor.clone();
        ledger.pay_some(50);
        let events = ledger.catch_up(&mut cursor, 1000);
        // Nobody ever saw these, and they may never have been committed.
        ledger.pay_some(50);
        let expected = by_account(ledger.catch_up(&mut first, 1000));

        let mut collecting = Collecting::default();
        collecting.step(&ledger.shards[&Key(0)], archived);
        let (shard, tail) = (survivor.shards.remove(&Key(0)).unwrap(), std::mem::take(&mut ledger.log));
        let remnant = Remnant { shard, tail, provenance: Provenance::Minority };
        let ending = Ending { cluster: ledger.cluster, max_depth: 4, now: ledger.now };
        let salvaged = salvage(&mut Survivor(Some(remnant), vec![collecting.contents]), ending, || GroupId(0)).unwrap();
        ledger.shards = salvaged.ledger.into_shards().into_iter().map(|shard| (Key(0), shard)).collect();
        ledger.cluster += 2;
        let rewind = ledger.rewind(&cursor).by_range;
        let given = rewound(&mut ledger, events, rewind);
        assert!(given.len() <= expected.len(), "it has events from before its start");
        assert!(given == expected && given.len() == 200);
    }
}

/// The survivor is an old copy, so no log mark shows that a later leader has overwritten its tail.
#[test]
#[should_panic(expected = "it misses an event")]
fn known_bug_636_a_consumer_from_now_gets_an_overwritten_event_that_a_salvage_makes() {
    let [mut ledger, mut deposed, mut survivor] = [0; 3].map(|_| Ledger::new(4, true));
    deposed.log.clear();
    deposed.pay_some(1);
    ledger.now = Timestamp(deposed.now.0 + 10);
    ledger.run(Key(0), Command::Cut(1));
    let mut cursor = FeedCursor::now(Prefix::ROOT);
    assert_eq!(ledger.catch_up(&mut cursor, 1000), []);

    let shard = survivor.shards.remove(&Key(0)).unwrap();
    let remnant = Remnant { shard, tail: deposed.log, provenance: Provenance::Minority };
    let ending = Ending { cluster: ledger.cluster, max_depth: 4, now: ledger.now };
    let salvaged = salvage(&mut Survivor(Some(remnant), Vec::new()), ending, || GroupId(0)).unwrap();
    ledger.shards = salvaged.ledger.into_shards().into_iter().map(|shard| (Key(0), shard)).collect();
    ledger.cluster += 2;
    let rewind = ledger.rewind(&cursor).by_range;
    assert_eq!(rewound(&mut ledger, Vec::new(), rewind).len(), 2, "it misses an event");
}

#[test]
fn a_consumer_from_now_rewinds_no_further_than_its_start_in_any_number_of_ranges() {
    let (mut ledger, mut cursor) = (Ledger::new(9, true), FeedCursor::now(Prefix::ROOT));
    (0..7).for_each(|_| ledger.split_all());
    let cluster = ledger.cluster;
    ledger.shards.values_mut().for_each(|shard| shard.end_feed(cluster));
    ledger.pay_some(1000);
    // Every other shard's archive ends here, so what follows is the salvage's work.
    ledger.shards.values_mut().step_by(2).for_each(|shard| shard.end_inheritance(cluster));
    let (before, remade) = (ledger.truth(), BTreeSet::from_iter(ledger.shards.keys().step_by(2).copied()));
    ledger.now.0 += 10;
    ledger.pay_some(1000);
    assert_eq!(ledger.catch_up(&mut cursor, 1000), []);
    ledger.shards.values_mut().skip(1).step_by(2).for_each(|shard| shard.end_inheritance(cluster));

    ledger.cluster += 2;
    let (mut expected, before) = (ledger.truth(), BTreeSet::from_iter(before.iter().map(Record::event_id)));
    expected.retain(|it| !before.contains(&it.event_id()) && remade.contains(&ledger.owner(it.account().key())));
    let rewind = ledger.rewind(&cursor).by_range;
    assert!(!expected.is_empty() && rewound(&mut ledger, Vec::new(), rewind) == expected);
}

#[test]
fn a_consumer_from_now_misses_no_payment_of_a_restored_ledger_that_is_dated_before_its_start() {
    let ([mut old, mut new], mut cursor) = ([0; 2].map(|_| Ledger::new(4, true)), FeedCursor::now(Prefix::ROOT));
    // The old cluster's clocks are an hour ahead.
    old.now.0 += 3_600_000;
    old.catch_up(&mut cursor, 1000);
    new.now.0 += 10;
    new.run(Key(0), Command::Cut(1));
    new.shards.values_mut().for_each(|shard| shard.end_feed(old.cluster));
    new.cluster += 2;
    let restored = new.now;
    new.pay_some(100);
    new.now.0 += 7_200_000;
    let rewind = new.rewind(&cursor).by_range;
    assert_eq!(rewound(&mut new, Vec::new(), rewind).iter().filter(|it| it.at >= restored).count(), 200);
}

#[test]
fn a_rewind_by_range_reads_no_file_of_a_healthy_shard_again() {
    rewind_without_the_healthy_shards_files(|rewind| rewind.by_range);
}

#[test]
fn a_rewind_to_one_time_is_offered_only_if_it_needs_no_file_of_a_healthy_shard() {
    rewind_without_the_healthy_shards_files(as_one_time_if_offered);
}

/// What a consumer does that looks at events' keys only when it must.
fn as_one_time_if_offered(Rewind { since, by_range, .. }: Rewind) -> RewindByRange {
    RewindByRange { ranges: since.map_or(by_range.ranges, |since| vec![(Prefix::ROOT.into(), since)]), ..by_range }
}

#[test]
fn a_rewind_of_over_33_ranges_reads_no_file_of_a_healthy_shard_again() {
    rewind_without_files(6, 0x5555_5555_5555_5555, |rewind| rewind.by_range);
}

/// Pages of events, each with its era.
type Pages = Vec<(Option<u16>, Vec<Record>)>;

/// Reads this many pages, or until it has caught up.
fn read_pages(ledger: &mut Ledger, cursor: &mut FeedCursor, most: usize, pages: &mut Pages) {
    for _ in 0..most {
        let page = ledger.page(cursor, 100).unwrap();
        assert!(page.cursor.to_string().len() <= 2000 && page.era.is_some() != page.events.is_empty());
        pages.push((page.era, page.events));
        *cursor = page.cursor;
        if page.caught_up {
            break;
        }
    }
}

/// A salvage leaves 256 shards with cuts of their own. The files from before those are all given up, and a second salvage may
/// come while the consumer is still going back.
#[test]
fn an_exact_rewind_needs_no_event_from_before_a_cut_whatever_the_clocks_did() {
    const ALL: usize = 3000;
    for (step_back, pages_between) in [(0, None), (3_600_000, None), (0, Some(0)), (0, Some(3)), (3_600_000, Some(2))] {
        let (mut ledger, mut cursor) = (Ledger::new(9, true), FeedCursor::beginning(Prefix::ROOT));
        (0..8).for_each(|_| ledger.split_all());
        let mut pages = Pages::new();
        for read in [Some(ALL), pages_between].into_iter().flatten() {
            ledger.now.0 += step_back;
            ledger.pay_some(300);
            ledger.now.0 -= step_back;
            ledger.shards.values_mut().for_each(|shard| shard.apply_all(ledger.now, Vec::new(), drop));
            let era = ledger.shards.values().map(|shard| shard.present().era()).max().unwrap();
            for (place, key) in Vec::from_iter(ledger.shards.keys().copied()).into_iter().enumerate() {
                ledger.run(key, Command::BeginEra(era));
                ledger.now.0 += 1;
                if place % 3 > 0 {
                    let shard = ledger.shards.get_mut(&key).unwrap();
                    shard.apply_all(ledger.now, Vec::new(), drop);
                    shard.end_feed(ledger.cluster);
                }
            }
            let early_files = ledger.files.len() + ledger.shards.len();
            ledger.archive(true);
            ledger.pay_some(1000);
            read_pages(&mut ledger, &mut cursor, read, &mut pages);
            ledger.shards.values_mut().for_each(|shard| shard.end_feed(ledger.cluster));
            if pages_between.is_none() {
                ledger.given_up.extend(0..early_files);
            }

            ledger.cluster += 2;
            let exact = ledger.rewind(&cursor).exact;
            for (era, events) in &mut pages {
                events.retain(|it| !exact.withdraws(it.account().key(), *era, it.at));
            }
            cursor = exact.cursor;
        }
        read_pages(&mut ledger, &mut cursor, ALL, &mut pages);
        let events = by_account(pages.into_iter().flat_map(|(_, events)| events).collect());
        assert!(events == ledger.truth(), "{step_back} ms back, and {pages_between:?} pages between two salvages");
    }
}

fn rewind_without_the_healthy_shards_files(choose: fn(Rewind) -> RewindByRange) {
    (1..15).for_each(|lost| rewind_without_files(2, lost, choose));
}

/// Each bit of `lost` is a shard whose surviving copy is old.
fn rewind_without_files(depth: u8, lost: u64, choose: fn(Rewind) -> RewindByRange) {
    let (mut ledger, mut cursor) = (Ledger::new(depth + 2, true), FeedCursor::beginning(Prefix::ROOT));
    (0..depth).for_each(|_| ledger.split_all());
    let (cluster, is_lost) = (ledger.cluster, |place: usize| lost >> place & 1 == 1);
    ledger.shards.values_mut().enumerate().filter(|it| is_lost(it.0)).for_each(|it| it.1.end_feed(cluster));
    ledger.pay_some(300);
    ledger.archive(true);
    let mut events = ledger.catch_up(&mut cursor, 1000);
    ledger.pay_some(100);
    let in_a_window = ledger.page(&cursor, 10).unwrap();
    events.extend(in_a_window.events);
    ledger.shards.values_mut().for_each(|shard| shard.end_feed(cluster));

    ledger.cluster += 2;
    let files = Vec::from_iter(
        (0..1 << depth).filter(|&it| !is_lost(it)).map(|it| (it, std::mem::take(&mut ledger.files[it]))),
    );
    let rewind = ledger.rewind(&in_a_window.cursor);
    let events = rewound(&mut ledger, events, choose(rewind));
    files.into_iter().for_each(|(place, file)| ledger.files[place] = file);
    assert!(events == ledger.truth(), "withdrawn events have not come again, with these shards lost: {lost:b}");
}

#[test]
fn a_cursor_stays_small_behind_a_busy_shard_while_every_other_one_is_quiet() {
    let mut ledger = Ledger::new(11, true);
    (0..9).for_each(|_| ledger.split_all());
    let mut cursor = FeedCursor::beginning(Prefix::ROOT);
    let mut events = ledger.catch_up(&mut cursor, 1000);
    let payers = BTreeMap::from_iter((1..ACCOUNTS).map(AccountId::from).map(|it| (ledger.owner(it.key()), it)));
    for (place, payer) in payers.into_values().enumerate().step_by(2) {
        (0..if place == 0 { 2000 } else { 1 }).for_each(|_| ledger.pay(payer, 0.into(), 1));
    }
    let mut page = ledger.page(&cursor, 1000).unwrap();
    events.extend(page.events);
    assert!(page.cursor.to_string().len() <= 2000, "{}", page.cursor);
    events.extend(ledger.catch_up(&mut page.cursor, 1000));
    assert!(by_account(events) == ledger.truth());
}

#[test]
fn a_shard_that_went_down_in_the_middle_of_a_bucket_is_not_asked_for_every_page() {
    let mut ledger = Ledger::new(4, true);
    ledger.split_all();
    let mut cursor = FeedCursor::beginning(Prefix::ROOT);
    let mut events = ledger.catch_up(&mut cursor, 1000);
    let [lower, upper] = Prefix::ROOT
        .halves()
        .unwrap()
        .map(|half| Vec::from_iter((0..ACCOUNTS).map(AccountId::from).filter(|id| half.contains(id.key()))));
    (0..100).for_each(|_| ledger.pay(lower[0], lower[1], 1));
    ledger.now.0 += 10;
    for page in 0..50 {
        let changes = ledger.page(&cursor, 10).unwrap();
        events.extend(changes.events);
        cursor = changes.cursor;
        if page == 0 {
            ledger.down.insert(Key(0));
            (0..1000).for_each(|_| ledger.pay(upper[0], upper[1], 1));
        }
    }
    assert!(ledger.silences <= 3, "{}", ledger.silences);
    ledger.down.clear();
    events.extend(ledger.catch_up(&mut cursor, 1000));
    assert!(by_account(events) == ledger.truth());
}

/// A package gives a node 2 s beyond the wait, and then asks another with the same cursor.
#[test]
fn a_page_that_is_passing_quiet_history_ends_before_its_caller_gives_up() {
    let mut ledger = Ledger::new(1, true);
    let mut cursor = FeedCursor::beginning(Prefix::of(Key(0), 64));
    ledger.catch_up(&mut cursor, 1000);
    for _ in 0..600 {
        ledger.now.0 += 60_000;
        ledger.pay_some(10);
        ledger.archive(true);
    }
    let wait = Duration::from_secs(2);
    let mut reading = Reading::new(cursor.clone(), 1000, wait, Duration::from_secs(5));
    let took = (1..).map(|round| round * Reading::ROUND_TIMEOUT / 4).find(|&elapsed| {
        let replies = reading.asks(&ledger.routes, elapsed).into_iter().map(|ask| ledger.answer(ask)).collect();
        reading.absorb(replies, elapsed).unwrap()
    });
    let page = reading.finish().unwrap();
    assert!(took < Some(2 * wait) && !page.caught_up, "{took:?}");
    assert!(page.cursor.complete_until() > cursor.complete_until());
}
