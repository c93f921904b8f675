//! An exhaustive model check of promise 15, on the shard's own code: a key of any age gets exactly one outcome.
//!
//! One payer, which does not exist at first, sends a few keys. Every order of [`Action`]s is tried, breadth first, until
//! no new state is left. A shard cannot be cloned, so a state is kept as the shortest path to it, and replayed.
//!
//! A look-up reads only files that never change, so one that is slow, or that a stale replica made, is the same as one
//! that ended at once and whose proof was used later. The model therefore keeps each key's latest proof.

use std::collections::{HashSet, VecDeque};

use ledger::*;

use crate::support::*;

const YEAR_MS: u64 = 365 * 24 * 3_600_000;
/// One short of a fork, so that the second file of a run folds the first into one.
const EARLIER_FILES: u64 = 7;

#[derive(Clone, Copy, Debug)]
enum Action {
    Open,
    /// Sends this key, with its latest proof.
    Pay(usize),
    /// Resumes this key's look-up from its latest proof.
    LookUp(usize),
    /// Writes a file, and commits it.
    Archive,
    /// A leader writes a file, and is slow to commit it. Other leaders and other owners may come first.
    WriteFile,
    CommitFile,
    /// Asks to forget one more record, whether or not it is archived.
    Forget,
    /// Asks to keep the fingerprints of ids after this date, or none.
    KeepFingerprints(Option<Timestamp>),
    /// Begins a split or a merge of the payer's half, and copies this many records.
    Begin(u32),
    Seal,
    Activate,
    Abort,
}

#[derive(Clone, Copy)]
struct Bounds {
    /// Of each key, in milliseconds after `NOW`.
    dates: &'static [u64],
    slow_files: u8,
    handoffs: u8,
    /// How often it may be told which fingerprints to keep.
    horizons: u8,
}

struct World {
    left: Bounds,
    payer: AccountId,
    /// The shard with the payer's half, or that had it until the seal.
    owner: Shard,
    other: Option<Shard>,
    files: Vec<Contents>,
    slow_file: Option<(FileId, Vec<Collected>)>,
    proofs: Vec<Absence>,
    /// Each key's first outcome, in the order in which they were reached.
    outcomes: Vec<(usize, Outcome)>,
}

impl World {
    fn new(bounds: Bounds) -> World {
        let mut world = World {
            left: bounds,
            payer: under("1", 0),
            owner: Shard::root(GroupId(1), 1, SECRET),
            other: None,
            files: Vec::new(),
            slow_file: None,
            proofs: vec![Absence::default(); bounds.dates.len()],
            outcomes: Vec::new(),
        };
        world.owner.run(Command::Open { account: under("0", 0), currency: pny() }).unwrap();
        let stranger = under("1", 1);
        for date in 0..EARLIER_FILES {
            world.owner.pay(transfer(date, stranger, world.payer, 1)).unwrap();
            world.act(Action::Archive).unwrap();
        }
        world.forget(0..EARLIER_FILES);
        world
    }

    fn transfer(&self, key: usize) -> Transfer {
        let id = TransferId::new(Timestamp(NOW.0 + self.left.dates[key]), key as u128);
        Transfer { id, ..transfer(0, self.payer, under("0", 0), 1) }
    }

    fn first_outcome(&self, key: usize) -> Option<Outcome> {
        self.outcomes.iter().find(|(used, _)| *used == key).map(|&(_, outcome)| outcome)
    }

    /// None if the action is not possible now, and then nothing has changed.
    fn act(&mut self, action: Action) -> Option<()> {
        let is_served = self.owner.serves(self.payer.key());
        let handoff = self.owner.giving().map(Giving::handoff);
        match action {
            Action::Open if self.owner.account(self.payer) == Ok(None) => self.open(),
            Action::Pay(key) => self.pay(key)?,
            Action::LookUp(key) if is_served => self.proofs[key] = self.look_up(key, self.proofs[key]).err()?,
            Action::Archive if is_served => self.write_file().map(|file| self.commit(file))?,
            Action::WriteFile if is_served && self.slow_file.is_none() => {
                let left = self.left.slow_files.checked_sub(1)?;
                (self.slow_file, self.left.slow_files) = (Some(self.write_file()?), left);
            }
            Action::CommitFile => self.slow_file.take().map(|file| self.commit(file))?,
            // Newest first, so that only one of them is the next to be forgotten.
            Action::Forget => {
                let last = EARLIER_FILES + self.proofs.len() as u64;
                (EARLIER_FILES..=last).rev().for_each(|position| self.forget(position..position + 1));
            }
            Action::KeepFingerprints(after) => {
                self.left.horizons = self.left.horizons.checked_sub(1)?;
                _ = self.owner.run(Command::KeepFingerprints(vec![(self.payer.key(), after)]));
            }
            Action::Begin(records) if handoff.is_none() => {
                self.left.handoffs = self.left.handoffs.checked_sub(1)?;
                self.begin(records);
            }
            Action::Seal if is_served && handoff.is_some() => {
                self.owner.pack(u32::MAX);
                self.owner.step(Step::Seal(handoff?)).unwrap();
            }
            Action::Activate if !is_served => self.activate(handoff?),
            Action::Abort if is_served => self.abort(handoff?),
            _ => return None,
        }
        Some(())
    }

