//! Seeded blind mutation for each target.

use fuzz::{Seeds, TARGETS};
use rand::{Rng, SeedableRng, rngs::SmallRng, seq::IndexedRandom};

const INPUTS: usize = 20_000;

fn mutate(input: &mut Vec<u8>, rng: &mut SmallRng) {
    let at = rng.random_range(0..input.len());
    let span = at..rng.random_range(at..=input.len().min(at + 16));
    match rng.random_range(0..8) {
        0..3 => input[at] ^= 1 << rng.random_range(0..8),
        3 | 4 => input[at] = *[0, 1, 2, 127, 128, 255].choose(rng).unwrap(),
        5 => input[span].fill(rng.random()),
        // The largest number that a varint holds.
        6 => drop(input.splice(at..=at, [255; 9].into_iter().chain([1]))),
        _ => drop(input.splice(span, [0])),
    }
}

#[test]
fn no_mutation_of_a_valid_input_panics() {
    for target in TARGETS {
        let (seeds, mut rng) = ((target.seeds)(Seeds::gather()), SmallRng::seed_from_u64(0));
        assert!(!seeds.is_empty() && seeds.iter().all(|seed| (target.run)(seed)), "{}: seeds are valid", target.name);
        let mut refused = 0;
        for _ in 0..INPUTS {
            let mut input = seeds.choose(&mut rng).unwrap().clone();
            (0..rng.random_range(1..=3)).for_each(|_| mutate(&mut input, &mut rng));
            refused += usize::from(!(target.run)(&input));
        }
        assert!(0 < refused && refused < INPUTS, "{}: {refused} of {INPUTS} were refused", target.name);
    }
}
