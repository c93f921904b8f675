//! Exhaustive searches of look-ups that take several rounds of reads, while the shard goes on changing. The model in
//! `late_keys` covers handoffs, and takes each look-up as one step.

use std::collections::BTreeSet;

use super::*;

/// A payer whose every file holds a very old id and a very new one, so that dates rule out no file.
struct World {
    shard: Shard,
    files: Vec<Contents>,
    accounts: [AccountId; 2],
    /// How many ids it has used to widen the dates of its files.
    wide_ids: u64,
    /// Whether the late id has been paid.
    is_paid: bool,
    /// A look-up of it that is under way, and whether the id had been paid when that began.
    look_up: Option<(Search, bool)>,
    /// Every proof that has been made for it. A duplicate may keep any of them for any length of time.
    proofs: BTreeSet<Absence>,
}

const LATE: u64 = 5000;

#[derive(Clone, Copy, Debug)]
enum Action {
    /// With the nth proof.
    Pay(usize),
    /// Resumes from the nth proof.
    BeginLookUp(usize),
    ReadRound,
    PayOthers,
    Archive,
    Forget,
}

impl World {
    fn new() -> World {
        let accounts = [under("1111", 0), under("0", 0)];
        let mut shard = funded(&accounts);
        shard.pay(transfer(9, AccountId::reserve(pny()), accounts[0], 10_000)).unwrap();
        let proofs = [Absence::default()].into();
        World { shard, files: Vec::new(), accounts, wide_ids: 0, is_paid: false, look_up: None, proofs }
    }

    fn transfer(&self, id: u64) -> Transfer {
        transfer(id, self.accounts[0], self.accounts[1], 1)
    }

    fn pay_new(&mut self, id: u64) {
        let transfer = self.transfer(id);
        let proof = prove(&self.shard, &self.files, transfer, Absence::default()).0.unwrap();
        assert_eq!(pay_late(&mut self.shard, transfer, proof), Ok(false));
    }

    fn pay_others(&mut self) {
        self.wide_ids += 1;
        [self.wide_ids, 2 * LATE - self.wide_ids].into_iter().for_each(|id| self.pay_new(id));
    }

    /// None if the action is not possible now.
    fn act(&mut self, action: Action) -> Option<()> {
        let late = self.transfer(LATE);
        match action {
            Action::Pay(nth) => match pay_late(&mut self.shard, late, *self.proofs.iter().nth(nth)?) {
                Ok(is_replay) => assert_eq!(is_replay, std::mem::replace(&mut self.is_paid, true)),
                Err(refusal) => assert_eq!(refusal, Refusal::Forgotten),
            },
            Action::BeginLookUp(nth) => {
                let (query, known) = (Query::Outcome { payer: late.from, id: late.id }, *self.proofs.iter().nth(nth)?);
                self.hear(self.shard.search(query, known).unwrap().unwrap(), self.is_paid);
            }
            Action::ReadRound => {
                let (search, was_paid) = self.look_up.take()?;
                let excerpts = read(&self.files, &search);
                self.hear(search.absorb(excerpts).unwrap(), was_paid);
            }
            Action::PayOthers => self.pay_others(),
            Action::Archive if self.shard.unarchived() == 0 => return None,
            Action::Archive => self.files.push(archive(&mut self.shard, self.files.len() as u64 + 1)),
            Action::Forget => forget_all(&mut self.shard),
        }
        Some(())
    }

    fn hear(&mut self, progress: Progress, was_paid: bool) {
        match progress {
            Progress::Undecided(_) | Progress::GivenUp(_) => unreachable!("nothing was salvaged"),
            Progress::PartlyRefunded(_) => unreachable!("no refund was looked up"),
            Progress::Found(_) => assert!(self.is_paid),
            Progress::Absent(proof) => {
                assert!(!was_paid, "a used id was proved absent");
                self.proofs.insert(proof.absence());
            }
            Progress::Unfinished(search) => self.look_up = Some((search, was_paid)),
        }
    }
}

#[test]
#[ignore = "long"]
fn in_every_order_of_events_a_late_id_is_paid_at_most_once() {
    const STEPS: usize = 10;
    // A shard cannot be cloned, so a state is the actions that lead to it. Seven files make a fold the next but one.
    let replay = |actions: &[Action]| {
        let mut world = World::new();
        for _ in 0..7 {
            world.pay_others();
            retire(&mut world.shard, &mut world.files);
        }
        actions.iter().try_for_each(|&action| world.act(action)).map(|()| world)
    };
    let with_proofs = (0..3).flat_map(|nth| [Action::Pay(nth), Action::BeginLookUp(nth)]);
    let actions =
        Vec::from_iter(with_proofs.chain([Action::ReadRound, Action::PayOthers, Action::Archive, Action::Forget]));

    let (mut seen, mut frontier, mut outdated_proofs) = (BTreeSet::new(), vec![Vec::new()], 0);
    for _ in 0..STEPS {
        for path in std::mem::take(&mut frontier) {
            for &action in &actions {
                let path = [&path[..], &[action]].concat();
                let Some(World { shard, accounts, is_paid, look_up, proofs, .. }) = replay(&path) else { continue };
                if seen.insert((shard.digest(), format!("{look_up:?}"), proofs.clone())) {
                    let id = transfer(LATE, accounts[0], accounts[1], 1).id;
                    outdated_proofs +=
                        usize::from(is_paid && shard.needs_look_up(accounts[0], id, *proofs.last().unwrap()));
                    frontier.push(path);
                }
            }
        }
    }
    println!("{} states, {outdated_proofs} of them with an outdated proof of a paid id", seen.len());
    assert!(outdated_proofs > 0);
}

/// Enough files for three levels of links, and for rounds that cannot take every pending link.
#[test]
fn an_id_is_found_whichever_file_has_it_and_wherever_the_look_up_resumes() {
    const FILES: u64 = 150;
    let mut world = World::new();
    let mut proofs = vec![Absence::default()];
    for number in 0..FILES {
        world.pay_others();
        world.pay_new(LATE + number);
        retire(&mut world.shard, &mut world.files);
        // It was made before any later id was used, so it is as true of those.
        proofs.extend(prove(&world.shard, &world.files, world.transfer(LATE - 1), Absence::default()).0);
    }
    for number in 0..FILES {
        for &known in &proofs[..=number as usize] {
            assert_eq!(prove(&world.shard, &world.files, world.transfer(LATE + number), known).0, None, "{number}");
        }
    }

    let unused = world.transfer(LATE - 1);
    let mut progress = Progress::Unfinished(start(&world.shard, Query::Outcome { payer: unused.from, id: unused.id }));
    let mut rounds = Vec::new();
    while let Progress::Unfinished(search) = progress {
        let excerpts = read(&world.files, &search);
        rounds.push(excerpts.len());
        progress = search.absorb(excerpts).unwrap();
    }
    assert!(rounds.iter().sum::<usize>() > FILES as usize && rounds.len() <= 8, "{rounds:?}");
    assert_eq!(rounds.iter().max(), Some(&64));
}