    /// With enough money for every key, so that a second outcome would be a second payment.
    fn open(&mut self) {
        self.owner.run(Command::Open { account: self.payer, currency: pny() }).unwrap();
        let Transfer { id, from, to, amount } = transfer(0, under("0", 0), self.payer, 100);
        let receipts = vec![Receipt { number: 1, transfer: id, from, to, amount, currency: pny() }];
        let delivery =
            Delivery { stream: Stream(Key(0)), prefix: prefix("1"), after: 0, through: 1, receipts, terms: [].into() };
        self.owner.run(Command::Deliver(delivery.into())).unwrap();
    }

    fn pay(&mut self, key: usize) -> Option<()> {
        let pay = Command::pay(self.transfer(key), Payee::Holds(pny()), self.proofs[key]);
        let Applied::Paid { outcome, replayed } = self.owner.run(pay).ok()? else {
            panic!("a transfer had no outcome")
        };
        assert_eq!(replayed.then_some(outcome), self.first_outcome(key), "key {key} got a second outcome");
        self.outcomes.extend((!replayed).then_some((key, outcome)));
        Some(())
    }

    fn look_up(&self, key: usize, known: Absence) -> Result<Outcome, Absence> {
        let query = Query::Outcome { payer: self.payer, id: self.transfer(key).id };
        let mut progress = self.owner.search(query, known).unwrap().unwrap();
        loop {
            progress = match progress {
                Progress::Undecided(_) | Progress::GivenUp(_) => unreachable!("nothing was salvaged"),
                Progress::PartlyRefunded(_) => unreachable!("no refund was looked up"),
                Progress::Unfinished(search) => {
                    let read = |(file, wanted): (FileId, Wanted)| self.files[file.0.get() as usize - 1].excerpt(wanted);
                    let excerpts = search.wants().into_iter().map(read).collect();
                    search.absorb(excerpts).unwrap()
                }
                Progress::Found(QueryResult::Outcome(Some(record))) => return Ok(record.outcome().unwrap()),
                Progress::Absent(unused) => return Err(unused.absence()),
                Progress::Found(other) => panic!("a look-up found {other:?}"),
            };
        }
    }

    fn write_file(&mut self) -> Option<(FileId, Vec<Collected>)> {
        let mut collecting = Collecting::default();
        while collecting.step(&self.owner, 2) {}
        (collecting.rows > 0).then(|| {
            self.files.push(collecting.contents);
            (FileId((self.files.len() as u64).try_into().unwrap()), collecting.steps)
        })
    }

    fn commit(&mut self, (file, steps): (FileId, Vec<Collected>)) {
        steps.into_iter().for_each(|step| _ = self.owner.run(Command::Archived(file, step)));
    }

    fn forget(&mut self, positions: std::ops::Range<u64>) {
        let span = Span { key: prefix("1").first(), start: positions.start, end: positions.end };
        _ = self.owner.run(Command::Forget(vec![span]));
    }

    fn begin(&mut self, records: u32) {
        let handoff = match &mut self.other {
            Some(sibling) => begin_merge(&mut self.owner, sibling),
            None => self.owner.begin(Receiver::New(GroupId(2 + u64::from(self.left.handoffs)))).unwrap(),
        };
        let receiver = self.other.get_or_insert_with(|| Shard::waiting(handoff, 1, HashSecret::new(2)));
        receiver.import(handoff, [self.owner.pack(records)]).unwrap();
    }

    fn activate(&mut self, handoff: Handoff) {
        let mut receiver = self.other.take().unwrap();
        assert_eq!(receiver.import(handoff, self.owner.parcels()), Ok(Applied::Done));
        let mut giver = std::mem::replace(&mut self.owner, receiver);
        if handoff.is_split() {
            giver.step(Step::Discard(self.owner.marker().unwrap())).unwrap();
            self.other = Some(giver);
        }
    }

    fn abort(&mut self, handoff: Handoff) {
        self.owner.step(Step::Abort(handoff)).unwrap();
        self.other.take_if(|_| handoff.is_split());
        if let Some(sibling) = &mut self.other {
            sibling.step(Step::Discard(self.owner.marker().unwrap())).unwrap();
        }
    }

