//! A search of every state, random walks, and single stories.

#![expect(clippy::disallowed_types, reason = "no caller chooses what is hashed")]

use std::{
    collections::BTreeSet,
    hash::{DefaultHasher, Hash, Hasher},
};

use rand::{Rng, SeedableRng, rngs::SmallRng, seq::IndexedRandom};
use rayon::prelude::*;

use crate::{
    protocol::{Kind, State, Step},
    world::World,
};

const WALK_STEPS: usize = 60;
/// Scribes take about a third of the steps, and so does a founding.
const LONG_WALK_STEPS: usize = 90;
const KINDS: usize = 20;

/// What went wrong, and the history that led there.
pub type Breach = (&'static str, Vec<Step>);

/// Gives the number of states. They are told apart by a 64-bit hash.
pub fn every_state(w: &World) -> Result<usize, Breach> {
    fn visit(w: &World, state: &State, seen: &mut BTreeSet<u64>) -> Result<(), Breach> {
        let (mut hasher, mut steps) = (DefaultHasher::new(), Vec::new());
        state.hash(&mut hasher);
        if seen.insert(hasher.finish()) {
            state.breach(w).map_or(Ok(()), |what| Err((what, Vec::new())))?;
            state.steps(w, &mut steps);
        }
        steps.into_iter().try_for_each(|step| {
            let mut next = state.clone();
            next.apply(w, step);
            visit(w, &next, seen).map_err(|(what, rest)| (what, [vec![step], rest].concat()))
        })
    }
    let mut seen = BTreeSet::new();
    visit(w, &State::start(w), &mut seen).map(|()| seen.len())
}

/// The breach of the first seed that has one.
pub fn walks(w: &World, seeds: u64) -> Option<Breach> {
    (0..seeds).into_par_iter().find_map_first(|seed| walk(w, seed))
}

/// Takes a step that fits each of the `turns`, and after each every step that `goes_on` admits. It ends early at a
/// turn that the rules forbid.
pub fn story(w: &World, turns: &[fn(&Step) -> bool], goes_on: impl Fn(&Step) -> bool) -> Option<&'static str> {
    let (mut state, mut steps, mut taken) = (State::start(w), Vec::new(), Vec::new());
    for turn in turns {
        state.steps(w, &mut steps);
        let mut next = Some(*steps.iter().rfind(|step| turn(step))?);
        while let Some(step) = next {
            state.apply(w, step);
            taken.push(step);
            state.steps(w, &mut steps);
            next = steps.iter().copied().rfind(|step| goes_on(step) && !taken.contains(step));
        }
    }
    state.breach(w)
}

/// A step's kind, how likely that usually is, and who takes it, if that is no leader. The scribes come after five voters.
fn classify(step: &Step) -> (usize, u32, Option<u8>) {
    match *step {
        Step::Harm { .. } => (0, 4, None),
        Step::Campaign { .. } | Step::Rebuild { .. } => (1, 1, None),
        Step::Vote { by, .. } | Step::Endorse { by, .. } => (2, 32, Some(by)),
        Step::WinUnopposed { .. } | Step::WinWithScribes { .. } | Step::WinWithMark { .. } => (3, 16, None),
        Step::Propose { kind: Kind::Payment | Kind::Read, .. } => (4, 2, None),
        Step::Propose { kind: Kind::Empty, .. } => (5, 1, None),
        Step::Propose { kind: Kind::Roster, .. } => (6, 16, None),
        Step::Propose { kind: Kind::Recall(_), .. } | Step::AdoptCrew { .. } => (7, 2, None),
        Step::Append { by, .. } | Step::LearnCommit { by, .. } => (8, 32, Some(by)),
        Step::Commit { .. } => (9, 32, None),
        Step::Mark { crew: 0, .. } => (10, 4, None),
        Step::Mark { .. } => (11, 2, None),
        Step::Promise { scribe, .. } | Step::Note { scribe, .. } => (12, 32, Some(5 + scribe)),
        Step::Propose { kind: Kind::Scribes, .. } => (13, 2, None),
        Step::Renounce { .. } => (14, 2, None),
        Step::Copy { .. } => (15, 4, None),
        Step::Reboot { is_old: false, .. } => (16, 1, None),
        Step::Reboot { .. } => (17, 1, None),
        Step::Refound | Step::Claim => (18, 16, None),
        Step::CloneRefounds | Step::CloneGrows => (19, 1, None),
    }
}

/// Each walk has its own liking for each kind of step, and now and then changes who is cut off.
fn walk(w: &World, seed: u64) -> Option<Breach> {
    let mut rng = SmallRng::seed_from_u64(seed);
    let liking = [(); KINDS].map(|()| 1 << rng.random_range(0..4));
    let (mut state, mut history, mut steps, mut is_cut) = (State::start(w), Vec::new(), Vec::new(), [false; 9]);
    for turn in 0..if w.scribes.is_empty() && w.min_voters == 0 { WALK_STEPS } else { LONG_WALK_STEPS } {
        if turn == 0 || rng.random_ratio(1, 8) {
            is_cut = is_cut.map(|_| rng.random_ratio(2, 5));
        }
        state.steps(w, &mut steps);
        steps.retain(|step| classify(step).2.is_none_or(|by| !is_cut[usize::from(by)]));
        // A kind is no likelier for having many steps.
        let mut counts = [0; KINDS];
        steps.iter().for_each(|step| counts[classify(step).0] += 1);
        let weigh = |step: &Step| {
            let (kind, usual, _) = classify(step);
            (usual * liking[kind]) as f32 / counts[kind] as f32
        };
        let Ok(&step) = steps.choose_weighted(&mut rng, weigh) else { continue };
        state.apply(w, step);
        history.push(step);
        if let Some(what) = state.breach(w) {
            return Some((what, history));
        }
    }
    None
}
