//! Tests the rules for vouching on random interleavings of three or four replicas, with no clock and no shard.
//!
//! Breaking one of the finer rules takes half a dozen faults, each at the right message. The simulator spends its
//! steps on heartbeats and payments, and does not get there. Here every step is a message, a timeout or a crash, and
//! any message ever sent can arrive again.

use std::{collections::BTreeMap, sync::Arc};

use rand::{Rng, SeedableRng, rngs::SmallRng, seq::IndexedRandom};
use wire::{Boot, ClusterConfig, ClusterId, DiskId, LatestBoot, Member};

use crate::{Config, Effect, Identity, consensus::*, env::wal::Wal, testing};

const VOTERS: usize = 3;
/// With a learner, which keeps changing places with a voter.
const REPLICAS: usize = VOTERS + 1;
const STEPS: usize = 300;

/// All that a replica has synced.
#[derive(Clone)]
struct Disk {
    hard_state: HardState,
    entries: Vec<RaftEntry>,
    vouched: bool,
    boot: Boot,
    boots: Boots,
}

/// A message, and the boots that go with it.
#[derive(Clone)]
struct Sent(RaftMessage, Arc<[LatestBoot]>);

struct Voter {
    consensus: Consensus,
    env: Env,
    /// Every state that its disk has been in, the present one last.
    disks: Vec<Disk>,
    /// It was rolled back, and has not been vouched for since. Only one at a time may be.
    is_harmed: bool,
    /// How each earlier boot left the disk, which that boot's witness would still vouch for.
    originals: Vec<Disk>,
    /// It runs on one of those, and has not found that out.
    is_deceived: bool,
}

#[derive(Clone, Copy)]
enum Upset {
    /// A leader sends heartbeats. Anybody else campaigns.
    Timeout,
    /// Followers have heard nothing for long enough to listen to a candidate.
    Lapse,
    /// A follower's connection to its leader breaks, so it gives up at once, though the leader may be sound.
    Reset,
    Propose,
    /// A leader takes the next step in replacing a voter with the learner.
    Swap,
    /// One link stalls, or recovers.
    LinkStall,
    /// So do all that lead to one voter.
    Deafen,
    /// Delayed messages reach a voter.
    Unblock,
    /// Old ones reach it again.
    Echo,
    /// With or without its witness.
    Restart,
    RollBack,
    /// The disk returns to a machine that it has left, just as it left it.
    PutBack,
}

struct Group {
    rng: SmallRng,
    voters: Vec<Voter>,
    /// Messages on their way, oldest first; those that wait to be unblocked; and all that there have ever been.
    pending: Vec<Sent>,
    delayed: Vec<Sent>,
    sent: Vec<Sent>,
    /// By sender and receiver.
    stalled: [[bool; REPLICAS]; REPLICAS],
    committed: BTreeMap<u64, RaftEntry>,
    /// How many entries were committed under a leader that had needed unvouched votes.
    recoveries: u64,
}

pub(super) fn member(voter: usize) -> Member {
    let name = voter.to_string();
    let (replica, addr) = (ReplicaId(voter as u64 + 1), name.as_str().into());
    Member { replica, addr, name: name.as_str().into(), domain: name.as_str().into(), disk: DiskId(0), boot: Boot(0) }
}

fn place(replica: ReplicaId) -> usize {
    replica.0 as usize - 1
}

fn start(voter: usize, replicas: usize, disk: Disk, entropy: u64) -> (Consensus, Env) {
    let config = Config { entropy, ..testing::config(&voter.to_string()) };
    let cluster_config = Some(ClusterConfig::new(ClusterId(0), VOTERS as u8, 0));
    let identity = Identity { boot: disk.boot, ..testing::IDENTITY };
    let mut env = Env::new(config, identity, cluster_config, Wal::new(0, 1), Duration::ZERO);
    let roster =
        Roster { learners: (VOTERS..replicas).map(member).collect(), ..Roster::of((0..VOTERS).map(member).collect()) };
    let Disk { hard_state, entries, vouched, boots, .. } = disk;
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
    (Consensus::new(member(voter).replica, start, &mut env), env)
}