    /// A used key is found and is never new, whatever proof comes with it. An unused key is new after one look-up.
    fn check(&self) {
        if !self.owner.serves(self.payer.key()) {
            return;
        }
        for (key, &latest) in self.proofs.iter().enumerate() {
            let is_new = |proof| self.owner.is_new(self.payer, self.transfer(key).id, proof);
            for known in [Absence::default(), latest] {
                let found = self.look_up(key, known);
                assert_eq!(found.ok(), self.first_outcome(key), "a look-up of key {key} was wrong");
                assert_eq!(is_new(found.err().unwrap_or(known)), found.is_err(), "key {key} was misjudged");
            }
        }
    }

    fn has_outdated_proof(&self) -> bool {
        self.proofs.iter().enumerate().any(|(key, &proof)| {
            let needs_look_up = self.owner.needs_look_up(self.payer, self.transfer(key).id, proof);
            needs_look_up && proof != Absence::default() && self.first_outcome(key).is_none()
        })
    }

    fn restart_from_snapshot(&mut self) {
        let copy = self.owner.start_copy();
        let slice = self.owner.next_slice(copy, u32::MAX);
        self.owner = Restore::new(1, HashSecret::new(3)).absorb(&slice.contents).unwrap().unwrap();
    }

    fn fingerprint(&self) -> Vec<u8> {
        let World { left, proofs, outcomes, slow_file, .. } = self;
        let shards = (self.owner.digest(), self.other.as_ref().map(Shard::digest));
        postcard::to_stdvec(&(
            left.slow_files,
            left.handoffs,
            left.horizons,
            shards,
            self.files.len(),
            proofs,
            outcomes,
            slow_file,
        ))
        .unwrap()
    }
}

/// Prints the actions that led to a failure.
struct Trace<'a>(&'a [Action]);

impl Drop for Trace<'_> {
    fn drop(&mut self) {
        if std::thread::panicking() {
            let actions = format!("{:?}", self.0);
            eprintln!("after {actions}");
        }
    }
}

fn explore(bounds: Bounds) {
    use Action::*;
    let mut actions =
        vec![Open, Archive, WriteFile, CommitFile, Forget, Begin(2), Begin(u32::MAX), Seal, Activate, Abort];
    actions.extend((0..bounds.dates.len()).flat_map(|key| [Pay(key), LookUp(key)]));
    let horizons = bounds.dates.iter().map(|date| Some(Timestamp(NOW.0 + date)));
    actions.extend(horizons.chain([Some(Timestamp(0)), None]).map(KeepFingerprints));
    let (mut seen, mut queue) = (HashSet::new(), VecDeque::from([Vec::new()]));
    let replay = |path: &[Action]| {
        let mut world = World::new(bounds);
        path.iter().for_each(|&action| world.act(action).unwrap());
        world
    };
    let mut outdated = 0;
    while let Some(path) = queue.pop_front() {
        let mut world = replay(&path);
        let before = world.fingerprint();
        for &action in &actions {
            let longer = [&path[..], &[action]].concat();
            let _trace = Trace(&longer);
            let Some(after) = world.act(action).map(|()| world.fingerprint()).filter(|after| *after != before) else {
                continue;
            };
            if seen.insert(after) {
                world.check();
                world.restart_from_snapshot();
                world.check();
                outdated += usize::from(world.has_outdated_proof());
                queue.push_back(longer.clone());
            }
            world = replay(&path);
        }
    }
    println!("{} states, {outdated} of them with an outdated proof of an unused key", seen.len());
    assert!(outdated > 0, "no late key ever raced forgetting");
}

/// The first is late from the start, and the last comes from a clock that was a year ahead.
#[test]
#[ignore = "long"]
fn three_keys_around_a_wrong_clock_get_one_outcome_each() {
    explore(Bounds { dates: &[3, 10_000, YEAR_MS], slow_files: 0, handoffs: 0, horizons: 0 });
}

/// The first grows the span of earlier dates, and the second may then fall inside it.
#[test]
fn two_keys_that_share_a_span_get_one_outcome_each_with_a_slow_leader() {
    explore(Bounds { dates: &[10_000, 5_000], slow_files: 1, handoffs: 0, horizons: 0 });
}

#[test]
#[ignore = "long"]
fn two_keys_of_one_date_get_one_outcome_each_across_a_split() {
    explore(Bounds { dates: &[60_000, 60_000], slow_files: 0, handoffs: 1, horizons: 0 });
}

#[test]
fn a_late_key_gets_one_outcome_across_a_split_and_a_merge_with_a_slow_leader() {
    explore(Bounds { dates: &[3], slow_files: 1, handoffs: 2, horizons: 0 });
}

#[test]
fn two_keys_get_one_outcome_each_whenever_fingerprints_are_kept_or_dropped() {
    explore(Bounds { dates: &[10_000, 5_000], slow_files: 0, handoffs: 0, horizons: 3 });
}
