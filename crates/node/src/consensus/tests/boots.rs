//! Tests the boots that replicas remember against a model that remembers everything.
//!
//! There is no Raft here, so a run has room for dozens of reboots, copies and meetings of two replicas. Each folder and each
//! message also carries every boot of which word has ever reached it, with nothing forgotten.

use std::{collections::BTreeSet, sync::Arc};

use rand::{Rng, SeedableRng, rngs::SmallRng, seq::IndexedRandom};
use wire::{Boot, ClusterConfig, ClusterId, LatestBoot};

use super::interleavings::member;
use crate::{Identity, consensus::*, env::wal::Wal, testing};

const STEPS: usize = 150;

/// A replica, one start of it, and a number that it took then. A start that deceives a witness has the boot of an earlier one.
type Name = (usize, u64, u64);
type History = BTreeSet<Name>;

#[derive(Clone, Default)]
struct Folder {
    boots: Boots,
    history: History,
    /// The boot that last wrote it.
    boot: u64,
    /// Whether that boot's witness vouches for it.
    vouched: bool,
}

#[derive(Clone)]
struct Told(Arc<[LatestBoot]>, History);

struct Machine {
    consensus: Consensus,
    env: Env,
    start: u64,
    history: History,
    copies: Vec<Folder>,
    /// It was put back on a copy, and has not been elected since. Only a minority may be.
    is_harmed: bool,
    /// The name under which an election last vouched for it.
    elected: Option<Name>,
}

fn start(me: usize, replicas: usize, folder: &Folder) -> (Consensus, Env) {
    let cluster_config = Some(ClusterConfig::new(ClusterId(0), replicas as u8, 0));
    let identity = Identity { boot: Boot(folder.boot), ..testing::IDENTITY };
    let mut env = Env::new(testing::config("n"), identity, cluster_config, Wal::new(0, 1), Duration::ZERO);
    let (roster, (hard_state, entries)) = (Roster::of((0..replicas).map(member).collect()), Default::default());
    let Folder { boots, vouched, .. } = folder.clone();
    let start = Start {
        group: ledger::GroupId(1),
        base: GENESIS,
        roster,
        scribes: Vec::new(),
        hard_state,
        entries,
        applied: GENESIS.index,
        vouched,
        boots,
    };
    (Consensus::new(member(me).replica, start, &mut env), env)
}

fn name(me: usize, start: u64, consensus: &Consensus) -> Name {
    let own = consensus.boots.latest.iter().filter(|it| it.replica == consensus.id());
    (me, start, own.map(|it| it.number).max().unwrap())
}

impl Machine {
    fn folder(&self) -> Folder {
        let (boots, history) = (self.consensus.boots.clone(), self.history.clone());
        Folder { boots, history, boot: self.env.identity.boot.0, vouched: self.consensus.is_vouched() }
    }

    fn tell(&self) -> Told {
        Told(self.consensus.boots.latest.clone(), self.history.clone())
    }
}

struct Group {
    rng: SmallRng,
    machines: Vec<Machine>,
    starts: u64,
    /// Whatever has been said. It may arrive at any time.
    told: Vec<Told>,
    /// How often a folder heard of an elected boot that it lacked.
    exposed: u64,
}

impl Group {
    fn new(seed: u64, replicas: usize) -> Group {
        let machine = |me| {
            let (consensus, env) = start(me, replicas, &Folder { vouched: true, ..Folder::default() });
            let (history, copies) = Default::default();
            Machine { consensus, env, start: 0, history, copies, is_harmed: false, elected: None }
        };
        let (rng, machines) = (SmallRng::seed_from_u64(seed), (0..replicas).map(machine).collect());
        Group { rng, machines, starts: 0, told: Vec::new(), exposed: 0 }
    }

    fn run(&mut self) -> Result<(), String> {
        let replicas = self.machines.len();
        let seclusion = *[0.0, 0.5, 0.8].choose(&mut self.rng).unwrap();
        for _ in 0..STEPS {
            // Old copies keep to themselves for a while, or they would be found out at once.
            let is_secluded = self.rng.random_bool(seclusion);
            let copies = Vec::from_iter((0..replicas).filter(|&it| is_secluded && self.machines[it].is_harmed));
            let [me, other] = [0; 2]
                .map(|_| copies.choose(&mut self.rng).copied().unwrap_or_else(|| self.rng.random_range(0..replicas)));
            let harmed = (0..replicas).filter(|&it| it != me && self.machines[it].is_harmed).count();
            match self.rng.random_range(0..20) {
                0..4 => self.reboot(me, self.machines[me].folder(), false),
                4..7 if harmed < replicas / 2 => {
                    if let Some(copy) = self.machines[me].copies.choose(&mut self.rng).cloned() {
                        // The witness of the boot that left this folder may be there still.
                        let is_deceived = copy.vouched && self.rng.random_ratio(1, 4);
                        self.machines[me].is_harmed = true;
                        self.reboot(me, copy, is_deceived);
                    }
                }
                7 if !is_secluded => self.elect(me)?,
                8 if !is_secluded => {
                    if let Some(late) = self.told.choose(&mut self.rng).cloned() {
                        self.hear(me, &late)?;
                    }
                }
                _ if me != other => self.hear(me, &self.machines[other].tell())?,
                _ => {}
            }
        }
        Ok(())
    }