/// Ends the swap that is under way, or begins one in which this voter leaves. A leader does neither to itself.
fn next_roster(consensus: &Consensus, voter: ReplicaId) -> Option<Roster> {
    let Roster { version, mut voters, mut learners, .. } = consensus.roster().clone();
    let leaving = consensus.roster().leavers().next().map(|it| it.replica);
    let voter = leaving.unwrap_or(voter);
    let at = voters.iter().position(|it| it.replica == voter && voter != consensus.id())?;
    match leaving {
        Some(_) => learners.push(voters.remove(at)),
        None => voters.append(&mut learners),
    }
    Some(Roster { version: version + 1, voters, learners, joint: leaving.xor(Some(voter)).map(wire::Joint::Replacing) })
}

impl Group {
    fn new(seed: u64, replicas: usize) -> Group {
        let mut rng = SmallRng::seed_from_u64(seed);
        let voter = |voter| {
            let disk = Disk {
                hard_state: HardState::default(),
                entries: Vec::new(),
                vouched: true,
                boot: Boot(0),
                boots: Boots::default(),
            };
            let (consensus, env) = start(voter, replicas, disk.clone(), rng.random());
            Voter { consensus, env, disks: vec![disk], is_harmed: false, originals: Vec::new(), is_deceived: false }
        };
        let voters = (0..replicas).map(voter).collect();
        let (pending, delayed, sent, stalled, committed) = Default::default();
        Group { rng, voters, pending, delayed, sent, stalled, committed, recoveries: 0 }
    }

    fn run(&mut self, extra: &[(Upset, i32)]) -> Result<(), String> {
        use Upset::*;
        // Each run has its own mix, and leaves some kinds of upset out.
        let usual = [
            (Lapse, 8),
            (Propose, 6),
            (LinkStall, 4),
            (Deafen, 4),
            (Unblock, 6),
            (Echo, 4),
            (Restart, 2),
            (RollBack, 4),
        ];
        let mut mix =
            usual.map(|(upset, weight)| (upset, weight * [0, 1, 1, 3].choose(&mut self.rng).unwrap())).to_vec();
        mix.push((Timeout, 10));
        mix.extend(extra);
        let [delaying, upsetting] = [[0.0, 0.1, 0.3], [0.05, 0.1, 0.3]].map(|it| *it.choose(&mut self.rng).unwrap());
        for _ in 0..STEPS {
            let is_open = |Sent(it, _): &Sent| !self.stalled[place(it.from)][place(it.to)];
            let voter = match self.pending.iter().position(is_open).filter(|_| !self.rng.random_bool(upsetting)) {
                Some(next) if self.rng.random_bool(delaying) => {
                    self.delayed.push(self.pending.remove(next));
                    continue;
                }
                Some(next) => {
                    let message = self.pending.remove(next);
                    self.deliver(message)
                }
                None => {
                    let &(upset, _) = mix.choose_weighted(&mut self.rng, |(_, weight)| *weight).unwrap();
                    self.upset(upset)
                }
            };
            self.advance(voter)?;
            if self.rng.random_ratio(9, 10) {
                self.sync(voter);
                self.advance(voter)?;
            }
        }
        Ok(())
    }

