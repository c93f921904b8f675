//! The target that `TARGET` names, under libFuzzer. It first writes its seeds to the folder `CORPUS`.

#![no_main]

use std::{env, fs, sync::LazyLock};

use fuzz::{Seeds, TARGETS, Target};

static TARGET: LazyLock<&Target> = LazyLock::new(|| {
    let name = env::var("TARGET").unwrap_or_default();
    TARGETS.iter().find(|target| target.name == name).expect("TARGET names a target")
});

libfuzzer_sys::fuzz_target!(init: write_seeds(), |input: &[u8]| {
    (TARGET.run)(input);
});

fn write_seeds() {
    let Ok(corpus) = env::var("CORPUS") else { return };
    for seed in (TARGET.seeds)(Seeds::gather()) {
        fs::write(format!("{corpus}/seed-{:08x}", crc32fast::hash(&seed)), seed).unwrap();
    }
}