    /// Keeps a copy of the folder that ran, and starts this one.
    fn reboot(&mut self, me: usize, folder: Folder, is_deceived: bool) {
        self.starts += 1;
        let folder = if is_deceived { folder } else { Folder { boot: self.starts, vouched: false, ..folder } };
        let (replicas, machine) = (self.machines.len(), &mut self.machines[me]);
        machine.copies.push(machine.folder());
        (machine.consensus, machine.env) = start(me, replicas, &folder);
        (machine.start, machine.history) = (self.starts, folder.history);
    }

    fn hear(&mut self, me: usize, told: &Told) -> Result<(), String> {
        let (Machine { consensus, env, start, history, elected, .. }, Told(boots, theirs)) =
            (&mut self.machines[me], told);
        let lacked = Vec::from_iter(theirs.difference(history).filter(|it| it.0 == me).copied());
        let was_old = consensus.is_old_copy();
        consensus.hear_boots(boots, env);
        consensus.announce_boot(env);
        if elected.is_some_and(|elected| lacked.contains(&elected)) {
            self.exposed += 1;
            if !consensus.is_old_copy() || consensus.is_vouched() {
                return Err(format!("{me} lacks its elected boot {elected:?}, and passed for sound on {boots:?}"));
            }
        }
        if lacked.is_empty() && !was_old && consensus.is_old_copy() {
            return Err(format!("{me} lacks no boot, and passed for an old copy on {boots:?}"));
        }
        history.extend(theirs);
        history.extend((!consensus.is_vouched()).then(|| name(me, *start, consensus)));
        self.told.push(told.clone());
        Ok(())
    }

    /// A unanimous election. The candidate asks everybody until nobody has news. Some then miss its first entry.
    fn elect(&mut self, candidate: usize) -> Result<(), String> {
        let replicas = self.machines.len();
        let known = |group: &Group| Vec::from_iter(group.machines.iter().map(|it| it.tell().0));
        for round in 0.. {
            let before = known(self);
            for voter in (0..replicas).filter(|&it| it != candidate) {
                self.hear(voter, &self.machines[candidate].tell())?;
                self.hear(candidate, &self.machines[voter].tell())?;
            }
            if round > 0 && known(self) == before {
                break;
            } else if round > 4 {
                return Err("the voters never agree on their boots".into());
            }
        }
        for (me, Machine { consensus, env, start, is_harmed, elected, .. }) in self.machines.iter_mut().enumerate() {
            if !consensus.is_vouched() && self.rng.random_ratio(4, 5) {
                consensus.vouch_by_election(env);
                consensus.vouching.clear(&consensus.raw.raft);
                consensus.confirm_vouching(env);
                (*is_harmed, *elected) = (false, Some(name(me, *start, consensus)));
                let own = consensus.boots.latest.iter().filter(|it| it.replica == consensus.id());
                if own.count() != 1 {
                    return Err(format!("an election left {:?}", consensus.boots.latest));
                }
            }
        }
        Ok(())
    }
}

/// `BOOT_RUNS=1000000 cargo test --release -p node tests::boots` runs more.
fn search(replicas: usize) {
    let runs = std::env::var("BOOT_RUNS").map_or(1_000, |runs| runs.parse().unwrap());
    let mut exposed = 0;
    for seed in 0..runs {
        let mut group = Group::new(seed, replicas);
        group.run().unwrap_or_else(|failure| panic!("seed {seed}: {failure}"));
        exposed += group.exposed;
    }
    assert!(exposed > runs, "only {exposed} old copies heard of an elected boot");
}

#[test]
fn among_three_every_old_copy_is_found_out_and_no_sound_folder_is_accused() {
    search(3);
}

#[test]
fn among_five_every_old_copy_is_found_out_and_no_sound_folder_is_accused() {
    search(5);
}