    /// Returns the voter that it concerned.
    fn upset(&mut self, upset: Upset) -> usize {
        let [me, other] = [0; 2].map(|_| self.rng.random_range(0..self.voters.len()));
        let may_roll_back = (0..self.voters.len()).all(|voter| voter == me || !self.voters[voter].is_harmed);
        let Voter { consensus, env, disks, is_harmed, originals, is_deceived } = &mut self.voters[me];
        let (present, boot) = (disks[disks.len() - 1].clone(), Boot(disks.len() as u64));
        match upset {
            Upset::Timeout if consensus.leads() => {
                (0..timeouts::HEARTBEAT_TICKS).for_each(|_| _ = consensus.tick(false, env))
            }
            Upset::Timeout => _ = (0..timeouts::MAX_ELECTION_TICKS).any(|_| consensus.tick(false, env)),
            Upset::Lapse => {
                let followers = self.voters.iter_mut().filter(|it| !it.consensus.leads());
                followers.for_each(|it| it.consensus.raw.raft.election_elapsed = timeouts::STICKINESS_TICKS);
            }
            Upset::Reset => {
                consensus.leader().into_iter().for_each(|it| consensus.disconnected(&member(place(it)).addr, env))
            }
            Upset::Propose if consensus.can_propose() => _ = consensus.propose(&self.rng.random::<[u8; 8]>()),
            Upset::Swap if consensus.can_change_roster() => {
                next_roster(consensus, member(other).replica)
                    .into_iter()
                    .for_each(|roster| consensus.propose_roster(&roster));
            }
            Upset::LinkStall => self.stalled[me][other] ^= true,
            Upset::Deafen => {
                let is_stalled = self.rng.random();
                (0..REPLICAS).for_each(|other| self.stalled[other][me] = is_stalled);
            }
            Upset::Unblock => {
                let released =
                    self.delayed.extract_if(.., |Sent(it, _)| place(it.to) == me && self.rng.random_ratio(2, 3));
                self.pending.splice(..0, released);
            }
            Upset::Echo => {
                let is_wanted = |Sent(it, _): &&Sent| place(it.to) == me && it.term.abs_diff(consensus.term()) <= 1;
                let only_votes: bool = self.rng.random();
                let echoes = self.sent.iter().filter(is_wanted).filter(|Sent(it, _)| it.run.is_some() || !only_votes);
                self.pending.splice(..0, echoes.filter(|_| self.rng.random_ratio(3, 4)).take(8).cloned());
            }
            Upset::Restart => {
                let has_rebooted = present.vouched && !self.rng.random::<bool>();
                originals.extend(has_rebooted.then(|| present.clone()));
                self.restart(me, if has_rebooted { Disk { vouched: false, boot, ..present } } else { present });
            }
            Upset::RollBack if may_roll_back => {
                let age = self.rng.random_range(0..disks.len()).min(self.rng.random_range(1..10));
                let old = disks[disks.len() - 1 - age].clone();
                *is_harmed = true;
                self.restart(me, Disk { vouched: false, boot, ..old });
            }
            Upset::PutBack if may_roll_back && !originals.is_empty() => {
                let original = originals.swap_remove(self.rng.random_range(0..originals.len()));
                originals.push(present);
                (*is_harmed, *is_deceived) = (true, true);
                self.restart(me, original);
            }
            Upset::Propose | Upset::Swap | Upset::RollBack | Upset::PutBack => {}
        }
        me
    }

    fn restart(&mut self, me: usize, disk: Disk) {
        let (replicas, voter) = (self.voters.len(), &mut self.voters[me]);
        (voter.consensus, voter.env) = start(me, replicas, disk.clone(), self.rng.random());
        voter.disks.push(disk);
    }

    fn deliver(&mut self, Sent(message, boots): Sent) -> usize {
        let (from, to) = (member(place(message.from)).addr, place(message.to));
        let Voter { consensus, env, .. } = &mut self.voters[to];
        consensus.receive(&from, message, &boots, env);
        to
    }

    fn advance(&mut self, me: usize) -> Result<(), String> {
        let Voter { consensus, env, .. } = &mut self.voters[me];
        for entry in consensus.advance(env) {
            if entry.changes_roster {
                consensus.apply_roster(postcard::from_bytes(&entry.data).unwrap(), env).unwrap();
            }
            consensus.raw.advance_apply_to(entry.index);
            self.recoveries += u64::from(consensus.won_unanimously() && !self.committed.contains_key(&entry.index));
            let first = self.committed.entry(entry.index).or_insert_with(|| entry.clone());
            if *first != entry {
                return Err(format!("both {first:?} and {entry:?} were committed"));
            }
        }
        if consensus.is_due_vouching() {
            consensus.vouch_by_election(env);
        }
        // The archive has nothing against any leader here.
        if consensus.leads() {
            consensus.vouching.clear(&consensus.raw.raft);
        }
        consensus.confirm_vouching(env);
        env.output.flush(|_, messages| testing::packet(messages));
        for effect in env.output.effects.drain(..) {
            let Effect::Send(_, packet) = effect else { continue };
            for message in packet.messages {
                let message = match message {
                    PeerMessage::Raft(message) => Sent(message, Arc::default()),
                    PeerMessage::RaftWithBoots(message, boots) => Sent(message, boots),
                    _ => continue,
                };
                self.pending.push(message.clone());
                self.sent.push(message);
            }
        }
        Ok(())
    }

    fn sync(&mut self, me: usize) {
        let Voter { consensus, env, disks, is_harmed, is_deceived, .. } = &mut self.voters[me];
        if !env.wal.is_synced(env.wal.latest()) {
            env.wal.flush(false, &mut Vec::new());
            env.wal.synced(env.wal.latest());
            let (hard_state, vouched) = (consensus.hard_state(), consensus.is_vouched_outright());
            disks.push(Disk {
                hard_state,
                entries: consensus.entries_after(GENESIS.index),
                vouched,
                boot: env.identity.boot,
                boots: consensus.boots.clone(),
            });
            *is_deceived &= vouched;
            *is_harmed &= !vouched || *is_deceived;
        }
    }
}

/// `INTERLEAVINGS=10000000 cargo test --release -p node interleaving` runs more.
fn search(replicas: usize, extra: &[(Upset, i32)]) {
    let runs = std::env::var("INTERLEAVINGS").map_or(20_000, |runs| runs.parse().unwrap());
    let (mut recoveries, mut swaps) = (0, 0);
    for seed in 0..runs {
        let mut group = Group::new(seed, replicas);
        group.run(extra).unwrap_or_else(|failure| panic!("seed {seed}: {failure}"));
        recoveries += group.recoveries;
        swaps += group.committed.values().filter(|entry| entry.changes_roster).count() as u64 / 2;
    }
    assert!(recoveries > runs / 10, "only {recoveries} entries were committed after a unanimous election");
    assert!(replicas == VOTERS || swaps > runs / 10, "only {swaps} voters were swapped");
}

#[test]
fn no_interleaving_commits_two_entries_at_one_index() {
    search(VOTERS, &[]);
}

#[test]
#[ignore = "long"]
fn no_interleaving_does_so_while_voters_are_swapped() {
    search(REPLICAS, &[(Upset::Swap, 12)]);
}

#[test]
#[ignore = "long"]
fn no_interleaving_does_so_while_followers_give_up_on_sound_leaders() {
    search(REPLICAS, &[(Upset::Swap, 12), (Upset::Reset, 12)]);
}

#[test]
#[ignore = "long"]
fn no_interleaving_does_so_when_a_disk_returns_to_a_witness_that_vouches_for_it() {
    search(VOTERS, &[(Upset::Restart, 4), (Upset::PutBack, 4)]);
}

#[test]
#[ignore = "long"]
fn no_interleaving_does_so_when_that_happens_while_voters_are_swapped() {
    search(REPLICAS, &[(Upset::Swap, 12), (Upset::Restart, 4), (Upset::PutBack, 4)]);
}

/// Otherwise it would be vouched for first, and only then hear of its rival from the third replica, and lose its vote again.
#[test]
fn a_candidate_tells_an_old_copy_of_a_rival_boot_that_only_a_third_replica_knew() {
    let rebooted = |voter, boot| {
        let (hard_state, entries, boots) = Default::default();
        let (mut consensus, mut env) =
            start(voter, VOTERS, Disk { hard_state, entries, vouched: false, boot: Boot(boot), boots }, 0);
        consensus.announce_boot(&mut env);
        (consensus, env)
    };
    let ((mut copy, mut copys_env), (rival, _)) = (rebooted(0, 1), rebooted(0, 2));
    let (mut candidate, mut env) = rebooted(1, 3);
    candidate.hear_boots(&copy.boots.latest, &mut env);
    candidate.hear_boots(&rival.boots.latest, &mut env);
    copy.hear_boots(&candidate.boots.latest, &mut copys_env);
    assert!(copy.is_old_copy());

    copy.boots.flaw = Flaw::None;
    copy.hear_boots(&rival.boots.latest, &mut copys_env);
    copy.hear_boots(&candidate.boots.latest, &mut copys_env);
    assert!(!copy.is_old_copy(), "the same rival was held against it twice");
}

/// One copy was put back twice, and a packet of its first boot arrives when the second has been vouched for.
#[test]
fn a_late_packet_of_a_dead_rival_costs_no_replica_its_vote() {
    let mut group = Group::new(0, VOTERS);
    let reboot = |group: &mut Group, voter: usize, boot| {
        group.restart(voter, Disk { vouched: false, boot: Boot(boot), ..group.voters[voter].disks[0].clone() });
    };
    reboot(&mut group, 1, 1);
    let Voter { consensus, env, .. } = &mut group.voters[1];
    consensus.announce_boot(env);
    let late = consensus.boots.latest.clone();
    (0..VOTERS).for_each(|voter| reboot(&mut group, voter, 2));
    let run = |group: &mut Group| {
        for _ in 0..4 * timeouts::HEARTBEAT_TICKS {
            for voter in 0..VOTERS {
                group.advance(voter).unwrap();
                group.sync(voter);
                group.advance(voter).unwrap();
            }
            std::mem::take(&mut group.pending).into_iter().for_each(|message| _ = group.deliver(message));
            let Voter { consensus, env, .. } = &mut group.voters[0];
            consensus.tick(false, env);
        }
        assert!(group.voters.iter().all(|it| it.consensus.is_vouched_outright()), "a replica is not vouched for");
    };
    group.voters[0].consensus.campaign();
    run(&mut group);

    let Voter { consensus, env, .. } = &mut group.voters[0];
    consensus.hear_boots(&late, env);
    run(&mut group);
}

/// An election shows a boot to be the latest only under the number that every voter knew.
#[test]
fn a_voter_that_is_found_to_be_old_after_its_vote_is_not_vouched_for_by_that_election() {
    let mut group = Group::new(0, VOTERS);
    let reboot = |group: &mut Group, voter: usize, boot| {
        group.restart(voter, Disk { vouched: false, boot: Boot(boot), ..group.voters[voter].disks[0].clone() });
    };
    reboot(&mut group, 1, 1);
    let Voter { consensus, env, .. } = &mut group.voters[1];
    consensus.announce_boot(env);
    let late = consensus.boots.latest.clone();
    (0..VOTERS).for_each(|voter| reboot(&mut group, voter, 2));
    group.voters[0].consensus.campaign();
    for _ in 0..4 * timeouts::HEARTBEAT_TICKS {
        for voter in 0..VOTERS {
            group.advance(voter).unwrap();
            group.sync(voter);
            group.advance(voter).unwrap();
        }
        if group.voters[0].consensus.leads() {
            let Voter { consensus, env, .. } = &mut group.voters[1];
            consensus.hear_boots(&late, env);
        }
        std::mem::take(&mut group.pending).into_iter().for_each(|message| _ = group.deliver(message));
    }
    assert_eq!(Vec::from_iter(group.voters.iter().map(|it| it.consensus.is_vouched())), [true, false, true]);
}

/// The searches need some 50,000 runs to make two leaders of this.
#[test]
fn a_voter_is_not_vouched_for_until_it_holds_an_entry_of_the_winner() {
    let mut group = Group::new(0, VOTERS);
    for voter in 0..VOTERS {
        group.restart(voter, Disk { vouched: false, ..group.voters[voter].disks[0].clone() });
    }
    group.voters[0].consensus.campaign();
    for are_entries_lost in [true, false] {
        for _ in 0..4 * timeouts::HEARTBEAT_TICKS {
            for voter in 0..VOTERS {
                group.advance(voter).unwrap();
                group.sync(voter);
                group.advance(voter).unwrap();
            }
            for message in std::mem::take(&mut group.pending) {
                if !are_entries_lost || message.0.entries.is_empty() {
                    group.deliver(message);
                }
            }
            let Voter { consensus, env, .. } = &mut group.voters[0];
            if consensus.leads() {
                consensus.tick(false, env);
            }
        }
        let follower = &group.voters[1].consensus;
        assert_eq!((follower.leader(), follower.is_vouched()), (Some(member(0).replica), !are_entries_lost));
    }
}
